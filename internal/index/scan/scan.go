package scan

import (
	"container/heap"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/search/rank"
)

// scan visits the candidates of some shards in the order of lower bounds on their keys.
// Every blob enters at or before its true key. Whoever visits it may queue it again for a later one.
type scan struct {
	*request
	window
	queue queue
	// passes are the classes that have lists to go through.
	passes []rank.Class
	// waiting counts the shards that have a pass still to begin.
	waiting int
	// placed has the rank at which each blob was queued with its bounds, or ranks if it is no candidate.
	// That spares later passes, which meet most blobs again.
	placed map[blob.ID]Rank

	// few is how many candidates of one source are gathered.
	few      int
	gathered []entry // scratch space
	space    *streamSpace
}

// newScan returns a scan that is likely to stop after so many hits.
func (r *request) newScan(w window, hits int) scan {
	// Most of so few would be read for the page anyway. The shards share a first page, and a late one would take a pass for each partition.
	s := scan{request: r, window: w, passes: r.classes, few: 16 + 2*min(hits, 100)}
	if w.from == (key{}) {
		s.few = max(3, s.few/max(1, len(r.shards)))
	}
	if w.unranked {
		s.passes = s.passes[len(s.passes)-1:]
	}
	return s
}

// each calls visit once for each key at which there is a candidate, until that says to stop or the request has an
// error. It returns the key at which it stopped, or the window's end.
func (s *scan) each(shards []*shardView, visit func(entry) (stop bool)) key {
	s.space = streamSpaces.Get().(*streamSpace)
	defer s.space.release()
	for _, shard := range shards {
		s.reading = shard
		if s.from.before(s.to) && s.spend(costOfSeek) {
			s.addShard()
		}
	}
	if s.err != nil {
		return s.from
	}
	visited := beyond
	for len(s.queue) > 0 {
		e := s.queue[0]
		s.reading = e.shard
		if !s.spend(costOfSeek) {
			return e.key
		}
		switch {
		case e.expand != nil:
			heap.Pop(&s.queue)
			e.expand()
			if s.err != nil {
				return e.key
			}
			continue
		case e.key != visited && (e.stream == nil || e.stream.candidate):
			visited = e.key
			blocksRead := s.blocksRead
			if visit(e) || s.err != nil {
				return e.key
			}
			if e.stream != nil {
				s.readAhead(e.stream, s.blocksRead > blocksRead)
			}
		}
		s.advanceFirst()
		if s.err != nil {
			return e.key
		}
	}
	return s.to
}

// advanceFirst moves the first entry on. Whatever was queued meanwhile is after it.
func (s *scan) advanceFirst() {
	if e := &s.queue[0]; e.stream != nil && e.stream.advance() {
		e.key = e.stream.key()
		heap.Fix(&s.queue, 0)
	} else {
		heap.Pop(&s.queue)
	}
}

// turnTo starts the request's file on an entry's blob.
func (s *scan) turnTo(e entry) {
	if e.stream != nil {
		e.found = e.stream.found()
	}
	s.file.start(e.key.id, e.found)
}

// eachByID starts the request's file on a superset of the candidates, in order of id, and calls visit for each.
func (r *request) eachByID(shards []*shardView, visit func() (stop bool)) {
	s := r.newScan(newWindow(nil, nil, true), 0)
	s.each(shards, func(e entry) bool {
		s.turnTo(e)
		return visit()
	})
}

// place queues the file at the lowest rank of its bounds, or if it has none, drops it.
func (s *scan) place(b bounds, ok bool) {
	at := ranks
	if ok {
		at = b.lowest
		s.enqueue(entry{key: key{at, s.file.id}, found: s.file.found, bounds: b, bounded: true})
	}
	if s.waiting == 0 {
		return
	}
	if s.placed == nil {
		s.placed = map[blob.ID]Rank{}
	}
	s.placed[s.file.id] = at
}

// bounds are what the index says of a candidate's rank.
type bounds struct {
	// lowest is the best that it may have, of those that the scan hasn't passed.
	lowest Rank
	// due is where it is audited. mayBeEarlier means that it may be a hit before that.
	due          Rank
	mayBeEarlier bool
}

// boundsFrom returns the file's bounds in a scan that is at a rank. It reads no content.
func (s *scan) boundsFrom(least Rank) (b bounds, ok bool) {
	f := &s.file
	tier, ok := f.candidateTier()
	if !ok || s.unranked {
		return bounds{lowest: least}, ok
	}
	best := f.rankFrom(0, tier, false)
	b = bounds{lowest: best, due: f.dueRank(tier, best)}
	b.mayBeEarlier = best < b.due
	// This spares a late page the reading of files that earlier pages held.
	first := least.class()
	if f.worstTier() < least.tier() {
		first++
	}
	if first > rank.Other {
		return b, false
	}
	if first > best.class() {
		b.lowest = f.rankFrom(first, tier, false)
	}
	b.lowest = max(b.lowest, least)
	return b, s.err == nil
}

// worstTier returns the worst at which any of the file's locations may rank.
func (f *file) worstTier() uint8 {
	tiers := f.spans.Tiers()
	worst := tiers.Worst()
	if private := tiers & locations.Private; private != 0 && len(f.view.Opening) > 0 {
		bestOfRole, _ := locations.BestOfRole(private.Worst())
		worst = max(worst, bestOfRole+locations.Standings-1)
	}
	return worst
}
