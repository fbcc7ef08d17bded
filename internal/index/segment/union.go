package segment

import (
	"iter"
	"math/bits"
	"unsafe"
)

// AddMask adds the docs of another mask of the same segment. They count as a caller's own do.
func (v *Mask) AddMask(other *Mask) {
	v.docs.AddSubset(&other.docs)
	v.blocks.AddSubset(&other.blocks)
}

// AddSubset takes one with the same limit. It copies only the pages that gain something.
func (s *Subset) AddSubset(other *Subset) {
	for number, added := range other.pages {
		if added.used == 0 {
			continue
		}
		gained, old := 0, s.pages[number]
		words := added.words[:bits.Len64(added.used)]
		for i, word := range words {
			gained += bits.OnesCount64(word &^ old.words[i])
		}
		if gained == 0 {
			continue
		}
		page := s.ownPage(uint32(number))
		for i, word := range words {
			page.words[i] |= word
		}
		page.used |= added.used
		s.size += gained
	}
}

// Differences yields the numbers that the subset has and should lack, or lacks and should have, if it is to have
// just those of all that aren't in except. That may be nil. The three have the same limit.
func (s *Subset) Differences(all, except *Subset) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for number, has := range s.pages {
			wanted, unwanted := all.pages[number], emptyPage
			if except != nil {
				unwanted = except.pages[number]
			}
			if has == wanted && unwanted == emptyPage {
				continue
			}
			for i := range bits.Len64(has.used | wanted.used) {
				for word := has.words[i] ^ wanted.words[i]&^unwanted.words[i]; word != 0; word &= word - 1 {
					if !yield(uint32(number*numbersPerPage + i*64 + bits.TrailingZeros64(word))) {
						return
					}
				}
			}
		}
	}
}

// Bytes returns about the memory that the subset takes, as if it shared no page.
func (s *Subset) Bytes() int {
	bytes := len(s.pages) * int(unsafe.Sizeof(emptyPage))
	for _, page := range s.pages {
		if page != emptyPage {
			bytes += int(unsafe.Sizeof(*page))
		}
	}
	return bytes
}

// Bytes is as Subset's.
func (v *Mask) Bytes() int { return v.docs.Bytes() + v.blocks.Bytes() }

// NextDoc returns the first doc in a mask from one on, or End.
func (v *Mask) NextDoc(doc uint32) uint32 { return v.docSubset().Seek(doc) }

// MaskBefore returns a mask of all the docs before one.
func (s *Segment) MaskBefore(end uint32) Mask {
	v := s.NewMask(DocRange{End: end})
	v.docs.AddRange(0, end)
	v.blocks.AddRange(0, min(s.stored.firstBlock(end), s.stored.blocks))
	v.countWide(0, 0)
	return v
}
