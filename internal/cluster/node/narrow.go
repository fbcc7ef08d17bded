package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/internal/wire"
)

// A repository may stay damaged for months, and other repositories' deleted content must not stay as long. A refill takes only
// what its repository's tree names. So once the damage is old, and every such tree has been read to its end, the hold narrows to that.
//
// Whatever could need more makes the hold whole again first: a start, a push that is given up, and a push to a damaged repository.
//
// A rescued or kept segment goes then too. The replica first copies what is needed of it into its own
// files, and reads that back. A segment that can't be read stays.

// pausesPerNarrowing keeps the reading of trees to a twentieth of the time.
const pausesPerNarrowing = 20

// narrower is what heal remembers of its last narrowing.
type narrower struct {
	// grounds are those of the last that succeeded.
	grounds narrowingGrounds
	next    time.Time
}

// narrowingGrounds is all that a narrowing's outcome depends on.
type narrowingGrounds struct {
	holdCalls int
	lastLoss  uint64
	// damaged is an encoded bitmap, and rescued lists the segments that may go.
	damaged, rescued string
}

func (r *replica) narrowIfDue(n *narrower) error {
	began := time.Now()
	if began.Before(n.next) {
		return nil
	}
	calls := r.hold.callsSoFar()
	rescued, err := os.ReadDir(aside.Rescued(r.host.dir)) // Before the log is asked, which then knows of whatever these were rescued for.
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	log, err := r.feed.askCatalog(r.life.ctx, &wire.GetCheckpointsRequest{Shard: r.number, WithDamaged: true})
	if err != nil || !log.DamageIsOld {
		return err
	}
	if log.Renewal != nil || log.LogFloor < log.LastLoss {
		rescued = nil
	}
	grounds := narrowingGrounds{calls, log.LastLoss, string(log.Damaged), fmt.Sprint(rescued)}
	if grounds == n.grounds || len(r.obstacles.list()) > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.life.ctx, longestHealPause)
	defer cancel()
	err = r.narrow(ctx, log, calls, rescued)
	n.next = time.Now().Add(max(r.feed.CheckpointEvery, pausesPerNarrowing*time.Since(began)))
	if err == nil {
		n.grounds = grounds
	}
	return err
}

// narrow does nothing if holdContent has been called more often than calls.
func (r *replica) narrow(ctx context.Context, log *wire.GetCheckpointsResponse, calls int, rescued []os.DirEntry) error {
	needed := map[blob.ID]bool{}
	for id, err := range r.feed.neededBlobs(ctx, log.Damaged, roaring.BitmapOf(r.number)) {
		if err != nil {
			return fmt.Errorf("keeping all deleted content: %w", err)
		}
		if r.host.hashes.Holds(id) {
			needed[id] = true
		}
	}
	if err := r.position.moved.Until(ctx, func() bool { return r.position.applied.Load() >= log.Head }); err != nil {
		return err
	}
	var paths []string
	for _, file := range rescued {
		paths = append(paths, filepath.Join(aside.Rescued(r.host.dir), file.Name()))
	}
	// An earlier narrowing may not hold what is about to be adopted.
	defer r.engine.Retention.HoldBlobs(needed)()
	if len(paths) > 0 {
		if err := r.engine.Repair.Adopt(ctx, aside.Rescued(r.host.dir), needed); err != nil {
			return err
		}
	}
	needless, err := r.engine.Repair.NeedlessDonors(ctx, paths, needed)
	if err != nil {
		return err
	}
	// What was rescued may be the last copy of a push that is still being read.
	if len(needless) > 0 {
		if err := r.position.moved.Until(ctx, r.settled); err != nil {
			return err
		}
	}
	if !r.holdOnly(needed, needless, calls) {
		return nil
	}
	for _, path := range needless {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// holdOnly reports false, and holds as before, if there have been more calls of holdContent than these.
func (r *replica) holdOnly(needed map[blob.ID]bool, needlessPaths []string, calls int) bool {
	h := &r.hold
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.calls > calls {
		return false
	}
	h.replace(r.engine.Retention.HoldBlobs(needed))
	if h.needless == nil {
		h.needless = map[string]bool{}
	}
	for _, path := range needlessPaths {
		h.needless[filepath.Base(path)] = true
	}
	return true
}
