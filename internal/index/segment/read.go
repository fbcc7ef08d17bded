package segment

import "encoding/binary"

var le = binary.LittleEndian

// fill copies the bytes at an offset to dst. The caller may go on to want all up to end.
func (s *Segment) fill(dst []byte, at, end uint64) {
	size := uint64(len(dst))
	if s.file == nil || s.scan != nil {
		copy(dst, s.view(at, size))
		return
	}
	s.must(s.file.Read(dst, int64(at), int64(end-at-size), s.meter))
}

// view returns size bytes at an offset, with disk.Slack spare capacity. It is for a segment in
// memory, or one from forScan, whose next read may overwrite them.
func (s *Segment) view(at, size uint64) []byte {
	if s.scan != nil {
		data, err := s.scan.Bytes(int64(at), int64(size))
		s.must(err)
		return data
	}
	if at > s.sums || size > s.sums-at {
		s.fail("%d bytes at %d are out of range", size, at)
	}
	return s.data[at : at+size] // The footer is slack enough.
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
