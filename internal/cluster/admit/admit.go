// Package admit is a gateway's queue for searches, counts, exports and file views. Each step of
// those waits here until there is room for it, and the caller who has used least goes first.
//
// A caller may use the whole cluster while nobody else wants it. A heavy caller's steps are marked, so that
// shards do them on spare cores, and only a few are in flight. Waiting here costs nothing, whereas
// work that waits on the shards uses up its time and is thrown away.
package admit

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/api"
)

const (
	// Memory is what the requests of one gateway may hold together. Its heap may be twice that.
	Memory = 384 << 20
	// backlog is how far ahead the cluster's cores may be booked with long steps.
	backlog = time.Second
	// contention is how long after a light caller's request the heavy ones keep to their window.
	contention = time.Second
	// mostWaiting bounds the queue. It is about what arrives at three times a large gateway's capacity, in a search's patience.
	mostWaiting = 8192
	// recheck is how often those who wait are looked at, as limits rise by themselves.
	recheck = 5 * time.Millisecond
)

// Need is what a request, or its next step, expects to take.
type Need struct {
	// Work is in the time of one core. It is reserved until Settle. Zero asks for memory alone.
	Work time.Duration
	// Background says that the step is long, and that the shards will do it after ordinary searches.
	Background bool
	// Memory is in bytes. It is held until Leave.
	Memory int64
}

// Queue is safe for concurrent use.
type Queue struct {
	names *names

	mu sync.Mutex
	// cores is the cluster's, as last reported.
	cores float64
	// frontLimit and behindLimit bound the steps in flight.
	frontLimit, behindLimit, tolerance limit
	held                               holdings
	// accounts holds the callers who have something in flight, or did lately. lines is those who are waiting.
	accounts map[Caller]*account
	lines    [kindCount][]*account
	waiting  int
	swept    time.Time
	// users and strangers count the callers who have a request open, with a token and without.
	users, strangers int
	// lightSeen is when a light caller last searched, and lightSteps counts such steps.
	lightSeen  time.Time
	lightSteps fading
	// usualFront is how many steps in front those have lately found in flight.
	usualFront float64
	timer      *time.Timer
	// charged is all the work that was settled.
	charged time.Duration
}

