package tree

import (
	"bytes"
	"container/heap"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/wire"
)

// cursor moves forwards through one run, stored or in memory.
type cursor struct {
	// store and ref are nil for a run in memory.
	store *Store
	ref   *wire.Run
	salt  frame.Salt
	// scanning reads ahead, and leaves the cache to point lookups.
	scanning bool

	blocks []block
	// window holds the run's bytes from windowStart on.
	window      []byte
	windowStart int
	// entries is what is left of the block before next. It is empty only at the run's end.
	entries []Entry
	next    int
	// rank is higher for a newer run.
	rank int
}

// seek moves to the first entry at or after path.
func (c *cursor) seek(ctx context.Context, path []byte) error {
	if len(c.entries) == 0 || bytes.Compare(c.entries[len(c.entries)-1].Path, path) < 0 {
		if err := c.load(ctx, path); err != nil {
			return err
		}
	}
	i, _ := slices.BinarySearchFunc(c.entries, path, func(e Entry, path []byte) int { return bytes.Compare(e.Path, path) })
	c.entries = c.entries[i:]
	return nil
}

func (c *cursor) advance(ctx context.Context) error {
	c.entries = c.entries[1:]
	if len(c.entries) > 0 {
		return nil
	}
	return c.load(ctx, nil)
}

// load decodes the first unread block that reaches path.
func (c *cursor) load(ctx context.Context, path []byte) error {
	data, err := c.nextBlock(ctx, path)
	c.entries = nil
	if err == nil && data != nil {
		c.entries, err = decodeBlock(data, c.salt)
	}
	if err != nil {
		return fmt.Errorf("reading a tree from the object store, at %d in %s: %w", c.ref.GetOffset(), c.ref.GetObject(), err)
	}
	return ctx.Err()
}

func (c *cursor) nextBlock(ctx context.Context, path []byte) ([]byte, error) {
	if c.blocks == nil && c.ref != nil {
		index, err := c.store.index(ctx, c.ref)
		if err != nil {
			return nil, err
		}
		c.blocks, c.window = index.blocks, index.data
	}
	i := c.next + blockOf(c.blocks[c.next:], path)
	c.next = min(i+1, len(c.blocks))
	if i == len(c.blocks) {
		return nil, nil
	}
	b := c.blocks[i]
	if b.end > c.windowStart+len(c.window) {
		if !c.scanning {
			return c.store.block(ctx, c.ref, i, b)
		}
		window, err := c.store.read(ctx, c.ref, b.start, min(b.end+readAhead, c.blocks[len(c.blocks)-1].end))
		if err != nil {
			return nil, err
		}
		c.window, c.windowStart = window, b.start
	}
	return c.window[b.start-c.windowStart : b.end-c.windowStart], nil
}

// merger is a heap of cursors. It gives entries by path, and a newer run's first.
type merger []*cursor

func (m merger) Len() int      { return len(m) }
func (m merger) Swap(i, j int) { m[i], m[j] = m[j], m[i] }
func (m *merger) Push(c any)   { *m = append(*m, c.(*cursor)) }

func (m merger) Less(i, j int) bool {
	order := bytes.Compare(m[i].entries[0].Path, m[j].entries[0].Path)
	return order < 0 || order == 0 && m[i].rank > m[j].rank
}

func (m *merger) Pop() any {
	last := (*m)[len(*m)-1]
	*m = (*m)[:len(*m)-1]
	return last
}

// seek moves every cursor forwards to path. It must come before the first take.
func (m *merger) seek(ctx context.Context, path []byte) error {
	for _, c := range *m {
		if err := c.seek(ctx, path); err != nil {
			return err
		}
	}
	*m = slices.DeleteFunc(*m, func(c *cursor) bool { return len(c.entries) == 0 })
	heap.Init(m)
	return nil
}

// take returns the newest entry for the next path, and how many runs have that path. m must not be empty.
func (m *merger) take(ctx context.Context) (newest Entry, versions int, err error) {
	newest = (*m)[0].entries[0]
	for len(*m) > 0 && bytes.Equal((*m)[0].entries[0].Path, newest.Path) {
		versions++
		c := (*m)[0]
		if err := c.advance(ctx); err != nil {
			return Entry{}, 0, err
		}
		if len(c.entries) == 0 {
			heap.Pop(m)
		} else {
			heap.Fix(m, 0)
		}
	}
	return newest, versions, nil
}

// merge yields the newest entry for each path in cursors, which are oldest first, if
// keep says so. keep is told how many runs have the path. The sequence ends after an error.
func merge(ctx context.Context, cursors []*cursor, keep func(Entry, int) (bool, error)) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		m := newMerger(cursors)
		if err := m.seek(ctx, nil); err != nil {
			yield(Entry{}, err)
			return
		}
		for len(m) > 0 {
			entry, versions, err := m.take(ctx)
			wanted := false
			if err == nil {
				wanted, err = keep(entry, versions)
			}
			if err != nil {
				yield(Entry{}, err)
				return
			}
			if wanted && !yield(entry, nil) {
				return
			}
		}
	}
}

func newMerger(cursors []*cursor) merger {
	for i, c := range cursors {
		c.rank = i
	}
	return cursors
}
