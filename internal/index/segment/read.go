package segment

import (
	"encoding/binary"
	"slices"

	"github.com/spur-search/spur/internal/index/disk"
)

var le = binary.LittleEndian

// fill copies the bytes at an offset to dst. The caller may go on to want all up to end.
func (s *Segment) fill(dst []byte, at, end uint64) {
	size := uint64(len(dst))
	if s.file == nil || s.scan != nil {
		copy(dst, s.read(nil, at, size))
		return
	}
	s.must(s.file.Read(dst, int64(at), int64(end-at-size), s.meter))
}

// read returns size bytes at an offset, with disk.Slack spare capacity. They are valid until the
// view's next read. Bytes from the cache are put in *buffer, which grows as needed.
func (s *Segment) read(buffer *[]byte, at, size uint64) []byte {
	if at > s.sums || size > s.sums-at {
		s.fail("%d bytes at %d are out of range", size, at)
	}
	if s.file == nil {
		return s.data[at : at+size] // The footer is slack enough.
	}
	if s.scan != nil {
		data, err := s.scan.Bytes(int64(at), int64(size))
		s.must(err)
		return data
	}
	*buffer = slices.Grow((*buffer)[:0], int(size)+disk.Slack)[:size]
	s.must(s.file.Read(*buffer, int64(at), 0, s.meter))
	return *buffer
}

// prefetch starts to read a range from disk, and doesn't wait for it.
func (s *Segment) prefetch(from, to uint64) {
	if s.file != nil {
		s.file.Prefetch(int64(from), int64(to-from))
	}
}

// listReader is a segment as the source of its lists.
type listReader Segment

func (r *listReader) Fill(dst []byte, at, end uint64) { (*Segment)(r).fill(dst, at, end) }
