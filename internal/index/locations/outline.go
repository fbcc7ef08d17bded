package locations

import (
	"iter"

	"github.com/spur-search/spur/internal/index/segment"
)

// These may read a whole run, so they are for the outline of a tiny shard.

// StillAround returns the epochs around one at which the stack has the same live locations. Until isn't among them.
func (s Stack) StillAround(epoch uint64) Period {
	still := Period{Until: Forever}
	for _, r := range s {
		if last := r.LastEpoch(); last <= epoch {
			still.Since = max(still.Since, last)
			continue
		}
		for n := range uint32(r.Len()) {
			if at := (Ref{r, n}).epoch(); at <= epoch {
				still.Since = max(still.Since, at)
			} else {
				still.Until = min(still.Until, at)
			}
		}
	}
	return still
}

// LiveAt returns the positions that are live at an epoch, whoever can read them. It takes sc's memory.
func (l *Lives) LiveAt(r *Run, epoch uint64, sc *segment.Scratch) segment.Subset {
	live := l.dead.Complement(r.Positions(), sc)
	for position := range l.endings.At(epoch) {
		live.Add(position)
	}
	if r.LastEpoch() <= epoch {
		return live
	}
	for position := range r.Positions() {
		if r.At(position).epoch() > epoch {
			live.Remove(position)
		}
	}
	return live
}

// ByReaders yields each reader list in order, with its positions. That of the public is 0.
func (r *Run) ByReaders() iter.Seq2[uint32, List] {
	return func(yield func(uint32, List) bool) {
		for row := r.firstKeyRows[ByReaders]; row < r.firstKeyRows[ByReaders+1]; row++ {
			if !yield(r.keys[row].id, r.postings[r.keys[row].start:r.keys[row+1].start]) {
				return
			}
		}
	}
}

// PathSignatures returns those of the run's paths. It is not ok if the run is too large to have them.
func (r *Run) PathSignatures(sc *segment.Scratch) (_ segment.Signatures, ok bool) {
	switch {
	case r.fewPaths != nil:
		return r.fewPaths.sieve.Signatures(sc)
	case r.hasOwnIndex():
		return r.pathIndex.Signatures()
	}
	return segment.Signatures{}, r.Positions() == 0
}

// MarkPaths takes a bitmap of the PathSignatures, and sets the bits of those of some positions that are live.
func (r *Run) MarkPaths(positions List, live *segment.Subset, bitmap []uint64) {
	eachHasItsOwn := r.fewPaths != nil || len(r.lines) == len(r.ranked)+1
	// The positions before end share the path that was marked last.
	var end uint32
	for _, position := range positions {
		if position < end || !live.Has(position) {
			continue
		}
		line := position
		if !eachHasItsOwn {
			line = r.lineOf(position)
			end = r.lines[line+1]
		}
		bitmap[line/64] |= 1 << (line % 64)
	}
}
