package segment

import (
	"github.com/spur-search/spur/internal/index/segment/postings"
	"github.com/spur-search/spur/internal/search/planner"
)

// firstSpan is how many blocks are evaluated after a jump. The span grows while
// a caller reads on in order, so both a probe of one doc and a full scan are cheap.
const firstSpan = 64

// A segment of up to fewWindows, or 64 MB of text, is first searched for any candidate at
// all. Most that a search meets have none, and setting up a scan would cost more than finding that out.
const fewWindows = 8

// Candidates is an Iterator over the docs that may match a query.
type Candidates struct {
	Iterator
	segment *Segment
	lines   *blockScan // nil if every block of a candidate is one too
	doc     uint32
	blocks  []uint32
	// fewBlocks spares blocks an allocation, for most docs.
	fewBlocks [16]uint32
}

// noCandidates is shared, since none of its methods changes it.
var noCandidates = &Candidates{Iterator: Empty, doc: End}

// Candidates starts a search. A plan of All yields every doc, even one with no text.
func (s *Segment) Candidates(q *Query) *Candidates { return s.CandidatesWithin(q, nil) }

// CandidatesWithin is Candidates for a caller that has no use for docs outside some sets. It may still yield them.
func (s *Segment) CandidatesWithin(q *Query, within Within) *Candidates {
	if s.scratch == nil {
		s = s.Using(new(Scratch))
	}
	if q.multiline {
		docs := s.docsWith(q.root, within)
		if refinement := s.refinementOf(q, docs.Estimate()); refinement != nil {
			docs = And(docs, s.docsWith(refinement, within))
		}
		return &Candidates{Iterator: docs, segment: s, doc: End}
	}
	docs := s.scanBlocks(q, within)
	if docs.Estimate() == 0 {
		return noCandidates
	}
	c := s.scratch.candidates.New()
	c.Iterator, c.segment, c.doc = docs, s, End
	c.lines, _ = docs.(*blockScan)
	c.blocks = c.fewBlocks[:0]
	return c
}

// Seek moves to the first candidate at or after doc and returns it, or End.
// Its argument must never decrease.
func (c *Candidates) Seek(doc uint32) uint32 {
	if found := c.Iterator.Seek(doc); found != c.doc {
		c.doc, c.blocks = found, c.blocks[:0]
	}
	return c.doc
}

// Has says whether doc is a candidate, and if so moves to it. Unlike Seek it doesn't
// look beyond doc. The two may be mixed, if their arguments never decrease.
func (c *Candidates) Has(doc uint32) bool {
	found := Has(c.Iterator, doc)
	if found && doc != c.doc {
		c.doc, c.blocks = doc, c.blocks[:0]
	}
	return found
}

// Blocks returns the current doc's blocks that may hold a matching line, in order:
// all of them if the query is multiline. The slice is valid until the next Seek or Has.
func (c *Candidates) Blocks() []uint32 {
	if len(c.blocks) > 0 || c.doc == End {
		return c.blocks
	}
	block, end := c.segment.Blocks(c.doc)
	for ; block < end; block++ {
		if c.lines != nil {
			block, _ = c.lines.nextBlock(block, end)
			if block == End {
				break
			}
		}
		c.blocks = append(c.blocks, block)
	}
	return c.blocks
}

// docsWith yields the docs that satisfy a clause with their blocks taken together.
func (s *Segment) docsWith(c *clause, within Within) Iterator {
	if len(c.kids) == 0 {
		return s.scanBlocks(&Query{root: c}, within)
	}
	kids := make([]Iterator, len(c.kids))
	for i, kid := range c.kids {
		kids[i] = s.docsWith(kid, within)
	}
	if c.op == planner.And {
		return And(kids...)
	}
	return Or(kids...)
}

