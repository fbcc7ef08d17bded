package gitpush

import (
	"runtime"
	"sync"
)

// callsPerHost stays below the ten unauthenticated connections that sshd allows by default.
const callsPerHost = 8

// Workers is how many sources to push at once. Small pushes mostly wait for the
// server, so there are more than cores; each may hold a file of 100 MiB, so not many more.
func Workers() int { return min(max(2*runtime.GOMAXPROCS(0), 8), 32) }

// turns bounds the pushes that run at once. A push gives up its turn while it waits for a git host, and takes
// one of that host's instead. So a host that hangs holds up only its own clones.
type turns struct {
	pushes chan struct{}
	// hosts has a channel like pushes for each host.
	hosts sync.Map
}

func newTurns() *turns { return &turns{pushes: make(chan struct{}, Workers())} }

func (t *turns) beginPush() { t.pushes <- struct{}{} }

func (t *turns) endPush() { <-t.pushes }

// waitForHost is for a push that has a turn, which resume takes again. t is nil for a push that runs alone.
func (t *turns) waitForHost(host string) (resume func()) {
	if t == nil {
		return func() {}
	}
	stored, _ := t.hosts.LoadOrStore(host, make(chan struct{}, callsPerHost))
	calls := stored.(chan struct{})
	t.endPush()
	calls <- struct{}{}
	return func() {
		<-calls
		t.beginPush()
	}
}
