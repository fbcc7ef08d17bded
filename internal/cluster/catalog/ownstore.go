package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/wire"
)

// Nothing on an old copy of etcd's folder says that it is old, and it may lack a revocation. Only the
// store can tell. So a replica neither answers nor writes until it has listed the archive, or has
// seen an entry of another replica, which therefore has.

// storeComplaintEvery spaces the warnings of a replica that waits for the store.
const storeComplaintEvery = 30 * time.Second

var (
	errSharedStore = errors.New("another copy of this cluster has written to the object store, so nothing is deleted from it; see docs/recovery.md")
	errBehindStore = errors.New("the object store holds later writes of this cluster than etcd does: either etcd's folder is an old copy, " +
		"or a copy of the cluster uses this store. To go on from the store, stop every copy and run `spur recover`")
)

// awaitAdmission returns true once the log is known not to be behind the store, and false if the replica ends first.
func (r *replica) awaitAdmission() bool {
	for r.sync(r.ctx) != nil {
		if !wait.Sleep(r.ctx, tick) {
			return false
		}
	}
	found := r.state.Meta().Epoch
	return r.applied.Until(r.ctx, func() bool { return r.storeChecked.Load() || r.state.Meta().Epoch > found }) == nil
}

// checkStoreAtStart tries until the store has answered, and stops the replica if that has moved on without its log.
func (r *replica) checkStoreAtStart() {
	complaints := rate.Sometimes{Interval: storeComplaintEvery}
	for {
		err := r.checkOwnStore(r.ctx)
		switch {
		case errors.Is(err, errBehindStore):
			r.fail(err)
			return
		case errors.Is(err, errSharedStore):
			slog.Error("the object store is shared", "error", err)
			fallthrough
		case err == nil:
			r.storeChecked.Store(true)
			r.applied.Fire()
			return
		}
		if !wait.Sleep(r.ctx, heartbeat) {
			return
		}
		complaints.Do(func() {
			slog.Warn("can't compare the log with the object store yet; until some catalog has, the cluster doesn't answer", "error", err)
		})
	}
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
	var overtaken bool
	if err := r.read(func(v *state.View) error {
		listing = listing.Of(v.Meta().Cluster.GetId())
		own, foreign = listing.Where(v.Owns), listing.Where(func(o archive.Object) bool { return !v.Owns(o) })
		overtaken = foreign.Newest().Last >= v.Meta().Epoch+wire.GenerationGap
		return nil
	}); err != nil {
		return err
	}
	if len(foreign) == 0 {
		storeShared.Set(0)
		return nil
	}
	storeShared.Set(1)
	// Two copies that started at the same moment have both answered writes, and both may go on until one is recovered.
	if own.Newest().Last < foreign[0].Last || overtaken {
		return fmt.Errorf("%w (it has %s)", errBehindStore, foreign.Newest().Name)
	}
	return fmt.Errorf("%w (it has %s)", errSharedStore, foreign.Newest().Name)
}

// checkLogReachesStore needs no database. It returns errBehindStore if the archive goes on past etcd's newest entry.
func (s *Server) checkLogReachesStore(ctx context.Context, cluster string) error {
	listing, err := archive.List(ctx, s.config.Store)
	if err != nil {
		return err
	}
	head, err := s.config.Log.Head(ctx)
	if err != nil {
		return err
	}
	newest := listing.Of(cluster).Newest()
	if newest.Last > head.Epoch {
		return fmt.Errorf("%w (it has %s)", errBehindStore, newest.Name)
	}
	return nil
}
