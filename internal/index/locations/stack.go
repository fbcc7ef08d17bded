package locations

import (
	"iter"
	"sort"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/search/linguist"
)

// Stack is runs, oldest first. No event of a location is older than one in an earlier
// run, and of two at one epoch, the later run's counts.
type Stack []*Run

// Span is one blob's events in one run.
type Span struct {
	run        *Run
	first, end uint32
	tiers      TierSet
}

// events yields each of the span's.
func (s Span) events() iter.Seq[Ref] { return s.run.eventsIn(s.first, s.end) }

// groups yields the first event of each of the span's groups.
func (s Span) groups() iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		for n := s.first; n < s.end; {
			e := s.run.event(n)
			if !yield(e) {
				return
			}
			n = e.groupEnd()
		}
	}
}

// groupRange returns the span's first group and its last.
func (s Span) groupRange() (first, last uint32) {
	return s.run.events.At(s.first).group, s.run.events.At(s.end - 1).group
}

// Spans is all the events of one blob, oldest run first.
type Spans []Span

// Find returns a blob's events, reusing buffer's memory.
func (s Stack) Find(id blob.ID, buffer Spans) Spans {
	spans := buffer[:0]
	for _, r := range s {
		if span, ok := r.Span(id); ok {
			spans = append(spans, span)
		}
	}
	return spans
}

// LiveIn yields the locations that are live at an epoch among those that positions
// picks from each run.
func (s Stack) LiveIn(epoch uint64, positions func(*Run) Postings) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		var newer Spans
		for i, r := range s {
			for position := range positions(r).All() {
				e := r.At(position)
				newer = s[i+1:].Find(e.Blob(), newer)
				if e.governs(epoch, newer) && !yield(e) {
					return
				}
			}
		}
	}
}

// LiveUnder reports whether e makes its location live at an epoch, given the runs that are newer than its own.
func (e Ref) LiveUnder(newer Stack, epoch uint64) bool {
	if len(newer) == 0 {
		return e.governs(epoch, nil)
	}
	return e.governs(epoch, newer.Find(e.Blob(), nil))
}

// governs reports whether e makes its location live at an epoch, given the blob's events in newer runs.
func (e Ref) governs(epoch uint64, newer Spans) bool {
	return e.Word() != 0 && e.epoch() <= epoch && !e.isOver(epoch, newer)
}

func (e Ref) isOver(epoch uint64, newer Spans) bool {
	end := e.end(newer)
	return end != Forever && end <= epoch
}

// after returns the first event beyond a location.
func (s Span) after(key groupKey, repo uint32) uint32 {
	group, found := s.seekGroup(key)
	first := s.run.groups.At(group).firstEvent
	if !found {
		return first
	}
	events := int(s.run.groups.At(group+1).firstEvent) - int(first)
	return first + uint32(sort.Search(events, func(i int) bool { return s.run.events.At(first+uint32(i)).repo > repo }))
}

// seekGroup returns the first group at or after a key.
func (s Span) seekGroup(key groupKey) (group uint32, found bool) {
	first, last := s.groupRange()
	i, found := sort.Find(int(last-first+1), func(i int) int { return s.run.compareWith(key, first+uint32(i)) })
	return first + uint32(i), found
}

// around returns some groups of the span, before which all are less than a key, and after which all are greater.
// It reads few paths if the key is near the span's start.
func (s Span) around(key groupKey) Span {
	first, last := s.groupRange()
	step := uint32(1)
	for first+step < last && s.run.compareWith(key, first+step) > 0 {
		first += step
		step *= 2
	}
	s.first, s.end = s.run.groups.At(first).firstEvent, s.run.groups.At(min(first+step, last)+1).firstEvent
	return s
}

// Class returns the blob's class at a path with these attributes, if any run knows it.
func (spans Spans) Class(path []byte, attributes linguist.Attributes) (Class, bool) {
	e, ok := spans.classed(groupKey{path, attributes})
	if !ok {
		return Class{}, false
	}
	return e.run.classOf(e.group()), true
}

// classed returns an event of a group that has a key, and more than tombstones.
func (spans Spans) classed(key groupKey) (Ref, bool) {
	for _, s := range spans {
		if group, found := s.seekGroup(key); found && s.run.groups.At(group).flags&classified != 0 {
			return s.run.event(s.run.groups.At(group).firstEvent), true
		}
	}
	return Ref{}, false
}

// Tiers returns those that the blob may have at any kept epoch. It is empty if the blob has no location at any.
func (spans Spans) Tiers() (tiers TierSet) {
	for _, s := range spans {
		tiers |= s.tiers
	}
	return tiers
}

// OnePath reports whether all of the blob's events lie in one group, and so have one path and class.
func (spans Spans) OnePath() bool {
	if len(spans) != 1 {
		return false
	}
	first, last := spans[0].groupRange()
	return first == last
}

// Languages yields the language of each of the blob's groups.
func (spans Spans) Languages() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, s := range spans {
			for e := range s.groups() {
				if !yield(e.Language()) {
					return
				}
			}
		}
	}
}
