package segment

import (
	"math/bits"
	"slices"
)

const wordsPerPage, numbersPerPage = 64, 64 * wordsPerPage

// Subset is some of the numbers below a limit. It is a bitmap in pages, which a fork shares until it changes them.
// It is an Iterator that keeps no place, so it may be shared once nothing changes it.
type Subset struct {
	// pages has emptyPage for most that are empty.
	pages []*subsetPage
	// origin has the pages as they were at the fork. Those belong to others.
	origin  []*subsetPage
	size    int
	scratch *Scratch
}

type subsetPage struct {
	// used has a bit for each word that isn't zero.
	used  uint64
	words [wordsPerPage]uint64
}

// emptyPage spares readers a test that the processor can't predict. Nothing changes it.
var emptyPage = new(subsetPage)

// NewSubset returns an empty one.
func NewSubset(limit uint32) Subset {
	pages := slices.Repeat([]*subsetPage{emptyPage}, int(limit/numbersPerPage+1))
	return Subset{pages: pages, origin: pages}
}

// Fork returns a copy that may be changed. If sc isn't nil, that takes its memory, and lasts only as long as its request.
func (s *Subset) Fork(sc *Scratch) Subset {
	return Subset{pages: s.pages, origin: s.pages, size: s.size, scratch: sc}
}

// Complement returns the numbers below the limit that it lacks. It takes memory as Fork does.
func (s *Subset) Complement(limit uint32, sc *Scratch) Subset {
	others := s.Fork(sc)
	others.AddRange(0, limit)
	for n := s.Seek(0); n != End; n = s.Seek(n + 1) {
		others.Remove(n)
	}
	return others
}

// ownPage returns a page that no other Subset has.
func (s *Subset) ownPage(index uint32) *subsetPage {
	if page := s.pages[index]; page != s.origin[index] {
		return page
	}
	return s.copyPage(index)
}

func (s *Subset) newPage() *subsetPage {
	if s.scratch == nil {
		return new(subsetPage)
	}
	return s.scratch.pages.New()
}

func (s *Subset) copyOfTable() []*subsetPage {
	if s.scratch == nil {
		return slices.Clone(s.pages)
	}
	return s.scratch.pageTables.Clone(s.pages)
}

func (s *Subset) copyPage(index uint32) *subsetPage {
	if sharesTable := &s.pages[0] == &s.origin[0]; sharesTable {
		s.pages = s.copyOfTable()
	}
	page := s.newPage()
	// A small part uses only the first words, and the rest would come from memory.
	shared := s.origin[index]
	page.used = shared.used
	copy(page.words[:], shared.words[:bits.Len64(shared.used)])
	s.pages[index] = page
	return page
}

// word has a bit for each of the 64 numbers from 64*index on.
func (s *Subset) word(index uint32) uint64 {
	return s.pages[index/wordsPerPage].words[index%wordsPerPage]
}

// wordsFrom returns word(index), and some of those after it.
func (s *Subset) wordsFrom(index uint32) []uint64 {
	return s.pages[index/wordsPerPage].words[index%wordsPerPage:]
}

// addWord takes some bits, and not none.
func (s *Subset) addWord(index uint32, numbers uint64) {
	page := s.ownPage(index / wordsPerPage)
	word := &page.words[index%wordsPerPage]
	s.size += bits.OnesCount64(numbers &^ *word)
	*word |= numbers
	page.used |= 1 << (index % wordsPerPage)
}

// Has takes a number below the limit.
func (s *Subset) Has(n uint32) bool { return s.word(n/64)>>(n%64)&1 != 0 }

// Add takes a number below the limit.
func (s *Subset) Add(n uint32) { s.addWord(n/64, 1<<(n%64)) }

// AddRange adds [first, end).
func (s *Subset) AddRange(first, end uint32) {
	for ; first < end; first = first&^63 + 64 {
		s.addWord(first/64, bitsBetween(first, end))
	}
}

