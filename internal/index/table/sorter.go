package table

import (
	"container/heap"
	"iter"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
)

// perRow is about the time to move a row, for a Pacer.
const perRow = 20 * time.Nanosecond

// Sorter orders rows by a number. Rows with the same number keep the order in which they were added. The zero Sorter is empty.
//
// It sorts a batch at a time in memory, spills each, and merges them as they are read. So besides
// one batch it takes a chunk of memory for each of the others, which is a hundredth of their size.
type Sorter[T any] struct {
	// The batch has a pair of key and index for each of its rows.
	pairs, spare []uint64
	rows         []T
	sorted       []*Stream[keyed[T]]
}

type keyed[T any] struct {
	key uint32
	row T
}

// batchBytes returns the memory for a batch.
func batchBytes(spill *Spill) int {
	if spill == InMemory {
		return 8 << 20
	}
	return int(2 * spill.path.Disk.LargestTable())
}

// Reset empties the sorter, and keeps the memory of a batch.
func (s *Sorter[T]) Reset() { s.pairs, s.rows, s.sorted = s.pairs[:0], s.rows[:0], nil }

// Add takes a row. A sorter must always be given the same Spill.
func (s *Sorter[T]) Add(spill *Spill, pacer *sched.Pacer, key uint32, row T) {
	const lookEvery, pairBytes = 256, 16
	if len(s.rows)%lookEvery == 0 && len(s.rows)*(Size[T]()+pairBytes) >= batchBytes(spill) {
		s.endBatch(spill, pacer)
	}
	s.pairs, s.rows = append(s.pairs, uint64(key)<<32|uint64(len(s.rows))), append(s.rows, row)
}

func (s *Sorter[T]) sortBatch(pacer *sched.Pacer) []uint64 {
	s.spare = slices.Grow(s.spare[:0], len(s.pairs))
	return sortPairs(s.pairs, s.spare, pacer)
}

func (s *Sorter[T]) endBatch(spill *Spill, pacer *sched.Pacer) {
	batch := new(Stream[keyed[T]])
	for _, pair := range s.sortBatch(pacer) {
		pacer.Did(perRow)
		batch.Append(spill, keyed[T]{uint32(pair >> 32), s.rows[uint32(pair)]})
	}
	s.pairs, s.rows, s.sorted = s.pairs[:0], s.rows[:0], append(s.sorted, batch)
}

// Sorted yields each row with its key. After a first pass, rows with one number may come in another order. It must be called inside segment.Guard.
func (s *Sorter[T]) Sorted(spill *Spill, pacer *sched.Pacer) iter.Seq2[uint32, T] {
	return func(yield func(uint32, T) bool) {
		if len(s.sorted) > 0 {
			if len(s.rows) > 0 {
				s.endBatch(spill, pacer)
			}
			s.merge(spill, pacer, yield)
			return
		}
		for _, pair := range s.sortBatch(pacer) {
			pacer.Did(perRow)
			if !yield(uint32(pair>>32), s.rows[uint32(pair)]) {
				return
			}
		}
	}
}

func (s *Sorter[T]) merge(spill *Spill, pacer *sched.Pacer, yield func(uint32, T) bool) {
	readers, next := make([]Reader[keyed[T]], len(s.sorted)), make(heads, len(s.sorted))
	for i, batch := range s.sorted {
		readers[i] = batch.Read(spill)
		next[i] = head(readers[i].peek()[0].key, i)
	}
	heap.Init(&next)
	for len(next) > 0 {
		pacer.Did(perRow)
		i := int(uint32(next[0]))
		if least := readers[i].Next(1)[0]; !yield(least.key, least.row) {
			return
		}
		switch rest := readers[i].peek(); {
		case len(rest) == 0:
			heap.Pop(&next)
		case head(rest[0].key, i) != next[0]:
			next[0] = head(rest[0].key, i)
			heap.Fix(&next, 0)
		}
	}
}

// heads is a heap with the next key of each batch, and below that the batch's index, so that the earlier batch wins a tie.
type heads []uint64

func head(key uint32, batch int) uint64 { return uint64(key)<<32 | uint64(batch) }

func (h heads) Len() int           { return len(h) }
func (h heads) Less(i, j int) bool { return h[i] < h[j] }
func (h heads) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *heads) Push(x any)        { *h = append(*h, x.(uint64)) }

func (h *heads) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
