// Package paths is an n-gram index over a list of paths.
//
// It is a content segment whose docs are chunks of consecutive paths, one a line, so
// it shares the segment's postings, format and checksums. A lookup may admit too many
// chunks, never too few; the caller keeps the paths and tests each.
package paths

import (
	"bytes"
	"context"
	"encoding/binary"
	"iter"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/search/text"
)

// PerChunk paths fill about one block, and cost about as much to test as two postings do to find.
const PerChunk = 16

// fewChunks filters are probed in about the time that postings take to open.
const fewChunks = 32

// Build indexes paths: doc n of the result holds paths n*PerChunk and on. It writes
// to a new file, or to memory if file is disk.InMemory.
func Build(ctx context.Context, file disk.Path, all iter.Seq[[]byte]) (*segment.Segment, error) {
	index := &piecewise{file: file, pieceBytes: pieceBytes}
	defer index.close()
	for doc := range chunks(all) {
		if err := index.add(ctx, doc); err != nil {
			return nil, err
		}
	}
	if len(index.pieces) == 0 && len(index.waiting) <= fewChunks {
		return buildFew(ctx, file, index.waiting)
	}
	return index.finish(ctx)
}

// buildFew gives each chunk a filter instead of postings, which is many times quicker.
func buildFew(ctx context.Context, file disk.Path, docs []segment.Doc) (*segment.Segment, error) {
	index, err := segment.Build(ctx, docs)
	if err != nil || file == disk.InMemory {
		return index, err
	}
	defer index.Release()
	if err := index.WriteFile(file); err != nil {
		return nil, err
	}
	stored, err := segment.Open(file)
	if err == nil && stored.Checksums().Digest() != index.Checksums().Digest() {
		stored.Release()
		err = file.Damaged("it is not the file that was just written")
	}
	if err != nil {
		file.Remove()
		return nil, err
	}
	return stored, nil
}

func chunks(all iter.Seq[[]byte]) iter.Seq[segment.Doc] {
	return func(yield func(segment.Doc) bool) {
		var doc segment.Doc
		var n uint32
		for path := range all {
			binary.BigEndian.PutUint32(doc.ID[:], n/PerChunk)
			addPath(&doc, path)
			n++
			if n%PerChunk != 0 {
				continue
			}
			if !yield(doc) {
				return
			}
			doc.Text = make([]byte, 0, cap(doc.Text))
			doc.Definitions = make([]segment.Definition, 0, PerChunk)
		}
		if n%PerChunk != 0 {
			yield(doc)
		}
	}
}

// NewSieve returns an index of so many paths, each as a line of its own. It isn't stored.
func NewSieve(count uint32, path func(n uint32) []byte) *segment.Sieve {
	return segment.NewSieve(count, func(n uint32, doc *segment.Doc) {
		doc.Text, doc.Definitions = doc.Text[:0], doc.Definitions[:0]
		addPath(doc, path(n))
	})
}

// addPath adds a line. Its stem counts as a definition, so that segment.Defining finds the files of a name.
func addPath(doc *segment.Doc, path []byte) {
	start := len(doc.Text)
	doc.Text = AppendLine(doc.Text, path)
	line := doc.Text[start : len(doc.Text)-1]
	start += bytes.LastIndexByte(line, '/') + 1
	if stem := Stem(doc.Text[start : len(doc.Text)-1]); len(stem) > 0 {
		name := symbols.Definition{Start: start, End: start + len(stem)}
		doc.Definitions = append(doc.Definitions, segment.Definition{Definition: name})
	}
}

// Stem returns a file's name without its extensions. A dot at its start is part of it.
func Stem(name []byte) []byte {
	for i := 1; i < len(name); i++ {
		if name[i] == '.' {
			return name[:i]
		}
	}
	return name
}

// AppendLine writes a path as matchers read it, on one line.
func AppendLine(dst, path []byte) []byte {
	if !utf8.Valid(path) {
		path = text.Repair(path)
	}
	if bytes.IndexByte(path, '\n') >= 0 {
		path = bytes.ReplaceAll(path, []byte("\n"), []byte(" "))
	}
	return append(append(dst, path...), '\n')
}