// New returns an empty queue. Until shards report, it takes this machine for the cluster.
func New() *Queue {
	return &Queue{
		names: newNames(), cores: float64(runtime.GOMAXPROCS(0)), accounts: map[Caller]*account{},
		frontLimit: newInFlightLimit(), behindLimit: newInFlightLimit(), tolerance: newTolerance(), lightSteps: fading{memory: contention},
	}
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

// Load is what shard processes said with an answer.
type Load struct {
	// Cores is the cluster's.
	Cores float64
	// FrontWaits and BehindWaits say that such work waits long for a core in most of the processes.
	FrontWaits, BehindWaits bool
}

// Report takes a load. Only that lowers the limits. A slow round trip doesn't, as the fault may be this gateway's own.
func (q *Queue) Report(load Load) {
	now := time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.cores = load.Cores
	q.frontLimit.report(load.FrontWaits, now)
	// A few heavy callers or a crowd of strangers can fill the cores too, and that is no reason to think others heavy.
	frontIsFull := load.FrontWaits && q.held.steps[front] >= minInFlight/2
	crowded := load.BehindWaits && q.users > manyCallers
	q.tolerance.report(frontIsFull || crowded, now)
	q.behindLimit.report(load.BehindWaits, now)
}

// Overloaded reports whether work has lately been waiting for the cluster's cores most of the time, other than a few heavy callers'.
func (q *Queue) Overloaded() bool {
	now := time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.frontLimit.at(now) <= maxInFlight/2 || q.policy(now).isOverloaded()
}

func (q *Queue) policy(now time.Time) policy {
	return policy{cores: q.cores, tolerance: q.tolerance.at(now)}
}

// judge gives a caller's need its kind.
func (q *Queue) judge(a *account, need Need, now time.Time) step {
	if need.Work == 0 {
		return step{Need: need, kind: memoryOnly}
	}
	policy := q.policy(now)
	s := step{Need: need, kind: front, heavy: policy.isHeavy(a.standing(q.strangers, now))}
	a.wasHeavy = s.heavy
	if !s.heavy {
		a.lastInFront = now
	}
	switch {
	case need.Background:
		s.kind = long
	case s.heavy:
		s.kind = behind
	case policy.isLight(a.used(now)):
		q.noteLight(now)
	}
	return s
}

func (q *Queue) noteLight(now time.Time) {
	const averagedOver = 64
	q.lightSeen = now
	q.lightSteps.add(1, now)
	q.usualFront += (float64(q.held.steps[front]) - q.usualFront) / averagedOver
}

// places is how many steps may be in flight, at one moment.
type places struct {
	front, behind int
	// window replaces behind while light callers search.
	window int
}

func (q *Queue) places(now time.Time) places {
	p := places{front: int(q.frontLimit.at(now)), behind: int(q.behindLimit.at(now))}
	p.window = p.behind
	if now.Sub(q.lightSeen) < contention {
		p.window = min(p.behind, q.policy(now).window(q.usualFront))
	}
	// These are more than the start of one flood, so the next must not get in before another light caller comes.
	if q.lightSteps.at(now) > 2*manyOpen {
		p.behind = p.window
	}
	return p
}

// fits reports whether a caller's step can begin now. Of memory, long work and places,
// a caller may hold as much as is left free. So there is always some for the next.
func (q *Queue) fits(a *account, s step, p places) bool {
	hasPlace := func(k kind, places int) bool { return a.held.steps[k] < places-q.held.steps[k] }
	switch {
	case s.Memory > 0 && a.held.memory+s.Memory > Memory-q.held.memory:
		return false
	case s.kind == memoryOnly:
		return true
	// Other steps need a free place in front too, though they hold none. So in overload they wait their caller's turn.
	case !hasPlace(front, p.front):
		return false
	case s.kind == long && a.held.longWork > time.Duration(q.cores*float64(backlog))-q.held.longWork:
		return false
	case !s.heavy:
		return true
	// The first requests of a caller's own flood looked light, so only those that came later count.
	case q.lightSeen.After(a.lastInFront):
		return hasPlace(s.kind, p.window)
	default:
		return hasPlace(s.kind, p.behind)
	}
}

// dispatch admits all who fit, the caller with the least usage first.
func (q *Queue) dispatch() {
	now := time.Now()
	for q.waiting > 0 {
		next := q.next(now)
		if next == nil {
			q.dispatchLater()
			return
		}
		q.dequeue(next)
		next.ticket.take(next.step, now)
		close(next.admitted)
	}
}

// next returns the waiter to admit, or nil. In overload thousands wait, so it looks at none until there is room, and then at the first of each line.
func (q *Queue) next(now time.Time) (next *waiter) {
	places := q.places(now)
	if q.held.steps[front] >= places.front {
		return nil
	}
	for k, accounts := range q.lines {
		for _, a := range accounts {
			first := a.waiting[k][0]
			if (next == nil || a.rank < next.ticket.account.rank) && q.fits(a, first.step, places) {
				next = first
			}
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

// waiter is a step that didn't fit.
type waiter struct {
	ticket   *Ticket
	step     step
	admitted chan struct{}
}

// enqueue puts a request that has begun before its caller's new ones, so that its work isn't lost.
func (q *Queue) enqueue(w *waiter) {
	a, k := w.ticket.account, w.step.kind
	line := a.waiting[k]
	if len(line) == 0 {
		q.lines[k] = append(q.lines[k], a)
	}
	place := len(line)
	if w.ticket.begun {
		for place > 0 && !line[place-1].ticket.begun {
			place--
		}
	}
	a.waiting[k] = slices.Insert(line, place, w)
	q.waiting++
}

// dequeue reports whether w was still waiting.
func (q *Queue) dequeue(w *waiter) bool {
	a, k := w.ticket.account, w.step.kind
	i := slices.Index(a.waiting[k], w)
	if i < 0 {
		return false
	}
	a.waiting[k] = slices.Delete(a.waiting[k], i, i+1)
	q.waiting--
	if len(a.waiting[k]) == 0 {
		q.lines[k] = slices.DeleteFunc(q.lines[k], func(other *account) bool { return other == a })
	}
	return true
}

// wait returns once a ticket has what it needs, or with a refusal when ctx ends.
func (q *Queue) wait(ctx context.Context, t *Ticket, need Need) error {
	now := time.Now()
	q.mu.Lock()
	s := q.judge(t.account, need, now)
	// A step that fits while others of its kind wait goes through dispatch, which may put those first.
	if len(q.lines[s.kind]) == 0 && q.fits(t.account, s, q.places(now)) {
		t.take(s, now)
		t.account.noteWait(s, false)
		q.mu.Unlock()
		return nil
	}
	if !t.begun && t.account.waiters() >= mostWaiting-q.waiting {
		defer q.mu.Unlock()
		return t.account.refusal()
	}
	w := &waiter{t, s, make(chan struct{})}
	q.enqueue(w)
	q.dispatch()
	t.account.noteWait(s, slices.Contains(t.account.waiting[s.kind], w))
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
