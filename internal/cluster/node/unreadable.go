package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/scrub"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// sureAfter is how long the store must call an object absent or corrupt, while it
	// serves others, before a replica says that it can't be had.
	sureAfter = 10 * time.Second
	// unreadSureAfter is the same for a bundle that the store only fails to give. That is more likely to pass by itself.
	unreadSureAfter = 30 * time.Second
	// obstacleCheck spaces a blocked replica's questions to the catalog.
	obstacleCheck = 500 * time.Millisecond
	// feederAttempts at a slice come before a replica turns to the store. They outlast a gateway's restart.
	feederAttempts = 8
)

// errUnreadable means that the store answered, and that a slice is absent or corrupt.
var errUnreadable = errors.New("no good copy of the slice was found")

// errOnlyUnread means that a store which works gives no verdict on a slice's bundle. It may yet give it.
var errOnlyUnread = errors.New("the store fails for this bundle alone")

// readOwnStore is for a slice that a feeder calls damaged, or keeps failing to give. That feeder's store may be
// the wrong one, so a replica gives a push up only on the word of the store that it can prove.
func (r *replica) readOwnStore(ctx context.Context, ref *wire.BundleRef, slice uint32) ([]byte, error) {
	data, err := bundle.ReadAlone(ctx, r.feed.Store, ref, slice)
	switch {
	case err == nil:
		return data, nil
	case objstore.IsDamage(err):
		return nil, errUnreadable
	case errors.Is(err, release.ErrTooNew):
		return nil, err
	case ctx.Err() == nil && r.probeStore(ctx) == nil:
		return nil, fmt.Errorf("%w: %w", errOnlyUnread, err)
	}
	return nil, err
}

// noteRead takes the outcome of an attempt at the slice that an obstacle stands for.
func (r *replica) noteRead(o *obstacle, bundle string, outcome error) {
	onlyUnread := errors.Is(outcome, errOnlyUnread)
	if !onlyUnread && !errors.Is(outcome, errUnreadable) {
		r.forget(o)
		return
	}
	o.onlyUnread.Store(onlyUnread)
	if r.meet(o) {
		scrub.Found(scrub.Bundle, bundle, outcome)
	}
}

// obstacle is something that keeps a replica from taking some pushes. The replica gets
// past it with a checkpoint of another replica, or when the log gives the pushes up.
type obstacle struct {
	pushes []*staging
	// noContent is set if the push was read, and names content that the replica lacks.
	noContent error
	// onlyUnread says that the last attempt ended with errOnlyUnread.
	onlyUnread atomic.Bool

	// Under replica.mu.
	since time.Time
	sure  bool
}

// unsettled returns the pushes that still have to be read.
func (o *obstacle) unsettled() (pushes []*wire.LostPush) {
	for _, s := range o.pushes {
		if !s.abandoned.Load() && s.lostAt.Load() == 0 {
			pushes = append(pushes, &wire.LostPush{Seq: s.push.Seq, Repo: s.push.Repo, Bundles: bundlesOf(s.push)})
		}
	}
	return pushes
}

func bundlesOf(push *wire.Push) (names []string) {
	for _, ref := range push.Bundles {
		names = append(names, ref.Object)
	}
	return names
}

// meet notes that an obstacle is still there, and reports whether it is new.
func (r *replica) meet(o *obstacle) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.obstacles[o] {
		return false
	}
	r.obstacles[o], o.since, o.sure = true, time.Now(), false
	r.obstructed.Fire()
	return true
}

// forget is called when an obstacle is gone, or when a failure says nothing about it.
func (r *replica) forget(o *obstacle) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.obstacles, o)
}

func (r *replica) listObstacles() []*obstacle {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Keys(r.obstacles))
}

// unreadable returns the pushes that the replica is sure that it can't take. The caller holds mu.
func (r *replica) unreadable() (pushes []*wire.LostPush) {
	for o := range r.obstacles {
		if o.sure {
			pushes = append(pushes, o.unsettled()...)
		}
	}
	return pushes
}

// clearObstacles looks for a way past the obstacles for as long as there are any.
func (r *replica) clearObstacles() {
	for r.obstructed.Until(r.ctx, func() bool { return len(r.listObstacles()) > 0 }) == nil {
		applied := r.applied.Load()
		if !wait.Sleep(r.ctx, obstacleCheck) {
			return
		}
		blocked := r.applied.Load() == applied && r.received.Load() > applied
		r.attempt("repair", func() error { return r.seekWayPast(r.listObstacles(), blocked) })
	}
}

func (r *replica) seekWayPast(obstacles []*obstacle, blocked bool) error {
	var unsettled []*wire.LostPush
	for _, o := range obstacles {
		unsettled = append(unsettled, o.unsettled()...)
	}
	if len(unsettled) == 0 {
		return nil
	}
	kept, err := r.checkpoints(r.ctx, unsettled...)
	if err != nil {
		return err
	}
	for _, o := range obstacles {
		if o.noContent != nil && kept.LastLoss == 0 {
			return o.noContent // No push was ever given up, so the fault is this replica's own.
		}
		for _, s := range o.pushes {
			if slices.Contains(kept.GivenUp, s.push.Seq) && s.lostAt.Swap(kept.LastLoss) == 0 {
				slog.Error("going on without a push that is lost", "shard", r.number, "push", s.push.Seq, "repo", s.push.Repo)
			}
		}
	}
	if len(kept.GivenUp) > 0 {
		return nil
	}
	applied := r.applied.Load()
	if own, seeds := newerThan(applied, kept); len(own)+len(seeds) > 0 {
		r.fail(errOvertaken)
		return nil
	}
	through := max(applied, 1)
	if blocked && (kept.Renewal.GetThrough() < through || !kept.Renewal.GetByAnyReplica()) {
		if err := r.askForCheckpoints(r.ctx, &wire.RenewCheckpoints{Through: through, ByAnyReplica: true}); err != nil {
			return err
		}
	}
	down := r.probeStore(r.ctx)
	r.confirm(obstacles, down == nil, time.Now())
	return down
}

// confirm becomes sure of the obstacles that have lasted, if the store works. If it doesn't, their time starts again.
func (r *replica) confirm(obstacles []*obstacle, storeWorks bool, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, o := range obstacles {
		if !storeWorks {
			o.since = now
		}
		patience := sureAfter
		if o.onlyUnread.Load() {
			patience = unreadSureAfter
		}
		o.sure = o.noContent != nil || now.Sub(o.since) >= patience
	}
}
