package segment

import (
	"cmp"
	"slices"

	"github.com/spur-search/spur/internal/search/planner"
)

// sequence is a clause as an intersection, whose steps are in the order that the built-in shares suggest. With no step it is every block.
// It suits all segments of text, or all indexes of lines, and owes nothing to what any of them holds.
type sequence struct {
	steps []step
	// share is about the most that the first step leaves of all blocks.
	share float32
}

// step is a slot's list, or else the union of some sequences. With none of those it has no block.
type step struct {
	slot    uint32
	share   float32
	isUnion bool
	either  []sequence
}

// ordered is what a query's root has for one kind of index.
type ordered struct {
	sequence
	// leads are the lists that a search reads first.
	leads []lead
	// isPlain means that it has few lists, and names none of them often.
	isPlain bool
}

// orderedFor returns a root's for text, or for an index of lines.
func (c *clause) orderedFor(ofLines bool) *ordered {
	known := &c.inText
	if ofLines {
		known = &c.inLines
	}
	if own := known.Load(); own != nil {
		return own
	}
	own := &ordered{sequence: c.sequence(sharesOf(ofLines))}
	own.leads, own.isPlain = own.appendLeads(make([]lead, 0, leadsOfConjunction)), own.fitsIn(new(slotCounts))
	known.Store(own)
	return own
}

func (c *clause) sequence(shares string) sequence {
	steps := c.appendSteps(make([]step, 0, c.countSteps()), shares)
	slices.SortFunc(steps, func(a, b step) int {
		if a.share != b.share {
			return cmp.Compare(a.share, b.share)
		}
		return cmp.Compare(a.slot, b.slot)
	})
	steps = slices.CompactFunc(steps, func(a, b step) bool { return a.slot == b.slot && !a.isUnion && !b.isUnion })
	if len(steps) == 0 {
		return sequence{share: 1}
	}
	return sequence{steps, steps[0].share}
}

func (c *clause) countSteps() int {
	count := max(1, len(c.literal.Slots))
	if c.op == planner.And {
		for _, kid := range c.kids {
			count += kid.countSteps()
		}
	}
	return count
}

func (c *clause) appendSteps(steps []step, shares string) []step {
	switch c.op {
	case planner.All:
	case planner.Literal:
		for _, slot := range c.literal.Slots {
			steps = append(steps, step{slot: slot, share: decodedShares[shares[slot]]})
		}
	case planner.And:
		for _, kid := range c.kids {
			steps = kid.appendSteps(steps, shares)
		}
	default:
		union := step{isUnion: true, either: make([]sequence, len(c.kids))}
		for i, kid := range c.kids {
			union.either[i] = kid.sequence(shares)
			union.share += union.either[i].share
		}
		steps = append(steps, union)
	}
	return steps
}

// appendLeads appends the first lists of the intersection. If it has only unions, they are those of the first one's parts.
func (s *sequence) appendLeads(leads []lead) []lead {
	before := len(leads)
	if before >= mostLeads || len(s.steps) == 0 {
		return leads
	}
	for i := 0; i < len(s.steps) && len(leads) < before+leadsOfConjunction; i++ {
		if !s.steps[i].isUnion {
			leads = append(leads, lead{s.steps[i].slot, len(leads) == before})
		}
	}
	for i := range s.steps[0].either {
		leads = s.steps[0].either[i].appendLeads(leads)
	}
	return leads
}

// slotCounts counts a sequence's lists, in all and by the low bits of their slots.
type slotCounts struct {
	all       int
	byLowBits [1 << 10]uint8
}

// fitsIn counts its lists, and reports whether they stay within those of a plain query.
func (s *sequence) fitsIn(counts *slotCounts) bool {
	for _, own := range s.steps {
		for i := range own.either {
			if !own.either[i].fitsIn(counts) {
				return false
			}
		}
		if own.isUnion {
			continue
		}
		uses := &counts.byLowBits[own.slot%uint32(len(counts.byLowBits))]
		*uses++
		counts.all++
		if *uses > mostPlainUses || counts.all > mostPlainLists {
			return false
		}
	}
	return true
}
