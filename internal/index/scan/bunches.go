package scan

import (
	"weak"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
)

// bunchedInScope counts the oversized files of repositories that have many.
func (s *shardView) bunchedInScope() (count uint32) {
	for i, run := range s.parts.Stack {
		sorter := bunchSorter{shard: s, query: s.query, in: run}
		var inScope []locations.List
		for _, bunch := range run.Lists.OversizedBunches() {
			if !s.meter.Spend(meter.CostOfTest) {
				return count
			}
			if list := sorter.inScopeOf(bunch); len(list) > 0 {
				inScope = append(inScope, list)
			}
		}
		if len(inScope) > 0 {
			count += s.visible.CountLive(i, inScope)
		}
	}
	return count
}

// bunchSorter finds which files of one run's bunches are in a query's scope. One file of a bunch answers for all, but for terms of paths and dates.
//
// For most of those, the index leaves few oversized files to match. If it leaves many, all paths of each readable bunch are
// matched, and the result is kept for any later query with that term. If the request must stop, its results aren't whole.
type bunchSorter struct {
	shard *shardView
	query *compiled
	in    *locations.Run
	// few has, by term, the visible oversized positions that match it, or nil if the index leaves many.
	few map[int]*roaring.Bitmap
}

func (b *bunchSorter) inScopeOf(bunch locations.Bunch) locations.List {
	if !b.shard.visible.CanRead(b.in.At(bunch.List[0])) {
		return nil
	}
	set := b.mayGive(b.query.Root, true, bunch)
	if set == bunch.Set {
		return bunch.List
	}
	return set.ToArray()
}

var noPositions = roaring.New()

// mayGive returns the positions of a bunch at which some content would give an expression a value. The caller must not change them.
func (b *bunchSorter) mayGive(e *query.Expr, value bool, bunch locations.Bunch) *roaring.Bitmap {
	switch e.Op {
	case query.Leaf:
		return b.termMayGive(e.Term, value, bunch)
	case query.Not:
		return b.mayGive(e.Kids[0], !value, bunch)
	}
	neutral, decisive, join := noPositions, bunch.Set, roaring.Or
	if needsAllKids := (e.Op == query.And) == value; needsAllKids {
		neutral, decisive, join = bunch.Set, noPositions, roaring.And
	}
	set := neutral
	for _, kid := range e.Kids {
		own := b.mayGive(kid, value, bunch)
		switch {
		case own == decisive:
			return own
		case set == neutral:
			set = own
		case own != neutral:
			set = join(set, own)
		}
	}
	return set
}

func (b *bunchSorter) termMayGive(term int, value bool, bunch locations.Bunch) *roaring.Bitmap {
	switch kind := b.query.Terms[term].Kind; {
	case variesInBunch(kind) && value:
		return b.matchesIn(term, bunch)
	case variesInBunch(kind):
		return roaring.AndNot(bunch.Set, b.matchesIn(term, bunch))
	case readsContent(kind) || b.shard.request.tester.holdsAt(term, b.in.At(bunch.List[0])) == value:
		return bunch.Set
	}
	return noPositions
}

func variesInBunch(kind query.Kind) bool {
	return kind == query.Path || kind.IsDate() || kind == query.Mainline || kind == query.Arrived
}

// bunchKey names the positions of a bunch whose paths match a term. Runs are immutable, so those never change.
type bunchKey struct {
	run       weak.Pointer[locations.Run]
	first     uint32
	term      string
	exactCase bool
}

// keptMatches has room for eight terms on a million files, and for many more of those that match all of a bunch or none.
var keptMatches = lru.New[bunchKey, *roaring.Bitmap](16 << 20)

// matchesIn returns the positions of a bunch that match a term of paths or dates. It may leave out those that aren't visible.
func (b *bunchSorter) matchesIn(term int, bunch locations.Bunch) *roaring.Bitmap {
	const bytesPerEntry = 256
	if !b.shard.meter.Spend(meter.CostOfTest + len(bunch.List)) {
		return noPositions
	}
	if few := b.fewMatches(term); few != nil {
		return roaring.And(bunch.Set, few)
	}
	if b.query.Terms[term].Kind == query.Arrived {
		return b.matchEach(term, bunch.List) // Its range is the request's own.
	}
	key := bunchKey{b.in.Key(), bunch.List[0], b.query.Terms[term].String(), b.query.ExactCase}
	if matches, ok := keptMatches.Get(key); ok {
		return matches
	}
	matches := b.matchEach(term, bunch.List)
	if b.shard.meter.Err() == nil {
		keptMatches.Add(key, matches, int(matches.GetSizeInBytes())+len(key.term)+bytesPerEntry)
	}
	return matches
}

// fewMatches asks the index once for each term.
func (b *bunchSorter) fewMatches(term int) *roaring.Bitmap {
	if matches, ok := b.few[term]; ok {
		return matches
	}
	if b.few == nil {
		b.few = map[int]*roaring.Bitmap{}
	}
	oversized := b.shard.visible.SeenOf(term, b.in, locations.ListOf(locations.IsOversized, 0))
	admitted := segment.And(oversized, b.shard.positions(term, b.in))
	var candidates locations.List
	for at := admitted.Seek(0); at != segment.End; at = admitted.Seek(at + 1) {
		if len(candidates) == manyCandidates {
			b.few[term] = nil
			return nil
		}
		candidates = append(candidates, at)
	}
	b.few[term] = b.matchEach(term, candidates)
	return b.few[term]
}

func (b *bunchSorter) matchEach(term int, positions locations.List) *roaring.Bitmap {
	matches := roaring.New()
	for _, position := range positions {
		if b.shard.meter.Spend(meter.CostOfTest) && b.shard.request.tester.holdsAt(term, b.in.At(position)) {
			matches.Add(position)
		}
	}
	matches.RunOptimize()
	return matches
}
