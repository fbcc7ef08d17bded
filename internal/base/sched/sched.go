// Package sched gives a shard process's brief requests priority over all its other work.
//
// A request has high priority until it has used its allowance, and waits meanwhile only for briefer ones: see brief.go. All else (longer
// searches, heavy callers' steps, exports and upkeep) takes turns on the cores that high-priority work leaves
// free, and gives a core up at its next Yield. So that nothing starves, it is owed a small part of the time, which grows as upkeep becomes urgent.
package sched

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// slice is how long a turn keeps a core that only other turns want.
	slice = time.Millisecond
	// Turns that wait are owed a fifth of each core in each period. Staging the peak's pushes takes less.
	// The period is several allowances long, so a burst of a few searches never has to make room.
	period, owedPerPeriod = 20 * time.Millisecond, 4 * time.Millisecond
	// Upkeep that is fully urgent is owed two fifths. Searches keep the greater part, since pushes wait before they do.
	urgentPerPeriod = 8 * time.Millisecond
	// Once high-priority work has left turns nothing for fullPeriods, the gateways' limit keeps it so. A light caller's search
	// that has begun is then owed four fifths until it has had briefTurn, or new ones would keep it from ever ending.
	fullPeriods, begunPerPeriod, briefTurn = 3, 16 * time.Millisecond, 25 * time.Millisecond
	// A turn that hasn't yielded for stuckAfter is waiting for the disk, or can't pause. Others needn't wait for it.
	stuckAfter = 2 * time.Millisecond
	// newcomerLead is how far ahead of the others a new owner starts. A search that needs only a little more than its allowance
	// then finishes at once, however many long ones are waiting. A heavy caller gets none, or whoever was served first would be new each time.
	newcomerLead = 100 * time.Millisecond
	// highPriorityMemory is how long after a high-priority request another is expected.
	highPriorityMemory = time.Second
	// mostToGive bounds what a lane saves up, or owes, of the time that it may lose by stepping aside. It is a few of the kernel's slices.
	mostToGive = 20 * time.Millisecond
)

// Lane is a kind of work that takes turns.
type Lane int

// The lanes. The exported ones are upkeep, which no request waits for.
const (
	pastAllowance Lane = iota
	lowPriority
	// Staging is for small pushes, and Bulk for large ones.
	Staging
	Bulk
	Merging
	Uploading
	Scrubbing
	laneCount
)

func (l Lane) isUpkeep() bool { return l >= Staging }

// laneWeights divides the time among the lanes that want it, however many jobs each has.
// The slowest searches are those past their allowance, so they get three quarters beside a large push and its merges.
var laneWeights = [laneCount]time.Duration{pastAllowance: 64, Staging: 32, Bulk: 12, lowPriority: 12, Merging: 6, Uploading: 6, Scrubbing: 1}

// urgentWeights are those of lanes whose upkeep is fully urgent. Such a lane also gives away no more time than it works.
// On a full core, long searches then have a third of two fifths, which is no less than they had.
var urgentWeights = [laneCount]time.Duration{Staging: 64, Bulk: 24, Merging: 48, Uploading: 6, Scrubbing: 1}

// giveRatios is how much time a lane may lose by stepping aside, for the time that it works. A program that shares
// the cores keeps one for milliseconds each time, and would otherwise leave a turn a twentieth of it.
// A light caller's search has a deadline, by which it must fill its page or be judged, so it keeps half.
var giveRatios = [laneCount]time.Duration{pastAllowance: 1, Staging: 1, Bulk: 2, lowPriority: 32, Merging: 4, Uploading: 4, Scrubbing: 8}

// Process is this process's scheduler. There is one, as there is one set of cores.
var Process = New(runtime.GOMAXPROCS(0))

