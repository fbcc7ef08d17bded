// Package admit is a gateway's queue for searches, counts, exports, file views and all other reads. Each step of
// those waits here until there is room for it, and the caller who has used and pressed least goes first.
//
// A caller may use the whole cluster while nobody else wants it. A heavy caller's steps are marked, so that
// shards do them on spare cores, and only a few are in flight. Waiting here costs nothing, whereas
// work that waits on the shards uses up its time and is thrown away.
package admit

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
)

const (
	// Memory is what the requests of one gateway may hold together. Its heap may be twice that.
	Memory = 384 << 20
	// Exports leave searchMemory free, so that no number of them keeps a search out. Heavy callers' steps leave highPriorityReserve.
	searchMemory, highPriorityReserve = Memory / 8, Memory / 32
	// So does a need of largeMemory, which is for an answer that may take long to send.
	largeMemory = 1 << 20
	// localBacklog is the local work that may be in flight. A search may find so much ahead of it in the gateway and the catalog.
	localBacklog = 60 * time.Millisecond
	// backlog is how far ahead the cluster's cores may be booked with long steps.
	backlog = time.Second
	// While a crowd fills the cores, long steps get only a fifth of them. They then do crowdedBacklog in a quarter of a second.
	crowdedBacklog = 50 * time.Millisecond
	// contention is how long after a light caller's request the heavy ones keep to their window.
	contention = time.Second
)

// Need is what a request, or its next step, expects to take.
type Need struct {
	// Work is in the time of one core. It is reserved until Settle. Zero asks for memory alone.
	Work time.Duration
	// Background says that the step is long, and that the shards will do it after ordinary searches.
	Background bool
	// Local says that the work is done in the gateway and the catalog. They have no priorities, so little of it may be in flight.
	Local bool
	// Begins says that the step is the first of a search, a count or an export, and so needs a place at the intake.
	Begins bool
	// Memory is in bytes. It is held until Leave.
	Memory int64
}

// Queue is safe for concurrent use.
type Queue struct {
	// memory is what all tickets may hold together, and what requests for memory alone may hold is less by reserved.
	memory, reserved int64

	mu sync.Mutex
	// policy has the cluster's cores, as last reported.
	policy policy
	gauge  gauge
	intake intake
	pushes pushCeiling
	// coreWait says how long work waits for this gateway's cores.
	coreWait func() time.Duration
	// heavySince is when a heavy caller's step last began with none in flight.
	heavySince time.Time
	held       holdings
	// holders are the tickets that have memory and a client.
	holders map[*Ticket]struct{}
	// accounts holds the callers who have something in flight, or did lately. lines is those who are waiting.
	accounts map[Caller]*account
	lines    [kindCount][]*account
	waiting  queued
	swept    time.Time
	// present holds the accounts that have a step open.
	present []*account
	// lastLight holds the last two callers who had a step at high priority.
	lastLight [2]sighting
	timer     *time.Timer
	// charged is all the work that was settled.
	charged time.Duration
}

type sighting struct {
	account *account
	at      time.Time
}

// New returns an empty queue. Until shards report, it takes this machine for the cluster.
func New() *Queue {
	return &Queue{
		policy: policy{float64(runtime.GOMAXPROCS(0))}, accounts: map[Caller]*account{}, gauge: newGauge(), coreWait: func() time.Duration { return 0 },
		memory: Memory, reserved: searchMemory, holders: map[*Ticket]struct{}{},
	}
}

// NewRoom returns a queue for needs of memory alone, which share so many bytes.
func NewRoom(bytes int64) *Queue {
	q := New()
	q.memory, q.reserved = bytes, 0
	return q
}

// Cores returns the number of cores that serve the cluster's shards.
func (q *Queue) Cores() float64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.policy.cores
}

// State is what a queue's metrics show.
type State struct {
	Waiting int
	Memory  int64
	Charged time.Duration
	// InFlight counts the brief steps. New searches wait while it is at Limit, which follows Delay.
	InFlight int
	Limit    float64
	Delay    time.Duration
}

// State returns the requests that wait, the memory that is held, and all the work charged so far.
func (q *Queue) State() State {
	q.mu.Lock()
	defer q.mu.Unlock()
	load := q.gauge.at(time.Now())
	return State{Waiting: q.waiting.steps, Memory: q.held.memory, Charged: q.charged, InFlight: q.held.briefSteps(), Limit: load.places, Delay: load.delay}
}

// judge gives a caller's need its kind.
func (q *Queue) judge(t *Ticket, need Need, now time.Time) step {
	if need.Work == 0 {
		return step{Need: need, kind: memoryOnly, arrived: now}
	}
	a := t.account
	heavy := q.isHeavy(a, t.isSearch && !need.Background, now)
	s := step{Need: need, kind: highPriority, arrived: now, isHasty: now.Sub(a.refused) < hastyReturn}
	switch {
	case need.Background && heavy:
		s.kind = longLowPriority
	case need.Background:
		s.kind = long
	case heavy:
		s.kind = lowPriority
	case a.standing(now).usuallyOpen > fewOpen:
		// Heavy callers make no room for another busy one, or it would have the cores to itself.
	case a == q.lastLight[0].account:
		q.lastLight[0].at = now
	default:
		q.lastLight = [2]sighting{{a, now}, q.lastLight[0]}
	}
	return s
}

