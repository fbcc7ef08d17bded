package segment

import "github.com/spur-search/spur/internal/search/planner"

// A short segment's lists take less time to intersect whole than to sample, order and read by stretches. Most segments are short:
// all of a small shard's, and the newer ones of a full shard. So a plain query is evaluated there at once, in the order of its sequence.
//
// That finds the same blocks as a blockSet does. It keeps no copies of lists, so only a query that can't
// read one list more than mostSets times may take this way: see copying. Nothing that a list holds has a part in that choice.
const (
	// A short segment has up to 64 MB of text.
	mostShortBlocks = 1 << 15
	// A page needs little of a list with over mostWhole visible blocks, so that is left to a blockSet.
	mostWhole = 1024
	// A plain request has at most MostPlainTerms patterns. Each names at most mostPlainLists, and one of them at most mostPlainUses times.
	MostPlainTerms, mostPlainUses, mostPlainLists = 3, mostSets / MostPlainTerms, 128
)

// evaluatesWhole reports whether the segment, the request and a clause all allow that. The clause may be nil.
func (fd *finder) evaluatesWhole(c *clause) bool {
	if c == nil || c.op == planner.All || !fd.scratch.IsPlain || fd.stored.blocks > mostShortBlocks {
		return false
	}
	if fd.stored.small() {
		return fd.stored.hasRows()
	}
	return c.orderedFor(fd.stored.ofLines).isPlain
}

// IsShort reports whether a query's candidates are usually found as quickly without a Within as with one.
func (s *Segment) IsShort() bool { return s.stored.blocks <= mostShortBlocks }

// whole is inOneBlock for a query that can be evaluated so, and is otherwise not ok.
func (fd *finder) whole(q *Query, within Within) (_ *Candidates, ok bool) {
	first, second := q.root, (*clause)(nil)
	// A weak regex's root may be a hundred alternatives, of which its refinement leaves nothing to ask.
	beginsRefined := !fd.evaluatesWhole(first)
	if beginsRefined {
		if !fd.scratch.IsPlain || fd.stored.small() || fd.stored.blocks > mostShortBlocks {
			return nil, false
		}
		first, second = fd.refinementOf(q), q.root
		if !fd.evaluatesWhole(first) {
			return nil, false
		}
	}
	sc := fd.scratch
	blocks := sc.takeBlocks()
	defer func() { sc.giveBlocks(blocks) }()
	if fd.stored.small() {
		blocks, ok = fd.appendSigned(blocks, first), true
	} else {
		blocks, ok = fd.appendSequence(blocks, &first.orderedFor(fd.stored.ofLines).sequence)
	}
	if !ok {
		return nil, false
	}
	blocks = fd.keepWithin(blocks, within)
	if len(blocks) == 0 {
		return noCandidates, true
	}
	if !beginsRefined {
		second = fd.refinementOf(q)
	}
	return fd.candidatesIn(q, fd.keepAdmitted(blocks, second)), true
}

// candidatesIn returns those of a query whose set is known to have just some blocks. It copies them.
func (fd *finder) candidatesIn(q *Query, blocks []uint32) *Candidates {
	if len(blocks) == 0 {
		return noCandidates
	}
	sc := fd.scratch
	set := sc.rowSets.New()
	set.blocks = sc.blocks.Clone(blocks)
	c := fd.newCandidates(len(blocks))
	c.set, c.query, c.known, c.isWhole = set, q, sc.stretches.Make(1), true
	c.known[0] = stretch{0, fd.stored.blocks, set.blocks}
	fd.stored.preloadEntries(blocks)
	return c
}

// Within returns those in some sets. It reads no list, and is not ok unless they have been evaluated whole.
func (c *Candidates) Within(within Within) (_ *Candidates, ok bool) {
	if !c.isWhole {
		return nil, false
	}
	return c.narrowed(c.query, func(blocks []uint32) []uint32 { return c.finder.keepWithin(blocks, within) }), true
}

// Narrowed returns those of a query that Query.Narrowed made from this one's and another's.
// It reads no list, and is not ok unless both have been evaluated whole.
func (c *Candidates) Narrowed(other *Candidates, both *Query) (_ *Candidates, ok bool) {
	if c.estimate == 0 || other.estimate == 0 {
		return noCandidates, true
	}
	if !c.isWhole || !other.isWhole {
		return nil, false
	}
	return c.narrowed(both, other.set.keep), true
}

func (c *Candidates) narrowed(q *Query, keep func([]uint32) []uint32) *Candidates {
	sc := c.finder.scratch
	defer sc.spend()
	blocks := append(sc.takeBlocks(), c.known[0].blocks...)
	defer sc.giveBlocks(blocks)
	sc.work += costOfLookup + costOfDecode*len(blocks)
	return c.finder.candidatesIn(q, keep(blocks))
}

