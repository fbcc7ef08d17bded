package searcher

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/spur-search/spur/api"
)

const (
	// waitShare is the part of its timeout that a search may spend waiting to start.
	waitShare = 0.5

	// A user whose regex was refused, or verified costlyBytes, runs one regex at a
	// time for the next probation. Their literals, and other users, don't wait.
	costlyBytes = 64 << 20
	probation   = 2 * time.Second

	// Each export holds a few megabytes, and takes its turn behind searches on the shards.
	maxExports = 16
	exportWait = 10 * time.Second
)

// admission bounds the work in flight, and sheds the rest.
type admission struct {
	searches *window
	exports  *semaphore.Weighted

	mu sync.Mutex
	// lanes holds the users on probation.
	lanes map[uint64]*lane
}

type lane struct {
	turn  *semaphore.Weighted
	until time.Time
}

func newAdmission() *admission {
	return &admission{searches: newWindow(), exports: semaphore.NewWeighted(maxExports), lanes: map[uint64]*lane{}}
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

// enter waits for a search's turn. The caller says on leaving whether it was costly.
func (a *admission) enter(ctx context.Context, user uint64, plain bool, left time.Duration) (leave func(costly bool), err error) {
	patience := time.Duration(float64(left) * waitShare)
	var own *lane
	if !plain {
		own = a.laneOf(user)
	}
	if own != nil && !acquire(ctx, own.turn, patience) {
		return nil, errCostly
	}
	entered := a.searches.enter(ctx, patience)
	began := time.Now()
	leave = func(costly bool) {
		if costly && !plain {
			a.restrain(user)
		}
		if entered {
			a.searches.leave(began, plain)
		}
		if own != nil {
			own.turn.Release(1)
		}
	}
	if !entered {
		leave(false)
		return nil, errOverloaded
	}
	return leave, nil
}

func acquire(ctx context.Context, slots *semaphore.Weighted, patience time.Duration) bool {
	if slots.TryAcquire(1) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return slots.Acquire(ctx, 1) == nil
}

func (a *admission) laneOf(user uint64) *lane {
	a.mu.Lock()
	defer a.mu.Unlock()
	if l := a.lanes[user]; l != nil && time.Now().Before(l.until) {
		return l
	}
	return nil
}

func (a *admission) restrain(user uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	for other, l := range a.lanes {
		if other != user && now.After(l.until) {
			delete(a.lanes, other)
		}
	}
	if a.lanes[user] == nil {
		a.lanes[user] = &lane{turn: semaphore.NewWeighted(1)}
	}
	a.lanes[user].until = now.Add(probation)
}
