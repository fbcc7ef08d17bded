package visibility

import (
	"iter"
	"slices"

	"github.com/spur-search/spur/internal/base/prefetch"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/table"
)

// privateDocs are a segment's docs of the blobs at a run's private positions, which may be dead.
// They pair a segment with a run, so neither's file can hold them. Those that have no disk.Residence are in a temporary file.
type privateDocs struct {
	// Those of lists[i] are the rows from starts[i] to starts[i+1].
	lists  locations.List
	starts []uint32
	docs   *table.Table[privateDoc]
}

// privateDoc is a doc, with one of its blob's positions in the run, and that position's labels.
type privateDoc struct {
	position uint32
	labels   locations.Labels
	extent   segment.Extent
}

// privateDocsAtOnce are more than most reader lists have in a shard.
const privateDocsAtOnce = 64

// of yields the docs of some reader lists, a few at a time. Each chunk lasts until the next.
func (p *privateDocs) of(lists locations.List, meter *disk.Meter) iter.Seq[[]privateDoc] {
	return func(yield func([]privateDoc) bool) {
		if p.docs == nil {
			return
		}
		docs := *p.docs
		docs.Meter = meter
		var space [privateDocsAtOnce]privateDoc
		for i := range p.indexesOf(lists) {
			for first, end := int(p.starts[i]), int(p.starts[i+1]); first < end; first += privateDocsAtOnce {
				if !yield(docs.Slice(first, min(first+privateDocsAtOnce, end), space[:])) {
					return
				}
			}
		}
	}
}

// indexesOf yields those of some lists. Each list's start and docs miss the processor's cache, so it asks for several at once.
func (p *privateDocs) indexesOf(lists locations.List) iter.Seq[int] {
	return func(yield func(int) bool) {
		const listsAtOnce = 16
		for some := range slices.Chunk(lists, listsAtOnce) {
			indexes := make([]int, 0, listsAtOnce)
			for i := range some.IndexesIn(p.lists) {
				prefetch.Value(&p.starts[i])
				indexes = append(indexes, i)
			}
			for _, i := range indexes {
				p.docs.Preload(p.starts[i])
			}
			for _, i := range indexes {
				if !yield(i) {
					return
				}
			}
		}
	}
}

// privateDocsBuilder takes the docs in any order. It must be closed.
type privateDocsBuilder struct {
	pacer *sched.Pacer
	// beside is a file of the run's, or disk.InMemory.
	beside disk.Path
	spill  *table.Spill // nil while there is no doc
	byList table.Sorter[privateDoc]
	count  int
}

func (b *privateDocsBuilder) add(list uint32, doc privateDoc) {
	if b.spill == nil {
		b.spill = table.NewOptionalSpill(b.beside.Beside())
	}
	b.byList.Add(b.spill, b.pacer, list, doc)
	b.count++
}

func (b *privateDocsBuilder) finish() (p privateDocs) {
	if b.count == 0 {
		return p
	}
	p.docs = table.Derive(b.beside, b.count, func(yield func(privateDoc) bool) {
		p.lists, p.starts = nil, nil
		n := uint32(0)
		for list, doc := range b.byList.Sorted(b.spill, b.pacer) {
			if n == 0 || list != p.lists[len(p.lists)-1] {
				p.lists, p.starts = append(p.lists, list), append(p.starts, n)
			}
			n++
			if !yield(doc) {
				return
			}
		}
	})
	p.lists, p.starts = slices.Clone(p.lists), slices.Concat(p.starts, []uint32{uint32(b.count)}) // Without their spare room.
	return p
}

func (b *privateDocsBuilder) close() {
	if b.spill != nil {
		b.spill.Close()
	}
}
