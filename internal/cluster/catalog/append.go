package catalog

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// appender writes a replica's entries to the log, and has each applied while the next is being decided.
// One goroutine at a time uses it.
type appender struct {
	name     string
	log      log.Log
	follower *follower.Follower
	// apply folds in an entry, and lastApplied returns when the replica last did so.
	apply       func(log.Entry)
	lastApplied func() time.Time

	// overlap is set while the last entry that it wrote may be unapplied.
	overlap *overlap
	// appended is the last entry that it wrote. That entry got its stamp at appendedAt, and took lastAppend to write.
	appended   log.Position
	appendedAt time.Time
	lastAppend time.Duration
}

// tryAppend is the point at which commands become durable.
func (a *appender) tryAppend(ctx context.Context, after log.Position, batch *wire.Batch, anchor []byte) error {
	began := time.Now()
	batch.Format, batch.Leader, batch.TimeMs = state.NextFormat(a.follower.Meta(), batch.Commands), a.name, began.UnixMilli()
	batch.ElapsedUs = uint64(max(0, began.Sub(a.writtenBy(after)).Microseconds()))
	payload, err := batch.MarshalVT()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, appendTimeout)
	defer cancel()
	entry, err := a.log.Append(ctx, after, payload, anchor)
	took := time.Since(began)
	a.finishApplying()
	if err != nil {
		return err
	}
	a.lastAppend = took
	a.appended, a.appendedAt = entry.Position, began
	appendSeconds.Observe(a.lastAppend.Seconds())
	a.beginApplying(entry, batch)
	return nil
}

// writtenBy returns a time by which an entry that this replica has applied had got its stamp.
func (a *appender) writtenBy(entry log.Position) time.Time {
	if entry.Epoch != 0 && entry == a.appended {
		return a.appendedAt
	}
	return a.lastApplied()
}

// beginApplying returns at once.
func (a *appender) beginApplying(entry log.Entry, batch *wire.Batch) {
	o := &overlap{Position: entry.Position, published: batch.Publish, applied: make(chan struct{})}
	a.overlap = o
	go func() {
		defer close(o.applied)
		a.apply(entry)
	}()
}

func (a *appender) finishApplying() {
	if a.overlap != nil {
		<-a.overlap.applied
		a.overlap = nil
	}
}
