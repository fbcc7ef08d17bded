package mux

import (
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/workers"
)

// lineWait is the longest that a call waits behind others. A usual packet's calls take less together.
const lineWait = 3 * time.Millisecond

// line runs jobs one after another on one goroutine. That wakes no second thread, and each job finds in the processor's
// cache what the last one read. If the line hasn't emptied within lineWait, all that wait get goroutines of their own.
type line struct {
	workers *workers.Pool

	mu      sync.Mutex
	waiting []job
	// served says that a goroutine will take what waits. Those of earlier rounds take no more.
	served bool
	round  int
	// timer calls disband. It runs while any job waits.
	timer *time.Timer
}

// job is told the round of the line that runs it, for passOn.
type job func(round int)

// noRound is that of a job which has a goroutine of its own.
const noRound = -1

// add never waits.
func (l *line) add(job job) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.served {
		l.served = true
		round := l.round
		l.workers.Go(func() { l.serve(job, round) })
		return
	}
	l.waiting = append(l.waiting, job)
	switch {
	case l.timer == nil:
		l.timer = time.AfterFunc(lineWait, l.disband)
	case len(l.waiting) == 1:
		l.timer.Reset(lineWait)
	}
}

func (l *line) serve(first job, round int) {
	for job := first; job != nil; job = l.next(round) {
		job(round)
	}
}

// next returns nil when the round is over.
func (l *line) next(round int) job {
	l.mu.Lock()
	defer l.mu.Unlock()
	if round != l.round {
		return nil
	}
	if len(l.waiting) == 0 {
		l.served = false
		return nil
	}
	job := l.waiting[0]
	l.waiting = slices.Delete(l.waiting, 0, 1)
	if len(l.waiting) == 0 {
		l.timer.Stop()
	}
	return job
}

// passOn has another goroutine take what waits, or comes later, behind the job that a round is running.
func (l *line) passOn(round int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if round != l.round {
		return
	}
	l.round++
	l.served = len(l.waiting) > 0
	if next := l.round; l.served {
		l.workers.Go(func() { l.serve(l.next(next), next) })
	}
}

func (l *line) disband() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, job := range l.waiting {
		l.workers.Go(func() { job(noRound) })
	}
	l.waiting, l.served = nil, false
	l.round++
}
