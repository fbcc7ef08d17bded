package sched

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
)

// Job describes a request's work.
type Job struct {
	// Owner is a wire.View's User.
	Owner uint64
	// Allowance is the work that it may do at high priority.
	Allowance time.Duration
	// LowPriority marks an export's or a heavy caller's. It has no allowance.
	LowPriority bool
	// Deadline, if set, ends its waits, so that it can answer with what it has.
	Deadline time.Time
	// OnLong, if set, is called once on the job's goroutine, when the job turns out not to be brief.
	OnLong func()
}

// Turn is one job's dealings with the scheduler. It belongs to one goroutine.
type Turn struct {
	s              *Scheduler
	ctx            context.Context
	job            Job
	lane           Lane
	isHighPriority bool
	// steps counts its calls of Yield at high priority, and given is the time that it has lost there to brief requests.
	steps int
	given time.Duration
	// resumed is when it last went back to work.
	resumed time.Time
	// urgencyNow is set for upkeep that may become urgent.
	urgencyNow func() float64

	// The scheduler's lock guards these. served is the time that it has had, and its slice ends when that is sliceEnds.
	served, sliceEnds time.Duration
	// began is what its lane had been served when it joined.
	began time.Duration
	// seen is when it joined the queue, got its core, or last yielded.
	seen    time.Time
	owner   *owner
	hasCore bool
	// urgency is as of when it last joined the queue.
	urgency float64
	granted chan struct{}
}

// Begin starts a job, which must call Yield as it goes, and End. Without an allowance, it waits for a core first.
func (s *Scheduler) Begin(ctx context.Context, job Job) *Turn {
	t := &Turn{s: s, ctx: ctx, job: job, lane: pastAllowance}
	if job.LowPriority {
		t.lane = lowPriority
	}
	if job.LowPriority || job.Allowance == 0 {
		t.announceLong()
		t.awaitCore()
		return t
	}
	t.isHighPriority = true
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.highPriority++
	s.brief++
	s.noteHighPriority(highPriorityRequest{job.Owner, now})
	return t
}

// Yield is told all the work that the job has done, every 150 µs or so. It waits if the job must give up its core, and returns ctx's error.
func (t *Turn) Yield(worked time.Duration) error {
	if t.isHighPriority {
		t.countStep(worked >= t.job.Allowance)
	}
	if t.isHighPriority && worked < t.job.Allowance {
		t.letBriefRequestsPass()
		return t.ctx.Err()
	}
	if !t.keepsCore() {
		t.awaitCore()
	}
	return t.ctx.Err()
}

// keepsCore accounts for the work since the turn resumed, and reports whether it may go on.
func (t *Turn) keepsCore() bool {
	s, now := t.s, time.Now()
	s.mu.Lock()
	if !t.hasCore {
		s.mu.Unlock()
		return false
	}
	s.account(t, now.Sub(t.resumed))
	if s.shouldStepAside(t, now) {
		s.mu.Unlock()
		s.stepAside()
		back := time.Now()
		s.mu.Lock()
		lane := &s.lanes[t.lane]
		lane.timeToGive = max(-mostToGive, lane.timeToGive-back.Sub(now))
		now = back
	}
	defer s.mu.Unlock()
	t.seen, t.resumed = now, now
	return s.freeCores(now) >= 0 && (t.served < t.sliceEnds || len(s.waiting) == 0)
}

// awaitCore goes to the queue, and returns with a core, at the deadline, or when ctx ends.
func (t *Turn) awaitCore() {
	s, began, urgency := t.s, time.Now(), 0.0
	if t.urgencyNow != nil {
		urgency = min(max(t.urgencyNow(), 0), 1)
	}
	s.mu.Lock()
	t.urgency = urgency
	t.leave()
	if t.owner == nil {
		t.granted = make(chan struct{}, 1)
		s.join(t)
	}
	t.seen = began
	s.waiting = append(s.waiting, t)
	s.dispatch(began)
	hasCore := t.hasCore
	s.mu.Unlock()
	if !hasCore {
		var expired <-chan time.Time
		if !t.job.Deadline.IsZero() {
			expired = time.After(time.Until(t.job.Deadline))
		}
		select {
		case <-t.granted:
		case <-expired:
		case <-t.ctx.Done():
		}
	}
	t.resumed = time.Now()
}

func (t *Turn) isBriefSearch() bool { return t.lane == pastAllowance && t.served < briefTurn }

// leave gives up the turn's high-priority place, on a core or in the queue. The caller holds the lock.
func (t *Turn) leave() {
	if t.isHighPriority {
		t.endBrief()
		t.isHighPriority = false
		t.s.highPriority--
	} else if t.owner != nil {
		t.s.release(t)
	}
}

// stop accounts for the last of the turn's work, and gives its place to another. The caller holds the lock.
func (t *Turn) stop() {
	now := time.Now()
	if t.hasCore {
		t.s.account(t, now.Sub(t.resumed))
	}
	t.leave()
	t.s.dispatch(now)
}

// Rest gives up the job's core for a while, but not past its deadline. Its next Yield waits for another.
func (t *Turn) Rest(d time.Duration) {
	t.s.mu.Lock()
	t.stop()
	t.s.mu.Unlock()
	if !t.job.Deadline.IsZero() {
		d = min(d, time.Until(t.job.Deadline))
	}
	wait.Sleep(t.ctx, d)
}

// End ends the job.
func (t *Turn) End() {
	t.s.mu.Lock()
	defer t.s.mu.Unlock()
	t.stop()
	if t.owner != nil {
		t.owner.turns--
		if t.owner.turns == 0 {
			delete(t.s.lanes[t.lane].owners, t.job.Owner)
		}
	}
}
