// Package trickle lets background work go through many bytes in small steps, with rests between
// them. Hashing or sending 16 MiB at once takes a core for tens of milliseconds, and every
// search in the process would wait for that.
package trickle

import (
	"context"
	"io"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	// step takes under a millisecond to read, hash or send.
	step = 128 << 10
	// bytesPerSecond is shared by all of a process's passes over bytes. It takes a few hundredths of a core.
	bytesPerSecond = 24 << 20
)

var process = rate.NewLimiter(bytesPerSecond, step)

type key struct{}

// With marks the work that is done under a context as such.
func With(ctx context.Context) context.Context { return context.WithValue(ctx, key{}, true) }

// IsOn reports whether With has marked the context.
func IsOn(ctx context.Context) bool { return ctx.Value(key{}) != nil }

// Time returns the least time that one pass over so many bytes takes under ctx.
func Time(ctx context.Context, bytes int64) time.Duration {
	if !IsOn(ctx) {
		return 0
	}
	return time.Duration(bytes) * time.Second / bytesPerSecond
}

func rest(ctx context.Context, bytes int) error {
	if !IsOn(ctx) {
		return nil
	}
	return process.WaitN(ctx, bytes)
}

// Each calls do with each step of data, in order. It rests only if ctx is marked.
func Each(ctx context.Context, data []byte, do func(offset int, piece []byte) error) error {
	offset := 0
	for piece := range slices.Chunk(data, step) {
		if err := rest(ctx, len(piece)); err != nil {
			return err
		}
		if err := do(offset, piece); err != nil {
			return err
		}
		offset += len(piece)
	}
	return nil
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
		if err := rest(r.ctx, step); err != nil {
			return 0, err
		}
	}
	n, err := r.source.Read(p[:min(len(p), step-r.sinceRest)])
	r.sinceRest += n
	return n, err
}
