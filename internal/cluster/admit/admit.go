// Package admit is a gateway's one queue. Every request that takes much work or memory waits
// here until there is room for it, and the caller who has used least goes first.
//
// A caller may use the whole cluster while nobody else wants it. Under contention, one who is over
// their share waits until they are back under it. Waiting here costs nothing, whereas
// work that waits on the shards uses up its time and is thrown away.
package admit

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
)

const (
	// Memory is what the requests of one gateway may hold together. Its heap may be twice that.
	Memory = 384 << 20
	// backlog is how far ahead the cluster's cores may be booked with background work.
	backlog = time.Second
	// contention is how long after a light caller's request the heavy ones keep to their shares.
	contention = time.Second
	// mostWaiting bounds the queue. It is about what arrives at three times a large gateway's capacity, in a search's patience.
	mostWaiting = 8192
	// recheck is how often those who wait are looked at, as usage fades by itself.
	recheck = 5 * time.Millisecond
)

// Need is what a request, or its next step, expects to take.
type Need struct {
	// Work is in the time of one core. It is reserved until Settle. Zero asks for memory alone.
	Work time.Duration
	// Background says that the shards will do the work behind ordinary searches.
	Background bool
	// Memory is in bytes. It is held until Leave or Release.
	Memory int64
}

// Queue is safe for concurrent use.
type Queue struct {
	names *names

	mu sync.Mutex
	// cores is the cluster's, as last reported.
	cores float64
	limit concurrencyLimit
	held  holdings
	// usage is everyone's.
	usage usage
	// accounts holds the callers who have something in flight, or did lately. lines is those who are waiting.
	accounts map[Caller]*account
	lines    []*account
	waiting  int
	swept    time.Time
	// light is the last two callers who came with little recent usage.
	light [2]visit
	timer *time.Timer
	// charged is all the work that was settled.
	charged time.Duration
}

// holdings is what is in flight, for one caller or for all.
type holdings struct {
	foreground int
	background time.Duration
	memory     int64
}

type visit struct {
	caller Caller
	at     time.Time
}

// New returns an empty queue. Until shards report, it takes this machine for the cluster.
func New() *Queue {
	return &Queue{names: newNames(), cores: float64(runtime.GOMAXPROCS(0)), limit: concurrencyLimit{count: maxInFlight}, accounts: map[Caller]*account{}}
}

// Cores returns the number of cores that serve the cluster's shards.
func (q *Queue) Cores() float64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.cores
}

// State is what a queue's metrics show.
type State struct {
	Waiting int
	Memory  int64
	Charged time.Duration
}

// State returns the requests that wait, the memory that is held, and all the work charged so far.
func (q *Queue) State() State {
	q.mu.Lock()
	defer q.mu.Unlock()
	return State{Waiting: q.waiting, Memory: q.held.memory, Charged: q.charged}
}

// Report takes what shards said with an answer: the cluster's cores, and whether work is waiting
// for them. Only that lowers the concurrency limit. A slow round trip doesn't, as the fault may be this gateway's own.
func (q *Queue) Report(cores float64, overloaded bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.cores = cores
	q.limit.report(overloaded, time.Now())
}

// Overloaded reports whether work has lately been waiting for the cluster's cores most of the time.
func (q *Queue) Overloaded() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.limit.at(time.Now()) <= maxInFlight/2
}

// fits reports whether a caller's need can be met now. Of memory, background work and the concurrency limit,
// a caller may hold as much as is left free. So there is always some for the next.
func (q *Queue) fits(a *account, need Need, now time.Time) bool {
	switch {
	case need.Memory > 0 && a.held.memory+need.Memory > Memory-q.held.memory:
		return false
	case need.Work == 0:
		return true
	// Background work needs a free place too, though it holds none. So in overload it waits its caller's turn.
	case a.held.foreground >= q.limit.at(now)-q.held.foreground:
		return false
	case need.Background:
		free := time.Duration(q.cores*float64(backlog)) - q.held.background
		// A long step counts for as long as it runs.
		used := max(a.background.cores(now), float64(a.held.background)/float64(usageWindow))
		return a.held.background <= free && !q.overShare(a, used, now)
	default:
		return !q.overShare(a, a.foreground.cores(now), now)
	}
}

// overShare reports whether a caller who uses so many cores must make room for others. What
// those use comes out of the share, so that a flood doesn't take the last cores of a busy cluster.
func (q *Queue) overShare(a *account, used float64, now time.Time) bool {
	other := q.light[0]
	if other.caller == a.caller {
		other = q.light[1]
	}
	if now.Sub(other.at) >= contention {
		return false
	}
	return used > q.leastShare() && q.usage.cores(now) > q.share()
}

