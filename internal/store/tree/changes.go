package tree

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/spur-search/spur/internal/wire"
)

const (
	// spillBytes is how many bytes of loose entries Changes holds before it packs them into a run.
	spillBytes = 8 << 20
	// entryBytes is what a loose entry takes beyond its path.
	entryBytes = 64
	// decodedBlockBytes is about the most that reading a run takes. All of them are read at once.
	decodedBlockBytes = blockPathBytes + blockEntries*entryBytes

	// smallRun is the size under which a run is always merged into the next
	// change: about 1,300 files. Most trees are therefore one run and one read.
	smallRun = 32 << 10
	// growth is how much larger than the runs above it a run must be to stay
	// as it is. It keeps a tree of 2 M files to about six runs.
	growth = 4
	// maxRun is where a merge starts another run, which bounds its memory and the size of an object.
	maxRun = 16 << 20
)

// DuplicateError says that Changes was given a path twice.
type DuplicateError struct{ Path []byte }

func (e *DuplicateError) Error() string { return fmt.Sprintf("the path %.200q is given twice", e.Path) }

// Changes sorts entries that come in any order. It holds them packed as runs,
// at about 25 bytes each. The zero value is empty. It isn't safe for concurrent use.
type Changes struct {
	packed      []*Encoded
	packedBytes int
	loose       []Entry
	looseBytes  int
	count       int
}

// Add keeps entry. It may return a *DuplicateError; Sorted is certain to.
func (c *Changes) Add(entry Entry) error {
	c.loose = append(c.loose, entry)
	c.count++
	c.looseBytes += entryBytes + len(entry.Path)
	if c.looseBytes < spillBytes {
		return nil
	}
	if err := c.sortLoose(); err != nil {
		return err
	}
	e := newEncoder()
	for _, entry := range c.loose {
		e.add(entry)
	}
	run := e.finish()
	run.data = bytes.Clone(run.data) // Drops the spare capacity.
	// It is only read from end to end. With long paths that pack well, those of its index would be most of its memory.
	for i := range run.blocks {
		run.blocks[i].last = nil
	}
	c.packed = append(c.packed, run)
	c.packedBytes += run.Size() + cap(run.blocks)*blockRowBytes + decodedBlockBytes
	c.loose, c.looseBytes = c.loose[:0], 0
	return nil
}

// Size is about the memory that c takes while it is read.
func (c *Changes) Size() int { return c.packedBytes + c.looseBytes }

func (c *Changes) sortLoose() error {
	slices.SortFunc(c.loose, func(a, b Entry) int { return bytes.Compare(a.Path, b.Path) })
	for i := 1; i < len(c.loose); i++ {
		if bytes.Equal(c.loose[i-1].Path, c.loose[i].Path) {
			return &DuplicateError{c.loose[i].Path}
		}
	}
	return nil
}

func (c *Changes) cursors() ([]*cursor, error) {
	cursors := []*cursor{{entries: c.loose}}
	for _, run := range c.packed {
		cursors = append(cursors, &cursor{blocks: run.blocks, window: run.data, salt: run.salt})
	}
	return cursors, c.sortLoose()
}

// Sorted yields the entries in path order. The sequence ends after an error.
func (c *Changes) Sorted(ctx context.Context) iter.Seq2[Entry, error] {
	cursors, err := c.cursors()
	if err != nil {
		return func(yield func(Entry, error) bool) { yield(Entry{}, err) }
	}
	return merge(ctx, cursors, func(entry Entry, versions int) (bool, error) {
		if versions > 1 {
			return false, &DuplicateError{entry.Path}
		}
		return true, nil
	})
}

// Apply makes the tree that results from changes, which must name no path
// twice. That tree is kept, followed by the runs given to emit, in order.
func (t Tree) Apply(ctx context.Context, changes *Changes, emit func(*Encoded) error) (kept []*wire.Run, err error) {
	keep := runsToKeep(t.runs, changes.count)
	newest, err := changes.cursors()
	if err != nil {
		return nil, err
	}
	// A deletion is needed only while an older run may hold its path.
	needed := func(e Entry, _ int) (bool, error) { return keep > 0 || !e.Deleted, nil }
	e := newEncoder()
	for entry, err := range merge(ctx, append(t.cursors(true)[keep:], newest...), needed) {
		if err != nil {
			return nil, err
		}
		e.add(entry)
		if len(e.run.data) >= maxRun {
			if err := emit(e.finish()); err != nil {
				return nil, err
			}
			e = newEncoder()
		}
	}
	if e.run.entries > 0 {
		err = emit(e.finish())
	}
	return slices.Clip(t.runs[:keep]), err
}

// ApplyMemory is about what Apply holds at once for the stored runs that it merges with so many changes.
func (t Tree) ApplyMemory(changes int) int {
	merged := Tree{t.store, t.runs[runsToKeep(t.runs, changes):]}
	written := 0
	for _, run := range merged.runs {
		written += int(run.Length)
	}
	// The new run's buffer doubles as it grows.
	return merged.ScanMemory() + 2*min(written, maxRun)
}

// runsToKeep says how many of the oldest runs a change of so many entries leaves alone.
func runsToKeep(runs []*wire.Run, entries int) int {
	keep, merged := len(runs), uint64(entries)
	for keep > 0 && (runs[keep-1].Length <= smallRun || runs[keep-1].Entries <= growth*merged) {
		keep--
		merged += runs[keep].Entries
	}
	return keep
}
