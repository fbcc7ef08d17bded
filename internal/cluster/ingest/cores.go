package ingest

import (
	"io"
	"runtime"
)

// cores makes the work of pushes give way to searches. Go has no priorities: a search would wait behind all the pushes at each of
// its steps, and a process that is never idle looks at the network only every 10 ms. So few pieces of work run at once, and each first waits until the process is idle.
type cores struct {
	awaitIdle func()
	// working and large each have a place for each core. Only with one of the latter does a large push's work join the line for the former.
	working, large chan struct{}
}

// newCores leaves a quarter of the process's cores free, rounded up, if it has several.
func newCores(awaitIdle func()) *cores {
	count := max(1, runtime.GOMAXPROCS(0)*3/4)
	return &cores{awaitIdle: awaitIdle, working: make(chan struct{}, count), large: make(chan struct{}, count)}
}

// use runs work that waits for nothing. A small push waits for at most one piece of a large one's, however many of those there are.
func (c *cores) use(isLarge bool, work func()) {
	if isLarge {
		c.large <- struct{}{}
		defer func() { <-c.large }()
	}
	c.working <- struct{}{}
	defer func() { <-c.working }()
	c.awaitIdle()
	work()
}

// whenIdle is a decompressor that gives way. It takes no place, since it may wait for its client.
type whenIdle struct {
	cores  *cores
	reader io.Reader
}

func (r whenIdle) Read(p []byte) (int, error) {
	r.cores.awaitIdle()
	return r.reader.Read(p)
}
