package standin

import (
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// loopbackCost is what a packet between two processes of one machine takes at each end, mostly to wake a thread.
	loopbackCost = 30 * time.Microsecond
	// packetsInFlight stands for a socket's buffer.
	packetsInFlight = 32
)

type packet struct {
	bytes   []byte
	arrives time.Time
}

// pipeEnd is one end of a connection in memory, between processes on simulated machines.
type pipeEnd struct {
	machine       *Machine
	cost, latency time.Duration
	in            <-chan packet
	out           chan<- packet
	unread        []byte
	closed        <-chan struct{}
	close         func()
}

// Pipe returns the ends of a connection between two machines, which may be the same. If both are nil, its packets cost nothing.
func Pipe(near, far *Machine) (nearEnd, farEnd io.ReadWriteCloser) {
	there, back, closed := make(chan packet, packetsInFlight), make(chan packet, packetsInFlight), make(chan struct{})
	a := pipeEnd{machine: near, cost: PacketCost, latency: Latency, in: back, out: there, closed: closed, close: sync.OnceFunc(func() { close(closed) })}
	if near == far {
		a.cost, a.latency = loopbackCost, 0
	}
	b := a
	b.machine, b.in, b.out = far, there, back
	return &a, &b
}

// handle returns when this end's machine will have done its work on a packet.
func (e *pipeEnd) handle() time.Time {
	if e.machine == nil {
		return time.Time{}
	}
	return e.machine.BookPacket(e.cost)
}

func (e *pipeEnd) Write(p []byte) (int, error) {
	select {
	case e.out <- packet{slices.Clone(p), e.handle().Add(e.latency)}:
		return len(p), nil
	case <-e.closed:
		return 0, io.ErrClosedPipe
	}
}

func (e *pipeEnd) Read(p []byte) (int, error) {
	if len(e.unread) == 0 {
		select {
		case next := <-e.in:
			sleepUntil(next.arrives)
			sleepUntil(e.handle())
			e.unread = next.bytes
		case <-e.closed:
			return 0, io.EOF
		}
	}
	count := copy(p, e.unread)
	e.unread = e.unread[count:]
	return count, nil
}

func (e *pipeEnd) Close() error {
	e.close()
	return nil
}
