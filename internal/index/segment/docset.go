package segment

import (
	"cmp"
	"slices"
)

const (
	// A DocSet with one block in bitmapShare of its segment's is a bitmap. So a segment's languages and extensions
	// need a few dozen, of 0.5 MB in a full one, and no change to a smaller set copies more than about 60 KB.
	bitmapShare = 128
	// leastBitmap spares the segments of a push a page of bits for each set.
	leastBitmap = 256
)

// DocSet is some of one segment's docs, in a form that a search can intersect with posting lists. It is immutable.
// Docs with no text are left out. Its form follows from its size alone, and so tells nothing of what it once held.
type DocSet struct {
	// A large set has only bitmap, of its blocks. A small one has only ranges, one for each doc.
	bitmap *Subset
	ranges blockRanges
	blocks int
}

// IsEmpty reports whether the set has no doc.
func (set DocSet) IsEmpty() bool { return set.blocks == 0 }

// Holds reports whether a set has a doc, or would leave it out.
func (s *Segment) Holds(set DocSet, doc uint32) bool {
	e := s.Extent(doc)
	return e.first == e.end || len(set.keep([]uint32{e.first})) > 0
}

// SetOf returns the set of some docs, which may repeat. It reorders them.
func (s *Segment) SetOf(docs []uint32) DocSet { return s.Changed(DocSet{}, docs, nil) }

// SetOfExtents returns some docs in order, and their set. They may repeat, and it reorders them.
func SetOfExtents(extents []Extent) (docs []uint32, set DocSet) {
	slices.SortFunc(extents, func(a, b Extent) int { return cmp.Compare(a.doc, b.doc) })
	extents = slices.Compact(extents)
	docs, set.ranges = make([]uint32, len(extents)), make(blockRanges, 0, len(extents))
	for i, e := range extents {
		docs[i] = e.doc
		if e.first < e.end {
			set.ranges = append(set.ranges, blockRange{e.first, e.end})
			set.blocks += int(e.end - e.first)
		}
	}
	return docs, set
}

// Changed returns a set that has gained some docs which are new to it, and lost others. They may repeat, and it reorders them.
func (s *Segment) Changed(set DocSet, gained, lost []uint32) DocSet {
	if set.bitmap == nil {
		return s.stored.setOfRanges(set.ranges.changed(s.rangesOf(gained), s.rangesOf(lost)))
	}
	bitmap := set.bitmap.Fork(nil)
	for _, own := range s.rangesOf(gained) {
		bitmap.AddRange(own.first, own.end)
	}
	for _, own := range s.rangesOf(lost) {
		bitmap.removeRange(own.first, own.end)
	}
	if s.stored.isBitmap(bitmap.size) {
		return DocSet{bitmap: &bitmap, blocks: bitmap.size}
	}
	var docs []uint32
	for block := bitmap.Seek(0); block != End; block = bitmap.Seek(block + 1) {
		docs = append(docs, s.stored.blockEntry(block).doc())
	}
	return s.SetOf(docs)
}

// Masked returns the docs of a set that are in a mask.
func (set DocSet) Masked(v *Mask) DocSet {
	if v == nil {
		return set
	}
	if set.bitmap != nil {
		bitmap := set.bitmap.Fork(nil)
		bitmap.keepOnly(&v.blocks)
		return DocSet{bitmap: &bitmap, blocks: bitmap.size}
	}
	var seen DocSet
	for _, own := range set.ranges {
		if v.blocks.Has(own.first) {
			seen.ranges = append(seen.ranges, own)
			seen.blocks += int(own.end - own.first)
		}
	}
	return seen
}

func (st *stored) isBitmap(blocks int) bool {
	return blocks >= max(leastBitmap, int(st.blocks/bitmapShare))
}

func (s *Segment) rangesOf(docs []uint32) blockRanges {
	slices.Sort(docs)
	ranges := make(blockRanges, 0, len(docs))
	for i, doc := range docs {
		if e := s.Extent(doc); e.first < e.end && (i == 0 || doc != docs[i-1]) {
			ranges = append(ranges, blockRange{e.first, e.end})
		}
	}
	return ranges
}

func (st *stored) setOfRanges(ranges blockRanges) DocSet {
	blocks := 0
	for _, own := range ranges {
		blocks += int(own.end - own.first)
	}
	if !st.isBitmap(blocks) {
		return DocSet{ranges: ranges, blocks: blocks}
	}
	bitmap := NewSubset(st.blocks)
	for _, own := range ranges {
		bitmap.AddRange(own.first, own.end)
	}
	return DocSet{bitmap: &bitmap, blocks: blocks}
}

func (set DocSet) keep(blocks []uint32) []uint32 {
	if set.bitmap != nil {
		return set.bitmap.keep(blocks)
	}
	return set.ranges.keep(blocks)
}

// Within says which docs a search may keep to: those that are, for each element, in one of its sets.
// Their sizes choose the plan, so the sets must be made from what is in the search's mask.
type Within [][]DocSet

// gatherWithin is gather for those sets.
func (fd *finder) gatherWithin(within Within) bool {
	for _, sets := range within {
		some := fd.gatherUnion(len(sets), func(i int) blockSet {
			if sets[i].IsEmpty() {
				return nil
			}
			set := fd.scratch.docBlocks.New()
			set.DocSet, set.mask = sets[i], fd.mask
			return set
		})
		if !some {
			return false
		}
	}
	return true
}

// bringDocSetsForward puts first those of an intersection's parts that are DocSets which rule out much.
// The grams of one word come together, so a second list rules out little, and takes several times as long to ask.
func (fd *finder) bringDocSetsForward(parts []blockSet) {
	front := 0
	for i, part := range parts {
		if isOfDocSets(part) && part.most() <= fd.seenBlocks()/2 {
			copy(parts[front+1:], parts[front:i])
			parts[front] = part
			front++
		}
	}
}

func isOfDocSets(part blockSet) bool {
	if union, ok := part.(*anyOf); ok && len(union.parts) > 0 {
		part = union.parts[0]
	}
	_, ok := part.(*docBlocks)
	return ok
}

// docBlocks is a DocSet's blocks that are in a mask.
type docBlocks struct {
	DocSet
	mask *Mask
}

func (d *docBlocks) most() int { return d.blocks }

func (d *docBlocks) measure() {}

func (d *docBlocks) appendRange(dst []uint32, from, to uint32) []uint32 {
	start := len(dst)
	if d.bitmap != nil {
		dst = d.bitmap.appendRange(dst, from, to)
	} else {
		dst = d.ranges.appendRange(dst, from, to)
	}
	if d.mask == nil {
		return dst
	}
	return dst[:start+len(d.mask.blocks.keep(dst[start:]))]
}
