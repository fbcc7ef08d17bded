package segment

import (
	"bytes"
	"errors"

	"github.com/spur-search/spur/internal/index/disk"
)

// Open opens a segment file, and reads its tables if there is room for them.
// That the file is the one meant, and not another good segment, is for the caller to tell by Checksums.
func Open(path disk.Path) (*Segment, error) {
	raw, err := path.OpenRaw()
	if err != nil {
		return nil, err
	}
	s := new(Segment).viewOf(&stored{path: path})
	if err := s.stored.readTrailer(raw); err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	s.stored.file = raw.Checked(s.stored.checksums)
	s.Retain()
	if err := Guard(s.stored.loadTables); err != nil {
		s.Release()
		return nil, err
	}
	return s, nil
}

// readTrailer reads the footer and the pages' checksums. A bad one of those makes its page look bad.
func (st *stored) readTrailer(raw *disk.Raw) error {
	if raw.Size < footerSize {
		return st.path.Damaged("too short")
	}
	footer := make([]byte, footerSize)
	if err := raw.ReadUnchecked(footer, raw.Size-footerSize); err != nil {
		return err
	}
	if err := st.parseFooter(footer, uint64(raw.Size)); err != nil {
		return err
	}
	trailer := make([]byte, raw.Size-int64(st.sums))
	sumsLen := len(trailer) - footerSize
	copy(trailer[sumsLen:], footer)
	if err := raw.ReadUnchecked(trailer[:sumsLen], int64(st.sums)); err != nil {
		return err
	}
	st.setTrailer(trailer)
	return nil
}

func (st *stored) setTrailer(trailer []byte) {
	st.checksums = disk.NewChecksums(int64(st.sums), trailer[:len(trailer)-footerSize], trailer)
}

// fromBytes opens a segment that was just built in memory.
func fromBytes(data []byte) (*Segment, error) {
	s := new(Segment).viewOf(&stored{data: data})
	if err := s.stored.parseFooter(data[len(data)-footerSize:], uint64(len(data))); err != nil {
		return nil, err
	}
	s.stored.setTrailer(bytes.Clone(data[s.stored.sums:])) // The checksums may outlive the segment.
	s.Retain()
	return s, s.stored.loadTables()
}
