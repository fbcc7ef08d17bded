package janitor

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// garbageEvery is the longest pause in collecting listed garbage. It keeps the deletes from coming in bursts.
	garbageEvery = time.Minute
	// parallelDeletes reaches 1,000 a second, twice the peak's new objects, if each takes 60 ms. The leader sets their pace.
	parallelDeletes = 64
	// failurePause has a store that refuses every delete asked no faster than one that works.
	failurePause = 50 * time.Millisecond
	// deletesPerCheck is the size of a batch of deletes. The safety checks before each batch take
	// three seconds, so batches must be large.
	deletesPerCheck = 30_000
	// forgottenAtOnce keeps a command to about a millisecond.
	forgottenAtOnce = 250
	// namesPerSweep paces listings of the whole store. For every namesPerSweep objects that a listing
	// finds, the next one waits another SweepEvery. By default that averages 110 names a
	// second, so ten million objects are listed once a day.
	namesPerSweep = 200_000
)

// collectGarbage deletes the objects that have lost their last hold, until ctx ends.
func (j *Janitor) collectGarbage(ctx context.Context) {
	for wait.Sleep(ctx, min(garbageEvery, j.SweepEvery)) {
		unpinned := sync.OnceValues(func() (uint64, error) { return j.lastUnpinned(ctx) })
		after, more := "", true
		for more && ctx.Err() == nil {
			var listed []string
			err := j.Read(func(v *state.View) error {
				listed = v.Objects.Garbage(after, deletesPerCheck)
				return nil
			})
			if err != nil || len(listed) == 0 {
				break
			}
			through, err := unpinned()
			if err == nil {
				err = j.collectListed(ctx, listed, through)
			}
			NoteFailure(ctx, "collect", err)
			after, more = listed[len(listed)-1], len(listed) == deletesPerCheck
		}
	}
}

// lastUnpinned returns an epoch such that no backup, under way or yet to begin, needs what was released by then.
func (j *Janitor) lastUnpinned(ctx context.Context) (uint64, error) {
	meta := j.Meta()
	pinned, err := archive.PinnedFrom(ctx, j.Store, meta.Cluster.GetId())
	return min(meta.Epoch, pinned), err
}

// collectListed deletes the objects that were released by an epoch, and takes them off the list of garbage. Those that
// the store failed to delete stay listed.
func (j *Janitor) collectListed(ctx context.Context, listed []string, through uint64) error {
	var dead, heldAgain []string
	if err := j.Read(func(v *state.View) error {
		for _, name := range listed {
			switch {
			case !v.Objects.Collectable(name):
				heldAgain = append(heldAgain, name)
			case !v.Objects.WasHeldAt(name, through):
				dead = append(dead, name)
			}
		}
		return nil
	}); err != nil {
		return err
	}
	deleted, failure := j.Delete(ctx, dead)
	for names := range slices.Chunk(append(deleted, heldAgain...), forgottenAtOnce) {
		forget := &wire.Command{Id: wire.NewCommandID(), Kind: &wire.Command_ForgetGarbage{ForgetGarbage: &wire.ForgetGarbage{Objects: names}}}
		if err := j.Submit(ctx, forget); err != nil {
			return errors.Join(failure, err)
		}
	}
	return failure
}

// collectStrays lists the store for objects that were never held, such as those of a
// writer that died, until ctx ends. The larger the store, the less often it does.
func (j *Janitor) collectStrays(ctx context.Context) {
	pause := j.SweepEvery
	for names := 0; wait.Sleep(ctx, pause*time.Duration(1+names/namesPerSweep)); {
		var dead []string
		flush := func() {
			_, err := j.Delete(ctx, dead)
			NoteFailure(ctx, "collect", err)
			dead = nil
		}
		names = 0
		err := j.Store.List(ctx, func(name string) error {
			names++
			if len(dead) == deletesPerCheck {
				flush()
			}
			return j.Read(func(v *state.View) error {
				if v.Objects.Stray(name) {
					dead = append(dead, name)
				}
				return ctx.Err()
			})
		})
		NoteFailure(ctx, "collect", err)
		if len(dead) > 0 {
			flush()
		}
	}
}

// DeleteEach goes on past objects that can't be deleted, and returns the first error.
func DeleteEach(ctx context.Context, store objstore.Store, names []string) (deleted []string, err error) {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(parallelDeletes)
	for _, name := range names {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			if err := store.Delete(ctx, name); err != nil {
				wait.Sleep(ctx, failurePause)
				return err
			}
			objectsDeleted.Inc()
			mu.Lock()
			defer mu.Unlock()
			deleted = append(deleted, name)
			return nil
		})
	}
	err = group.Wait()
	return deleted, err
}
