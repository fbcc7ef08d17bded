package scan

import (
	"container/heap"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/search/rank"
)

// scan visits the candidates of some shards in the order of lower bounds on their keys.
// Every blob enters at or before its true key. Whoever visits it may queue it again for a later one.
type scan struct {
	request *request
	query   *compiled
	meter   *meter.Meter
	file    *file
	ranker  *ranker
	window
	queue queue
	// visited is the last key at which there was a candidate. Several entries may have the same.
	visited key
	// passes are the classes that have lists to go through.
	passes []rank.Class
	// waiting counts the shards that have a pass still to begin.
	waiting int
	// placed has the rank at which each blob was queued with its bounds, or ranks if it is no candidate.
	// That spares later passes, which meet most blobs again.
	placed map[blob.ID]Rank

	ahead lookahead

	// few is how many candidates of one source are gathered.
	few      int
	gathered []entry // scratch space
	space    *streamSpace
}

// newScan returns a scan that is likely to stop after so many hits.
func (j *job) newScan(w window, hits int) scan {
	// Most of so few would be read for the page anyway. The shards share a first page, and a late one would take a pass for each partition.
	s := scan{request: j.request, query: j.request.query, meter: &j.request.meter, file: &j.file, ranker: &j.ranker, window: w}
	s.passes, s.few = j.ranker.classes, 16+2*min(hits, 100)
	if w.from == (key{}) {
		s.few = max(3, s.few/max(1, len(j.request.shards)))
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
	shards = s.withinBounds(shards)
	if s.needsCover() {
		s.request.preloadTerms(shards)
	}
	for _, shard := range shards {
		if s.meter.Spend(meter.CostOfSeek) {
			shard.guard(func() { s.addShard(shard) })
		}
	}
	if s.meter.Err() != nil {
		return s.from
	}
	return s.run(visit)
}

// run is each for what is in the queue.
func (s *scan) run(visit func(entry) (stop bool)) key {
	s.visited = beyond
	for len(s.queue) > 0 {
		e, stop := s.queue[0], false
		if s.meter.Spend(meter.CostOfSeek) {
			e.shard.guard(func() { stop = s.takeFirst(visit) })
		}
		if stop || s.meter.Err() != nil {
			return e.key
		}
	}
	return s.to
}

// takeFirst deals with the queue's first entry, and reports whether visit said to stop.
func (s *scan) takeFirst(visit func(entry) (stop bool)) (stop bool) {
	e := s.queue[0]
	if e.expand != nil {
		heap.Pop(&s.queue)
		e.expand()
		return false
	}
	blocksRead := s.file.blocksRead
	if e.key != s.visited && (e.stream == nil || e.stream.candidate) {
		s.visited = e.key
		if visit(e) || s.meter.Err() != nil {
			return true
		}
		s.preloadLocations(e.shard, e.stream)
	}
	s.advanceFirst()
	wasRead := s.file.blocksRead > blocksRead
	s.ahead.note(&e, wasRead)
	if wasRead {
		s.readAhead(e.key.rank.class())
	}
	return false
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

// turnTo starts the job's file on an entry's blob.
func (s *scan) turnTo(e entry) {
	if e.stream != nil {
		e.found = e.stream.found()
	}
	s.file.start(e.shard, e.key.id, e.found)
}

// eachByID starts the file on a superset of the candidates, in order of id, and calls visit for each.
func (j *job) eachByID(shards []*shardView, visit func() (stop bool)) {
	s := j.newScan(newWindow(nil, nil, true), 0)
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
		s.enqueue(entry{shard: s.file.shard, key: key{at, s.file.id}, found: s.file.found, bounds: b, bounded: true})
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
	k := s.ranker
	hit, ok := k.bestCandidate()
	if !ok || s.unranked {
		return bounds{lowest: least}, ok
	}
	best := k.rankFrom(0, hit, false)
	b = bounds{lowest: best, due: k.dueRank(hit, best)}
	b.mayBeEarlier = best < b.due
	// This spares a late page the reading of files that earlier pages held.
	first := least.class()
	if k.worstTier() < least.tier() {
		first++
	}
	if first > rank.Other {
		return b, false
	}
	if first > best.class() {
		b.lowest = k.rankFrom(first, hit, false)
	}
	b.lowest = max(b.lowest, least)
	return b, s.meter.Err() == nil
}
