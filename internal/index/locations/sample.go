package locations

import (
	"iter"
	"math"
	"math/rand/v2"
)

// Sample picks each location that it is shown with one probability, independently of all others.
// It draws the distance to the next pick, so its work follows the number of picks.
type Sample struct {
	// logMiss is the logarithm of the probability that a location isn't picked.
	logMiss float64
	// gap is how many events pass before the next pick.
	gap uint64
}

// NewSample returns a Sample with a probability in (0, 1].
func NewSample(rate float64) *Sample {
	s := &Sample{logMiss: math.Log1p(-rate)}
	s.drawGap()
	return s
}

func (s *Sample) drawGap() { s.gap = uint64(min(rand.ExpFloat64()/-s.logMiss, 1<<62)) }

// events yields the picks among a run's events in [first, end).
func (s *Sample) events(run *Run, first, end uint32) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		for s.gap < uint64(end-first) {
			picked := first + uint32(s.gap)
			first = picked + 1
			s.drawGap()
			if !yield(run.event(picked)) {
				return
			}
		}
		s.gap -= uint64(end - first)
	}
}

// OfStack yields the picks among all locations that are live at an epoch: run by run, and in each by blob.
func (s *Sample) OfStack(stack Stack, epoch uint64) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		var newer Spans
		for i, run := range stack {
			for e := range s.events(run, 0, uint32(run.Len())) {
				newer = stack[i+1:].Find(e.Blob(), newer)
				if e.governs(epoch, newer) && !yield(e) {
					return
				}
			}
		}
	}
}

// OfBlob yields the picks among one blob's locations that are live at an epoch.
func (s *Sample) OfBlob(spans Spans, epoch uint64) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		for i, span := range spans {
			for e := range s.events(span.run, span.first, span.end) {
				if e.governs(epoch, spans[i+1:]) && !yield(e) {
					return
				}
			}
		}
	}
}
