package segment

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment/grams"
)

const (
	// linesMagic takes the place of magic in an index of lines.
	linesMagic = "spurlns\n"
	// lineRows is the size of a line's signature in a small index. A path of 60 bytes sets about a thirteenth of it.
	lineRows = 1024
)

// LineWriter builds an index of lines: a segment in which line n is both doc n and block n.
//
// It has only its lists or rows. Its owner keeps the text, so it stores none, and needs no table of docs or
// of blocks. It gives Candidates for Rough queries, through a mask like any other segment, and nothing else.
type LineWriter struct{ w *Writer }

// CreateLines is Create for an index of lines. A small one is quicker to write, and has rows in place of lists.
func CreateLines(ctx context.Context, path disk.Path, small bool) (LineWriter, error) {
	const sizeHint = 16 << 10
	w, err := newWriter(ctx, path, small, sizeHint)
	if err != nil {
		return LineWriter{}, err
	}
	w.ofLines, w.signer.rows = true, lineRows
	w.extractor.Sample = grams.OfPaths
	return LineWriter{w}, nil
}

// Add appends a line, which ends with a newline, and the names that it defines. It keeps neither.
func (lines LineWriter) Add(line []byte, definitions []Definition) error {
	w := lines.w
	if w.indexer == nil {
		w.signer.add(w.blocks, w.findSigned(line, definitions, 0))
	} else {
		w.indexer.add(w.blocks, w.findAll(line, definitions, 0))
	}
	w.docs++
	w.blocks++
	w.pacer.Did(time.Duration(len(line)) * perIndexedByte)
	return w.check()
}

// Finish is as Writer's.
func (lines LineWriter) Finish() (*Segment, error) { return lines.w.Finish() }

// Abort is as Writer's.
func (lines LineWriter) Abort() { lines.w.Abort() }

// JoinLines makes one index of the lines of several, none of which is small. It is stored as for Merge.
func JoinLines(ctx context.Context, path disk.Path, inputs []*Segment) (joined *Segment, err error) {
	lines, err := CreateLines(ctx, path, false)
	if err != nil {
		return nil, err
	}
	defer lines.Abort()
	w := lines.w
	err = Guard(func() error {
		sources := make([]*listSource, len(inputs))
		for i, s := range inputs {
			sources[i] = &listSource{from: s.forScan(), renumber: make([]uint32, s.stored.blocks)}
			for line := range s.stored.blocks {
				sources[i].renumber[line] = w.blocks + line
			}
			w.docs += s.stored.docs
			w.blocks += s.stored.blocks
		}
		joined, err = w.finish(sources)
		return err
	})
	return joined, err
}