// scanBlocks yields the docs that satisfy a query within one block.
func (s *Segment) scanBlocks(q *Query, within Within) Iterator {
	c := q.root
	if c.op == planner.All && s.refinementOf(q, int(s.blocks)) == nil {
		return below(s.docs)
	}
	if within.isEmpty() {
		return Empty
	}
	wanted := within.bind()
	first := &s.scratch.first
	first.Clear()
	var done uint32
	if s.blocks <= fewWindows*postings.WindowSize && (s.small() || !q.byName) {
		for first.Empty() && done < s.blocks {
			done = first.Fill(done, s.blocks)
			s.narrow(c, first)
			wanted.intersect(first)
			if refinement := s.refinementOf(q, first.Len()); refinement != nil {
				s.narrow(refinement, first)
			}
		}
		if first.Empty() {
			return Empty
		}
		if done == s.blocks {
			scan := s.newBlockScan(c, first.Len(), first, done)
			scan.refinement = s.refinementOf(q, first.Len())
			return scan
		}
	}
	set, ok := s.bind(c)
	if !ok {
		return Empty
	}
	set = set.with(wanted)
	refinement := s.refinementOf(q, set.most())
	if refinement != nil {
		further, ok := s.bind(refinement)
		if !ok {
			return Empty
		}
		set = set.with(further)
	}
	scan := s.newBlockScan(c, set.most(), first, done)
	scan.refinement, scan.set = refinement, set
	return scan
}

// newBlockScan starts with a window that has all the candidates before done.
func (s *Segment) newBlockScan(c *clause, most int, window *postings.Window, done uint32) *blockScan {
	scan := s.scratch.scans.New()
	scan.segment, scan.clause, scan.most = s, c, most
	scan.done, scan.span = done, firstSpan
	scan.window.Copy(window)
	return scan
}

// blockScan evaluates postings a window at a time, and then the filters of the blocks that are left.
type blockScan struct {
	segment *Segment
	clause  *clause
	// refinement is nil if the scan uses none.
	refinement *clause
	set        allOf
	most       int    // bounds the candidate blocks
	past       uint64 // one more than the last doc found
	done       uint32 // the window's end; no block before it is evaluated again
	span       uint32
	window     postings.Window
}

func (b *blockScan) Estimate() int { return min(b.most, int(b.segment.docs)) }

func (b *blockScan) Seek(doc uint32) uint32 {
	if uint64(doc) < b.past {
		return uint32(b.past - 1)
	}
	s, found := b.segment, uint32(End)
	if doc < s.docs {
		if block, entry := b.nextBlock(s.firstBlock(doc), s.blocks); block != End {
			found = entry.doc()
			if found < doc || found >= s.docs {
				s.fail("block %d is in doc %d", block, found)
			}
		}
	}
	b.past = uint64(found) + 1
	return found
}

func (b *blockScan) Has(doc uint32) bool {
	if uint64(doc) >= b.past && doc < b.segment.docs {
		if block, _ := b.nextBlock(b.segment.Blocks(doc)); block != End {
			b.past = uint64(doc) + 1
		}
	}
	return b.past == uint64(doc)+1
}

// nextBlock returns the first candidate block from from up to end, or End.
func (b *blockScan) nextBlock(from, end uint32) (uint32, blockEntry) {
	for from < end {
		if from >= b.done {
			from = b.set.skip(from)
			if from >= end {
				break
			}
			b.evaluate(from)
		}
		block, ok := b.window.Next(from)
		if !ok {
			from = b.done
			continue
		}
		if block >= end {
			break
		}
		entry := b.segment.blockEntry(block)
		if (entry&hasFilter == 0 || b.admits(b.segment.filter(entry))) && (!b.segment.small() || b.holds(block)) {
			return block, entry
		}
		from = block + 1
	}
	return End, 0
}

func (b *blockScan) admits(f filter) bool {
	return b.clause.admits(f) && (b.refinement == nil || b.refinement.admits(f))
}

func (b *blockScan) holds(block uint32) bool {
	slots := b.segment.slotsOf(block)
	return b.clause.holds(slots) && (b.refinement == nil || b.refinement.holds(slots))
}

func (b *blockScan) evaluate(from uint32) {
	if from-b.done < b.span {
		b.span = min(2*b.span, postings.WindowSize)
	} else {
		b.span = firstSpan
	}
	b.done = b.window.Fill(from, min(from+b.span, b.segment.blocks))
	b.set.intersect(&b.window)
}
