// Package admit is a gateway's one queue. Every request that takes much work or memory waits
// here until there is room for it, and the caller who has used least goes first.
//
// A caller may use the whole cluster while nobody else wants it. In company, one who is over
// their share (cost.Share) runs one request at a time. Waiting here costs nothing, whereas
// work that waits on the shards uses up its time and is thrown away.
package admit

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/cost"
)

const (
	// Memory is what the requests of one gateway may hold together. Its heap may be twice that.
	Memory = 384 << 20
	// backlog is how far ahead the cluster's cores may be booked with background work.
	backlog = time.Second
	// briefWork is so little background work that it needn't wait for the backlog to shrink.
	briefWork = 100 * time.Millisecond
	// company is how long after a light caller's request the heavy ones keep to their shares.
	company = 2 * time.Second
	// The places for foreground work stay between these. Half of the fewest keep the
	// shards busy, and the most are twice a gateway's peak if every search took its whole timeout.
	fewestPlaces, mostPlaces = 32, 2048
	// A caller who has over manyRequests open during overload runs one at a time in company, for floodMemory.
	// That holds even if the meter prices their requests too low.
	manyRequests  = 48
	floodMemory   = 10 * time.Second
	floodPressure = 0.25
	// A caller with over fewRequests open isn't light, however cheap they are.
	fewRequests = 8
	// pressureFading is the time over which reports of overload are averaged, so that a burst closes no places.
	pressureFading = 100 * time.Millisecond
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
	// places bounds the foreground steps in flight.
	places int
	held   holdings
	// pressure is the part of the time, up to reported, for which the cluster was overloaded.
	pressure float64
	reported time.Time
	// accounts holds the callers who have something in flight, or did lately. lines is those who are waiting.
	accounts map[Caller]*account
	lines    []*account
	swept    time.Time
	// light is the last two callers who came with little recent usage.
	light [2]visit
	timer *time.Timer
	// charged is all the work that was settled.
	charged time.Duration
}

// holdings is what is in flight, for one caller or for all.
type holdings struct {
	steps, foreground int
	background        time.Duration
	memory            int64
}

type visit struct {
	caller Caller
	at     time.Time
}

// New returns an empty queue. Until shards report, it takes this machine for the cluster.
func New() *Queue {
	return &Queue{names: newNames(), cores: float64(runtime.GOMAXPROCS(0)), places: mostPlaces, accounts: map[Caller]*account{}}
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
	state := State{Memory: q.held.memory, Charged: q.charged}
	for _, a := range q.lines {
		state.Waiting += len(a.waiting)
	}
	return state
}

// Report takes what shards said with an answer: the cluster's cores, and whether work is waiting
// for them. Only that closes places. A slow round trip doesn't, as the fault may be this gateway's own.
func (q *Queue) Report(cores float64, overloaded bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.cores = cores
	now := time.Now()
	weight := min(0.1, float64(now.Sub(q.reported))/float64(pressureFading))
	q.reported = now
	q.pressure *= 1 - weight
	if !overloaded {
		q.places = min(mostPlaces, q.places+1)
		return
	}
	q.pressure += weight
	if q.overloaded(now) {
		q.places = max(fewestPlaces, min(q.places, 2*q.held.foreground)-1)
	}
}

// Overloaded reports whether work has lately been waiting for the cluster's cores most of the time.
func (q *Queue) Overloaded() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.overloaded(time.Now())
}

func (q *Queue) overloaded(now time.Time) bool {
	return q.pressure > 0.5 && now.Sub(q.reported) < company
}

// fits reports whether a caller's need can be met now.
func (q *Queue) fits(a *account, need Need, now time.Time) bool {
	// Of memory, background work and places, a caller may hold as much as is left free. So there is always some for the next.
	if free := Memory - q.held.memory; need.Memory > 0 && a.held.memory+need.Memory > free {
		return false
	}
	switch {
	case need.Work == 0:
		return true
	case a.held.steps > 0 && q.overShare(a, now):
		return false
	case need.Background && a.held.background+need.Work <= briefWork:
		return true
	case need.Background:
		return a.held.background <= time.Duration(q.cores*float64(backlog))-q.held.background
	default:
		return a.held.foreground < q.places-q.held.foreground
	}
}

// overShare reports whether a caller has used more than their share while others were there.
func (q *Queue) overShare(a *account, now time.Time) bool {
	other := q.light[0]
	if other.caller == a.caller {
		other = q.light[1]
	}
	return now.Sub(other.at) < company && (a.cores(now) > cost.Share(q.cores) || a.floods(now))
}

// noteVisit remembers a light caller. Heavy ones aren't company for each other, or cores would lie idle.
func (q *Queue) noteVisit(a *account, now time.Time) {
	if a.cores(now) > cost.Share(q.cores)/2 || len(a.waiting) > 0 || a.tickets > fewRequests {
		return
	}
	if q.light[0].caller != a.caller {
		q.light[1] = q.light[0]
	}
	q.light[0] = visit{a.caller, now}
}

// dispatch admits all who fit, the caller with the least usage first.
func (q *Queue) dispatch() {
	for now := time.Now(); len(q.lines) > 0; {
		var next *waiter
		for _, a := range q.lines {
			if next != nil && a.cores(now) > next.ticket.account.cores(now) {
				continue
			}
			if i := slices.IndexFunc(a.waiting, func(w *waiter) bool { return q.fits(a, w.need, now) }); i >= 0 {
				next = a.waiting[i]
			}
		}
		if next == nil {
			q.dispatchLater()
			return
		}
		q.dequeue(next)
		next.ticket.take(next.need, now)
		close(next.admitted)
	}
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
}

// dequeue reports whether w was still waiting.
func (q *Queue) dequeue(w *waiter) bool {
	a := w.ticket.account
	i := slices.Index(a.waiting, w)
	if i < 0 {
		return false
	}
	a.waiting = slices.Delete(a.waiting, i, i+1)
	if len(a.waiting) == 0 {
		q.lines = slices.DeleteFunc(q.lines, func(other *account) bool { return other == a })
	}
	return true
}

// wait returns once a ticket has what it needs, or with a refusal when ctx ends.
func (q *Queue) wait(ctx context.Context, t *Ticket, need Need) error {
	now := time.Now()
	q.mu.Lock()
	if t.account.open() > manyRequests && q.pressure > floodPressure {
		t.account.flooded = now
	}
	if need.Work > 0 && !need.Background {
		q.noteVisit(t.account, now)
	}
	// Those who wait didn't fit when anything last changed, so this jumps no queue but the caller's own.
	if (t.begun || len(t.account.waiting) == 0) && q.fits(t.account, need, now) {
		t.take(need, now)
		q.mu.Unlock()
		return nil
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
	switch {
	case !q.dequeue(w):
		return nil
	case t.account.tickets > 1:
		return errShareUsed
	default:
		return ErrOverloaded
	}
}

var (
	errShareUsed = api.Errorf(api.CodeRateLimited, "Send fewer requests at once, or cheaper ones.", "your other requests are using up your share of the cluster")
	// ErrOverloaded is for a request that the cluster was too busy to serve in time.
	ErrOverloaded = api.Errorf(api.CodeRateLimited, "Try again in a second.", "the cluster is overloaded")
)
