package sched

import (
	"os"
	"sync"
	"time"
)

// A probe is sent at most every probeEvery, and says nothing of a time more than probeLife later.
const probeEvery, probeLife = 10 * time.Millisecond, 100 * time.Millisecond

// Probe measures how long a request waits before this process begins on it. No request can tell that itself, since
// most of the wait is before it is read. So a byte goes the same way: through the kernel, Go's poller and its run queue.
type Probe struct {
	mu   sync.Mutex
	pipe *os.File // nil before Start
	// sent is when the last byte was, and took how long the last to arrive took.
	sent     time.Time
	underway bool
	took     time.Duration
}

// Start makes the probe work, until stop is called.
func (p *Probe) Start() (stop func(), err error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pipe = writer
	go onEachByte(reader, p.noteArrival)
	return func() { _ = writer.Close() }, nil
}

// onEachByte reads a pipe until it is closed.
func onEachByte(reader *os.File, do func()) {
	defer reader.Close()
	one := make([]byte, 1)
	for {
		if _, err := reader.Read(one); err != nil {
			return
		}
		do()
	}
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
	if age >= probeEvery && p.pipe != nil {
		_, err := p.pipe.Write([]byte{0})
		p.sent, p.underway = time.Now(), err == nil
	}
	return p.took
}
