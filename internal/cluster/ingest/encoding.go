package ingest

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math/bits"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
)

// freeWindow is the largest zstd window that needs no share of windowBudget. A small body has one this small.
const freeWindow = 128 << 10

// A decompressor's buffers cost more to make than a small push costs to process.
var (
	gzips = sync.Pool{New: func() any { return new(gzip.Reader) }}
	// zstds has a pool of decoders for each window size, indexed by its logarithm. In a single pool,
	// every decoder would grow to the largest window that it had seen.
	zstds [65]sync.Pool
)

// decompress undoes a Content-Encoding. Unless it fails, the caller must call release when it has read enough.
func (in *Ingester) decompress(ctx context.Context, body io.Reader, encoding string) (plain io.Reader, release func(), err error) {
	switch strings.ToLower(encoding) {
	case "", "identity":
		return body, func() {}, nil
	case "gzip", "x-gzip":
		z := gzips.Get().(*gzip.Reader)
		if err := z.Reset(body); err != nil {
			return nil, nil, unreadable(err)
		}
		return z, func() { gzips.Put(z) }, nil
	case "zstd":
		return in.openZstd(ctx, bufio.NewReader(body))
	}
	return nil, nil, api.Errorf(api.CodeInvalidRequest, "Use gzip, zstd or none.", "the Content-Encoding %.40q isn't supported", encoding)
}

func (in *Ingester) openZstd(ctx context.Context, body *bufio.Reader) (io.Reader, func(), error) {
	var header zstd.Header
	start, _ := body.Peek(zstd.HeaderMaxSize)
	_ = header.Decode(start) // The decoder will find the same fault.
	window := header.WindowSize
	if header.SingleSegment {
		window = header.FrameContentSize
	}
	window = min(max(window, freeWindow), limits.ZstdWindowBytes)
	class, share := bits.Len64(window-1), int64(0)
	if window > freeWindow {
		share = 1 << class
		if err := acquire(ctx, in.windows, share, "compressed pushes"); err != nil {
			return nil, nil, err
		}
	}
	z, ok := zstds[class].Get().(*zstd.Decoder)
	if !ok {
		// With these options it starts no goroutine, and neither this nor Reset can fail.
		z, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(limits.ZstdWindowBytes))
	}
	_ = z.Reset(body)
	return z, func() {
		_ = z.Reset(nil)
		zstds[class].Put(z)
		in.windows.Release(share)
	}, nil
}

func unreadable(err error) error {
	if errors.Is(err, errTooSlow) {
		return api.Errorf(api.CodeTooLarge, splitHint, "the push has taken over %.0f minutes to arrive", limits.PushTime.Minutes())
	}
	if errors.Is(err, zstd.ErrWindowSizeExceeded) || errors.Is(err, zstd.ErrDecoderSizeExceeded) {
		return api.Errorf(api.CodeTooLarge, "Compress at a lower level.", "the body's zstd window is over %d MiB", limits.ZstdWindowBytes>>20)
	}
	return api.Errorf(api.CodeInvalidRequest, "Check the Content-Encoding, and send the whole push again.", "the body can't be read: %v", err)
}
