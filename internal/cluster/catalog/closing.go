package catalog

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// A leader that is told to stop closes the log: it appends a closed entry, and ends the
// archive with it. Whoever leads next takes no command until the archive holds later
// entries, twice. So an archive that ends closed proves that it lacks no answered write.

// closeTimeout is well within the time that a supervisor allows for stopping. If the close fails,
// the only cost is that a later recovery asks the operator to accept a possible loss.
const closeTimeout = 5 * time.Second

// closeGrace is how long a follower that is told to stop waits for its leader to close the log. It covers
// the leader's write to the store, and machines that take different times to stop their other processes.
const closeGrace = 3 * time.Second

// awaitsArchive reports whether the log is closed, and this term has yet to reach the archive.
func (r *replica) awaitsArchive() bool {
	return r.state.Meta().Closed && r.archiver.secured.Load() < r.termStart.Load()
}

// closeLog runs once the replica's loops have ended.
func (r *replica) closeLog() {
	if !r.leads() {
		r.awaitClose()
		return
	}
	if !r.storeChecked.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	// If the store is down this fails first, so that the next leader needn't wait for the store.
	err := r.catchUpArchive(ctx, archive.Open)
	if err == nil {
		err = r.appendClosed(ctx)
	}
	for range 2 {
		if err == nil {
			err = r.catchUpArchive(ctx, archive.Closed)
		}
	}
	if err != nil && !errors.Is(err, errNotLeader) {
		slog.Warn("can't record in the object store that no write is missing from it", "error", err)
	}
}

// awaitClose keeps this machine's etcd member, which stops after its catalog, in the quorum of a leader that is stopping too.
func (r *replica) awaitClose() {
	if meta := r.state.Meta(); meta.Epoch == 0 || meta.Closed {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeGrace)
	defer cancel()
	closed := errors.New("the log is closed")
	_ = r.Log.Follow(ctx, r.state.Position(), func(entry log.Entry) error { // However it ends, the wait is over.
		batch := &wire.Batch{}
		if err := batch.UnmarshalVT(entry.Payload); err != nil || !batch.Closed {
			return err
		}
		return closed
	})
}

// appendClosed allows for an earlier append that was cut short by the stop, and landed.
func (r *replica) appendClosed(ctx context.Context) error {
	for r.leads() {
		after := r.state.Position()
		err := r.tryAppend(ctx, after, &wire.Batch{Closed: true}, nil)
		if !errors.Is(err, log.ErrConflict) {
			return err
		}
		missed, err := r.Log.Read(ctx, after.Epoch+1)
		if err != nil {
			return err
		}
		if len(missed) == 0 {
			return log.ErrForked
		}
		for _, entry := range missed {
			if err := r.apply(entry); err != nil {
				return err
			}
		}
	}
	return errNotLeader
}
