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
	waiting []func()
	// served says that a goroutine will take what waits. Those of earlier rounds take no more.
	served bool
	round  int
	// timer calls disband. It runs while any job waits.
	timer *time.Timer
}

// add never waits.
func (l *line) add(job func()) {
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

func (l *line) serve(first func(), round int) {
	for job := first; job != nil; job = l.next(round) {
		job()
	}
}

// next returns nil when the round is over.
func (l *line) next(round int) func() {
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

func (l *line) disband() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, job := range l.waiting {
		l.workers.Go(job)
	}
	l.waiting, l.served = nil, false
	l.round++
}
