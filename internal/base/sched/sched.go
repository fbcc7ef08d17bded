// Package sched is a shard process's one queue. It shares the cores among all work that isn't
// brief: searches past their allowance, exports, file views, staging, merges and scrubs.
//
// Go has no priorities, and looks at the network only every 10 ms while all its threads are
// busy. So such work takes turns, a slice at a time, the least-served owner first. It gets
// every core, except that it keeps to half of them while someone else is searching.
package sched

import (
	"cmp"
	"context"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
)

const (
	// slice is how much a job does before it must compete again.
	slice = time.Millisecond
	// For this long after one owner's search begins, other owners keep to half of the cores.
	contention = time.Second
	// lowWeight makes an export's work count this many times a search's in its owner's virtual time.
	lowWeight = 4
	// newcomerLead is how far ahead of the others a new owner starts. A search that needs only a
	// little more than its allowance then finishes at once, however many long ones are waiting.
	newcomerLead = 100 * time.Millisecond
)

// Process is this process's scheduler. There is one, as there is one set of cores.
var Process = New(runtime.GOMAXPROCS(0))

// Scheduler is safe for concurrent use.
type Scheduler struct {
	mu    sync.Mutex
	cores int
	// running counts the turns that have a core: for requests, and for upkeep.
	running map[bool]int
	waiting []*Turn
	owners  map[uint64]*owner
	// virtualNow is the highest virtual time at which an owner was served.
	virtualNow time.Duration
	// searchers is the last two owners whose searches began.
	searchers [2]visit
}

// owner is kept while it has turns in the queue. As in fair queuing, its virtual time grows by the
// work that they do, and the owner with the least goes first.
type owner struct {
	turns       int
	virtualTime time.Duration
}

type visit struct {
	owner uint64
	at    time.Time
}

// New returns a scheduler for so many cores.
func New(cores int) *Scheduler {
	return &Scheduler{cores: cores, running: map[bool]int{}, owners: map[uint64]*owner{}}
}

// SetCores changes the number of cores.
func (s *Scheduler) SetCores(cores int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cores = cores
}

// Job describes some work.
type Job struct {
	// Owner is a wire.View's User.
	Owner uint64
	// Free is the work that it may do before it joins the queue. With some, it counts as a search that others make room for.
	Free time.Duration
	// Low puts it behind the searches.
	Low bool
	// Deadline, if set, ends its waits, so that it can answer with what it has.
	Deadline time.Time
	upkeep   bool
}

// Turn is one job's dealings with the scheduler. It belongs to one goroutine.
type Turn struct {
	Job
	s   *Scheduler
	ctx context.Context
	// rested means that it gave up its core within a slice.
	rested bool

	// The scheduler's lock guards these. served is the job's work as of its last slice.
	served  time.Duration
	owner   *owner
	hasCore bool
	granted chan struct{}
}

// Begin starts a job, which must call Yield as it goes, and End. It doesn't wait.
func (s *Scheduler) Begin(ctx context.Context, job Job) *Turn {
	if job.Free > 0 && !job.Low && !job.upkeep {
		s.noteSearch(job.Owner)
	}
	return &Turn{Job: job, s: s, ctx: ctx}
}

func (s *Scheduler) noteSearch(owner uint64) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.searchers[0].owner != owner {
		s.searchers[1] = s.searchers[0]
	}
	s.searchers[0] = visit{owner, now}
}

// Yield is told all the work that the job has done. If that ends its slice, it waits for another. It returns ctx's error.
func (t *Turn) Yield(worked time.Duration) error {
	if worked < t.Free || t.owner != nil && !t.rested && worked < t.served+slice {
		return t.ctx.Err()
	}
	t.rested = false
	if t.requeue(worked) {
		return t.ctx.Err()
	}
	var expired <-chan time.Time
	if !t.Deadline.IsZero() {
		expired = time.After(time.Until(t.Deadline))
	}
	select {
	case <-t.granted:
	case <-expired:
	case <-t.ctx.Done():
	}
	return t.ctx.Err()
}

// Rest gives up the job's core for a while, but not past its deadline. Its next Yield waits for another.
func (t *Turn) Rest(d time.Duration) {
	if t.owner != nil {
		t.s.mu.Lock()
		t.leave()
		t.s.dispatch()
		t.s.mu.Unlock()
		t.rested = true
	}
	if !t.Deadline.IsZero() {
		d = min(d, time.Until(t.Deadline))
	}
	wait.Sleep(t.ctx, d)
}

// requeue ends the turn's slice, and reports whether it got the next at once.
func (t *Turn) requeue(worked time.Duration) bool {
	s := t.s
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.owner == nil {
		t.owner = cmp.Or(s.owners[t.Owner], &owner{virtualTime: s.virtualNow - newcomerLead})
		t.owner.turns++
		s.owners[t.Owner] = t.owner
		t.granted, t.served = make(chan struct{}, 1), worked
	}
	used := worked - t.served
	if t.Low {
		used *= lowWeight
	}
	t.owner.virtualTime += used
	t.served = worked
	t.leave()
	s.waiting = append(s.waiting, t)
	s.dispatch()
	return t.hasCore
}

// leave gives up a core, or a place in the queue. The caller holds the lock.
func (t *Turn) leave() {
	select {
	case <-t.granted:
	default:
	}
	if t.hasCore {
		t.hasCore = false
		t.s.running[t.upkeep]--
	} else {
		t.s.waiting = slices.DeleteFunc(t.s.waiting, func(other *Turn) bool { return other == t })
	}
}

// End ends the job.
func (t *Turn) End() {
	if t.owner == nil {
		return
	}
	s := t.s
	s.mu.Lock()
	defer s.mu.Unlock()
	t.leave()
	t.owner.turns--
	if t.owner.turns == 0 {
		delete(s.owners, t.Owner)
	}
	s.dispatch()
}

func (t *Turn) before(other *Turn) bool {
	if t.owner == other.owner && t.Low != other.Low {
		return other.Low
	}
	return cmp.Or(t.owner.virtualTime-other.owner.virtualTime, t.served-other.served) < 0
}

// hasRoom reports whether a turn may have a core. Requests and upkeep can always have one each,
// so that a search never waits for a batch of indexing, and indexing never stops.
func (s *Scheduler) hasRoom(t *Turn, now time.Time) bool {
	other := s.searchers[0]
	if other.owner == t.Owner {
		other = s.searchers[1]
	}
	cores := s.cores
	if now.Sub(other.at) < contention {
		cores /= 2
	}
	return s.running[t.upkeep] == 0 || s.running[false]+s.running[true] < cores
}

func (s *Scheduler) dispatch() {
	for now := time.Now(); ; {
		best := -1
		for i, t := range s.waiting {
			if (best < 0 || t.before(s.waiting[best])) && s.hasRoom(t, now) {
				best = i
			}
		}
		if best < 0 {
			return
		}
		t := s.waiting[best]
		s.waiting = slices.Delete(s.waiting, best, best+1)
		s.virtualNow = max(s.virtualNow, t.owner.virtualTime)
		s.running[t.upkeep]++
		t.hasCore = true
		t.granted <- struct{}{}
	}
}

// Queued returns how many of this process's goroutines are waiting for each of its threads.
// Jobs that wait for a turn aren't among them, so it tells whether brief work is piling up.
func Queued() float64 {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64()) / float64(samples[1].Value.Uint64())
}
