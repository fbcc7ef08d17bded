package locations

import (
	"cmp"
	"slices"
	"sort"
	"weak"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/index/segment"
)

// manyEvents is how many of a blob's events are tested one by one before the indexes are
// asked. Setting up their iterators costs about as much as these tests.
const manyEvents = 48

// Verdict is a Filter's answer.
type Verdict uint8

// The verdicts.
const (
	Reject     Verdict = iota
	RejectPath         // no repository has the blob at this path, with these attributes, in a way that would pass
	Accept
	Stop // give up; the filter remembers why
)

// Filter picks among the locations of one blob.
type Filter interface {
	// Test judges a live location.
	Test(Ref) Verdict
	// Skip is told of an event that isn't live, and returns Reject or Stop. Nothing else of it may change the filter's work.
	Skip() Verdict
	// Tier returns the tier at which a location ranks. That is never better than the one that it is filed under.
	Tier(Ref) uint8
	// Narrow returns a superset of the remainder's positions that pass.
	Narrow(Remainder) segment.Iterator
}

// Remainder is the part of a blob's positions in a run that a walk hasn't tested yet: about Size
// of those in [First, End). Only a blob with more than manyEvents gets one.
type Remainder struct {
	*Run
	First, End uint32
	Size       int
	span       Span
}

// listsByBlob has the reader lists of the blobs with many locations that searches have asked about. It holds about eight million.
var listsByBlob = lru.New[blobInRun, *roaring.Bitmap](16 << 20)

type blobInRun struct {
	run        weak.Pointer[Run]
	firstEvent uint32
}

// ListsAmong returns a subset of lists that holds all that the remainder has. It keeps nil.
func (c Remainder) ListsAmong(lists *roaring.Bitmap) *roaring.Bitmap {
	const fewLists = 64 // are quicker to look up than the remainder's are to gather
	if lists == nil || lists.GetCardinality() <= fewLists {
		return lists
	}
	key := blobInRun{c.Key(), c.span.first}
	own, ok := listsByBlob.Get(key)
	if !ok {
		all := make([]uint32, 0, c.span.end-c.span.first)
		for e := range c.span.events() {
			all = append(all, e.Word().List())
		}
		slices.Sort(all)
		own = roaring.BitmapOf(all...)
		listsByBlob.Add(key, own, int(own.GetSizeInBytes()))
	}
	return roaring.And(own, lists)
}

// Everything is the Filter that accepts all.
type Everything struct{}

// Test implements Filter.
func (Everything) Test(Ref) Verdict { return Accept }

// Skip implements Filter.
func (Everything) Skip() Verdict { return Reject }

// Tier implements Filter.
func (Everything) Tier(e Ref) uint8 { return e.Tier() }

// Narrow implements Filter.
func (Everything) Narrow(c Remainder) segment.Iterator { return c.Seen(nil) }

// judge gives a filter's verdict on an event, given the blob's events in newer runs.
func judge(f Filter, e Ref, epoch uint64, newer Spans) Verdict {
	if e.Word() == 0 {
		return Reject
	}
	if !e.governs(epoch, newer) {
		return f.Skip()
	}
	return f.Test(e)
}

// HasMany reports whether the blob has too many events to test each.
func (spans Spans) HasMany() bool { return slices.ContainsFunc(spans, Span.hasMany) }

func (s Span) hasMany() bool { return s.end-s.first > manyEvents }

// Best returns the first limit locations, by tier, path, attributes and repository, that are live at
// an epoch and pass a filter. It reuses buffer's memory.
func (spans Spans) Best(epoch uint64, f Filter, limit int, buffer []Ref) []Ref {
	best := ranking{filter: f, refs: buffer[:0], limit: limit}
	spans.walk(epoch, f, &best)
	return best.refs
}

