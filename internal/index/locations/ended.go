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

// Span returns a blob's events, if the run has any.
func (r *Run) Span(id blob.ID) (_ Span, ok bool) { return r.seekBlob(&id) }

// Spans yields the events of each blob, in order.
func (r *Run) Spans() iter.Seq2[blob.ID, Span] {
	return func(yield func(blob.ID, Span) bool) {
		var row blobRow
		for n, next := range r.blobs.All(0, r.blobs.Len()) {
			if n > 0 && !yield(row.id, Span{r, row.firstEvent, next.firstEvent, row.tiers}) {
				return
			}
			row = next
		}
	}
}

// Tiers returns those of its events.
func (s Span) Tiers() TierSet { return s.tiers }

// successor returns the epoch of the next event of e's location in its own run, or Forever.
func (e Ref) successor() uint64 {
	if e.flags&isFollowed == 0 {
		return Forever
	}
	return e.run.stamped(e.run.events.At(e.n - 1).epoch)
}

// fewEvents are read at once sooner than they are searched.
const fewEvents = 16

// eventOf returns the span's oldest event of the location that another run's event has.
func (s Span) eventOf(other Ref) (oldest Ref, ok bool) {
	// Most blobs have few events in a newer run, and those in other repositories. That takes no path to tell.
	if s.end-s.first <= fewEvents {
		var space [fewEvents]eventRow
		for i, row := range slices.Backward(s.run.events.Slice(int(s.first), int(s.end), space[:])) {
			if row.repo != other.Repo() {
				continue
			}
			oldest = s.run.event(s.first + uint32(i))
			if compareGroups(oldest, other) == 0 {
				return oldest, true
			}
		}
		return Ref{}, false
	}
	var buffer PathBuffer
	after := s.after(other.groupKey(&buffer), other.Repo())
	if after <= s.first || s.run.events.At(after-1).repo != other.Repo() {
		return Ref{}, false
	}
	oldest = s.run.event(after - 1)
	return oldest, compareGroups(oldest, other) == 0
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

// withEventsIn adds the times for which those of a run's events in [first, end) that are in some tiers govern their locations, given the blob's events in newer runs.
func (p Period) withEventsIn(tiers TierSet, in *Run, first, end uint32, newer Spans) Period {
	for e := range in.eventsIn(first, end) {
		if p.IsOpen() {
			break
		}
		if e.Word() != 0 && tiers.Has(e.Tier()) {
			p = Period{min(p.Since, e.epoch()), max(p.Until, e.end(newer))}
		}
	}
	return p
}

// PublicPeriod returns that of the blob's public locations.
func (spans Spans) PublicPeriod() Period { return spans.periodIn(^Private) }

func (spans Spans) periodIn(tiers TierSet) Period {
	period := never
	for i, s := range slices.Backward(spans) {
		if s.tiers&tiers != 0 {
			period = period.withEventsIn(tiers, s.run, s.first, s.end, spans[i+1:])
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
	if e.run.ranked.At(from) > e.n {
		from = e.run.summary.tierStart[tier]
	}
	p.last[tier] = e.run.seekEvent(from, tier, e.n)
	return p.last[tier]
}

// Private yields each of a span's private events, with its position.
func (p *Positioner) Private(s Span) iter.Seq2[uint32, Ref] {
	return func(yield func(uint32, Ref) bool) {
		if s.tiers&Private == 0 {
			return
		}
		for e := range s.events() {
			if e.Word().List() != 0 && !yield(p.of(e), e) {
				return
			}
		}
	}
}

// endedWithin yields the positions whose events are followed by others in the same run.
func endedWithin(r *Run, pacer *sched.Pacer) iter.Seq[segment.Ending] {
	return func(yield func(segment.Ending) bool) {
		var positions Positioner
		if r.summary.expiring == 0 {
			return
		}
		for e := range r.InOrder().eventsIn(0, uint32(r.Len())) {
			pacer.Did(perRow)
			if end := e.successor(); end != Forever && e.Word() != 0 && !yield(segment.Ending{Since: e.epoch(), Epoch: end, Number: positions.of(e)}) {
				return
			}
		}
	}
}

// endedBy yields the positions whose events are next followed by one in a newer run, were there no run between. It walks the smaller run.
func endedBy(r, newer *Run, pacer *sched.Pacer) iter.Seq[segment.Ending] {
	return func(yield func(segment.Ending) bool) {
		var positions Positioner
		for old, next := range followers(r, newer, pacer) {
			for old.successor() != Forever {
				old = r.event(old.n - 1)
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
	var buffer PathBuffer
	walked = walked.InOrder()
	for id, span := range walked.Spans() {
		pacer.Did(perEvent)
		otherSpan, isInBoth := other.Span(id)
		if !isInBoth {
			continue
		}
		for e := range span.events() {
			pacer.Did(perEvent)
			if isOldest := e.n+1 == span.end || !walked.events.At(e.n+1).isAtLocationOf(e.row); !isOldest {
				continue
			}
			near := otherSpan
			if near.end-near.first > fewEvents {
				near = otherSpan.around(e.groupKey(&buffer))
				otherSpan.first = near.first // Keys come in order.
			}
			if inOther, ok := near.eventOf(e); ok && !visit(e, inOther) {
				return
			}
		}
	}
}
