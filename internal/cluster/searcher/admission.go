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
)

// admission bounds the work in flight, and sheds the rest.
type admission struct {
	searches *window
	lanes    *lanes
	exports  *semaphore.Weighted
}

func newAdmission() *admission {
	return &admission{searches: newWindow(), lanes: newLanes(), exports: semaphore.NewWeighted(maxExports)}
}

var (
	errOverloaded = api.Errorf(api.CodeRateLimited, "Try again in a second.", "too many searches are running")
	errCostly     = api.Errorf(api.CodeRateLimited, "Run broad regexes one at a time. "+narrowing, "too many of your costly searches are running")
)

// check refuses a search before it has cost anything, if it would be refused anyway.
func (a *admission) check() error {
	if a.searches.full() {
		return errOverloaded
	}
	return nil
}

// enter waits for a search's turn. The caller says on leaving what it cost, and whether it was too broad.
func (a *admission) enter(ctx context.Context, user uint64, plain bool, left time.Duration) (leave func(verified uint64, refused bool), err error) {
	patience := time.Duration(float64(left) * waitShare)
	pass, ok := a.lanes.enter(ctx, user, plain, patience)
	if !ok {
		return nil, errCostly
	}
	if !a.searches.enter(ctx, patience) {
		pass.leave(0, false)
		return nil, errOverloaded
	}
	began := time.Now()
	return func(verified uint64, refused bool) {
		a.searches.leave(began, plain)
		pass.leave(verified, refused)
	}, nil
}

func acquire(ctx context.Context, slots *semaphore.Weighted, patience time.Duration) bool {
	if slots.TryAcquire(1) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return slots.Acquire(ctx, 1) == nil
}
