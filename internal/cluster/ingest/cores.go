package ingest

import (
	"io"
	"runtime"
)

// cores bounds the goroutines that do one kind of work for pushes. Go has no priorities, so a search would wait behind all of them at each of its steps.
type cores chan struct{}

// newCores leaves a quarter of the process's cores free, and at least one if it has several.
func newCores() cores {
	all := runtime.GOMAXPROCS(0)
	return make(cores, max(1, all-max(1, all/4)))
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
