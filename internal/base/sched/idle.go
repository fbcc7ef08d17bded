package sched

import (
	"runtime"
	"sync"
	"time"
)

// idleLasts is how long work may go on after the process was found idle. It saves small pieces of work two system calls each.
const idleLasts = time.Millisecond

// Idler lets work wait until its process has nothing else to do, which is the lowest priority that Go lacks.
//
// Go looks at the network when it has no goroutine to run, and otherwise every 10 ms. So a byte that is sent through a pipe comes
// out only after all that was ready to run, and together with the requests that have arrived meanwhile. Work is never starved: it gets a turn each time.
type Idler struct {
	mu       sync.Mutex
	pipe     *pipe
	lastIdle time.Time
	// next is closed when the byte that is under way has come. It is nil if there is none.
	next chan struct{}
}

// NewIdler returns an Idler, which must be closed.
func NewIdler() (*Idler, error) {
	i := new(Idler)
	opened, err := newPipe(i.noteIdle)
	if err != nil {
		return nil, err
	}
	i.pipe = opened
	return i, nil
}

// Close makes Await return at once from now on.
func (i *Idler) Close() error { return i.pipe.close() }

// Await returns once the process has just been idle.
func (i *Idler) Await() {
	if next := i.ask(); next != nil {
		<-next
	}
}

func (i *Idler) ask() <-chan struct{} {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.next != nil || time.Since(i.lastIdle) < idleLasts {
		return i.next
	}
	if i.pipe.send() == nil {
		i.next = make(chan struct{})
	}
	return i.next
}

func (i *Idler) noteIdle() {
	runtime.Gosched() // Those whom the network has woken at the same time go first.
	i.mu.Lock()
	defer i.mu.Unlock()
	close(i.next)
	i.next, i.lastIdle = nil, time.Now()
}
