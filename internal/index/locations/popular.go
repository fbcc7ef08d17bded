package locations

import (
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/segment"
)

// PublicPositions counts the events that make a location public, whether or not it is still live.
func (s Stack) PublicPositions() (positions int) {
	for _, r := range s {
		positions += r.Lists.With(ByReaders, 0).Len()
	}
	return positions
}

// Crowded returns, in order, the blobs that have at least so many events.
func (s Stack) Crowded(events int) []blob.ID {
	// Such a blob has a step's worth of events in some run, and they are neighbours there.
	step := max(1, events/max(1, len(s)))
	var met []blob.ID
	for _, r := range s {
		for n := step - 1; n < r.Len(); n += step {
			met = append(met, r.event(uint32(n)).Blob())
		}
	}
	slices.SortFunc(met, func(a, b blob.ID) int { return slices.Compare(a[:], b[:]) })
	return slices.DeleteFunc(slices.Compact(met), func(id blob.ID) bool {
		own := 0
		for _, span := range s.Find(id, nil) {
			own += int(span.end - span.first)
		}
		return own < events
	})
}

// HasPublic reports whether the blob has at least so many public locations that are live at an epoch.
func (spans Spans) HasPublic(epoch uint64, locations int) bool {
	counter := &publicCounter{wanted: locations}
	spans.Each(epoch, counter, func(Ref) { counter.wanted-- })
	return counter.wanted <= 0
}

// publicCounter is the Filter of the public locations, until no more are wanted.
type publicCounter struct {
	Everything
	wanted int
}

func (c *publicCounter) Test(at Ref) Verdict {
	switch {
	case c.wanted <= 0:
		return Stop
	case at.Word().IsPublic():
		return Accept
	}
	return Reject
}

func (*publicCounter) Narrow(rest Remainder) segment.Iterator {
	return new(rest.Lists.With(ByReaders, 0).Within(rest.First, rest.End))
}
