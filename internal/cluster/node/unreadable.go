package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/objstore"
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
	case ctx.Err() == nil && r.host.probeStore(ctx) == nil:
		return nil, fmt.Errorf("%w: %w", errOnlyUnread, err)
	}
	return nil, err
}

// clearObstacles looks for a way past the obstacles for as long as there are any.
func (r *replica) clearObstacles() {
	for r.obstacles.grew.Until(r.life.ctx, func() bool { return len(r.obstacles.list()) > 0 }) == nil {
		applied := r.position.applied.Load()
		if !wait.Sleep(r.life.ctx, obstacleCheck) {
			return
		}
		blocked := r.position.applied.Load() == applied && r.position.received.Load() > applied
		r.life.attempt("repair", func() error { return r.seekWayPast(r.obstacles.list(), blocked) })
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
	kept, err := r.host.checkpoints(r.life.ctx, unsettled...)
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
	applied := r.position.applied.Load()
	if own, seeds := newerThan(applied, kept); len(own)+len(seeds) > 0 {
		r.life.fail(errOvertaken)
		return nil
	}
	through := max(applied, 1)
	if blocked && (kept.Renewal.GetThrough() < through || !kept.Renewal.GetByAnyReplica()) {
		if err := r.host.askForCheckpoints(r.life.ctx, &wire.RenewCheckpoints{Through: through, ByAnyReplica: true}); err != nil {
			return err
		}
	}
	down := r.host.probeStore(r.life.ctx)
	r.obstacles.confirm(obstacles, down == nil, time.Now())
	return down
}
