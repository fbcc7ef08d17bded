package mux

import (
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// keptBytes holds a round of an export. A larger buffer is left to the collector.
	keptBytes = 4 << 20
	// maxIdle is more goroutines than a process has in use at once, short of overload.
	maxIdle = 32
)

// message has vtprotobuf's methods, as all of package wire does.
type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

type buffer struct{ bytes []byte }

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// newBuffer returns size bytes, which aren't cleared.
func newBuffer(size int) *buffer {
	b := buffers.Get().(*buffer)
	b.bytes = slices.Grow(b.bytes[:0], size)[:size]
	return b
}

func (b *buffer) free() {
	if cap(b.bytes) <= keptBytes {
		buffers.Put(b)
	}
}

// encode leaves room for prefix bytes before the message.
func encode(prefix int, m message) (*buffer, error) {
	size := prefix + m.SizeVT()
	if size > maxMessage {
		return nil, status.Errorf(codes.ResourceExhausted, "a message of %d bytes is too large to send", size)
	}
	b := newBuffer(size)
	_, err := m.MarshalToSizedBufferVT(b.bytes[prefix:])
	return b, err
}

var (
	jobs = make(chan func())
	idle atomic.Int32
)

// spawn is the go statement, on a goroutine whose stack has already grown if one is idle.
func spawn(job func()) {
	select {
	case jobs <- job:
	default:
		go work(job)
	}
}

func work(job func()) {
	for job(); idle.Add(1) <= maxIdle; job() {
		job = <-jobs
		idle.Add(-1)
	}
	idle.Add(-1)
}
