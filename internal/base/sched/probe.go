package sched

import (
	"sync"
	"time"
)

// A probe is sent at most every probeEvery, and says nothing of a time more than probeLife later.
const probeEvery, probeLife = 10 * time.Millisecond, 100 * time.Millisecond

// calmWait is about as long as one request takes.
const calmWait = time.Millisecond

// Probe measures how long a request waits before this process begins on it. No request can tell that itself, since
// most of the wait is before it is read. So a byte goes the same way: through the kernel, Go's poller and its run queue.
type Probe struct {
	// WhenCalm, if set, spaces the probes while their waits are short. Each wakes a thread.
	WhenCalm time.Duration

	mu   sync.Mutex
	pipe *pipe // nil before Start
	// sent is when the last byte was, and took how long the last to arrive took.
	sent     time.Time
	underway bool
	took     time.Duration
}

// Start makes the probe work, until stop is called.
func (p *Probe) Start() (stop func(), err error) {
	opened, err := newPipe(p.noteArrival)
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pipe = opened
	return func() { _ = opened.close() }, nil
}

func (p *Probe) noteArrival() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.underway, p.took = false, time.Since(p.sent)
}

// Wait returns how long a request has lately waited, and has that measured again if it is time to.
func (p *Probe) Wait() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	age := time.Since(p.sent)
	if p.underway {
		return max(p.took, age)
	}
	if age > p.took+probeLife {
		p.took = 0
	}
	every := probeEvery
	if p.took < calmWait {
		every = max(every, p.WhenCalm)
	}
	if age >= every && p.pipe != nil {
		err := p.pipe.send()
		p.sent, p.underway = time.Now(), err == nil
	}
	return p.took
}
