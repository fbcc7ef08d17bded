package harness

import (
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"
)

// network carries every connection between a Fleet's processes through a proxy, so that a test can
// cut any pair apart, in either direction. A cut is silent, like a real one: bytes are held, and
// arrive when it heals.
type network struct {
	mu      sync.Mutex
	changed *sync.Cond
	cuts    map[link]bool
	pids    map[string]int // by member
	// flaky holds the members whose connections break, once in so many reads.
	flaky map[string]int
	// delays holds what is added to all that a member sends.
	delays map[string]time.Duration
	closed bool
	open   map[io.Closer]bool

	// listing guards holders and listed, and comes before mu.
	listing sync.Mutex
	holders map[string]string
	listed  time.Time
}

// link is a direction between two members. An empty name stands for all others.
type link struct {
	from, to string
	dialled  bool // only on connections that from has made
}

func newNetwork(t testing.TB) *network {
	n := &network{cuts: map[link]bool{}, pids: map[string]int{}, flaky: map[string]int{}, delays: map[string]time.Duration{}, open: map[io.Closer]bool{}}
	n.changed = sync.NewCond(&n.mu)
	t.Cleanup(func() {
		n.update(func() {
			n.closed = true
			for socket := range n.open {
				socket.Close()
			}
		})
	})
	return n
}

func (n *network) update(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	n.changed.Broadcast()
}

// track closes a socket with the network, or when release is called.
func (n *network) track(socket io.Closer) (release func()) {
	n.update(func() { n.open[socket] = true })
	return func() {
		socket.Close()
		n.update(func() { delete(n.open, socket) })
	}
}

// front returns the address of a new proxy for a member that listens on target.
func (n *network) front(t testing.TB, member, target string) string {
	listener := listen(t)
	n.track(listener)
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go n.carry(caller, member, target)
		}
	}()
	return listener.Addr().String()
}

func (n *network) carry(caller net.Conn, member, target string) {
	defer n.track(caller)()
	// Finding who dialled is slow, and only matters during a fault.
	accepted := time.Now()
	dialler := sync.OnceValue(func() string { return n.owner(caller, accepted) })
	inward := func() link { return link{from: dialler(), to: member, dialled: true} }
	outward := func() link { return link{from: member, to: dialler()} }
	n.pass(inward)
	n.pass(outward)
	callee, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer n.track(callee)()
	ended := make(chan struct{}, 2)
	go n.copy(callee, caller, inward, ended)
	go n.copy(caller, callee, outward, ended)
	<-ended
}

func (n *network) copy(to io.Writer, from io.Reader, way func() link, ended chan<- struct{}) {
	defer func() { ended <- struct{}{} }()
	line := newDelayLine(to)
	defer line.close()
	buffer := make([]byte, 32<<10)
	for {
		size, readErr := from.Read(buffer)
		n.pass(way)
		if n.breaks(way) {
			return
		}
		if err := line.write(buffer[:size], n.delay(way)); err != nil || readErr != nil {
			return
		}
	}
}

// pass waits while a direction is cut.
func (n *network) pass(way func() link) {
	n.mu.Lock()
	whole := len(n.cuts) == 0
	n.mu.Unlock()
	if whole {
		return
	}
	l := way()
	n.mu.Lock()
	defer n.mu.Unlock()
	for !n.closed && l.from != l.to && (n.cuts[l] || n.cuts[link{from: l.from, to: l.to}] || n.cuts[link{from: l.from}] || n.cuts[link{to: l.to}]) {
		n.changed.Wait()
	}
}

// breaks reports whether the connection breaks now, losing what was just read.
func (n *network) breaks(way func() link) bool {
	n.mu.Lock()
	sound := len(n.flaky) == 0
	n.mu.Unlock()
	if sound {
		return false
	}
	l := way()
	n.mu.Lock()
	defer n.mu.Unlock()
	oneIn := max(n.flaky[l.from], n.flaky[l.to])
	return oneIn > 0 && rand.IntN(oneIn) == 0
}
