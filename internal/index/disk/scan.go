package disk

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// A Scanner's reads double from minScan to maxScan while its caller goes on in order.
	minScan, maxScan = 2 * PageSize, 64 * PageSize
	// scanAhead is how far a scan asks the kernel to read ahead of it.
	scanAhead = 1 << 20
)

// Scanner reads a file's body roughly in order. It goes past the cache, so that a merge or a
// scrub doesn't push out what searches use. It belongs to one goroutine.
type Scanner struct {
	file   *File
	buffer []byte // checked bytes
	start  int64  // the buffer's offset
	step   int64
	// selfPaced says that its caller bounds the rate, so it isn't held back while searches wait for the disk.
	selfPaced bool
}

// Scan returns a new Scanner.
func (f *File) Scan() *Scanner { return &Scanner{file: f} }

// Bytes returns a range of the body, with Slack. It is valid until the next call.
func (s *Scanner) Bytes(at, size int64) ([]byte, error) {
	if err := s.file.checkRange(at, size); err != nil {
		return nil, err
	}
	if at < s.start || at+size > s.start+int64(len(s.buffer)) {
		if err := s.refill(at, size); err != nil {
			return nil, err
		}
	}
	return s.buffer[at-s.start:][:size], nil
}

func (s *Scanner) refill(at, size int64) error {
	if at >= s.start && at <= s.start+int64(len(s.buffer))+s.step {
		s.step = min(max(2*s.step, minScan), maxScan)
	} else {
		s.step = minScan
	}
	start := at - at%PageSize
	end := min(max(PagesIn(at+size)*PageSize, start+s.step), s.file.sums.body)
	// A scan that is held back reads nothing ahead, which would come in bursts.
	if delay := s.delay(end - start); delay > 0 {
		time.Sleep(delay)
	} else if start/scanAhead != end/scanAhead {
		_ = s.file.raw.file.Prefetch(end, 2*scanAhead) // Only advice.
	}
	s.start = start
	s.buffer = slices.Grow(s.buffer[:0], int(end-start)+Slack)
	if err := s.file.readPages(s.buffer[:end-start], start); err != nil {
		return err
	}
	s.buffer = s.buffer[:end-start]
	return nil
}

func (s *Scanner) delay(bytes int64) time.Duration {
	if s.selfPaced {
		return 0
	}
	return turns.scanDelay(time.Now(), s.file.sums.body, bytes)
}

// Reader gives the checked bytes of a whole file, past the cache. It is safe for concurrent use.
type Reader struct{ file File }

// Stored is a file's name, and what should be there.
type Stored struct {
	Path      Path
	Checksums *Checksums
}

// OpenReader opens the file afresh, by its name.
func (s Stored) OpenReader() (*Reader, error) {
	sums := s.Checksums
	raw, err := s.Path.OpenRaw()
	if err != nil {
		return nil, err
	}
	if raw.Size != sums.Size() {
		return nil, errors.Join(raw.Damaged("it has %d bytes, and had %d", raw.Size, sums.Size()), raw.Close())
	}
	return &Reader{File{raw: raw, sums: sums}}, nil
}

// Size returns the file's size.
func (r *Reader) Size() int64 { return r.file.sums.Size() }

// Close closes the file.
func (r *Reader) Close() error { return r.file.raw.Close() }

// ReadAt implements io.ReaderAt. It suits large reads.
func (r *Reader) ReadAt(dst []byte, at int64) (int, error) {
	if at < 0 {
		return 0, errors.New("negative offset")
	}
	n := int(max(0, min(int64(len(dst)), r.Size()-at)))
	inBody := max(0, min(int64(n), r.file.sums.body-at))
	if err := r.readBody(dst[:inBody], at); err != nil {
		return 0, err
	}
	if err := r.readTrailer(dst[inBody:n], at+inBody); err != nil {
		return 0, err
	}
	if n < len(dst) {
		return n, io.EOF
	}
	return n, nil
}

// Stream calls send with each piece of the file, in order. A piece is valid only during the call.
// Unlike ReadAt, it doesn't give way to searches, so send must bound the rate.
func (r *Reader) Stream(send func(piece []byte) error) error {
	scanner, body := &Scanner{file: &r.file, selfPaced: true}, r.file.sums.body
	for at := int64(0); at < body; at += maxScan {
		piece, err := scanner.Bytes(at, min(maxScan, body-at))
		if err == nil {
			err = send(piece)
		}
		if err != nil {
			return err
		}
	}
	for piece := range slices.Chunk(r.file.sums.trailer, maxScan) {
		if err := send(piece); err != nil {
			return err
		}
	}
	return nil
}

// readerBuffers spare an upload or a scrub a shard's size in garbage.
var readerBuffers = sync.Pool{New: func() any { return new([maxScan + 2*PageSize + Slack]byte) }}

func (r *Reader) readBody(dst []byte, at int64) error {
	buffer := readerBuffers.Get().(*[maxScan + 2*PageSize + Slack]byte)
	defer readerBuffers.Put(buffer)
	scanner := &Scanner{file: &r.file, buffer: buffer[:0]}
	for piece := range slices.Chunk(dst, maxScan) {
		checked, err := scanner.Bytes(at, int64(len(piece)))
		if err != nil {
			return err
		}
		at += int64(copy(piece, checked))
	}
	return nil
}

func (r *Reader) readTrailer(dst []byte, at int64) error {
	if len(dst) == 0 {
		return nil
	}
	if err := r.file.raw.ReadUnchecked(dst, at); err != nil {
		return err
	}
	if !bytes.HasPrefix(r.file.sums.trailer[at-r.file.sums.body:], dst) {
		return r.file.raw.Damaged("its end has changed")
	}
	return nil
}

// Verify reads the file that has this name now, and compares every byte with its checksums.
func (s Stored) Verify(ctx context.Context) error {
	sums := s.Checksums
	r, err := s.OpenReader()
	if err != nil {
		return err
	}
	defer r.Close()
	scanner := r.file.Scan()
	for at := int64(0); at < sums.body; at += maxScan {
		if err := ctx.Err(); err != nil {
			return err
		}
		if _, err := scanner.Bytes(at, min(maxScan, sums.body-at)); err != nil {
			return err
		}
	}
	return r.readTrailer(make([]byte, len(sums.trailer)), sums.body)
}
