package locations

import (
	"iter"
	"math/bits"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/paths"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/table"
)

// indexer is the builder's second pass. It makes the tables that lead to positions.
type indexer struct {
	pacer *sched.Pacer
	spill *table.Spill

	ranked   table.Stream[uint32]
	lines    table.Stream[uint32]
	keys     table.Stream[keyRow]
	postings table.Stream[uint32]
	sieve    table.Stream[segment.SieveBlock]

	// byKind has the positions by their ids of each Kind, and byReaders the signatures of private positions by their reader lists.
	byKind    [kinds]table.Sorter[uint32]
	byReaders table.Sorter[segment.SieveLine]
	signer    paths.Signer
	// indexesPaths and signsPaths say whether the run gets an index of paths, and a stored sieve.
	indexesPaths, signsPaths bool
}

func (x *indexer) reset(b *builder) {
	x.pacer, x.spill = b.pacer, b.spill
	for _, part := range [...]interface{ Reset() }{&x.ranked, &x.lines, &x.keys, &x.postings, &x.sieve, &x.byReaders} {
		part.Reset()
	}
	for kind := range x.byKind {
		x.byKind[kind].Reset()
	}
}

// indexPositions goes through the builder's tiers once. It returns the index of paths, or nil if the run is to have none.
func (x *indexer) indexPositions(b *builder, base disk.Path) (*segment.Segment, error) {
	x.reset(b)
	positions := b.summary.tierStart[Tiers]
	x.indexesPaths = hasManyPaths(b.groups.Len(), positions) && !b.omitsIndex
	// A run that stays in memory signs only the paths that searches ask about, as they do.
	x.signsPaths = x.indexesPaths && base != disk.InMemory && b.mostBytes() > base.Disk.LargestTable()
	if !x.indexesPaths {
		for range x.addAll(&b.tiers) { //nolint:revive // The paths have no use.
		}
		return nil, nil
	}
	lines, size := 0, int64(0)
	for i := range b.tiers {
		lines, size = lines+b.tiers[i].lines, size+int64(b.tiers[i].paths.Len())
	}
	index, err := paths.Build(b.ctx, base.WithExt(pathsExt), lines, size, x.addAll(&b.tiers))
	x.lines.Append(x.spill, positions)
	return index, err
}

// indexedLine is what all positions of a line have in common.
type indexedLine struct {
	path         []byte
	extension    Label
	hasExtension bool
	signature    segment.SieveLine
	isSigned     bool
}

// addAll adds the positions in order, and yields the path of each line on the way.
func (x *indexer) addAll(tiers *[Tiers]dealtTier) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var line indexedLine
		for i := range tiers {
			if tiers[i].lines == 0 {
				continue
			}
			pathsOfTier := tiers[i].paths.Read(x.spill)
			for positions := range tiers[i].positions.Chunks(x.spill) {
				for _, position := range positions {
					if position.pathLen != sameLine {
						x.startLine(&line, pathsOfTier.Next(int(position.pathLen)))
						if !yield(line.path) {
							return
						}
					}
					x.add(position, &line)
				}
			}
		}
	}
}

func (x *indexer) startLine(line *indexedLine, path []byte) {
	line.path, line.isSigned = path, false
	line.extension, line.hasExtension = ExtensionLabel(path)
	if x.indexesPaths {
		x.lines.Append(x.spill, uint32(x.ranked.Len()))
	}
}

func (x *indexer) add(p dealtPosition, line *indexedLine) {
	x.pacer.Did(perEvent)
	position := uint32(x.ranked.Len())
	x.ranked.Append(x.spill, p.event)
	list := func(kind Kind, id uint32) { x.byKind[kind].Add(x.spill, x.pacer, id, position) }
	list(ByRepo, p.repo)
	list(ByOwner, p.owner)
	list(ByReaders, p.word.List())
	if p.language != 0 {
		list(byLanguage, uint32(p.language))
	}
	if line.hasExtension {
		list(byExtension, uint32(line.extension))
	}
	for set := propertiesOf(p.flags, p.word); set != 0; set &= set - 1 {
		list(Kind(bits.TrailingZeros32(uint32(set))), 0)
	}
	if !x.signsPaths || p.word.List() == 0 {
		return
	}
	if !line.isSigned {
		x.pacer.Did(2 * perEvent)
		line.signature, line.isSigned = x.signer.Sign(line.path), true
	}
	x.byReaders.Add(x.spill, x.pacer, p.word.List(), line.signature)
}

// sortLists fills the keys, the postings and the sieve.
func (x *indexer) sortLists() {
	for kind := range kinds {
		first, lastID := x.postings.Len(), uint32(0)
		for id, position := range x.byKind[kind].Sorted(x.spill, x.pacer) {
			if id != lastID || x.postings.Len() == first {
				x.keys.Append(x.spill, keyRow{uint32(kind), id, uint32(x.postings.Len())})
			}
			x.postings.Append(x.spill, position)
			lastID = id
		}
	}
	x.keys.Append(x.spill, keyRow{uint32(kinds), 0, uint32(x.postings.Len())})
	if x.signsPaths {
		x.fillSieve()
	}
}

func (x *indexer) fillSieve() {
	const linesInBlock = 64
	var block segment.SieveBlock
	filled := uint32(0)
	for _, signature := range x.byReaders.Sorted(x.spill, x.pacer) {
		x.pacer.Did(perEvent)
		block.Set(filled, &signature)
		filled++
		if filled == linesInBlock {
			x.sieve.Append(x.spill, block)
			block, filled = segment.SieveBlock{}, 0
		}
	}
	if filled > 0 {
		x.sieve.Append(x.spill, block)
	}
}