// Scheduler is safe for concurrent use.
type Scheduler struct {
	// stepAside lets requests that have arrived meanwhile begin.
	stepAside func()

	mu    sync.Mutex
	cores int
	// highPriority counts the requests at high priority. lastHigh has the last of those to begin, and the last of another owner.
	highPriority int
	lastHigh     [2]highPriorityRequest
	// brief counts those of them that have had fewer than briefSteps. If others wait for those, briefEnded is closed when one ends.
	brief      int
	briefEnded chan struct{}
	// running holds the turns that have a core.
	running, waiting []*Turn
	lanes            [laneCount]lane
	// virtualNow is the highest virtual time at which a lane was served.
	virtualNow time.Duration
	// spare is the time that turns have had on free cores in this period. owed is what they lacked in
	// the last, and they run beside high-priority work until they have had it.
	spare, owed time.Duration
	periodEnds  time.Time
	// full counts the last periods in which turns had less than owedPerPeriod of free cores.
	full int
	// reviewing says that review will be called.
	reviewing bool
}

type highPriorityRequest struct {
	owner uint64
	began time.Time
}

// As in fair queuing, the virtual time of a lane or an owner grows by the time that its turns take, and the least goes first.
type lane struct {
	running             int
	served, virtualTime time.Duration
	// urgency is the highest of its turns', as of the last period.
	urgency float64
	// timeToGive is what its turns may still lose by stepping aside.
	timeToGive time.Duration
	// owners holds those that have turns. virtualNow is the highest virtual time at which one was served.
	owners     map[uint64]*owner
	virtualNow time.Duration
}

type owner struct {
	turns       int
	virtualTime time.Duration
}

// New returns a scheduler for so many cores.
func New(cores int) *Scheduler {
	s := &Scheduler{cores: cores, stepAside: yieldThread}
	for i := range s.lanes {
		s.lanes[i].owners = map[uint64]*owner{}
	}
	return s
}

// SetCores changes the number of cores.
func (s *Scheduler) SetCores(cores int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cores = cores
}

// LowPriorityWait returns how long the request that has waited longest has been waiting for a core.
func (s *Scheduler) LowPriorityWait() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.waiting {
		if t.lane == lowPriority || t.lane == pastAllowance {
			return time.Since(t.seen)
		}
	}
	return 0
}

// ExpectsRequests reports whether a request has lately begun at high priority.
func (s *Scheduler) ExpectsRequests() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.lastHigh[0].began) < highPriorityMemory
}

// The caller of each method below holds the lock.

// join gives a turn its owner. Neither that nor the lane has saved anything up by being idle.
func (s *Scheduler) join(t *Turn) {
	lane := &s.lanes[t.lane]
	if len(lane.owners) == 0 {
		lane.virtualTime, lane.urgency = max(lane.virtualTime, s.virtualNow), 0
	}
	lane.urgency = max(lane.urgency, t.urgency)
	start := lane.virtualNow
	if t.lane == pastAllowance {
		start -= newcomerLead
	}
	t.owner = cmp.Or(lane.owners[t.job.Owner], &owner{virtualTime: start})
	t.owner.turns++
	t.began = lane.served
	lane.owners[t.job.Owner] = t.owner
}

// account notes time that a turn has had a core.
func (s *Scheduler) account(t *Turn, took time.Duration) {
	t.served += took
	t.owner.virtualTime += took
	lane := &s.lanes[t.lane]
	lane.served += took
	lane.virtualTime += took / between(laneWeights[t.lane], urgentWeights[t.lane], lane.urgency)
	lane.timeToGive = min(mostToGive, lane.timeToGive+took*between(giveRatios[t.lane], 1, lane.urgency))
	if s.owed > 0 {
		s.owed -= took
	} else {
		s.spare += took
	}
}

// noteHighPriority remembers a request that begins at high priority.
func (s *Scheduler) noteHighPriority(request highPriorityRequest) {
	if request.owner != s.lastHigh[0].owner {
		s.lastHigh[1] = s.lastHigh[0]
	}
	s.lastHigh[0] = request
}

// shouldStepAside reports whether that may help a request at high priority, and the turn can afford it. It gives way to every program on the machine.
// Each search begins at high priority, so a light caller's own requests are no sign that another will come.
func (s *Scheduler) shouldStepAside(t *Turn, now time.Time) bool {
	last := s.lastHigh[0]
	if t.lane == pastAllowance && last.owner == t.job.Owner {
		last = s.lastHigh[1]
	}
	return s.owed <= 0 && now.Sub(last.began) < highPriorityMemory && s.lanes[t.lane].timeToGive > 0
}

