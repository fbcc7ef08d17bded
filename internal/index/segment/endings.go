package segment

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"
)

// Undated is the epoch of a change that is worked out before the log has it. It is later than any real one.
const Undated = math.MaxUint64 - 1

// Ending says that a doc or a position left a Subset at an epoch, and wasn't in it before Since.
type Ending struct {
	Since, Epoch uint64
	Number       uint32
}

// Endings are what a request at an earlier epoch puts back in a Subset. They are immutable.
// They are kept in batches, so that adding a few copies little. Each batch is oldest first, and the batches are in the order of their last.
// They may overlap, since a step that was prepared has its own endings before it adds those that came in between.
type Endings []endingBatch

type endingBatch struct {
	endings []Ending
	// last is the epoch of the newest. Once that is a real one, it also stands for each Undated in the batch.
	last uint64
}

// With adds some, and drops most of those at or before the horizon. It keeps the slice.
func (all Endings) With(more []Ending, horizon uint64) Endings {
	for len(all) > 0 && all[0].last <= horizon {
		all = slices.Clone(all[1:])
	}
	more = slices.DeleteFunc(more, func(e Ending) bool { return e.Epoch <= horizon })
	slices.SortFunc(more, func(a, b Ending) int { return cmp.Compare(a.Epoch, b.Epoch) })
	dated := sort.Search(len(more), func(i int) bool { return more[i].Epoch == Undated })
	return all.withBatch(more[:dated]).withBatch(more[dated:])
}

// withBatch takes sorted endings, of which all or none are Undated.
func (all Endings) withBatch(endings []Ending) Endings {
	if len(endings) == 0 {
		return all
	}
	batch := endingBatch{endings, endings[len(endings)-1].Epoch}
	at := sort.Search(len(all), func(i int) bool { return all[i].last > batch.last })
	before, after := all[:at], all[at:]
	if at > 0 && batch.last != Undated && all[at-1].hasRoom() && all[at-1].last <= endings[0].Epoch {
		before, batch.endings = all[:at-1], slices.Concat(all[at-1].endings, endings)
	}
	return slices.Concat(before, Endings{batch}, after)
}

// hasRoom reports whether later endings may join the batch. They would change what its Undated ones stand for.
func (b endingBatch) hasRoom() bool {
	const smallBatch = 128
	return len(b.endings) < smallBatch && b.endings[len(b.endings)-1].Epoch != Undated
}

// Dated returns a copy in which an epoch, which is later than all the real ones, stands for Undated. It reads no ending.
func (all Endings) Dated(epoch uint64) Endings {
	dated := slices.Clone(all)
	for i := range dated {
		dated[i].last = min(dated[i].last, epoch)
	}
	return dated
}

// At yields the numbers that had come by an epoch, and left after it.
func (all Endings) At(epoch uint64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for _, batch := range slices.Backward(all) {
			if batch.last <= epoch {
				return
			}
			for _, ending := range slices.Backward(batch.endings) {
				if ending.Epoch <= epoch {
					break
				}
				if ending.Since <= epoch && !yield(ending.Number) {
					return
				}
			}
		}
	}
}
