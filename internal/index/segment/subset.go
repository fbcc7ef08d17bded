package segment

import (
	"math"
	"math/bits"
	"slices"
	"unsafe"
)

const wordsPerPage, numbersPerPage = 64, 64 * wordsPerPage

// Subset is some of the numbers below a limit. It is a bitmap in pages, which a fork shares until it changes them.
// It is an Iterator that keeps no place, so it may be shared once nothing changes it.
//
// A full shard's sights take over a megabyte, which no request finds in the processor's cache. But most of their words have
// all their numbers or none, and the table of pages says which. Only the other words are stored, read or copied.
type Subset struct {
	pages []subsetPage
	// origin has the pages as they were at the fork. Their words belong to others.
	origin  []subsetPage
	size    int
	scratch *Scratch
}

type subsetPage struct {
	// These have a bit for each word that has all its numbers, and for each that has only some.
	full, mixed uint64
	// words means nothing but for the mixed ones. It may be nil if there is none.
	words *pageWords
}

type pageWords [wordsPerPage]uint64

// word takes an index in the Subset, or in the page.
func (p *subsetPage) word(index uint32) uint64 {
	if p.mixed>>(index%wordsPerPage)&1 != 0 {
		return p.words[index%wordsPerPage]
	}
	return -(p.full >> (index % wordsPerPage) & 1)
}

// NewSubset returns an empty one.
func NewSubset(limit uint32) Subset {
	pages := make([]subsetPage, limit/numbersPerPage+1)
	return Subset{pages: pages, origin: pages}
}

// Fork returns a copy that may be changed. If sc isn't nil, that takes its memory, and lasts only as long as its request.
func (s *Subset) Fork(sc *Scratch) Subset {
	return Subset{pages: s.pages, origin: s.pages, size: s.size, scratch: sc}
}

// ownPage returns a page that no other Subset has.
func (s *Subset) ownPage(index uint32) *subsetPage {
	if s.pages[index].words == s.origin[index].words {
		s.copyPage(index)
	}
	return &s.pages[index]
}

func (s *Subset) copyPage(index uint32) {
	sharesTable := &s.pages[0] == &s.origin[0]
	var words *pageWords
	if s.scratch == nil {
		words = new(pageWords)
	} else {
		words = s.scratch.pages.New()
	}
	if sharesTable && s.scratch == nil {
		s.pages = slices.Clone(s.pages)
	} else if sharesTable {
		s.pages = s.scratch.pageTables.Clone(s.pages)
	}
	page := &s.pages[index]
	for mixed := page.mixed; mixed != 0; mixed &= mixed - 1 {
		i := bits.TrailingZeros64(mixed)
		words[i] = page.words[i]
	}
	page.words = words
}

// word has a bit for each of the 64 numbers from 64*index on.
func (s *Subset) word(index uint32) uint64 { return s.pages[index/wordsPerPage].word(index) }

// mask clears what it lacks from some words of a bitmap, which begin at an index.
func (s *Subset) mask(words []uint64, first uint32) {
	for len(words) > 0 {
		page, within := &s.pages[first/wordsPerPage], first%wordsPerPage
		count := min(uint32(len(words)), wordsPerPage-within)
		for lacking := bitsBetween(within, within+count) &^ page.full; lacking != 0; lacking &= lacking - 1 {
			i := uint32(bits.TrailingZeros64(lacking))
			words[i-within] &= page.word(i)
		}
		words, first = words[count:], first+count
	}
}

// addWord takes some bits, and not none.
func (s *Subset) addWord(index uint32, numbers uint64) {
	page, i := s.ownPage(index/wordsPerPage), index%wordsPerPage
	had := page.words[i]&-(page.mixed>>i&1) | -(page.full >> i & 1)
	s.size += bits.OnesCount64(numbers &^ had)
	page.set(i, had|numbers)
}

func (p *subsetPage) set(index uint32, word uint64) {
	bit := uint64(1) << (index % wordsPerPage)
	p.words[index%wordsPerPage] = word
	p.full, p.mixed = p.full&^bit, p.mixed&^bit
	if word == math.MaxUint64 {
		p.full |= bit
	} else if word != 0 {
		p.mixed |= bit
	}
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

// AddAll takes numbers below the limit.
func (s *Subset) AddAll(numbers []uint32) {
	for _, n := range numbers {
		s.Add(n)
	}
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
	s.ownPage(n/numbersPerPage).set(n/64, s.word(n/64)&^(1<<(n%64)))
	s.size--
}

// removeRange removes [first, end).
func (s *Subset) removeRange(first, end uint32) {
	for n := first; n < end; n++ {
		s.Remove(n)
	}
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
		page := &s.pages[index]
		if used := (page.full | page.mixed) & laterWords; used != 0 {
			word := uint32(bits.TrailingZeros64(used))
			return index*numbersPerPage + word*64 + uint32(bits.TrailingZeros64(page.word(word)))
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
	const atOnce = 128
	var has, unsure [atOnce]uint8
	kept, pages := 0, s.pages
	for rest := numbers; len(rest) > 0; rest = rest[min(len(rest), atOnce):] {
		some, count := rest[:min(len(rest), atOnce)], uint64(0)
		for i, n := range some {
			page, word := &pages[n/numbersPerPage], n/64%wordsPerPage
			has[i], unsure[count%atOnce] = uint8(page.full>>word), uint8(i)
			count += page.mixed >> word & 1
		}
		for _, i := range unsure[:count] {
			n := some[i]
			has[i%atOnce] = uint8(*(*uint64)(unsafe.Add(unsafe.Pointer(pages[n/numbersPerPage].words), n/64%wordsPerPage*8)) >> (n % 64))
		}
		for i, n := range some {
			numbers[kept] = n
			kept += int(has[i] & 1)
		}
	}
	return numbers[:kept]
}
