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
		for e := range r.eventsIn(0, uint32(r.Len())) {
			if at := e.epoch(); at <= epoch {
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
func (x *Lists) ByReaders() iter.Seq2[uint32, Postings] {
	return func(yield func(uint32, Postings) bool) {
		for row := x.firstRows[ByReaders]; row < x.firstRows[ByReaders+1]; row++ {
			key, positions := x.ofRow(row)
			if !yield(key.id, positions) {
				return
			}
		}
	}
}

// Signatures returns those of the run's paths. It is not ok if the run is too large to have them.
func (p *Paths) Signatures(sc *segment.Scratch) (_ segment.Signatures, ok bool) {
	switch {
	case p.few != nil:
		return p.few.sieve.Signatures(sc)
	case p.ownIndex() != nil:
		return p.index.Signatures()
	}
	return segment.Signatures{}, p.run.Positions() == 0
}

// Mark takes a bitmap of the Signatures, and sets the bits of those of some positions that are live.
func (p *Paths) Mark(positions Postings, live *segment.Subset, bitmap []uint64) {
	eachHasItsOwn := p.few != nil || p.lines.Len() == int(p.run.Positions())+1
	// The positions before end share the path that was marked last.
	var end uint32
	for position := range positions.All() {
		if position < end || !live.Has(position) {
			continue
		}
		line := position
		if !eachHasItsOwn {
			line = p.lineOf(position)
			_, end = p.positionsOf(line)
		}
		bitmap[line/64] |= 1 << (line % 64)
	}
}
