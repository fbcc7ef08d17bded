package searcher

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/spur-search/spur/api"
)

const (
	// waitShare is the part of its timeout that a search may spend waiting to start.
	waitShare = 0.5
	// Each export holds a few megabytes, and takes its turn behind searches on the shards.
	maxExports = 16
	exportWait = 10 * time.Second
	// A heavy page keeps a core of every shard process busy, so more at once only crowd out other searches.
	maxHeavy = 1
)

// admission bounds the work in flight, and sheds the rest.
type admission struct {
	searches *window
	lanes    *lanes
	exports  *semaphore.Weighted
	heavy    *semaphore.Weighted
}

func newAdmission() *admission {
	return &admission{
		searches: newWindow(), lanes: newLanes(),
		exports: semaphore.NewWeighted(maxExports), heavy: semaphore.NewWeighted(maxHeavy),
	}
}

var (
	errOverloaded = api.Errorf(api.CodeRateLimited, "Try again in a second.", "too many searches are running")
	errHeavy      = api.Errorf(api.CodeRateLimited, "Try again in a second. "+narrowing, "too many broad regexes are running")
	errCostly     = api.Errorf(api.CodeRateLimited, "Run broad regexes one at a time. "+narrowing, "too many of your costly searches are running")
)

// check refuses a search before it has cost anything, if it would be refused anyway.
func (a *admission) check() error {
	if a.searches.full() {
		return errOverloaded
	}
	return nil
}

// ticket is one admitted search. It holds a place in the window, or else among the heavy.
type ticket struct {
	*admission
	pass *pass
	// release gives up its place.
	release func()
}

// enter waits for a search's turn. The caller must leave.
func (a *admission) enter(ctx context.Context, user uint64, plain bool, left time.Duration) (*ticket, error) {
	pass, ok := a.lanes.enter(ctx, user, plain, patience(left))
	if !ok {
		return nil, errCostly
	}
	if !a.searches.enter(ctx, patience(left)) {
		pass.leave(0, false)
		return nil, errOverloaded
	}
	began := time.Now()
	return &ticket{a, pass, func() { a.searches.leave(began, plain) }}, nil
}

func patience(left time.Duration) time.Duration { return time.Duration(float64(left) * waitShare) }

// turnHeavy moves a search out of the window, which slow ones would fill, and waits for its turn among its like.
func (t *ticket) turnHeavy(ctx context.Context, left time.Duration) error {
	t.release()
	if t.release = func() {}; !acquire(ctx, t.heavy, patience(left)) {
		return errHeavy
	}
	t.release = func() { t.heavy.Release(1) }
	return nil
}

// leave is told what the search cost, and whether it was too broad.
func (t *ticket) leave(verified uint64, refused bool) {
	t.release()
	t.pass.leave(verified, refused)
}

func acquire(ctx context.Context, slots *semaphore.Weighted, patience time.Duration) bool {
	if slots.TryAcquire(1) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return slots.Acquire(ctx, 1) == nil
}