// AddAll takes numbers below the limit. A request adds each of its caller's private files, so the loop calls nothing.
func (s *Subset) AddAll(numbers []uint32) {
	added := 0
	for _, n := range numbers {
		page := s.pages[n/numbersPerPage]
		if page == s.origin[n/numbersPerPage] {
			page = s.copyPage(n / numbersPerPage)
		}
		index := n / 64 % wordsPerPage
		added += int(^page.words[index] >> (n % 64) & 1)
		page.words[index] |= 1 << (n % 64)
		page.used |= 1 << index
	}
	s.size += added
}

// bitsBetween returns the bits of [first, end) in the word that has first.
func bitsBetween(first, end uint32) uint64 {
	return (uint64(1)<<min(end-first, 64) - 1) << (first % 64)
}

// Remove takes a number below the limit.
func (s *Subset) Remove(n uint32) {
	if !s.Has(n) {
		return
	}
	page, index := s.ownPage(n/numbersPerPage), n/64%wordsPerPage
	page.words[index] &^= 1 << (n % 64)
	if page.words[index] == 0 {
		page.used &^= 1 << index
	}
	s.size--
}

// removeRange removes [first, end).
func (s *Subset) removeRange(first, end uint32) {
	for n := first; n < end; n++ {
		s.Remove(n)
	}
}

// RemoveAll removes the numbers in [first, end) of another subset, which has the same limit.
func (s *Subset) RemoveAll(other *Subset, first, end uint32) {
	for n := other.Seek(first); n < end; n = other.Seek(n&^63 + 64) {
		s.removeWord(n/64, other.word(n/64)&bitsBetween(n, end))
	}
}

// keepOnly removes the numbers that another subset lacks, which has the same limit.
func (s *Subset) keepOnly(other *Subset) {
	for n := s.Seek(0); n != End; n = s.Seek(n&^63 + 64) {
		s.removeWord(n/64, ^other.word(n/64))
	}
}

func (s *Subset) removeWord(index uint32, numbers uint64) {
	numbers &= s.word(index)
	if numbers == 0 {
		return
	}
	page := s.ownPage(index / wordsPerPage)
	word := &page.words[index%wordsPerPage]
	*word &^= numbers
	if *word == 0 {
		page.used &^= 1 << (index % wordsPerPage)
	}
	s.size -= bits.OnesCount64(numbers)
}

// Estimate implements Iterator. It is exact.
func (s *Subset) Estimate() int { return s.size }

// Seek implements Iterator.
func (s *Subset) Seek(n uint32) uint32 {
	if s.size == 0 || int(n/numbersPerPage) >= len(s.pages) {
		return End
	}
	if later := s.word(n/64) >> (n % 64); later != 0 {
		return n + uint32(bits.TrailingZeros64(later))
	}
	laterWords := ^uint64(1) << (n / 64 % wordsPerPage)
	for index := n / numbersPerPage; int(index) < len(s.pages); index++ {
		if page := s.pages[index]; page.used&laterWords != 0 {
			word := uint32(bits.TrailingZeros64(page.used & laterWords))
			return index*numbersPerPage + word*64 + uint32(bits.TrailingZeros64(page.words[word]))
		}
		laterWords = ^uint64(0)
	}
	return End
}

// appendRange appends its numbers in [from, to).
func (s *Subset) appendRange(dst []uint32, from, to uint32) []uint32 {
	for from < to {
		dst = appendBits(dst, from&^63, s.word(from/64)&bitsBetween(from, to))
		from = from&^63 + 64
		if from < to {
			from = s.Seek(from)
		}
	}
	return dst
}

func appendBits(dst []uint32, first uint32, word uint64) []uint32 {
	for ; word != 0; word &= word - 1 {
		dst = append(dst, first+uint32(bits.TrailingZeros64(word)))
	}
	return dst
}

// keep drops the numbers that it lacks, in place.
func (s *Subset) keep(numbers []uint32) []uint32 {
	kept, pages := 0, s.pages
	for _, n := range numbers {
		numbers[kept] = n
		kept += int(pages[n/numbersPerPage].words[n/64%wordsPerPage] >> (n % 64) & 1)
	}
	return numbers[:kept]
}
