package catalog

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
	// sweepsPerAge makes a dead object outstay the object horizon by a quarter at most.
	sweepsPerAge = 4
	// garbageEvery is the longest pause in collecting listed garbage. It keeps the deletes from coming in bursts.
	garbageEvery = time.Minute
	// parallelDeletes reaches 1,000 a second, twice the peak's new objects, if each takes 60 ms. The leader sets their pace.
	parallelDeletes = 64
	// deletesPerCheck is the size of a batch of deletes. The safety checks before each batch take
	// three seconds, so batches must be large.
	deletesPerCheck = 30_000
	// forgottenAtOnce keeps a command to about a millisecond.
	forgottenAtOnce = 250
	// namesPerSweep paces listings of the whole store. For every namesPerSweep objects that a listing
	// finds, the next one waits another ObjectAge/sweepsPerAge. By default that averages 110 names a
	// second, so ten million objects are listed once a day.
	namesPerSweep = 200_000
	// maxArchiveWait is time for two objects, with one to spare.
	maxArchiveWait = 3 * archiveEvery
)

// collectGarbage deletes the objects that have lost their last hold, until ctx ends.
func (r *replica) collectGarbage(ctx context.Context) {
	for wait.Sleep(ctx, min(garbageEvery, r.ObjectAge/sweepsPerAge)) {
		after, more := "", true
		for more && ctx.Err() == nil {
			var listed []string
			err := r.read(func(v *state.View) error {
				listed = v.Garbage(after, deletesPerCheck)
				return nil
			})
			if err != nil || len(listed) == 0 {
				break
			}
			noteFailure(ctx, "collect", r.collectListed(ctx, listed))
			after, more = listed[len(listed)-1], len(listed) == deletesPerCheck
		}
	}
}

// collectListed deletes objects and takes them off the list of garbage. Those that the store
// failed to delete stay listed.
func (r *replica) collectListed(ctx context.Context, listed []string) error {
	var dead, heldAgain []string
	if err := r.read(func(v *state.View) error {
		for _, name := range listed {
			if v.Collectable(name) {
				dead = append(dead, name)
			} else {
				heldAgain = append(heldAgain, name)
			}
		}
		return nil
	}); err != nil {
		return err
	}
	deleted, failure := r.deleteAll(ctx, dead)
	for names := range slices.Chunk(append(deleted, heldAgain...), forgottenAtOnce) {
		forget := &wire.Command{Id: wire.NewCommandID(), Kind: &wire.Command_ForgetGarbage{ForgetGarbage: &wire.ForgetGarbage{Objects: names}}}
		if err := r.submitToLeader(ctx, forget); err != nil {
			return errors.Join(failure, err)
		}
	}
	return failure
}

// collectStrays lists the store for objects that were never held, such as those of a
// writer that died, until ctx ends. The larger the store, the less often it does.
func (r *replica) collectStrays(ctx context.Context) {
	pause := r.ObjectAge / sweepsPerAge
	for names := 0; wait.Sleep(ctx, pause*time.Duration(1+names/namesPerSweep)); {
		var dead []string
		flush := func() {
			_, err := r.deleteAll(ctx, dead)
			noteFailure(ctx, "collect", err)
			dead = nil
		}
		names = 0
		err := r.Store.List(ctx, func(name string) error {
			names++
			if len(dead) == deletesPerCheck {
				flush()
			}
			return r.read(func(v *state.View) error {
				if v.Stray(name) {
					dead = append(dead, name)
				}
				return ctx.Err()
			})
		})
		noteFailure(ctx, "collect", err)
		if len(dead) > 0 {
			flush()
		}
	}
}

// trimArchive deletes the objects of the log's archive that both checkpoints have passed.
// It is the leader's job, as only that knows how far the archive has come.
func (r *replica) trimArchive() {
	r.every(r.ObjectAge/sweepsPerAge, "collect", func(ctx context.Context) error {
		listing, err := archive.List(ctx, r.Store)
		if err != nil {
			return err
		}
		var dead []string
		if err := r.read(func(v *state.View) error {
			for _, o := range v.Outgrown(listing, r.archiver.secured.Load()) {
				dead = append(dead, o.Name)
			}
			return nil
		}); err != nil {
			return err
		}
		_, err = r.deleteAll(ctx, dead)
		return err
	})
}

// deleteAll deletes objects that the state has released, unless another history may need them. It
// returns those that are gone.
//
// No archived state needs these objects, since the snapshot horizon stays behind the archive. But
// an archived state may still list them as held, so deleteAll first gives the archive time to
// catch up. It goes ahead when that time is up, because a full store accepts no archive object
// until something is deleted. A follower doesn't know how far the archive has come, so it always
// waits the full time.
func (r *replica) deleteAll(ctx context.Context, names []string) (deleted []string, err error) {
	decided, deadline := r.state.Meta().Epoch, time.Now().Add(maxArchiveWait)
	for len(names) > 0 && r.archiver.secured.Load() < decided && time.Now().Before(deadline) {
		if !wait.Sleep(ctx, tick) {
			return nil, ctx.Err()
		}
	}
	if _, err := r.compareWithStore(ctx); err != nil {
		return nil, err
	}
	return deleteEach(ctx, r.pacedStore(), names)
}

// deleteEach goes on past objects that can't be deleted, and returns the first error.
func deleteEach(ctx context.Context, store objstore.Store, names []string) (deleted []string, err error) {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(parallelDeletes)
	for _, name := range names {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			if err := store.Delete(ctx, name); err != nil {
				wait.Sleep(ctx, tick) // A store that refuses everything is asked no faster than one that works.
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
