package ingest

import (
	"io"
	"runtime"
	"sync"
	"time"
)

// cores bounds the goroutines that do one kind of work for pushes. Go has no priorities, so a search would wait behind all of them at each of its steps.
type cores chan struct{}

// newCores leaves a quarter of the process's cores free, rounded up, if it has several.
func newCores() cores {
	all := runtime.GOMAXPROCS(0)
	return make(cores, max(1, all*3/4))
}

// use runs work that waits for nothing, once a core is free.
func (c cores) use(work func()) {
	c.take()
	defer c.release()
	work()
}

// take then lets all other goroutines go first. One that is handed a core runs next, ahead of those whom the
// network has woken. So a line of pushes would keep searches waiting for as long as it lasts.
func (c cores) take() {
	c <- struct{}{}
	runtime.Gosched()
}

func (c cores) release() { <-c }

// restingCores are cores of which a quarter stays free in time, where it can't in number, as on a gateway with one core.
// While a process is never idle, each of a search's steps waits for a time slice of the pushes'. During a rest, none does.
type restingCores struct {
	cores
	// large has a place for each core. Only with one does a large push's work join the line for the cores.
	large chan struct{}
	mu    sync.Mutex
	// owed is the rest that has yet to be taken.
	owed time.Duration
}

func newRestingCores() *restingCores {
	all := newCores()
	return &restingCores{cores: all, large: make(chan struct{}, cap(all))}
}

// useFor is use for the work of a push. A small one waits for at most one piece of a large one's, however many of those there are.
func (c *restingCores) useFor(isLarge bool, work func()) {
	if isLarge {
		c.large <- struct{}{}
		defer func() { <-c.large }()
	}
	c.use(work)
}

// A rest is long enough for all of a search's steps. Its upper bound is for work that only seemed long, because the process was paused.
const shortestRest, longestRest = 5 * time.Millisecond, 100 * time.Millisecond

// use is that of cores, but may keep the core from the next for a while after it has returned.
func (c *restingCores) use(work func()) {
	c.take()
	began := time.Now()
	work()
	if rest := c.restAfter(time.Since(began)); rest > 0 {
		time.AfterFunc(rest, c.release)
		return
	}
	c.release()
}

func (c *restingCores) restAfter(worked time.Duration) (rest time.Duration) {
	// The process may have fewer cores by now than it began with.
	excess := float64(cap(c.cores))/(0.75*float64(runtime.GOMAXPROCS(0))) - 1
	c.mu.Lock()
	defer c.mu.Unlock()
	c.owed += time.Duration(max(0, excess) * float64(worked))
	if c.owed >= shortestRest {
		rest, c.owed = min(c.owed, longestRest), 0
	}
	return rest
}

// onCore has a core while it reads.
type onCore struct {
	cores  cores
	reader io.Reader
}

func (r onCore) Read(p []byte) (n int, err error) {
	r.cores.use(func() { n, err = r.reader.Read(p) })
	return n, err
}

// offCore gives up the core that its caller has, while it waits for a read.
type offCore onCore

func (r offCore) Read(p []byte) (int, error) {
	r.cores.release()
	defer r.cores.take()
	return r.reader.Read(p)
}
