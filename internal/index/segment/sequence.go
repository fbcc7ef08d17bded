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
	slot  uint32
	share float32
	// either is nil for a list.
	either *[]sequence
}

func (s step) isUnion() bool { return s.either != nil }

// parts returns a union's, and none for a list.
func (s step) parts() []sequence {
	if s.either == nil {
		return nil
	}
	return *s.either
}

// ordered is what a query's root has for one kind of index.
type ordered struct {
	sequence
	// leads are the lists that a search reads first. Those of a literal fit leadSpace.
	leads     []lead
	leadSpace [leadsOfConjunction]lead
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
	own.leads = own.appendLeads(own.leadSpace[:0])
	own.isPlain = c.op == planner.Literal || own.fitsIn(new(slotCounts))
	known.Store(own)
	return own
}

// sequence sorts the lists as numbers, with the code of each one's share above its slot.
func (c *clause) sequence(shares string) sequence {
	const slotBits = 24
	var space [32]uint32
	lists, unions := c.appendSlots(space[:0]), c.appendUnions(nil, shares)
	for i, slot := range lists {
		lists[i] |= uint32(shares[slot]) << slotBits
	}
	slices.Sort(lists)
	lists = slices.Compact(lists)
	steps := make([]step, len(lists), len(lists)+len(unions))
	for i, list := range lists {
		steps[i] = step{slot: list % (1 << slotBits), share: decodedShares[list>>slotBits]}
	}
	if len(unions) > 0 {
		steps = append(steps, unions...)
		slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.share, b.share) })
	}
	if len(steps) == 0 {
		return sequence{share: 1}
	}
	return sequence{steps, steps[0].share}
}

// appendSlots appends those of an intersection that are in none of its unions.
func (c *clause) appendSlots(slots []uint32) []uint32 {
	if c.op == planner.And {
		for _, kid := range c.kids {
			slots = kid.appendSlots(slots)
		}
	}
	return append(slots, c.literal.Slots...)
}

// appendUnions appends those of an intersection.
func (c *clause) appendUnions(unions []step, shares string) []step {
	switch c.op {
	case planner.All, planner.Literal:
	case planner.And:
		for _, kid := range c.kids {
			unions = kid.appendUnions(unions, shares)
		}
	default:
		either := make([]sequence, len(c.kids))
		union := step{either: &either}
		for i, kid := range c.kids {
			either[i] = kid.sequence(shares)
			union.share += either[i].share
		}
		unions = append(unions, union)
	}
	return unions
}

// appendLeads appends the first lists of the intersection. If it has only unions, they are those of the first one's parts.
func (s *sequence) appendLeads(leads []lead) []lead {
	before := len(leads)
	if before >= mostLeads || len(s.steps) == 0 {
		return leads
	}
	for i := 0; i < len(s.steps) && len(leads) < before+leadsOfConjunction; i++ {
		if !s.steps[i].isUnion() {
			leads = append(leads, lead{s.steps[i].slot, len(leads) == before})
		}
	}
	for i := range s.steps[0].parts() {
		leads = s.steps[0].parts()[i].appendLeads(leads)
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
		for i := range own.parts() {
			if !own.parts()[i].fitsIn(counts) {
				return false
			}
		}
		if own.isUnion() {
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
