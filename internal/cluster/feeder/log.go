package feeder

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

// keptUpdates is about half a minute at peak. A process that is further behind gets its updates from past.
const keptUpdates = 512

// feed holds the newest updates.
type feed struct {
	// grew fires with each update, and heard is when the last one came.
	grew  wait.Signal
	heard lastTime
	// resumed is when one last came after a silence of outOfTouch.
	resumed lastTime
	// mapEpoch is the epoch of the newest map that the log has told of.
	mapEpoch atomic.Uint64
	// restarts counts the times that it began anew, perhaps in another history.
	restarts atomic.Uint64

	mu      sync.Mutex
	updates []*update // each follows the one before
}

// update is a wire.Update with the shards of each accepted push decoded once for all followers.
type update struct {
	*wire.Update
	shards []*roaring.Bitmap
}

func decode(list []*wire.Update) ([]*update, error) {
	updates := make([]*update, len(list))
	for i, u := range list {
		shards, err := u.AcceptedShards()
		if err != nil {
			return nil, err
		}
		updates[i] = &update{u, shards}
	}
	return updates, nil
}

// filter leaves out the accepted pushes that touch none of these shards.
func filter(updates []*update, shards *roaring.Bitmap) (filtered []*wire.Update) {
	for _, u := range updates {
		own := &wire.Update{
			History: u.History, Format: u.Format, Epoch: u.Epoch, Skipped: u.Skipped, Hash: u.Hash, Parent: u.Parent, Writer: u.Writer,
			Visible: u.Visible, SnapshotHorizon: u.SnapshotHorizon, Lists: u.Lists, Access: u.Access,
			Published: u.Published, Cleared: u.Cleared, Renew: u.Renew, Unstored: u.Unstored, OnlyFor: u.OnlyFor,
		}
		for i, push := range u.Accepted {
			if u.shards[i].Intersects(shards) {
				own.Accepted = append(own.Accepted, push)
			}
		}
		filtered = append(filtered, own)
	}
	return filtered
}

// followLog follows the log from its newest entry. After any failure, such as falling too far behind, it starts over.
// Its only error is release.ErrOutdated.
func (f *Feeder) followLog(ctx context.Context) error {
	for ctx.Err() == nil {
		err := f.followFromHead(ctx)
		if errors.Is(err, release.ErrOutdated) {
			return release.ErrOutdated
		}
		noteFailure(ctx, "follow", err)
		wait.Sleep(ctx, signOfLife/10)
	}
	return nil
}

func (f *Feeder) followFromHead(ctx context.Context) error {
	begin, err := f.config.Catalog.Begin(ctx, &wire.BeginRequest{})
	if err != nil {
		return err
	}
	f.feed.forget()
	return f.config.Catalog.Follow(ctx, begin.Head-1, f.feed.add)
}

func (f *feed) forget() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.updates = nil
	f.mapEpoch.Store(0)
	f.restarts.Add(1)
}

func (f *feed) add(list []*wire.Update) error {
	updates, err := decode(list)
	if err != nil || len(list) == 0 {
		return err
	}
	if err := release.CheckCluster(list[0].Format); err != nil {
		return err
	}
	f.mu.Lock()
	kept := len(f.updates)
	if kept > 0 && !list[0].Follows(f.updates[kept-1].Update) {
		f.mu.Unlock()
		return errors.New("the log is of another history now")
	}
	f.updates = append(f.updates, updates...)
	f.updates = f.updates[max(0, len(f.updates)-keptUpdates):]
	f.mu.Unlock()
	f.mapEpoch.Store(list[len(list)-1].MapEpoch)
	if f.isSilentFor(outOfTouch) {
		f.resumed.mark()
	}
	f.heard.mark()
	f.grew.Fire()
	return nil
}

// isSilentFor is false before the first update.
func (f *feed) isSilentFor(d time.Duration) bool {
	return f.heard.at.Load() != nil && !f.heard.within(d)
}

// after returns the kept updates after an epoch, and false if they don't reach back that far.
func (f *feed) after(epoch uint64) ([]*update, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return following(f.updates, epoch)
}

// following returns those of some consecutive updates that come after an epoch, and false if they don't reach back that far.
func following(updates []*update, epoch uint64) ([]*update, bool) {
	next := sort.Search(len(updates), func(i int) bool { return updates[i].Epoch > epoch })
	if next < len(updates) && updates[next].Previous() != epoch {
		return nil, false
	}
	return slices.Clip(updates[next:]), true
}
