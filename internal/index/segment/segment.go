// Package segment stores the text of blobs, and finds the parts of it that may match a plan.
//
// A segment is an immutable sequence of docs in Key order, numbered from 0, in a
// mapped file or in memory. A doc's text is cut into blocks of whole lines, about
// 2 KB each and numbered through the segment. A block is the unit of both
// compression and indexing, so a search reads only the blocks that may match.
//
// Candidates may admit too many blocks, never too few. Every byte is checksummed,
// and damage is an ErrDamaged: see Guard, inside which all reading must happen.
// Text is checked at every read, and a page of the index at its first; Verify
// finds what has changed since.
// A Segment and a Query may be shared between goroutines; nothing else here may.
package segment

import (
	"context"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Segment is an open segment. It starts with one reference.
type Segment struct {
	pages
	footer
	sections
	references atomic.Int64
}

// Open maps a segment file. Only its footer is read now.
func Open(path string) (*Segment, error) {
	data, err := mapFile(path)
	if err != nil {
		return nil, err
	}
	return load(pages{name: path, data: data, mapped: true})
}

func loadBytes(data []byte) (*Segment, error) { return load(pages{name: "in memory", data: data}) }

func load(p pages) (*Segment, error) {
	s := &Segment{pages: p}
	s.Retain()
	if err := Guard(s.readFooter); err != nil {
		s.Release()
		return nil, err
	}
	s.forget()
	return s, nil
}

// Retain adds a reference. The caller must already hold one.
func (s *Segment) Retain() { s.references.Add(1) }

// Release drops a reference. The last one unmaps the file, but doesn't remove it.
func (s *Segment) Release() {
	if s.references.Add(-1) == 0 && s.mapped {
		_ = unix.Munmap(s.data) // It fails only for memory that isn't mapped.
	}
}

// Len returns the number of docs.
func (s *Segment) Len() uint32 { return s.docs }

// Size returns the bytes that the segment takes.
func (s *Segment) Size() int64 { return int64(len(s.data)) }

// RawBytes returns the sum of the docs' raw sizes.
func (s *Segment) RawBytes() int64 { return int64(s.rawBytes) }

// TextBytes returns the sum of the lengths of the docs' texts.
func (s *Segment) TextBytes() int64 { return int64(s.textBytes) }

// forScan returns a view that reads ahead and checks every page anew, so that
// damage since a page's first use is not copied under a fresh checksum.
func (s *Segment) forScan() *Segment {
	view := &Segment{pages: s.pages, footer: s.footer, sections: s.sections}
	view.scan = true
	view.forget()
	return view
}

// Verify checks every byte against its checksum, whether or not it was checked before.
func (s *Segment) Verify(ctx context.Context) error {
	return s.scanAll(ctx, func([]byte) {})
}

// WriteFile saves the segment as a new file and syncs it, but not its folder.
func (s *Segment) WriteFile(path string) error {
	out, err := createOutput(path, len(s.data))
	if err != nil {
		return err
	}
	defer out.discard()
	if err := s.scanAll(context.Background(), out.write); err != nil {
		return err
	}
	return out.close(&s.footer)
}

// scanAll passes on, in checked pieces, all that comes before the checksums.
func (s *Segment) scanAll(ctx context.Context, each func([]byte)) error {
	view := s.forScan()
	return Guard(func() error {
		for at := uint64(0); at < s.sums; at += scanAhead {
			if err := ctx.Err(); err != nil {
				return err
			}
			each(view.read(at, min(scanAhead, s.sums-at)))
		}
		return view.readFooter()
	})
}

// Indexed reports whether the segment has postings and compressed text, or is still small.
func (s *Segment) Indexed() bool { return !s.small() }
