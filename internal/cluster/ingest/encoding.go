package ingest

import (
	"bufio"
	"errors"
	"io"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/admit"
)

// gzips saves making a decompressor's buffers, which cost more than a small push costs to process.
var gzips = sync.Pool{New: func() any { return new(gzip.Reader) }}

// decompress undoes a Content-Encoding. Unless it fails, the caller must call release when it has read enough.
func (in *Ingester) decompress(window *window, body io.Reader, encoding string) (plain io.Reader, release func(), err error) {
	cores := in.decompressing
	switch strings.ToLower(encoding) {
	case "", "identity":
		return body, func() {}, nil
	case "gzip", "x-gzip":
		z := gzips.Get().(*gzip.Reader)
		cores.use(func() { err = z.Reset(offCore{cores, body}) })
		if err != nil {
			return nil, nil, unreadable(err)
		}
		return onCore{cores, z}, func() { gzips.Put(z) }, nil
	case "zstd":
		z := &zstdReader{frames: frames{body: bufio.NewReader(offCore{cores, body})}}
		z.release = window.release
		z.reserve = func(bytes int64) error {
			cores.release()
			defer cores.take()
			return window.reserve(bytes)
		}
		return onCore{cores, z}, z.close, nil
	}
	return nil, nil, api.Errorf(api.CodeInvalidRequest, "Use gzip, zstd or none.", "the Content-Encoding %.40q isn't supported", encoding)
}

// window is a zstd body's part of windowBudget, or of largeBodyBudget. Any other body's is empty.
type window struct {
	budget *admit.Queue
	from   account
	// waitFor is the body's way to reserve, until the push is known to be large.
	waitFor func(budget *admit.Queue, bytes int64, kind string) (*admit.Ticket, error)
	ticket  *admit.Ticket
	bytes   int64
}

func (w *window) reserve(bytes int64) (err error) {
	w.bytes = bytes
	w.ticket, err = w.waitFor(w.budget, bytes, "compressed pushes")
	return err
}

// moveTo charges it to another budget from now on.
func (w *window) moveTo(budget *admit.Queue) (err error) {
	w.budget, w.waitFor = budget, w.from.reserve
	if w.ticket != nil {
		w.ticket, err = w.from.move(w.ticket, budget, w.bytes)
	}
	return err
}

func (w *window) release() {
	if w.ticket != nil {
		w.ticket.Leave()
		w.ticket = nil
	}
}

func unreadable(err error) error {
	if api.HasCode(err, api.CodeRateLimited) {
		return err
	}
	if errors.Is(err, errTooSlow) {
		return api.Errorf(api.CodeTooLarge, splitHint, "the push has taken over %.0f minutes to arrive", limits.PushTime.Minutes())
	}
	if errors.Is(err, zstd.ErrWindowSizeExceeded) || errors.Is(err, zstd.ErrDecoderSizeExceeded) {
		return api.Errorf(api.CodeTooLarge, "Compress at a lower level.", "the body's zstd window is over %d MiB", limits.ZstdWindowBytes>>20)
	}
	return api.Errorf(api.CodeInvalidRequest, "Check the Content-Encoding, and send the whole push again.", "the body can't be read: %v", err)
}
