package segment

import (
	"slices"
	"sort"

	"github.com/spur-search/spur/internal/index/segment/postings"
)

// DocSet is some of one segment's docs, in a form that a search can intersect with posting lists.
// It is immutable, and takes 8 bytes a doc. Docs with no text are left out.
type DocSet struct {
	ranges []postings.Range // of blocks, in order
	blocks int
}

// Holds reports whether a set has a doc, or would leave it out.
func (s *Segment) Holds(set DocSet, doc uint32) bool {
	first, end := s.Blocks(doc)
	i := sort.Search(len(set.ranges), func(i int) bool { return set.ranges[i].First >= first })
	return first == end || i < len(set.ranges) && set.ranges[i].First == first
}

// Adding returns a set with more docs, which must be in order and new to it.
func (s *Segment) Adding(set DocSet, docs []uint32) DocSet {
	rest := set.ranges
	set.ranges = make([]postings.Range, 0, len(rest)+len(docs))
	for _, doc := range docs {
		first, end := s.Blocks(doc)
		for len(rest) > 0 && rest[0].First < first {
			set.ranges = append(set.ranges, rest[0])
			rest = rest[1:]
		}
		if first < end {
			set.ranges = append(set.ranges, postings.Range{First: first, End: end})
			set.blocks += int(end - first)
		}
	}
	set.ranges = append(set.ranges, rest...)
	return set
}

// Within says which docs a search may keep to: those that are, for each element, in one of its sets.
type Within [][]DocSet

func (within Within) bind() allOf {
	all := make(allOf, 0, len(within))
	for _, sets := range within {
		if len(sets) == 1 {
			all = append(all, &rangeSet{sets[0]})
			continue
		}
		union := new(anyOf)
		for _, set := range sets {
			union.parts = append(union.parts, allOf{&rangeSet{set}})
			union.count += set.blocks
		}
		all = append(all, union)
	}
	return all
}

func (within Within) isEmpty() bool {
	return slices.ContainsFunc(within, func(sets []DocSet) bool { return len(sets) == 0 })
}

// rangeSet is what is left of a DocSet's blocks.
type rangeSet struct{ DocSet }

func (r *rangeSet) most() int { return r.blocks }

func (r *rangeSet) intersect(w *postings.Window) { r.ranges = w.IntersectRanges(r.ranges) }

func (r *rangeSet) skip(from uint32) uint32 {
	r.ranges = postings.SkipRanges(r.ranges, from)
	if len(r.ranges) == 0 {
		return End
	}
	return max(from, r.ranges[0].First)
}
