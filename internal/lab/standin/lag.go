package standin

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// sliceWork is what staging one push's slice takes of a core.
	sliceWork = time.Millisecond
	// A tick of farBehind entries is replayed at entryTime for each. Entries are 62 ms apart at the peak, and real processes
	// that had been cut off for 45 s took over 20 s to catch up.
	farBehind = 32
	entryTime = 20 * time.Millisecond
)

// progress is how far a stand-in has applied the log.
type progress struct {
	epoch   atomic.Uint64
	moved   wait.Signal
	catchUp fanout.CatchUp
}

func (p *progress) advance(epoch uint64) {
	p.epoch.Store(epoch)
	p.moved.Fire()
}

// reach waits for an epoch.
func (p *progress) reach(ctx context.Context, epoch uint64, isTwinless bool) bool {
	// With no time to stop at, a call that is late ends at its deadline, and there is no error.
	reached, _ := p.catchUp.Await(ctx, fanout.Demand{Epoch: epoch, Asked: time.Now(), IsTwinless: isTwinless}, &p.epoch, &p.moved)
	return reached
}

// catchUp replays a long tick entry by entry. It asks its feeder for each slice that the tick lacks.
func (f *follower) catchUp(ctx context.Context, feeder wire.FeederClient, tick *wire.Tick, shards []uint32) error {
	has := map[wire.SliceKey]bool{}
	for _, slice := range tick.Slices {
		has[wire.SliceKey{Object: slice.Object, Shard: slice.Shard}] = true
	}
	for _, update := range tick.Updates {
		due := time.Now().Add(entryTime)
		for _, wanted := range slicesOf(update, shards) {
			key := wire.SliceKey{Object: wanted.Bundle.Object, Shard: wanted.Shard}
			if !has[key] {
				has[key] = true
				_, _ = feeder.ReadSlice(ctx, wanted) // Only the load of the call matters.
				f.machine.Book(2 * PacketCost)
			}
			done, _ := f.machine.Book(sliceWork)
			due = later(due, done)
		}
		if !wait.Sleep(ctx, time.Until(due)) {
			return ctx.Err()
		}
		f.applied.advance(update.Epoch)
	}
	return nil
}

// slicesOf lists the slices that an entry's pushes have for some shards. It leaves out the few pushes of several bundles.
func slicesOf(update *wire.Update, shards []uint32) (wanted []*wire.SliceRequest) {
	for _, push := range update.Accepted {
		touched, err := wire.DecodeBitmap(push.Shards)
		if err != nil || len(push.Bundles) != 1 {
			continue
		}
		for _, shard := range shards {
			if touched.Contains(shard) {
				wanted = append(wanted, &wire.SliceRequest{Bundle: push.Bundles[0], Shard: shard})
			}
		}
	}
	return wanted
}