// OneOfBestTier is Best for one location, but doesn't choose among those of a tier. So it reads
// no path, and usually stops at the first location that passes.
func (spans Spans) OneOfBestTier(epoch uint64, f Filter, buffer []Ref) []Ref {
	best := ranking{filter: f, refs: buffer[:0], limit: 1, byTier: true}
	spans.walk(epoch, f, &best)
	return best.refs
}

func (spans Spans) walk(epoch uint64, f Filter, best *ranking) {
	for i, s := range spans {
		switch {
		case best.isDoneWith(s):
		case s.hasMany():
			s.walkMany(epoch, spans[i+1:], f, best)
		default:
			s.walkAll(epoch, spans[i+1:], f, best)
		}
	}
}

// ranking keeps the best limit locations, in order.
type ranking struct {
	filter Filter
	refs   []Ref
	limit  int
	// byTier makes the locations of a tier equal.
	byTier bool
}

// isDoneWith reports whether none of a span's events could enter the ranking.
func (r *ranking) isDoneWith(s Span) bool {
	return r.byTier && len(r.refs) > 0 && r.filter.Tier(r.refs[0]) <= s.tiers.Best()
}

// compare orders one of the ranking's locations and another, which is taken to have a tier.
func (r *ranking) compare(own, other Ref, otherTier uint8) int {
	if c := cmp.Compare(r.filter.Tier(own), otherTier); c != 0 || r.byTier {
		return c
	}
	return cmp.Or(compareGroups(own, other), cmp.Compare(own.Repo(), other.Repo()))
}

// admits reports whether a location may enter. It goes by the tier that it is filed under, so if it can't, nor can any at a later position.
func (r *ranking) admits(e Ref) bool {
	return len(r.refs) < r.limit || r.compare(r.refs[len(r.refs)-1], e, e.Tier()) > 0
}

func (r *ranking) add(e Ref) {
	tier := r.filter.Tier(e)
	i := sort.Search(len(r.refs), func(i int) bool { return r.compare(r.refs[i], e, tier) > 0 })
	if i < r.limit {
		r.refs = slices.Insert(r.refs[:min(len(r.refs), r.limit-1)], i, e)
	}
}

func (s Span) walkAll(epoch uint64, newer Spans, f Filter, best *ranking) {
	next := s.first
	for e := range s.events() {
		if e.n < next || e.Word() == 0 || !best.admits(e) || !e.governs(epoch, newer) {
			continue
		}
		switch f.Test(e) {
		case Accept:
			best.add(e)
			if best.isDoneWith(s) {
				return
			}
		case RejectPath:
			next = e.groupEnd()
		case Stop:
			return
		}
	}
}

// walkMany goes in rank order, so it ends once the ranking is full. If the first few
// don't fill it, it lets the indexes skip those that can't pass.
func (s Span) walkMany(epoch uint64, newer Spans, f Filter, best *ranking) {
	// Each of these failures reads three tables.
	const failuresBeforeIndex = manyEvents / 4
	own := spanPositions(s)
	var positions segment.Iterator // nil until the indexes are asked
	for position, failures := own.Seek(0), 0; position != segment.End; {
		e := s.run.At(position)
		if !best.admits(e) {
			return
		}
		switch judge(f, e, epoch, newer) {
		case Stop:
			return
		case Accept:
			best.add(e)
			if best.isDoneWith(s) {
				return
			}
			position++
		case RejectPath:
			position = s.run.SkipPath(position)
			failures++
		default:
			position++
			failures++
		}
		if failures == failuresBeforeIndex && positions == nil {
			positions = s.narrowed(s.first, position, f)
		}
		if positions == nil {
			position = own.Seek(position)
		} else {
			position = positions.Seek(position)
		}
	}
}

// narrowed returns a superset of the positions that pass a filter, among those from first on of the span's events from n on.
// The span must have more than tombstones.
func (s Span) narrowed(n, first uint32, f Filter) segment.Iterator {
	rest, worst := spanPositions{s.run, n, s.end, s.tiers}, s.tiers.Worst()
	end := s.run.seekFarEvent(s.run.summary.tierStart[worst], worst, s.end)
	return segment.And(rest, f.Narrow(Remainder{s.run, min(rest.Seek(first), end), end, rest.Estimate(), s}))
}

