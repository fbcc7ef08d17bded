package segment

import (
	"iter"
	"math/bits"
	"slices"
	"unsafe"
)

// AddMask adds the docs of another mask of the same segment. They count as a caller's own do.
func (v *Mask) AddMask(other *Mask) {
	v.docs.AddSubset(&other.docs)
	v.blocks.AddSubset(&other.blocks)
}

// AsSet returns the docs of a mask that nothing changes any more.
func (v *Mask) AsSet() DocSet { return DocSet{bitmap: &v.blocks, blocks: v.blocks.size} }

// AddSubset takes one with the same limit, which nothing changes any more. It shares that one's pages where its own are empty.
func (s *Subset) AddSubset(other *Subset) {
	if other.size == 0 {
		return
	}
	pages, inBoth := s.copyOfTable(), 0
	for number, added := range other.pages {
		var shared int
		pages[number], shared = s.unionOf(pages[number], added)
		inBoth += shared
	}
	s.pages, s.origin, s.size = pages, pages, s.size+other.size-inBoth
}

// unionOf returns one of two pages if that has all of the other, and counts the numbers that are in both.
func (s *Subset) unionOf(old, added *subsetPage) (_ *subsetPage, inBoth int) {
	switch {
	case added == emptyPage:
		return old, 0
	case old == emptyPage:
		return added, 0
	}
	var gained uint64
	for i, word := range added.words[:bits.Len64(added.used)] {
		gained |= word &^ old.words[i]
		inBoth += bits.OnesCount64(word & old.words[i])
	}
	if gained == 0 {
		return old, inBoth
	}
	page := s.newPage()
	page.used = old.used | added.used
	for i := range bits.Len64(page.used) {
		page.words[i] = old.words[i] | added.words[i]
	}
	return page, inBoth
}

// Union is a mask with another added, as by AddMask. It remembers both, so that the union of their later forms takes work only for the pages that changed.
type Union struct {
	Mask
	first, second Mask
}

// Of returns the union of two masks that nothing changes any more. u is of earlier forms of them, or nil.
func (u *Union) Of(first, second *Mask) *Union {
	next := &Union{first.Fork(nil), *first, *second}
	if u == nil {
		next.AddMask(second)
		return next
	}
	next.docs = u.docs.reunited(&u.first.docs, &u.second.docs, &first.docs, &second.docs)
	next.blocks = u.blocks.reunited(&u.first.blocks, &u.second.blocks, &first.blocks, &second.blocks)
	return next
}

// IsOf reports whether a union, which may be nil, is that of two masks.
func (u *Union) IsOf(first, second *Mask) bool {
	return u != nil && u.first.docs.IsSame(&first.docs) && u.second.docs.IsSame(&second.docs)
}

// reunited takes the subsets that s is the union of, and returns that of their later forms.
func (s *Subset) reunited(oldFirst, oldSecond, first, second *Subset) Subset {
	pages := slices.Clone(s.pages)
	union := Subset{pages: pages, origin: pages, size: s.size}
	for number, old := range s.pages {
		if first.pages[number] == oldFirst.pages[number] && second.pages[number] == oldSecond.pages[number] {
			continue
		}
		pages[number], _ = union.unionOf(first.pages[number], second.pages[number])
		for i, word := range pages[number].words {
			union.size += bits.OnesCount64(word) - bits.OnesCount64(old.words[i])
		}
	}
	return union
}

// IsSame reports whether one subset is an unchanged fork of the other.
func (s *Subset) IsSame(other *Subset) bool { return &s.pages[0] == &other.pages[0] }

// Differences yields the numbers that are in only one of two subsets, and in a third unless that is nil.
// The three have the same limit. It reads no page that the two share.
func (s *Subset) Differences(other, among *Subset) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for number, own := range s.pages {
			theirs := other.pages[number]
			if own == theirs {
				continue
			}
			for i := range bits.Len64(own.used | theirs.used) {
				word := own.words[i] ^ theirs.words[i]
				if among != nil {
					word &= among.pages[number].words[i]
				}
				for ; word != 0; word &= word - 1 {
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
