package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/wire"
)

// Nothing on an old copy of etcd's folder says that it is old, and it may lack a revocation. Only the
// store can tell. So a replica neither answers nor writes until it has listed the archive, or has
// seen an entry of another replica, which therefore has. It looks again when it begins to lead, and before it deletes.

// storeComplaintEvery spaces the warnings of a replica that waits for the store.
const storeComplaintEvery = 30 * time.Second

var (
	errSharedStore = errors.New("another copy of this cluster has written to the object store, so nothing is deleted from it; see docs/recovery.md")
	errBehindStore = errors.New("the object store holds later writes of this cluster than etcd does: either etcd's folder is an old copy, " +
		"or a copy of the cluster uses this store. To go on from the store, stop every copy and run `spur recover`")
	errLateObjects = errors.New("the object store has new objects of a history that a recovery ended, so nothing is deleted until no more have come for --object-age")
)

// onlyStopsDeletes reports whether an error of compareWithStore lets the cluster go on.
func onlyStopsDeletes(err error) bool {
	return errors.Is(err, errSharedStore) || errors.Is(err, errLateObjects)
}

// awaitAdmission returns true once the log is known not to be behind the store, and false if the replica ends first.
func (r *replica) awaitAdmission() bool {
	for r.sync(r.ctx) != nil {
		if !wait.Sleep(r.ctx, tick) {
			return false
		}
	}
	found := r.state.Meta().Epoch
	r.foundHead.Store(found)
	r.awaitOwnCheck()
	return r.applied.Until(r.ctx, func() bool { return r.storeChecked.Load() || r.state.Meta().Epoch > found }) == nil
}

// awaitOwnCheck gives the store lookWait to answer, since a leader that has just woken appends during its own look.
// It keeps reading the log, or the wait would count as a silence, and bring another.
func (r *replica) awaitOwnCheck() {
	look, cancel := context.WithTimeout(r.ctx, lookWait)
	defer cancel()
	for look.Err() == nil && !r.storeChecked.Load() {
		beat, endBeat := context.WithTimeout(look, heartbeat)
		if r.applied.Until(beat, r.storeChecked.Load) != nil {
			_ = r.sync(look) // No answer rests on this read.
		}
		endBeat()
	}
}

// checkStoreAtStart tries until the store has answered.
func (r *replica) checkStoreAtStart() {
	complaints := rate.Sometimes{Interval: storeComplaintEvery}
	for {
		_, err := r.compareWithStore(r.ctx)
		if errors.Is(err, errSharedStore) {
			slog.Error("the object store is shared", "error", err)
		}
		if err == nil || onlyStopsDeletes(err) {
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

// compareWithStore returns this history's objects of the archive. Its error is nil if the store is the cluster's, and no
// other history has written to it. It stops the replica if the store has moved on without the log, or is another.
func (r *replica) compareWithStore(ctx context.Context) (own archive.Listing, _ error) {
	listing, err := archive.List(ctx, r.Store)
	if err != nil {
		return nil, err
	}
	own, verdict := r.compareArchive(ctx, listing)
	if verdict == nil || onlyStopsDeletes(verdict) {
		_, err := r.checkMarker(ctx, listing)
		verdict = cmp.Or(err, verdict)
	}
	// A leader whose store is emptied under it goes on, since searches need no store. Its gateways take no pushes.
	if errors.Is(verdict, errBehindStore) || errors.Is(verdict, archive.ErrOtherStore) && r.ownMarker() == nil {
		r.fail(verdict)
	}
	return own, verdict
}

func (r *replica) compareArchive(ctx context.Context, listing archive.Listing) (own archive.Listing, _ error) {
	if err := r.catchUp(ctx); err != nil {
		return nil, err
	}
	var late, foreign archive.Listing
	var overtaken bool
	if err := r.read(func(v *state.View) error {
		listing = listing.Of(v.Meta().Cluster.GetId())
		own, late, foreign = listing.Where(v.Lineage.Owns), listing.Where(v.Lineage.CameLate), listing.Where(v.Lineage.Contradicts)
		overtaken = isOfLaterGeneration(foreign.Newest(), v.Meta().Epoch)
		return nil
	}); err != nil {
		return nil, err
	}
	silence := r.late.silence(late)
	if len(foreign) == 0 {
		storeShared.Set(0)
		if len(late) > 0 && silence < r.ObjectAge {
			return own, fmt.Errorf("%w (it has %s)", errLateObjects, late.Newest().Name)
		}
		return own, nil
	}
	storeShared.Set(1)
	// Two copies that started at the same moment have both answered writes, and both may go on until one is recovered.
	if own.Newest().Last < foreign[0].Last || overtaken {
		return own, fmt.Errorf("%w (it has %s)", errBehindStore, foreign.Newest().Name)
	}
	return own, fmt.Errorf("%w (it has %s)", errSharedStore, foreign.Newest().Name)
}

func isOfLaterGeneration(o archive.Object, epoch uint64) bool {
	return o.Last >= epoch+wire.GenerationGap
}

// lateObjects watches those of the archive that a recovery didn't see. One may be a write that the crash cut off, which
// can land at any time. Or the old cluster still runs, and needs its data: that one adds an object each second.
type lateObjects struct {
	mu sync.Mutex
	// newest is the highest last epoch among them, which was first seen at since.
	newest uint64
	since  time.Time
}

// silence returns how long a listing of them has not grown.
func (l *lateObjects) silence(late archive.Listing) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if last := late.Newest().Last; last > l.newest {
		l.newest, l.since = last, time.Now()
	}
	return time.Since(l.since)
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