// keepWithin drops the blocks that are outside the sets, in place.
func (fd *finder) keepWithin(blocks []uint32, within Within) []uint32 {
	sc := fd.scratch
	begun := sc.beginConjunction()
	defer sc.endConjunction(begun)
	if len(blocks) == 0 || !fd.gatherWithin(within) {
		return blocks[:0]
	}
	for _, set := range sc.others[begun.others:] {
		if len(blocks) > 0 {
			blocks = set.keep(blocks)
		}
	}
	return blocks
}

// keepAdmitted drops the blocks that a clause rules out, in place. There must be some, and the clause may be nil.
func (fd *finder) keepAdmitted(blocks []uint32, c *clause) []uint32 {
	if c == nil || c.op == planner.All {
		return blocks
	}
	if !fd.stored.small() && fd.evaluatesWhole(c) {
		return fd.keepSteps(blocks, c.orderedFor(fd.stored.ofLines).steps)
	}
	set := fd.bind(c)
	if set == nil {
		return blocks[:0]
	}
	return set.keep(blocks)
}

// appendSigned appends the visible blocks of a small segment whose signatures admit a clause.
func (fd *finder) appendSigned(dst []uint32, c *clause) []uint32 {
	signatures, m := fd.stored.signatures(), c.keptMesh(ofSegment)
	fd.scratch.work += costOfLookup
	for first := uint32(0); first < fd.stored.blocks; first += 64 {
		bits := bitsBetween(first, fd.stored.blocks)
		if fd.mask != nil {
			bits &= fd.mask.blocks.word(first / 64)
		}
		dst = appendBits(dst, first, signatures.keep(m, first/64, bits, fd.scratch))
	}
	return dst
}

// appendSequence appends a sequence's visible blocks. It is not ok if it meets more than mostWhole.
func (fd *finder) appendSequence(dst []uint32, s *sequence) (_ []uint32, ok bool) {
	if len(s.steps) == 0 {
		return dst, false
	}
	start, first := len(dst), s.steps[0]
	if !first.isUnion() {
		dst, ok = fd.appendFirst(dst, fd.openStep(first))
		if !ok {
			return dst, false
		}
	}
	for i := range first.parts() {
		middle := len(dst)
		dst, ok = fd.appendSequence(dst, &first.parts()[i])
		if !ok {
			return dst, false
		}
		dst = dst[:start+fd.scratch.unite(dst[start:], middle-start)]
	}
	if len(dst)-start > mostWhole {
		return dst, false
	}
	return dst[:start+len(fd.keepSteps(dst[start:], s.steps[1:]))], true
}

// appendFirst appends a list's visible blocks. It is not ok if they are more than mostWhole.
func (fd *finder) appendFirst(dst []uint32, list openList) (_ []uint32, ok bool) {
	start := len(dst)
	if fd.mask != nil && list.stored <= mostAtOnce {
		return fd.appendAtOnce(dst, &list), true
	}
	if fd.mask != nil {
		for p := range fd.mask.regionsOf(0, fd.stored.blocks) {
			dst = fd.appendSome(dst, &list, p, mostWhole-(len(dst)-start))
		}
		return dst, len(dst)-start <= mostWhole
	}
	if list.stored > mostWhole {
		return dst, false
	}
	dst = list.AppendRange(&fd.scratch.buffers, dst, 0, fd.stored.blocks)
	fd.scratch.work += costOfDecode * (len(dst) - start)
	return dst[:start+len(list.unlessStandIn(dst[start:]))], true
}

func (fd *finder) openStep(s step) openList {
	fd.scratch.work += costOfLookup + costOfRead
	return fd.openList(s.slot)
}

// keepSteps drops the blocks that some step lacks, in place.
func (fd *finder) keepSteps(blocks []uint32, steps []step) []uint32 {
	sc := fd.scratch
	for i := 0; i < len(steps) && len(blocks) > 0; i++ {
		if i == leadsOfConjunction-1 { // Blocks that have come so far usually pass all the rest.
			fd.preloadSteps(steps[i:])
		}
		if steps[i].isUnion() {
			blocks = sc.keepAny(blocks, len(steps[i].parts()), func(part int, own []uint32) []uint32 {
				return fd.keepSteps(own, steps[i].parts()[part].steps)
			})
			continue
		}
		list := fd.openStep(steps[i])
		sc.work += costOfProbe * len(blocks)
		blocks = list.unlessStandIn(list.Keep(&sc.buffers, blocks))
	}
	return blocks
}

func (fd *finder) preloadSteps(steps []step) {
	if len(steps) < 2 || fd.stored.isPaged {
		return
	}
	for _, own := range steps[:min(len(steps), mostLeads)] {
		if !own.isUnion() {
			fd.scratch.expectList(fd.stored, lead{slot: own.slot})
		}
	}
	fd.scratch.Preload(false)
}