// isHeavy takes no occasional user for part of a crowd, in a step that the intake bounds. Many of those are an overload, and no flood.
func (q *Queue) isHeavy(a *account, boundByIntake bool, now time.Time) bool {
	caller := a.standing(now)
	switch {
	case q.policy.isHeavy(caller):
		return true
	case boundByIntake && caller.isOccasionalUser():
		return false
	}
	all := func(yield func(standing) bool) {
		for _, other := range q.present {
			if !yield(other.standing(now)) {
				return
			}
		}
	}
	return q.hasCrowd() && q.policy.isCrowdedOut(caller, all, q.waiting.isOrdinary())
}

// countOpen adds one to a caller's open steps, or with a sign of -1 takes it out.
func (q *Queue) countOpen(a *account, sign int, now time.Time) {
	a.openExcess.Add(-float64(sign), now, overPressureMemory) // The average itself doesn't leap.
	if a.open == 0 {
		q.present = append(q.present, a)
	}
	a.open += sign
	if sign > 0 {
		a.openExcess.Add(leastOpen.Seconds()/pressureMemory.Seconds(), now, overPressureMemory)
	}
	if a.open == 0 {
		i := slices.Index(q.present, a)
		q.present = slices.Delete(q.present, i, i+1)
	}
}

// hasPlace reports whether a heavy caller may have another step of some kind in flight.
func (q *Queue) hasPlace(a *account, k kind, urgent bool, now time.Time) bool {
	own, all := a.held.steps[k], q.held.steps[k]
	// The first requests of a caller's own flood looked light.
	isOther := func(light sighting) bool { return light.account != a && now.Sub(light.at) < contention }
	switch {
	case own >= q.heavyLimit(now)-all:
		return false
	case urgent || !slices.ContainsFunc(q.lastLight[:], isOther):
		return true
	case q.policy.hasFloodedEnough(a.standing(now)) && (k == longLowPriority || !q.waiting.isOrdinary()):
		return false
	case k == longLowPriority:
		return own < q.policy.longWindow()-all
	default:
		window := q.window(now)
		return all < window && own < window/windowParts
	}
}

// fits reports whether a caller's step can begin now. Of memory and long work,
// a caller may hold as much as is left free. So there is always some for the next.
func (q *Queue) fits(a *account, s step, urgent bool, now time.Time) bool {
	switch {
	case q.lacksMemory(a, s, 0):
		return false
	case s.Begins && !q.hasIntakePlace(s, now):
		return false
	case s.Local && !q.hasLocalPlace(a, s):
		return false
	case s.Background && a.held.longWork > q.roomForLongWork(now)-q.held.longWork:
		return false
	default:
		return !s.kind.isHeavy() || q.hasPlace(a, s.kind, urgent, now)
	}
}

func (q *Queue) hasCrowd() bool { return len(q.present) > q.policy.crowd() }

// hasWaitingCrowd reports whether a crowd's ordinary searches wait here. A flood of costly ones is no overload, and is left to wait.
func (q *Queue) hasWaitingCrowd() bool { return q.hasCrowd() && q.waiting.isOrdinary() }

// isFilledByACrowd reports whether many callers' searches at high priority keep the shards' cores full.
func (q *Queue) isFilledByACrowd(now time.Time) bool {
	return q.hasCrowd() && q.gauge.at(now).fillsCores()
}

// roomForLongWork returns how much of it may be in flight. More would use up its time in waiting on the shards.
func (q *Queue) roomForLongWork(now time.Time) time.Duration {
	ahead := backlog
	if q.isFilledByACrowd(now) {
		ahead = crowdedBacklog
	}
	return time.Duration(q.policy.cores * float64(ahead))
}

// lacksMemory reports whether a caller's step must wait for memory, even once some more has been freed.
func (q *Queue) lacksMemory(a *account, s step, freed int64) bool {
	free := q.memory - q.held.memory + freed
	if s.kind == memoryOnly {
		free -= q.reserved
	} else if s.kind != highPriority || s.Memory >= largeMemory {
		free -= highPriorityReserve
	}
	return s.Memory > 0 && a.held.memory+s.Memory > free
}

// hasLocalPlace lets a caller begin local work while it holds less than is left free. One cheap step may always begin.
func (q *Queue) hasLocalPlace(a *account, s step) bool {
	if a.held.localWork == 0 && s.Work <= cost.Allowance {
		return true
	}
	return a.held.localWork < localBacklog-q.held.localWork
}
