package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/wait"
)

const (
	// sweepsPerAge makes a dead object outstay the object horizon by a quarter at most.
	sweepsPerAge = 4
	// parallelDeletes keeps up with peak traffic and leaves the store room for it.
	parallelDeletes = 8
	// deletesPerCheck makes the checks before deleting, which take two seconds, a small part of a sweep.
	deletesPerCheck = 10_000
	// archivePatience is time for two objects, with one to spare.
	archivePatience = 3 * archiveEvery
	// storePatience is how long a starting replica waits to hear from the store. Searches don't need it.
	storePatience = 2 * time.Second
)

var (
	errSharedStore = errors.New("another copy of this cluster has written to the object store, so nothing is deleted from it; see docs/recovery.md")
	errBehindStore = errors.New("the object store holds later writes of this cluster than etcd does: either etcd's folder is an old copy, " +
		"or a copy of the cluster uses this store. To go on from the store, stop every copy and run `spur recover`")
)

// collect deletes the objects that nothing holds, whether they were once needed
// or were left by a writer that died.
func (r *replica) collect() {
	r.every(r.ObjectAge/sweepsPerAge, "collect", func(ctx context.Context) error {
		var dead []string
		err := r.Store.List(ctx, func(name string) error {
			err := r.read(func(v *state.View) error {
				o, inArchive := archive.Parse(name)
				if inArchive && v.Outgrown(o, r.archiver.secured.Load()) || v.Collectable(name) {
					dead = append(dead, name)
				}
				return nil
			})
			if err == nil && len(dead) == deletesPerCheck {
				err = r.deleteAll(ctx, dead)
				dead = nil
			}
			return err
		})
		if err != nil {
			return err
		}
		return r.deleteAll(ctx, dead)
	})
}

// deleteAll deletes objects that the state has let go of, unless another history may need them.
//
// No archived state needs them, since the snapshot horizon stays behind the archive. One may
// still list them as held, so this gives the archive time to catch up. It doesn't insist:
// a store that is full takes no object until some are deleted.
func (r *replica) deleteAll(ctx context.Context, names []string) error {
	decided, deadline := r.state.Meta().Epoch, time.Now().Add(archivePatience)
	for len(names) > 0 && r.archiver.secured.Load() < decided && time.Now().Before(deadline) {
		if !wait.Sleep(ctx, tick) {
			return ctx.Err()
		}
	}
	if err := r.checkOwnStore(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelDeletes)
	for _, name := range names {
		if ctx.Err() != nil {
			break
		}
		objectsDeleted.Inc()
		group.Go(func() error { return r.Store.Delete(ctx, name) })
	}
	return group.Wait()
}

// checkOwnStore returns nil if the store answers, and no other history of this cluster has written to it.
func (r *replica) checkOwnStore(ctx context.Context) error {
	listing, err := archive.List(ctx, r.Store)
	if err != nil {
		return err
	}
	if err := r.catchUp(ctx); err != nil {
		return err
	}
	var own, foreign archive.Listing
	if err := r.read(func(v *state.View) error {
		listing = listing.Of(v.Meta().Cluster.GetId())
		own, foreign = listing.Where(v.Owns), listing.Where(func(o archive.Object) bool { return !v.Owns(o) })
		return nil
	}); err != nil {
		return err
	}
	if len(foreign) == 0 {
		storeShared.Set(0)
		return nil
	}
	storeShared.Set(1)
	// Two copies that started at the same moment have both answered writes, and both may go on.
	if own.Newest().Last < foreign[0].Last {
		return fmt.Errorf("%w (it has %s)", errBehindStore, foreign.Newest().Name)
	}
	return fmt.Errorf("%w (it has %s)", errSharedStore, foreign.Newest().Name)
}

// checkStoreAtStart stops the replica if the store has moved on without its log. It
// closes admitted once it knows, or has found that the store is slow to answer.
func (r *replica) checkStoreAtStart(admitted chan<- struct{}) {
	for r.ctx.Err() == nil && r.sync(r.ctx) != nil {
		wait.Sleep(r.ctx, tick)
	}
	impatient := time.AfterFunc(storePatience, func() { close(admitted) })
	defer func() {
		if impatient.Stop() {
			close(admitted)
		}
	}()
	for ok := true; ok; ok = wait.Sleep(r.ctx, heartbeat) {
		switch err := r.checkOwnStore(r.ctx); {
		case errors.Is(err, errBehindStore):
			r.fail(err)
			return
		case errors.Is(err, errSharedStore):
			slog.Error("the object store is shared", "error", err)
			fallthrough
		case err == nil:
			r.storeChecked.Store(true)
			return
		}
	}
}