// spanPositions is a segment.Iterator over a span's positions, which are an interval in each of its tiers. It keeps no place.
type spanPositions Span

func (s spanPositions) Estimate() int { return int(s.end - s.first) }

func (s spanPositions) Seek(position uint32) uint32 {
	if position >= s.run.Positions() {
		return segment.End
	}
	from := s.run.tierOf(position)
	for tiers := s.tiers >> from << from; tiers != 0; tiers &= tiers - 1 {
		first, end := s.run.InTier(tiers.Best())
		position = s.run.seekFarEvent(max(position, first), tiers.Best(), s.first)
		if position < end && s.run.ranked.At(position) < s.end {
			return position
		}
	}
	return segment.End
}

// Page is Best in order of path, attributes and repository, starting beyond the location of an event. A nil path
// starts at the beginning. It reads only the stretch that it covers, so paging through
// all of a blob's locations takes linear time.
func (spans Spans) Page(epoch uint64, f Filter, after Event, limit int, buffer []Ref) []Ref {
	rest := slices.Clone(spans)
	if after.Path != nil {
		for i, s := range spans {
			rest[i].first = s.after(after.groupKey(), after.Repo)
		}
	}
	page := buffer[:0]
	skips := make([]skipper, len(spans))
	for m := newMerger(rest); len(m) > 0 && len(page) < limit; {
		e, span := m[0].at, m[0].span
		next := e.n + 1
		switch judge(f, e, epoch, spans[span+1:]) {
		case Accept:
			page = append(page, e)
		case Stop:
			return page
		case RejectPath:
			next = skips[span].from(e.groupEnd(), spans[span], f)
		case Reject:
			next = skips[span].from(next, spans[span], f)
		}
		m.skipTo(next)
	}
	return page
}

// skipper lets Page jump between the few events of a span that may pass.
type skipper struct {
	failures int
	narrowed bool
	events   List
}

// from returns the first event from n on that is worth testing, after one has failed the filter.
// The indexes could skip many events, but they are in rank order, so their answer must be gathered
// and sorted. That is tried once, when the failed tests have cost as much as the sorting can.
func (k *skipper) from(n uint32, s Span, f Filter) uint32 {
	const failuresBeforeIndex, few = 1024, 8192
	k.failures++
	if k.failures == failuresBeforeIndex && s.tiers != 0 {
		positions := s.narrowed(s.first, 0, f)
		position := positions.Seek(0)
		for ; position != segment.End && len(k.events) < few; position = positions.Seek(position + 1) {
			k.events = append(k.events, s.run.ranked.At(position))
		}
		slices.Sort(k.events)
		k.narrowed = position == segment.End
	}
	if k.narrowed {
		return k.events.Seek(n)
	}
	return n
}

// BestTiersFrom returns tiers that bound the blob's public locations and its private ones, at an epoch that no event is past.
func (spans Spans) BestTiersFrom(epoch uint64) (tiers TierSet) {
	kept := spans.Tiers()
	if kept == 0 || kept.Best() == kept.Worst() {
		return kept
	}
	var buffer [1]Ref
	for _, some := range [...]TierSet{kept &^ Private, kept & Private} {
		if some == 0 {
			continue
		}
		for _, best := range spans.OneOfBestTier(epoch, inTiers{tiers: some}, buffer[:0]) {
			tiers |= 1 << best.Tier()
		}
	}
	return tiers
}

// inTiers is the Filter of the locations in some tiers.
type inTiers struct {
	Everything
	tiers TierSet
}

func (f inTiers) Test(at Ref) Verdict {
	if f.tiers.Has(at.Tier()) {
		return Accept
	}
	return Reject
}
