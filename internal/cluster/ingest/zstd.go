package ingest

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math"
	"math/bits"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/spur-search/spur/internal/base/limits"
)

// freeWindow is the largest zstd window that a push's place covers. A small body has one this small.
const freeWindow = 128 << 10

// zstds has a pool of decoders for each window size, indexed by its logarithm. A decoder's buffers cost more to make than a
// small push costs to process. In a single pool, every decoder would grow to the largest window that it had seen.
var zstds [65]sync.Pool

// zstdReader decodes a body whose frames may each have another window. It holds memory for the largest so far.
type zstdReader struct {
	frames frames
	// It holds so many bytes of memory, and waits for them until ctx ends.
	ctx      context.Context
	memory   *claim
	reserved int
	// Until the first frame there is no decoder.
	decoder *zstd.Decoder
}

func (r *zstdReader) Read(p []byte) (n int, err error) {
	for {
		if r.decoder != nil {
			n, err = r.decoder.Read(p)
			if !errors.Is(err, io.EOF) || r.frames.wanted <= r.frames.class {
				return n, err
			}
		}
		if n > 0 {
			return n, nil
		}
		if err := r.grow(); err != nil {
			return 0, err
		}
	}
}

// grow takes a decoder for the frame at which the last one stopped.
func (r *zstdReader) grow() error {
	r.close()
	class := max(r.frames.wanted, classOf(freeWindow))
	if 1<<class > freeWindow {
		if err := reserve(r.ctx, r.memory, 1<<class, "compressed pushes"); err != nil {
			return err
		}
		r.reserved = 1 << class
	}
	decoder, ok := zstds[class].Get().(*zstd.Decoder)
	if !ok {
		// With these options it starts no goroutine, and neither this nor Reset can fail.
		decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(1<<class))
	}
	r.decoder, r.frames.class = decoder, class
	return decoder.Reset(&r.frames)
}

func (r *zstdReader) close() {
	if r.decoder != nil {
		_ = r.decoder.Reset(nil)
		zstds[r.frames.class].Put(r.decoder)
	}
	r.memory.give(int64(r.reserved))
	r.decoder, r.reserved = nil, 0
}

// classOf returns the logarithm of a window's size, rounded up. A decoder refuses one that is past the limit.
func classOf(window uint64) int { return bits.Len64(min(max(window, 1), limits.ZstdWindowBytes) - 1) }

// frames passes a zstd body on unchanged, but ends before a frame whose window is of a higher class than its reader's.
// It reads only the headers of frames and of blocks (RFC 8878, 3.1), and leaves all faults to the decoder.
type frames struct {
	body *bufio.Reader
	// wanted is the class of the last frame that it has come to.
	class, wanted int
	// left is the bytes before the next header.
	left                 int64
	inFrame, hasChecksum bool
	// blocks counts those that it has begun.
	blocks int
}

// awaitFirstBlock reads as much of a zstd body as a decoder needs before it yields anything. It leaves all faults to that.
func awaitFirstBlock(body io.Reader) {
	f := frames{body: bufio.NewReader(body), class: math.MaxInt}
	piece := make([]byte, headerStep)
	for f.blocks == 0 || f.left > 0 {
		if _, err := f.Read(piece); err != nil || f.left > headerWithin {
			return
		}
	}
}

func (f *frames) Read(p []byte) (int, error) {
	if f.left == 0 {
		if err := f.advance(); err != nil {
			return 0, err
		}
	}
	n, err := f.body.Read(p[:min(int64(len(p)), f.left)])
	f.left -= int64(n)
	return n, err
}

func (f *frames) advance() error {
	if f.inFrame {
		return f.beginBlock()
	}
	const magicBytes = 4 // HeaderMaxSize leaves them out.
	start, err := f.body.Peek(magicBytes + zstd.HeaderMaxSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	var header zstd.Header
	if header.Decode(start) != nil {
		f.left = math.MaxInt64
		return nil //nolint:nilerr // The decoder will find the same fault, or the end.
	}
	if header.Skippable {
		f.left = int64(header.HeaderSize) + int64(header.SkippableSize)
		return nil
	}
	f.wanted = classOf(header.WindowSize)
	if header.SingleSegment {
		f.wanted = classOf(header.FrameContentSize)
	}
	if f.wanted > f.class {
		return io.EOF
	}
	f.left, f.inFrame, f.hasChecksum = int64(header.HeaderSize), true, header.HasCheckSum
	return nil
}

func (f *frames) beginBlock() error {
	const headerBytes, checksumBytes, repeatedByte = 3, 4, 1
	start, err := f.body.Peek(headerBytes)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	if err != nil {
		return err
	}
	header := int64(start[0]) | int64(start[1])<<8 | int64(start[2])<<16
	isLast, kind, size := header&1 == 1, header>>1&3, header>>3
	if kind == repeatedByte {
		size = 1
	}
	f.blocks++
	f.left, f.inFrame = headerBytes+size, !isLast
	if isLast && f.hasChecksum {
		f.left += checksumBytes
	}
	return nil
}
