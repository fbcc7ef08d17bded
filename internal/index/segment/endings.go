package segment

import (
	"cmp"
	"iter"
	"slices"
)

// Ending says that a doc or a position left a Subset at an epoch, and wasn't in it before Since.
type Ending struct {
	Since, Epoch uint64
	Number       uint32
}

// Endings are what a request at an earlier epoch puts back in a Subset. They are immutable, and oldest first.
// They are kept in batches, so that adding a few copies little.
type Endings [][]Ending

// With adds some that are no older than the rest, and drops most of those at or before the horizon. It keeps the slice.
func (all Endings) With(more []Ending, horizon uint64) Endings {
	const smallBatch = 128
	for len(all) > 0 && all[0][len(all[0])-1].Epoch <= horizon {
		all = slices.Clone(all[1:])
	}
	more = slices.DeleteFunc(more, func(e Ending) bool { return e.Epoch <= horizon })
	if len(more) == 0 {
		return all
	}
	slices.SortFunc(more, func(a, b Ending) int { return cmp.Compare(a.Epoch, b.Epoch) })
	if last := len(all) - 1; last >= 0 && len(all[last]) < smallBatch {
		all, more = all[:last], slices.Concat(all[last], more)
	}
	return append(slices.Clip(all), more)
}

// At yields the numbers that had come by an epoch, and left after it.
func (all Endings) At(epoch uint64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for _, batch := range slices.Backward(all) {
			for _, ending := range slices.Backward(batch) {
				if ending.Epoch <= epoch {
					return
				}
				if ending.Since <= epoch && !yield(ending.Number) {
					return
				}
			}
		}
	}
}
