package sched

import "time"

// Nine requests in ten take under a millisecond, and a few take their whole allowance. The kernel would divide a core
// among their threads evenly, several milliseconds at a time. So a request that has gone on for a while lets the brief ones pass.
const (
	// A request is brief for so many calls of Yield, which is about a millisecond of work.
	briefSteps = 6
	// mostGiven bounds what one request loses by that. On full cores the queue then still forms before requests begin, where a Probe sees it.
	mostGiven = 10 * time.Millisecond
)

// countStep notes a call of Yield at high priority. A request that has used its allowance isn't brief, however few they were.
func (t *Turn) countStep(usedAllowance bool) {
	switch {
	case !t.isBrief():
	case t.steps+1 < briefSteps && !usedAllowance:
		t.steps++
	default:
		t.s.mu.Lock()
		t.endBrief()
		t.s.mu.Unlock()
		t.announceLong()
	}
}

func (t *Turn) isBrief() bool { return t.isHighPriority && t.steps < briefSteps }

func (t *Turn) announceLong() {
	if t.job.OnLong != nil {
		t.job.OnLong()
	}
}

// endBrief wakes the requests that wait for this one, if it is brief. The caller holds the lock.
func (t *Turn) endBrief() {
	if !t.isBrief() {
		return
	}
	s := t.s
	t.steps = briefSteps
	s.brief--
	if s.briefEnded != nil {
		close(s.briefEnded)
		s.briefEnded = nil
	}
}

// letBriefRequestsPass waits for those that have begun, unless there is a core to spare.
func (t *Turn) letBriefRequestsPass() {
	if t.isBrief() || t.given >= mostGiven {
		return
	}
	ended := t.s.nextBriefEnd()
	if ended == nil {
		return
	}
	began, expired := time.Now(), time.After(mostGiven-t.given)
	defer func() { t.given += time.Since(began) }()
	for ; ended != nil; ended = t.s.nextBriefEnd() {
		select {
		case <-ended:
		case <-expired:
			return
		}
	}
}

// nextBriefEnd returns nil unless brief requests have all of the cores.
func (s *Scheduler) nextBriefEnd() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.brief < s.cores {
		return nil
	}
	if s.briefEnded == nil {
		s.briefEnded = make(chan struct{})
	}
	return s.briefEnded
}
