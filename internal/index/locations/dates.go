package locations

import (
	"cmp"
	"slices"
	"sort"

	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/index/table"
)

// Date returns when the location's content last changed, for as long as the event governs it.
// Dates lie apart from events, so a search that asks for none reads none.
func (e Ref) Date() date.Date {
	if !e.run.HasDates() {
		return date.Unknown
	}
	return e.run.dates.At(e.n)
}

// HasDates reports whether any event has a date.
func (r *Run) HasDates() bool { return r.dates.Len() > 0 }

// Arrived returns the epoch that published a history's location, whatever has changed of its access since.
// After a repair it is that of the repair.
func (e Ref) Arrived() uint64 { return cmp.Or(e.keptArrival(), e.epoch()) }

// keptArrival returns Event.Arrived.
func (e Ref) keptArrival() uint64 {
	if e.run.arrivals.Len() == 0 {
		return 0
	}
	return e.run.arrivals.At(e.n)
}

// addSparse follows the adding of an event, and gives it its row in a table that stays empty while all rows are zero.
func addSparse[T comparable](b *builder, rows *table.Stream[T], row T) {
	var zero T
	if row == zero && rows.Len() == 0 {
		return
	}
	for rows.Len() < b.events.Len()-1 {
		rows.Append(b.spill, zero)
	}
	rows.Append(b.spill, row)
}

// Newest is Best in order of date, and only then by tier, path, attributes and repository. No index has that order, so it goes through
// all of the blob's locations. The filter sees only those that would be among the first so far.
func (spans Spans) Newest(epoch uint64, f Filter, limit int, buffer []Ref) []Ref {
	newest := newestFirst{f, buffer[:0], limit}
	spans.Each(epoch, &newest, newest.add)
	return newest.refs
}

// newestFirst keeps the newest limit locations, in order. As a Filter, it rejects any that wouldn't enter.
type newestFirst struct {
	Filter
	refs  []Ref
	limit int
}

func (n *newestFirst) Test(at Ref) Verdict {
	if len(n.refs) == n.limit && n.compare(n.refs[n.limit-1], at) < 0 {
		return n.Skip()
	}
	return n.Filter.Test(at)
}

func (n *newestFirst) compare(a, b Ref) int {
	if c := cmp.Or(cmp.Compare(b.Date(), a.Date()), cmp.Compare(n.Tier(a), n.Tier(b))); c != 0 {
		return c
	}
	return cmp.Or(compareGroups(a, b), cmp.Compare(a.Repo(), b.Repo()))
}

func (n *newestFirst) add(at Ref) {
	i := sort.Search(len(n.refs), func(i int) bool { return n.compare(n.refs[i], at) > 0 })
	n.refs = slices.Insert(n.refs[:min(len(n.refs), n.limit-1)], i, at)
}
