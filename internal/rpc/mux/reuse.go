package mux

import (
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// keptBytes holds a round of an export. A larger buffer is left to the collector.
	keptBytes = 4 << 20
	// maxIdle is more goroutines than a link has in use at once, short of overload.
	maxIdle = 16
)

// Message has vtprotobuf's methods, as all of package wire does.
type Message interface {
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
func encode(prefix int, m Message) (*buffer, error) {
	size := prefix + m.SizeVT()
	if size > maxMessage {
		return nil, status.Errorf(codes.ResourceExhausted, "a message of %d bytes is too large to send", size)
	}
	b := newBuffer(size)
	_, err := m.MarshalToSizedBufferVT(b.bytes[prefix:])
	return b, err
}
