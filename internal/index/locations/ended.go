package locations

import (
	"iter"
	"math"
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/segment"
)

// Forever is the end of what is live at the newest epoch.
const Forever = math.MaxUint64

// span returns the events of the run's nth blob.
func (r *Run) span(n uint32) Span {
	return Span{r, r.blobs[n].firstEvent, r.blobs[n+1].firstEvent, r.blobs[n].tiers}
}

// Span returns a blob's events, if the run has any.
func (r *Run) Span(id blob.ID) (_ Span, ok bool) {
	if n, ok := r.seekBlob(&id); ok {
		return r.span(n), true
	}
	return Span{}, false
}

// Spans yields the events of each blob, in order.
func (r *Run) Spans() iter.Seq2[blob.ID, Span] {
	return func(yield func(blob.ID, Span) bool) {
		for n := range uint32(r.Blobs()) {
			if !yield(r.blobs[n].id, r.span(n)) {
				return
			}
		}
	}
}

// Tiers returns those of its events.
func (s Span) Tiers() TierSet { return s.tiers }

// successor returns the epoch of the next event of e's location in its own run, or Forever.
func (e Ref) successor() uint64 {
	if e.n > 0 {
		if next := (Ref{e.run, e.n - 1}); next.row().group == e.row().group && next.Repo() == e.Repo() {
			return next.epoch()
		}
	}
	return Forever
}

// eventOf returns the span's oldest event of the location that another run's event has.
func (s Span) eventOf(other Ref) (oldest Ref, ok bool) {
	if s.first+1 == s.end { // Most blobs have one location.
		only := Ref{s.run, s.first}
		return only, only.Repo() == other.Repo() && only.groupKey().equals(other.groupKey())
	}
	key := other.groupKey()
	oldest = Ref{s.run, s.after(key, other.Repo()) - 1}
	return oldest, oldest.n+1 > s.first && oldest.Repo() == other.Repo() && oldest.groupKey().equals(key)
}

// end returns the first epoch at which e no longer governs its location, or Forever, given the blob's events in newer runs.
func (e Ref) end(newer Spans) uint64 {
	end := e.successor()
	for i := 0; i < len(newer) && end == Forever; i++ {
		if next, ok := newer[i].eventOf(e); ok {
			end = next.epoch()
		}
	}
	return end
}

// Period is epochs between which all of some locations are live. If one is still, Until is Forever, and Since may be too late.
type Period struct{ Since, Until uint64 }

// never is the Period of no locations.
var never = Period{Since: Forever}

// IsOpen reports whether a location is live at the newest epoch.
func (p Period) IsOpen() bool { return p.Until == Forever }

// Ending returns that of a doc which had the period. It is no earlier than an epoch by which all other endings were known.
func (p Period) Ending(doc uint32, known uint64) segment.Ending {
	return segment.Ending{Since: p.Since, Epoch: max(p.Until, known), Number: doc}
}

// withPublic adds the times for which the public events in [e, end) govern their locations, given the blob's events in newer runs.
func (p Period) withPublic(e Ref, end uint32, newer Spans) Period {
	for ; e.n < end && !p.IsOpen(); e.n++ {
		if e.Word().IsPublic() {
			p = Period{min(p.Since, e.epoch()), max(p.Until, e.end(newer))}
		}
	}
	return p
}

// PublicPeriod returns that of the blob's public locations.
func (spans Spans) PublicPeriod() Period {
	period := never
	for i, s := range slices.Backward(spans) {
		if s.tiers&^Private != 0 {
			period = period.withPublic(Ref{s.run, s.first}, s.end, spans[i+1:])
		}
	}
	return period
}

// Positioner finds the positions of a run's events. It is quickest if they come in order.
type Positioner struct {
	// last has the position that it last found in each tier.
	last [Tiers]uint32
}

// of takes an event that isn't a tombstone.
func (p *Positioner) of(e Ref) uint32 {
	tier := e.Tier()
	from := max(p.last[tier], e.run.summary.tierStart[tier])
	if e.run.ranked[from] > e.n {
		from = e.run.summary.tierStart[tier]
	}
	p.last[tier] = e.run.seekEvent(from, tier, e.n)
	return p.last[tier]
}

// Private yields the reader list and the position of each of a span's private events.
func (p *Positioner) Private(s Span) iter.Seq2[uint32, uint32] {
	return func(yield func(list, position uint32) bool) {
		for e := (Ref{s.run, s.first}); s.tiers&Private != 0 && e.n < s.end; e.n++ {
			if list := e.Word().List(); list != 0 && !yield(list, p.of(e)) {
				return
			}
		}
	}
}

// endedWithin yields the positions whose events are followed by others in the same run.
func (r *Run) endedWithin(pacer *sched.Pacer) iter.Seq[segment.Ending] {
	return func(yield func(segment.Ending) bool) {
		var positions Positioner
		for e := (Ref{r, 0}); r.summary.expiring > 0 && int(e.n) < r.Len(); e.n++ {
			pacer.Did(perRow)
			if end := e.successor(); end != Forever && e.Word() != 0 && !yield(segment.Ending{Since: e.epoch(), Epoch: end, Number: positions.of(e)}) {
				return
			}
		}
	}
}

// endedBy yields the positions whose events are next followed by one in a newer run, were there no run between. It walks the smaller run.
func (r *Run) endedBy(newer *Run, pacer *sched.Pacer) iter.Seq[segment.Ending] {
	return func(yield func(segment.Ending) bool) {
		var positions Positioner
		for old, next := range followers(r, newer, pacer) {
			for old.successor() != Forever {
				old.n--
			}
			if old.Word() != 0 && !yield(segment.Ending{Since: old.epoch(), Epoch: next.epoch(), Number: positions.of(old)}) {
				return
			}
		}
	}
}

// followers yields each run's oldest event of every location that both have.
func followers(older, newer *Run, pacer *sched.Pacer) iter.Seq2[Ref, Ref] {
	return func(yield func(old, next Ref) bool) {
		if newer.Len() <= older.Len() {
			eachInBoth(newer, older, pacer, func(next, old Ref) bool { return yield(old, next) })
		} else {
			eachInBoth(older, newer, pacer, yield)
		}
	}
}

func eachInBoth(walked, other *Run, pacer *sched.Pacer, visit func(inWalked, inOther Ref) bool) {
	for id, span := range walked.Spans() {
		pacer.Did(perEvent)
		otherSpan, isInBoth := other.Span(id)
		for e := (Ref{walked, span.first}); isInBoth && e.n < span.end; e.n++ {
			pacer.Did(perEvent)
			if isOldest := e.n+1 == span.end || (Ref{walked, e.n + 1}).successor() == Forever; !isOldest {
				continue
			}
			near := otherSpan
			if near.first+1 < near.end {
				near = otherSpan.around(e.groupKey())
				otherSpan.first = near.first // Keys come in order.
			}
			if inOther, ok := near.eventOf(e); ok && !visit(e, inOther) {
				return
			}
		}
	}
}
