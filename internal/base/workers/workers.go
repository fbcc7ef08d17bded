// Package workers runs short jobs on goroutines that are used again.
//
// A new goroutine's stack is copied each time that it doubles, which can cost a third as much as staging a file does.
package workers

import "sync"

// Pool is safe for concurrent use. It starts a goroutine whenever none is idle, so no job waits.
type Pool struct {
	maxIdle int

	mu sync.Mutex
	// idle has a channel for each goroutine that waits for a job. The last is taken first, since its stack is likeliest to be in the processor's cache.
	idle   []chan func()
	closed bool
}

// NewPool returns a pool that keeps at most so many idle goroutines, until it is closed.
func NewPool(maxIdle int) *Pool { return &Pool{maxIdle: maxIdle} }

// Go is the go statement. It works after Close too.
func (p *Pool) Go(job func()) {
	p.mu.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mu.Unlock()
		go p.work(job)
		return
	}
	jobs := p.idle[last]
	p.idle = p.idle[:last]
	p.mu.Unlock()
	jobs <- job
}

func (p *Pool) work(job func()) {
	growStack(0)
	jobs := make(chan func(), 1)
	for job != nil {
		job()
		if !p.rest(jobs) {
			return
		}
		job = <-jobs
	}
}

// growStack takes a new goroutine's stack to 16 KB in one step, while there is only one frame to copy. Jobs that wait, such
// as a catalog's writes, outnumber the idle goroutines, and growing in the depth of each took a tenth of an import's leader.
//
//go:noinline
func growStack(zero int) byte {
	var frame [12 << 10]byte
	return frame[zero]
}

// rest reports whether the pool keeps a goroutine that has ended its job.
func (p *Pool) rest(jobs chan func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || len(p.idle) >= p.maxIdle {
		return false
	}
	p.idle = append(p.idle, jobs)
	return true
}

// Close ends the idle goroutines, and the others once their jobs end. It doesn't wait for them.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, jobs := range p.idle {
		close(jobs)
	}
	p.idle, p.closed = nil, true
}
