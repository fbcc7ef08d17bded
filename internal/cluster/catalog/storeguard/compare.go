package storeguard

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
	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
)

// Nothing on an old copy of etcd's folder says that it is old, and it may lack a revocation. Only the
// store can tell. So a replica neither answers nor writes until it has listed the archive, or has
// seen an entry of another replica, which therefore has. It looks again when it begins to lead, and before it deletes.

// storeComplaintEvery spaces the warnings of a replica that waits for the store.
const storeComplaintEvery = 30 * time.Second

var (
	errSharedStore = errors.New("another copy of this cluster has written to the object store, so nothing is deleted from it; see docs/recovery.md")
	errLateObjects = errors.New("the object store has new objects of a history that a recovery ended, so nothing is deleted until no more have come for --object-age")
)

// onlyStopsDeletes reports whether an error of compareWithStore lets the cluster go on.
func onlyStopsDeletes(err error) bool {
	return errors.Is(err, errSharedStore) || errors.Is(err, errLateObjects)
}

// AwaitAdmission waits until the log is known not to be behind the store. found is where the log ended when the replica first
// caught up. ok is false if the replica ends first.
func (g *Guard) AwaitAdmission() (found uint64, ok bool) {
	for g.Follower.Sync(g.Follower.Context()) != nil {
		if !wait.Sleep(g.Follower.Context(), retryPause) {
			return 0, false
		}
	}
	found = g.Follower.Meta().Epoch
	g.awaitOwnCheck()
	return found, g.Follower.Until(g.Follower.Context(), func() bool { return g.checked.Load() || g.Follower.Meta().Epoch > found }) == nil
}

// awaitOwnCheck gives the store follower.LookWait to answer, since a leader that has just woken appends during its own look.
// It keeps reading the log, or the wait would count as a silence, and bring another.
func (g *Guard) awaitOwnCheck() {
	look, cancel := context.WithTimeout(g.Follower.Context(), follower.LookWait)
	defer cancel()
	for look.Err() == nil && !g.checked.Load() {
		beat, endBeat := context.WithTimeout(look, leader.Heartbeat)
		if g.Follower.Until(beat, g.checked.Load) != nil {
			_ = g.Follower.Sync(look) // No answer rests on this read.
		}
		endBeat()
	}
}

// CheckAtStart tries until the store has answered.
func (g *Guard) CheckAtStart() {
	complaints := rate.Sometimes{Interval: storeComplaintEvery}
	for {
		_, err := g.Compare(g.Follower.Context())
		if errors.Is(err, errSharedStore) {
			slog.Error("the object store is shared", "error", err)
		}
		if err == nil || onlyStopsDeletes(err) {
			g.checked.Store(true)
			g.Follower.Notify()
			return
		}
		if !wait.Sleep(g.Follower.Context(), leader.Heartbeat) {
			return
		}
		complaints.Do(func() {
			slog.Warn("can't compare the log with the object store yet; until some catalog has, the cluster doesn't answer", "error", err)
		})
	}
}

// Compare returns this history's objects of the archive. Its error is nil if the store is the cluster's, and no
// other history has written to it. It stops the replica if the store has moved on without the log, or is another.
func (g *Guard) Compare(ctx context.Context) (own archive.Listing, _ error) {
	listing, err := archive.List(ctx, g.Store)
	if err != nil {
		return nil, err
	}
	own, verdict := g.compareArchive(ctx, listing)
	if verdict == nil || onlyStopsDeletes(verdict) {
		_, err := g.checkMarker(ctx, listing)
		verdict = cmp.Or(err, verdict)
	}
	// A leader whose store is emptied under it goes on, since searches need no store. Its gateways take no pushes.
	if errors.Is(verdict, follower.ErrBehindStore) || errors.Is(verdict, archive.ErrOtherStore) && g.OwnMarker() == nil {
		g.Follower.Fail(verdict)
	}
	return own, verdict
}

func (g *Guard) compareArchive(ctx context.Context, listing archive.Listing) (own archive.Listing, _ error) {
	if err := g.Follower.CatchUp(ctx); err != nil {
		return nil, err
	}
	var late, foreign archive.Listing
	var overtaken bool
	if err := g.Follower.Read(func(v *state.View) error {
		listing = listing.Of(v.Meta().Cluster.GetId())
		own, late, foreign = listing.Where(v.Lineage.Owns), listing.Where(v.Lineage.CameLate), listing.Where(v.Lineage.Contradicts)
		overtaken = follower.IsOfLaterGeneration(foreign.Newest(), v.Meta().Epoch)
		return nil
	}); err != nil {
		return nil, err
	}
	silence := g.late.silence(late)
	if len(foreign) == 0 {
		storeShared.Set(0)
		if len(late) > 0 && silence < g.ObjectAge {
			return own, fmt.Errorf("%w (it has %s)", errLateObjects, late.Newest().Name)
		}
		return own, nil
	}
	storeShared.Set(1)
	// Two copies that started at the same moment have both answered writes, and both may go on until one is recovered.
	if own.Newest().Last < foreign[0].Last || overtaken {
		return own, fmt.Errorf("%w (it has %s)", follower.ErrBehindStore, foreign.Newest().Name)
	}
	return own, fmt.Errorf("%w (it has %s)", errSharedStore, foreign.Newest().Name)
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

// askStore runs ask, or joins the same question if that is under way. It returns in time even if a mount hangs.
func (g *Guard) askStore(ctx context.Context, question string, ask func() error) error {
	select {
	case answer := <-g.questions.DoChan(question, func() (any, error) { return nil, ask() }):
		return answer.Err
	case <-time.After(StoreSilence):
		return errSlowStore
	case <-ctx.Done():
		return ctx.Err()
	}
}
