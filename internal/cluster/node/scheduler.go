package node

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// Work is counted in the engine's yields, of about 150 µs each. Unlike time, that
// doesn't make a cheap query look costly on a busy machine.
const (
	// freeYields is enough for most ordinary queries, which so never meet the scheduler.
	freeYields = 12
	// sliceYields is how long a query keeps a core before it must compete again.
	sliceYields = 6
	// From bulkYields on, a query is bulk work, as an export always is.
	bulkYields = 160
	// Bulk work keeps to half of the cores, but not once there has been no search for quietAfter.
	quietAfter = time.Second
	// maxRequests bounds memory. Gateways shed load long before it is reached.
	maxRequests = 2048
)

// scheduler shares cores among the queries that outlast their free yields: in
// short slices, least-served user first, and that user's least-served query first.
//
// It leaves a core free, since Go looks at the network only every 10 ms while all are busy.
type scheduler struct {
	requests atomic.Int32
	// searched is when a request that isn't an export's last began or competed, or nil.
	searched atomic.Pointer[time.Time]

	mu sync.Mutex
	// free counts idle cores, and freeBulk how many more may run bulk work.
	free, freeBulk int
	waiting        []*turn
	users          map[uint64]*account
}

// account is what a user's running queries have had, since the user last had none.
type account struct{ turns, served int }

// turn is one request's dealings with the scheduler.
type turn struct {
	s    *scheduler
	ctx  context.Context
	view *wire.View
	// stop is when its budget ends, or zero. It isn't kept waiting beyond that.
	stop   time.Time
	yields int
	// began moves on by each wait, so the time since is time at work.
	began time.Time

	// The scheduler's lock guards these. place is yields as of its last slice.
	place         int
	account       *account
	running, bulk bool
	granted       chan struct{}
}

func newScheduler(cores int) *scheduler {
	return &scheduler{free: max(1, cores-1), freeBulk: max(1, cores/2), users: map[uint64]*account{}}
}

func (s *scheduler) begin(ctx context.Context, view *wire.View, stop time.Time) (*turn, error) {
	if s.requests.Add(1) > maxRequests {
		s.requests.Add(-1)
		return nil, api.Errorf(api.CodeRateLimited, "Try again in a second.", "a shard process is overloaded")
	}
	s.note(view)
	return &turn{s: s, ctx: ctx, view: view, stop: stop, began: time.Now()}, nil
}

func (s *scheduler) note(view *wire.View) {
	if !view.Background {
		s.searched.Store(new(time.Now()))
	}
}

func (s *scheduler) quiet() bool {
	searched := s.searched.Load()
	return searched == nil || time.Since(*searched) >= quietAfter
}

func (t *turn) busy() time.Duration { return time.Since(t.began) }

func (t *turn) yield() error {
	if t.yields++; t.yields < freeYields || t.yields%sliceYields != 0 {
		return t.ctx.Err()
	}
	s := t.s
	s.note(t.view)
	s.mu.Lock()
	if t.account == nil {
		t.account, t.granted = cmp.Or(s.users[t.view.User], &account{}), make(chan struct{}, 1)
		s.users[t.view.User] = t.account
		t.account.turns++
	}
	t.account.served++
	t.leave()
	t.place, t.bulk = t.yields, t.view.Background || t.yields >= bulkYields
	s.waiting = append(s.waiting, t)
	s.dispatch()
	running := t.running
	s.mu.Unlock()
	if running {
		<-t.granted
		return t.ctx.Err()
	}
	defer func(since time.Time) { t.began = t.began.Add(time.Since(since)) }(time.Now())
	var expired <-chan time.Time
	if !t.stop.IsZero() {
		expired = time.After(time.Until(t.stop))
	}
	select {
	case <-t.granted:
	case <-expired:
	case <-t.ctx.Done():
	}
	return t.ctx.Err()
}

// leave gives up a core or a place in the queue. The caller holds the lock.
func (t *turn) leave() {
	s := t.s
	select {
	case <-t.granted:
	default:
	}
	if !t.running {
		s.waiting = slices.DeleteFunc(s.waiting, func(other *turn) bool { return other == t })
		return
	}
	t.running = false
	if s.free++; t.bulk {
		s.freeBulk++
	}
}

func (t *turn) end() {
	s := t.s
	s.requests.Add(-1)
	if t.account == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	t.leave()
	if t.account.turns--; t.account.turns == 0 {
		delete(s.users, t.view.User)
	}
	s.dispatch()
}

// before orders the queue. Exports come after all searches.
func (t *turn) before(other *turn) bool {
	if t.view.Background != other.view.Background {
		return other.view.Background
	}
	return cmp.Or(t.account.served-other.account.served, t.place-other.place) < 0
}

func (s *scheduler) dispatch() {
	for s.free > 0 {
		best, roomForBulk := -1, s.freeBulk > 0 || s.quiet()
		for i, t := range s.waiting {
			if (!t.bulk || roomForBulk) && (best < 0 || t.before(s.waiting[best])) {
				best = i
			}
		}
		if best < 0 {
			return
		}
		t := s.waiting[best]
		s.waiting = slices.Delete(s.waiting, best, best+1)
		t.running = true
		if s.free--; t.bulk {
			s.freeBulk--
		}
		t.granted <- struct{}{}
	}
}
