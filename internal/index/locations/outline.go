package locations

import (
	"iter"

	"github.com/spur-search/spur/internal/index/segment"
)

// These read a whole run, so they are for the outline of a tiny shard.

// StillAround returns the epochs around one at which the stack has the same live locations. Until isn't among them.
func (s Stack) StillAround(epoch uint64) Period {
	still := Period{Until: Forever}
	for _, r := range s {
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

// LiveAt yields the positions that are live at an epoch, whoever can read them.
func (l *Lives) LiveAt(r *Run, epoch uint64) iter.Seq2[uint32, Ref] {
	return func(yield func(uint32, Ref) bool) {
		dead := l.dead.Fork(nil)
		for position := range l.endings.At(epoch) {
			dead.Remove(position)
		}
		for position := range r.Positions() {
			at := r.At(position)
			if !dead.Has(position) && at.epoch() <= epoch && !yield(position, at) {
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

// PathSignatureOf returns which of the PathSignatures is a position's.
func (r *Run) PathSignatureOf(position uint32) uint32 {
	if r.fewPaths != nil {
		return position
	}
	return r.lineOf(position)
}
