// Package tree stores each repository's map from path to blob id, which is how
// a gateway knows exactly what a push changes.
//
// A tree is a short stack of immutable sorted runs in the object store, where a
// newer run overrides an older one. A change adds a run and merges it with the
// small ones below it, so its cost follows the size of the change and not of
// the tree. Everything read is checked against a checksum. See docs/formats/tree.md.
package tree

import (
	"bytes"
	"context"
	"iter"
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/wire"
)

// MaxPath is the longest path in bytes. It is Linux's own limit.
const MaxPath = 4096

// Entry is a file, or the deletion of one. Its Path must not be changed.
type Entry struct {
	Path       []byte
	Blob       blob.ID
	Oversized  bool
	Deleted    bool
	Date       date.Date
	Attributes linguist.Attributes
}

// SameFile reports whether two files have the same content and attributes, and so are one location whatever their dates.
func (e Entry) SameFile(other Entry) bool {
	return e.Blob == other.Blob && e.Attributes == other.Attributes
}

// Tree is one repository's files at one commit. It is safe for concurrent use.
type Tree struct {
	store *Store
	runs  []*wire.Run
}

// Open returns the tree that runs make up, oldest first. It reads nothing.
func (s *Store) Open(runs []*wire.Run) Tree { return Tree{s, runs} }

// Entries is how many entries a Scan reads: at least the number of files.
func (t Tree) Entries() int {
	total := 0
	for _, run := range t.runs {
		total += int(run.Entries)
	}
	return total
}

// ScanMemory is about what a Scan holds at once.
func (t Tree) ScanMemory() int {
	total := 0
	for _, run := range t.runs {
		total += int(min(run.Length, readAhead))
	}
	return total
}

func (t Tree) cursors(scanning bool) []*cursor {
	cursors := make([]*cursor, len(t.runs))
	for i, run := range t.runs {
		cursors[i] = &cursor{store: t.store, ref: run, salt: frame.Salt(run.Salt), scanning: scanning}
	}
	return cursors
}

// Get finds the file at path. It reads at most one block of each run.
func (t Tree) Get(ctx context.Context, path []byte) (file Entry, found bool, err error) {
	return t.NewFinder().Get(ctx, path)
}

// Finder is Get for paths that come in order, and decodes no block twice. It is for one goroutine.
type Finder struct{ cursors []*cursor }

// NewFinder begins at the first path.
func (t Tree) NewFinder() Finder { return Finder{t.cursors(false)} }

// Get takes a path that isn't less than the last.
func (f Finder) Get(ctx context.Context, path []byte) (file Entry, found bool, err error) {
	for _, c := range slices.Backward(f.cursors) {
		if err := c.seek(ctx, path); err != nil {
			return Entry{}, false, err
		}
		if len(c.entries) > 0 && bytes.Equal(c.entries[0].Path, path) {
			return c.entries[0], !c.entries[0].Deleted, nil
		}
	}
	return Entry{}, false, nil
}

// Scan yields every file in path order. The sequence ends after an error.
func (t Tree) Scan(ctx context.Context) iter.Seq2[Entry, error] {
	return merge(ctx, t.cursors(true), func(e Entry, _ int) (bool, error) { return !e.Deleted, nil })
}

// First returns the first file in a folder that has no subfolder.
func (t Tree) First(ctx context.Context, folder []byte) (file Entry, found bool, err error) {
	children, _, err := t.List(ctx, folder, nil, 1)
	if err != nil || len(children) == 0 {
		return Entry{}, false, err
	}
	return t.Get(ctx, slices.Concat(folder, []byte("/"), children[0].Name))
}

// Child is a file or a folder in a folder.
type Child struct {
	Name   []byte
	Folder bool
	// Blob is set for a file.
	Blob blob.ID
}

// next returns the least path that comes after a child and all that it holds, from its folder on.
func (c *Child) next() []byte {
	if c.Folder {
		return slices.Concat(c.Name, []byte{'/' + 1})
	}
	return slices.Concat(c.Name, []byte{0})
}

// listBytes of names end a part of a list. Thousands of usual names fit.
const listBytes = 64 << 10

// List returns some children of a folder, which is empty for the root, and whether more follow. They come after a
// child, unless that is nil. There are limit of them, or fewer if they take listBytes. It jumps over what subfolders hold.
func (t Tree) List(ctx context.Context, folder []byte, after *Child, limit int) (children []Child, more bool, err error) {
	var prefix []byte
	if len(folder) > 0 {
		prefix = slices.Concat(folder, []byte("/"))
	}
	first := prefix
	if after != nil {
		first = slices.Concat(prefix, after.next())
	}
	m := newMerger(t.cursors(false))
	if err := m.seek(ctx, first); err != nil {
		return nil, false, err
	}
	room := listBytes
	for len(m) > 0 && bytes.HasPrefix(m[0].entries[0].Path, prefix) {
		entry, _, err := m.take(ctx)
		if err != nil {
			return nil, false, err
		}
		if entry.Deleted {
			continue
		}
		name, _, nested := bytes.Cut(entry.Path[len(prefix):], []byte("/"))
		if len(children) == limit || room <= 0 {
			return children, true, nil
		}
		room -= len(name)
		name = bytes.Clone(name) // It shares its memory with a whole block's paths.
		if !nested {
			children = append(children, Child{Name: name, Blob: entry.Blob})
			continue
		}
		subfolder := Child{Name: name, Folder: true}
		children = append(children, subfolder)
		if err := m.seek(ctx, slices.Concat(prefix, subfolder.next())); err != nil {
			return nil, false, err
		}
	}
	return children, false, nil
}
