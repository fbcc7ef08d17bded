// Package trickle lets an upload go through many bytes in small steps, each of which waits for a core that searches leave free.
// Hashing or sending 16 MiB at once takes a core for tens of milliseconds, and every search in the process would wait for that.
package trickle

import (
	"context"
	"io"
	"slices"

	"github.com/spur-search/spur/internal/base/sched"
)

// step takes under a millisecond to read, hash or send.
const step = 128 << 10

type key struct{}

// With marks the work that is done under a context as such.
func With(ctx context.Context) context.Context { return context.WithValue(ctx, key{}, true) }

// IsOn reports whether With has marked the context.
func IsOn(ctx context.Context) bool { return ctx.Value(key{}) != nil }

// Each calls do with each step of data, in order. It gives way only if ctx is marked.
func Each(ctx context.Context, data []byte, do func(offset int, piece []byte) error) error {
	if !IsOn(ctx) {
		return do(0, data)
	}
	return sched.Process.Sliced(ctx, sched.Uploading, func(ctx context.Context) error {
		offset := 0
		for piece := range slices.Chunk(data, step) {
			if err := sched.Pause(ctx); err != nil {
				return err
			}
			if err := do(offset, piece); err != nil {
				return err
			}
			offset += len(piece)
		}
		return nil
	})
}

// Reader returns a reader that takes steps, if ctx is marked.
func Reader(ctx context.Context, source io.Reader) io.Reader {
	if !IsOn(ctx) {
		return source
	}
	return &reader{ctx: ctx, source: source}
}

type reader struct {
	ctx    context.Context
	source io.Reader
	// sinceRest lets a caller with a small buffer rest as seldom as any other.
	sinceRest int
}

func (r *reader) Read(p []byte) (int, error) {
	if r.sinceRest == step {
		r.sinceRest = 0
		// The caller sends a step after Read has returned, so all that a turn can do is to let searches go first.
		if err := sched.Process.Whole(r.ctx, sched.Uploading, func() error { return nil }); err != nil {
			return 0, err
		}
	}
	n, err := r.source.Read(p[:min(len(p), step-r.sinceRest)])
	r.sinceRest += n
	return n, err
}
