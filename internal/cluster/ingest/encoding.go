package ingest

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
)

// gzips saves making a decompressor's buffers, which cost more than a small push costs to process.
var gzips = sync.Pool{New: func() any { return new(gzip.Reader) }}

// decompress undoes a Content-Encoding, and takes the memory for that. Unless it fails, the caller must call release when it has read enough.
func (in *Ingester) decompress(ctx context.Context, memory *claim, body io.Reader, encoding string) (plain io.Reader, release func(), err error) {
	switch encoding {
	case "", "identity":
		return body, func() {}, nil
	case "gzip", "x-gzip":
		z := gzips.Get().(*gzip.Reader)
		if err := z.Reset(body); err != nil {
			return nil, nil, unreadable(err)
		}
		return whenIdle{in.budget.cores, z}, func() { gzips.Put(z) }, nil
	case "zstd":
		z := &zstdReader{frames: frames{body: bufio.NewReader(body)}, ctx: ctx, memory: memory}
		return whenIdle{in.budget.cores, z}, z.close, nil
	}
	return nil, nil, api.Errorf(api.CodeInvalidRequest, "Use gzip, zstd or none.", "the Content-Encoding %.40q isn't supported", encoding)
}

func unreadable(err error) error {
	if api.HasCode(err, api.CodeRateLimited) {
		return err
	}
	if errors.Is(err, errTooSlow) {
		return api.Errorf(api.CodeTooLarge, splitHint, "the push has taken over %.0f minutes to arrive", limits.PushTime.Minutes())
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return api.Errorf(api.CodeTooSlow, "Nothing has changed. Check the network, and send the push again.", "the upload has stalled")
	}
	if errors.Is(err, zstd.ErrWindowSizeExceeded) || errors.Is(err, zstd.ErrDecoderSizeExceeded) {
		return api.Errorf(api.CodeTooLarge, "Compress at a lower level.", "the body's zstd window is over %d MiB", limits.ZstdWindowBytes>>20)
	}
	return api.Errorf(api.CodeInvalidRequest, "Check the Content-Encoding, and send the whole push again.", "the body can't be read: %v", err)
}
