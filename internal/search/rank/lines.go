package rank

import (
	"cmp"
	"container/heap"
	"slices"
)

// LineScore says how well a matching line answers a query. Its parts compare in order, and higher is better.
type LineScore [LineParts]uint16

// The parts of a LineScore. The first two are 0 or 1, and the others count terms.
const (
	LineDefines = iota
	LineHasPhrase
	LineTerms
	LineWords
	LineExactWords
	LineParts
)

// AddTerm counts a term that matches the line, with the best class that Names.OfMatch gave for its matches there.
func (s *LineScore) AddTerm(class Class) {
	s[LineTerms]++
	if class <= Word {
		s[LineWords]++
	}
	if class == WordExactly {
		s[LineExactWords]++
	}
}

// BestLines keeps the best of a file's lines, and of equal ones the earliest.
type BestLines struct {
	limit int
	// kept is a heap once it is full, with the worst on top.
	kept worstFirst
}

type scoredLine struct {
	number uint32
	score  LineScore
}

type worstFirst []scoredLine

func (h *worstFirst) Len() int      { return len(*h) }
func (h *worstFirst) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

func (h *worstFirst) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	return cmp.Or(slices.Compare(a.score[:], b.score[:]), cmp.Compare(b.number, a.number)) < 0
}

// Push and Pop are never called, since a full heap only has its top replaced.
func (h *worstFirst) Push(any) {}
func (h *worstFirst) Pop() any { return nil }

// Start begins a file, of which to keep limit lines. That is at least one.
func (b *BestLines) Start(limit int) {
	b.limit = limit
	b.kept = b.kept[:0]
}

// Offer takes the file's lines in order.
func (b *BestLines) Offer(number uint32, score LineScore) {
	worst, full := b.Worst()
	switch {
	case !full:
		b.kept = append(b.kept, scoredLine{number, score})
		if len(b.kept) == b.limit {
			heap.Init(&b.kept)
		}
	case slices.Compare(score[:], worst[:]) > 0:
		b.kept[0] = scoredLine{number, score}
		heap.Fix(&b.kept, 0)
	}
}

// Worst returns the score that a later line must beat, once limit lines are kept.
func (b *BestLines) Worst() (score LineScore, full bool) {
	if len(b.kept) < b.limit {
		return score, false
	}
	return b.kept[0].score, true
}

// DropWorst takes one line out of a full set. Only AppendNumbers may follow.
func (b *BestLines) DropWorst() { b.kept = slices.Delete(b.kept, 0, 1) }

// AppendNumbers appends the numbers of the lines that were kept, in order.
func (b *BestLines) AppendNumbers(numbers []uint32) []uint32 {
	first := len(numbers)
	for _, line := range b.kept {
		numbers = append(numbers, line.number)
	}
	slices.Sort(numbers[first:])
	return numbers
}
