// Package mux carries unary calls, many at a time, over one connection for each
// peer. It stands in for gRPC where calls are so many that their fixed cost
// counts, and works with the same generated clients and services.
//
// A call keeps its deadline, is cancelled when its caller leaves, and fails at
// once while its peer is known to be down. No call waits on a socket, so a paused
// peer holds nobody beyond their context. Large messages take turns with small ones.
package mux

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/workers"
)

// A message travels as frames: its kind (1 byte), its call's id (4), how many of
// its bytes are still to come (4), and the next frameBytes of them at most.
const (
	headerBytes = 9
	// frameBytes fills four TLS records, and takes half a millisecond at 1 Gbit/s.
	frameBytes = 64<<10 - headerBytes
	// maxMessage is far above the largest answer that the API's limits allow.
	maxMessage = 1 << 30
)

type kind byte

const (
	// kindAlive is empty, and shows that its sender is running.
	kindAlive kind = iota
	// kindRequest holds a timeout in nanoseconds (8 bytes, 0 for none), the method's name and its length before it (1), and the request.
	kindRequest
	kindAnswer
	// kindFailure holds a google.rpc.Status.
	kindFailure
	// kindCancel is empty, and says that no more of this call will come or is wanted.
	kindCancel
	// kindHeldRequest is a kindRequest that waited to travel with others. Their answers should travel together too.
	kindHeldRequest
)

// outgoing is a message that is queued.
type outgoing struct {
	kind kind
	id   uint32
	// buffer is nil for an empty message. Its first sent bytes are gone.
	buffer *buffer
	sent   int
}

// link is one end of a connection.
type link struct {
	conn    io.ReadWriteCloser
	workers *workers.Pool
	pulse
	// closed is closed after cause is set.
	closed    chan struct{}
	cause     error
	closeOnce sync.Once

	mu sync.Mutex
	// queue holds at most a message for each call, and a cancellation.
	queue []outgoing
	// flushing says that some goroutine has the duty to empty the queue.
	flushing bool
	// releaser calls release at releaseAt, unless that is zero.
	releaser  *time.Timer
	releaseAt time.Time
}

func newLink(conn io.ReadWriteCloser, engaged func(spokeLast bool) bool) *link {
	return &link{conn: conn, pulse: pulse{engaged: engaged}, closed: make(chan struct{}), workers: workers.NewPool(maxIdle)}
}

func (l *link) close(cause error) {
	l.closeOnce.Do(func() {
		l.cause = cause
		close(l.closed)
		l.workers.Close()
		_ = l.conn.Close()
	})
}

// post queues a message, and never waits.
func (l *link) post(m outgoing) {
	if l.enqueue(m) {
		l.workers.Go(l.flush)
	}
}

// hold queues a message to go at some time, or with the first that goes sooner.
func (l *link) hold(m outgoing, until time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = append(l.queue, m)
	if !l.releaseAt.IsZero() && !l.releaseAt.After(until) {
		return
	}
	l.releaseAt = until
	if l.releaser == nil {
		l.releaser = time.AfterFunc(time.Until(until), l.release)
	} else {
		l.releaser.Reset(time.Until(until))
	}
}

// release sends the messages that were held.
func (l *link) release() {
	l.mu.Lock()
	flush := !l.flushing && len(l.queue) > 0
	l.releaseAt = time.Time{}
	l.flushing = l.flushing || flush
	l.mu.Unlock()
	if flush {
		l.flush()
	}
}

// enqueue reports whether its caller must see to it that flush runs.
func (l *link) enqueue(m outgoing) (flush bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = append(l.queue, m)
	flush = !l.flushing
	l.flushing = true
	return flush
}

// withdraw takes a call's message out of the queue. It reports whether there was one, and whether a part had gone.
func (l *link) withdraw(id uint32) (queued, begun bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.IndexFunc(l.queue, func(m outgoing) bool { return m.id == id && m.buffer != nil })
	if i < 0 {
		return false, false
	}
	begun = l.queue[i].sent > 0
	l.queue = slices.Delete(l.queue, i, i+1)
	return true, begun
}

// flush writes until the queue is empty. What is queued during one write shares the next.
func (l *link) flush() {
	batch := newBuffer(0)
	defer batch.free()
	for l.fill(batch) {
		l.noteSpoke()
		if _, err := l.conn.Write(batch.bytes); err != nil {
			l.close(err)
			return
		}
	}
}

// fill takes a frame from each message in turn. If there is none, it ends the duty to flush.
func (l *link) fill(batch *buffer) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	b, taken := batch.bytes[:0], 0
	for ; taken < len(l.queue) && len(b) < frameBytes; taken++ {
		m := l.queue[taken]
		var rest []byte
		if m.buffer != nil {
			rest = m.buffer.bytes[m.sent:]
		}
		b = binary.BigEndian.AppendUint32(append(b, byte(m.kind)), m.id)
		b = binary.BigEndian.AppendUint32(b, uint32(len(rest)))
		b = append(b, rest[:min(len(rest), frameBytes)]...)
		if len(rest) > frameBytes {
			m.sent += frameBytes
			l.queue = append(l.queue, m)
		} else if m.buffer != nil {
			m.buffer.free()
		}
	}
	batch.bytes = b
	l.queue = slices.Delete(l.queue, 0, taken)
	if len(l.queue) == 0 && !l.releaseAt.IsZero() {
		l.releaser.Stop()
		l.releaseAt = time.Time{}
	}
	l.flushing = taken > 0
	return l.flushing
}

// run passes each message to receive, which may keep its body and must not wait. It returns why the link closed.
func (l *link) run(receive func(k kind, id uint32, body []byte)) error {
	l.close(l.read(receive))
	return l.cause
}

func (l *link) read(receive func(kind, uint32, []byte)) error {
	header := make([]byte, headerBytes)
	unfinished := map[uint32][]byte{} // by call: the messages whose last frame is yet to come
	for {
		if _, err := io.ReadFull(l.conn, header); err != nil {
			return err
		}
		l.noteHeard()
		k := kind(header[0])
		id := binary.BigEndian.Uint32(header[1:])
		rest := int(binary.BigEndian.Uint32(header[5:]))
		if k == kindAlive {
			continue
		}
		body, begun := unfinished[id]
		delete(unfinished, id)
		switch {
		case k == kindCancel:
			receive(k, id, nil)
			continue
		case rest > maxMessage || begun && rest > len(body):
			return fmt.Errorf("a frame announces %d bytes, which is too many", rest)
		case !begun:
			body = make([]byte, rest)
		}
		frame := body[len(body)-rest:][:min(rest, frameBytes)]
		if _, err := io.ReadFull(l.conn, frame); err != nil {
			return err
		}
		if rest > frameBytes {
			unfinished[id] = body
		} else {
			receive(k, id, body)
		}
	}
}
