package segment

import (
	"bytes"
	"errors"
	"sync/atomic"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment/grams"
)

// Open opens a segment file, and reads all but its lists and its text.
// That the file is the one meant, and not another good segment, is for the caller to tell by Checksums.
func Open(path disk.Path) (*Segment, error) {
	raw, err := path.OpenRaw()
	if err != nil {
		return nil, err
	}
	s := &Segment{stored: &stored{path: path}}
	if err := s.readTrailer(raw); err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	s.file = raw.Checked(s.checksums)
	s.Retain()
	if err := Guard(s.loadTables); err != nil {
		s.Release()
		return nil, err
	}
	return s, nil
}

// readTrailer reads the footer and the pages' checksums. A bad one of those makes its page look bad.
func (s *Segment) readTrailer(raw *disk.Raw) error {
	if raw.Size < footerSize {
		return s.path.Damaged("too short")
	}
	footer := make([]byte, footerSize)
	if err := raw.ReadUnchecked(footer, raw.Size-footerSize); err != nil {
		return err
	}
	if err := s.parseFooter(footer, uint64(raw.Size)); err != nil {
		return err
	}
	trailer := make([]byte, raw.Size-int64(s.sums))
	sumsLen := len(trailer) - footerSize
	copy(trailer[sumsLen:], footer)
	if err := raw.ReadUnchecked(trailer[:sumsLen], int64(s.sums)); err != nil {
		return err
	}
	s.setTrailer(trailer)
	return nil
}

func (s *Segment) setTrailer(trailer []byte) {
	s.checksums = disk.NewChecksums(int64(s.sums), trailer[:len(trailer)-footerSize], trailer)
}

// fromBytes opens a segment that was just built in memory.
func fromBytes(data []byte) (*Segment, error) {
	s := &Segment{stored: &stored{data: data}}
	if err := s.parseFooter(data[len(data)-footerSize:], uint64(len(data))); err != nil {
		return nil, err
	}
	s.setTrailer(bytes.Clone(data[s.sums:])) // The checksums may outlive the segment.
	s.Retain()
	return s, s.loadTables()
}

func (s *Segment) loadTables() error {
	tables := s.load(s.docsAt, s.listsAt)
	s.docTable = tables[:s.blocksAt-s.docsAt]
	s.blockTable = tables[s.blocksAt-s.docsAt : s.tiersAt-s.docsAt]
	s.readTiers(tables[s.tiersAt-s.docsAt:])
	if s.small() {
		s.blockSlots = make([]atomic.Pointer[grams.Set], s.blocks)
		s.rows = s.load(s.listsAt, s.directoryAt)
		return nil
	}
	index := s.load(s.directoryAt, s.sums)
	s.directory, s.buckets = index[:s.directoryBytes], index[s.directoryBytes:]
	return nil
}

// load returns a range that stays in memory until the last Release.
func (s *Segment) load(from, to uint64) []byte {
	if s.file == nil {
		return s.data[from:to]
	}
	memory, err := s.file.Load(int64(from), int64(to-from))
	Must(err)
	s.loaded = append(s.loaded, memory)
	return memory.Bytes
}