// share is in charged cores. An ordinary search is charged about half of what it takes, since work in the index isn't.
func (q *Queue) share() float64 { return cost.Share(q.cores) / 2 }

// leastShare is the cores that are left of a share however much others use.
func (q *Queue) leastShare() float64 { return q.share() / 4 }

// noteVisit remembers a light caller. Heavy ones don't hold each other back, or cores would lie idle.
func (q *Queue) noteVisit(a *account, now time.Time) {
	if a.cores(now) > q.leastShare()/2 || len(a.waiting) > 0 {
		return
	}
	if q.light[0].caller != a.caller {
		q.light[1] = q.light[0]
	}
	q.light[0] = visit{a.caller, now}
}

// dispatch admits all who fit, the caller with the least usage first.
func (q *Queue) dispatch() {
	now := time.Now()
	for len(q.lines) > 0 {
		next := q.next(now)
		if next == nil {
			q.dispatchLater()
			return
		}
		q.dequeue(next)
		next.ticket.take(next.need, now)
		close(next.admitted)
	}
}

// next returns the waiter to admit, or nil. In overload thousands wait, so it looks at none until there is room.
func (q *Queue) next(now time.Time) (next *waiter) {
	if q.held.foreground >= q.limit.at(now) {
		return nil
	}
	for _, a := range q.lines {
		if next != nil && a.cores(now) >= next.ticket.account.cores(now) {
			continue
		}
		if i := slices.IndexFunc(a.waiting, func(w *waiter) bool { return q.fits(a, w.need, now) }); i >= 0 {
			next = a.waiting[i]
		}
	}
	return next
}

func (q *Queue) dispatchLater() {
	if q.timer != nil {
		return
	}
	q.timer = time.AfterFunc(recheck, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.timer = nil
		q.dispatch()
	})
}

// waiter is a need that didn't fit.
type waiter struct {
	ticket   *Ticket
	need     Need
	admitted chan struct{}
}

// enqueue puts a request that has begun before its caller's new ones, so that its work isn't lost.
func (q *Queue) enqueue(w *waiter) {
	a := w.ticket.account
	if len(a.waiting) == 0 {
		q.lines = append(q.lines, a)
	}
	place := len(a.waiting)
	if w.ticket.begun {
		for place > 0 && !a.waiting[place-1].ticket.begun {
			place--
		}
	}
	a.waiting = slices.Insert(a.waiting, place, w)
	q.waiting++
}

// dequeue reports whether w was still waiting.
func (q *Queue) dequeue(w *waiter) bool {
	a := w.ticket.account
	i := slices.Index(a.waiting, w)
	if i < 0 {
		return false
	}
	a.waiting = slices.Delete(a.waiting, i, i+1)
	q.waiting--
	if len(a.waiting) == 0 {
		q.lines = slices.DeleteFunc(q.lines, func(other *account) bool { return other == a })
	}
	return true
}

// wait returns once a ticket has what it needs, or with a refusal when ctx ends.
func (q *Queue) wait(ctx context.Context, t *Ticket, need Need) error {
	now := time.Now()
	q.mu.Lock()
	if need.Work > 0 && !need.Background {
		q.noteVisit(t.account, now)
	}
	// A request that fits while others wait goes through dispatch, which may put those first.
	if len(q.lines) == 0 && q.fits(t.account, need, now) {
		t.take(need, now)
		q.mu.Unlock()
		return nil
	}
	if !t.begun && len(t.account.waiting) >= mostWaiting-q.waiting {
		defer q.mu.Unlock()
		return t.account.refusal()
	}
	w := &waiter{t, need, make(chan struct{})}
	q.enqueue(w)
	q.dispatch()
	q.mu.Unlock()

	select {
	case <-w.admitted:
		return nil
	case <-ctx.Done():
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.dequeue(w) {
		return nil
	}
	return t.account.refusal()
}

func (a *account) refusal() error {
	if a.tickets > 1 {
		return errShareUsed
	}
	return ErrOverloaded
}

var (
	errShareUsed = api.Errorf(api.CodeRateLimited, "Send fewer requests at once, or cheaper ones.", "your other requests are using up your share of the cluster")
	// ErrOverloaded is for a request that the cluster was too busy to serve in time.
	ErrOverloaded = api.Errorf(api.CodeRateLimited, "Try again in a second.", "the cluster is overloaded")
)
