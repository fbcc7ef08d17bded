package segment

import "math/bits"

// AddMask adds the docs of another mask of the same segment. They count as a caller's own do.
func (v *Mask) AddMask(other *Mask) {
	v.docs.addSubset(&other.docs)
	v.blocks.addSubset(&other.blocks)
}

// addSubset takes one with the same limit. It copies only the pages that gain something.
func (s *Subset) addSubset(other *Subset) {
	for number, page := range other.pages {
		for used := page.used; used != 0; used &= used - 1 {
			index := uint32(number*wordsPerPage + bits.TrailingZeros64(used))
			if gained := other.word(index) &^ s.word(index); gained != 0 {
				s.addWord(index, gained)
			}
		}
	}
}

// MaskBefore returns a mask of all the docs before one.
func (s *Segment) MaskBefore(end uint32) Mask {
	v := s.NewMask(DocRange{End: end})
	v.docs.AddRange(0, end)
	v.blocks.AddRange(0, min(s.stored.firstBlock(end), s.stored.blocks))
	v.countWide(0, 0)
	return v
}