// freeCores returns how many more turns may run. It is negative if some must give way.
func (s *Scheduler) freeCores(now time.Time) int {
	free := s.cores
	if s.owed <= 0 {
		free -= s.highPriority
	}
	for _, t := range s.running {
		if now.Sub(t.seen) < stuckAfter {
			free--
		}
	}
	return free
}

func (s *Scheduler) goesBefore(t, other *Turn) bool {
	if t.lane != other.lane {
		return s.lanes[t.lane].virtualTime < s.lanes[other.lane].virtualTime
	}
	if t.lane.isUpkeep() {
		return t.due() < other.due()
	}
	return cmp.Or(t.owner.virtualTime-other.owner.virtualTime, t.served-other.served) < 0
}

// next returns the place of the turn to run next, or -1. Where a lane's turns are stuck, only one
// more may begin. Those that have begun may go on, since they may hold what the others wait for.
func (s *Scheduler) next() int {
	best := -1
	for i, t := range s.waiting {
		mayRun := t.served > 0 || s.lanes[t.lane].running <= s.cores
		if mayRun && (best < 0 || s.goesBefore(t, s.waiting[best])) {
			best = i
		}
	}
	return best
}

// dispatch gives the free cores to those who wait.
func (s *Scheduler) dispatch(now time.Time) {
	for range s.freeCores(now) {
		best := s.next()
		if best < 0 {
			break
		}
		s.grant(s.waiting[best], now)
		s.waiting = slices.Delete(s.waiting, best, best+1)
	}
	if len(s.waiting) > 0 && !s.reviewing {
		if now.Sub(s.periodEnds) > period {
			s.full = 0
		}
		s.reviewing, s.spare, s.periodEnds = true, 0, now.Add(period)
		time.AfterFunc(stuckAfter, s.review)
	}
}

func (s *Scheduler) grant(t *Turn, now time.Time) {
	lane := &s.lanes[t.lane]
	s.virtualNow = max(s.virtualNow, lane.virtualTime)
	lane.virtualNow = max(lane.virtualNow, t.owner.virtualTime)
	lane.running++
	s.running = append(s.running, t)
	t.hasCore, t.seen, t.sliceEnds = true, now, t.served+slice
	t.granted <- struct{}{}
}

// release takes back a turn's core, or its place in the queue.
func (s *Scheduler) release(t *Turn) {
	select {
	case <-t.granted:
	default:
	}
	isTurn := func(other *Turn) bool { return other == t }
	if !t.hasCore {
		s.waiting = slices.DeleteFunc(s.waiting, isTurn)
		return
	}
	t.hasCore = false
	s.lanes[t.lane].running--
	s.running = slices.DeleteFunc(s.running, isTurn)
}

// gatherUrgency sets each lane's, and returns the highest.
func (s *Scheduler) gatherUrgency() (highest float64) {
	for i := range s.lanes {
		s.lanes[i].urgency = 0
	}
	for _, t := range slices.Concat(s.running, s.waiting) {
		s.lanes[t.lane].urgency = max(s.lanes[t.lane].urgency, t.urgency)
		highest = max(highest, t.urgency)
	}
	return highest
}

func between(calm, urgent time.Duration, urgency float64) time.Duration {
	return calm + time.Duration(urgency*float64(urgent-calm))
}

// review runs every so often while turns wait, since cores become free, or owed, by time alone. It takes the lock.
func (s *Scheduler) review() {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiting) == 0 && s.owed <= 0 {
		s.reviewing = false
		return
	}
	if !now.Before(s.periodEnds) {
		share := between(owedPerPeriod, urgentPerPeriod, s.gatherUrgency())
		s.full++
		if s.spare >= time.Duration(s.cores)*owedPerPeriod {
			s.full = 0
		}
		if s.full >= fullPeriods && slices.ContainsFunc(s.waiting, (*Turn).isBriefSearch) {
			share = begunPerPeriod
		}
		s.owed = 0
		if len(s.waiting) > 0 {
			s.owed = time.Duration(s.cores)*share - s.spare
		}
		s.spare, s.periodEnds = 0, now.Add(period)
	}
	s.dispatch(now)
	time.AfterFunc(stuckAfter, s.review)
}
