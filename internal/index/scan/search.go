package scan

import (
	"container/heap"
	"context"
	"errors"
	"time"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/wire"
)

// Search runs a request over shards as one scan in key order, on the calling goroutine.
// It leaves out of Answered any shard that is closed or can't answer for the view's epochs.
// Damage is a *DamageError.
func Search[R Replica](ctx context.Context, shards []R, req *wire.SearchRequest, run Run) (*wire.SearchResponse, error) {
	resp := new(wire.SearchResponse)
	answered, err := serve(ctx, shards, req.View, run, func(r *request) error {
		r.budget = time.Duration(req.BudgetUs) * time.Microsecond
		if req.BudgetMs > 0 {
			r.deadline = r.sliceBegan.Add(time.Duration(req.BudgetMs) * time.Millisecond)
		}
		r.room = roomFor(req.InlineBytes)
		s := scan{request: r, window: newWindow(req.After, req.Until, req.Unranked), resp: resp}
		return s.serve(req)
	})
	if err != nil {
		return nil, err
	}
	resp.Answered = answered
	return resp, nil
}

// scan visits candidates in the order of lower bounds on their keys. A blob is a hit when
// the scan is at its true key; one that turns out to rank worse waits in the queue till then.
// Every blob enters at or before its true key, so hits come in order and none is missed.
type scan struct {
	*request
	window
	resp    *wire.SearchResponse
	queue   queue
	streams []*stream
	// interrupted is what was charged for the candidate in which the scan was stopped.
	interrupted time.Duration
	// waiting holds the shards that have a pass still to begin.
	waiting []*shardScan
	// known has the rank of each blob that was read before the last class, since later passes meet it again.
	// For one that is no hit, that is ranks.
	known map[blob.ID]Rank

	// few is how many candidates of one source are gathered.
	few      int
	gathered []entry // scratch space
}

func (s *scan) serve(req *wire.SearchRequest) error {
	// Most of so few would be read for the page anyway.
	s.few = 16 + 2*min(int(req.Limit), 100)
	if s.unranked {
		s.classes = s.classes[len(s.classes)-1:]
	}
	reached := s.from
	for _, s.reading = range s.shards {
		if s.from.before(s.to) && s.spend(costOfSeek) {
			s.withoutBudget(s.addShard)
		}
	}
	if s.err == nil {
		reached = s.fill(req)
	}
	if errors.Is(s.err, errBudget) {
		s.resp.OutOfBudget, s.resp.Covered = true, lastKeyBefore(reached)
		s.work.RemainingUs = uint64(s.remaining(reached).Microseconds())
	} else if s.err != nil {
		return s.err
	}
	if len(s.resp.Hits) > int(req.Inline) {
		for _, hit := range s.resp.Hits {
			hit.File = nil
		}
	}
	s.err, s.budget, s.deadline = nil, 0, time.Time{} // The count must be whole.
	if req.CountOversized && len(s.contentTerms) > 0 {
		s.countOversized()
		if len(req.After) == 0 && len(s.resp.Hits) == 0 {
			s.resp.Obstacles = uint32(s.findObstacles())
		}
	}
	s.resp.Work = s.finishWork()
	return s.err
}

// fill collects hits until the limit (0 is none), the window's end, or an error. It returns
// the first key that it hasn't settled.
func (s *scan) fill(req *wire.SearchRequest) key {
	settled := beyond
	for len(s.queue) > 0 {
		e := s.queue[0]
		s.reading = e.shard
		if !s.spend(costOfSeek) {
			return s.unsettled(e.key, settled)
		}
		switch {
		case e.expand != nil:
			heap.Pop(&s.queue)
			s.withoutBudget(e.expand)
			if s.err != nil {
				return s.unsettled(e.key, settled)
			}
			continue
		case e.key != settled && (e.stream == nil || e.stream.candidate):
			charged, verified := s.charged(), s.work.VerifiedBytes
			full := s.settle(e, req)
			if s.err != nil {
				s.interrupted = s.charged() - charged
			} else if e.stream != nil {
				e.stream.charged += s.charged() - charged
			}
			settled = e.key
			if full || s.err != nil {
				return e.key
			}
			if e.stream != nil {
				s.readAhead(e.stream, s.work.VerifiedBytes > verified)
			}
		}
		s.advanceFirst()
		s.checkBudget()
	}
	if errors.Is(s.err, errBudget) { // It ran out with nothing left to do.
		s.err = nil
	}
	return s.to
}

// withoutBudget does bounded work that would have to be done again if the scan stopped in it.
func (s *scan) withoutBudget(work func()) {
	budget := s.budget
	s.budget = 0
	work()
	s.budget = budget
}

// settle considers a candidate, and reports whether that filled the page. Work on an interrupted
// file is lost, so the budget interrupts a file only if that file alone has cost the whole budget.
// A scan that was resumed always finishes the file.
func (s *scan) settle(e entry, req *wire.SearchRequest) (full bool) {
	if budget := s.budget; budget != 0 {
		s.budget += s.charged()
		if req.FurtherUs > 0 {
			s.budget = 0
		}
		defer func() { s.budget = budget }()
	}
	return s.consider(e) && s.addHit(e.key, req)
}

// addHit reports whether the page is full. It describes the file now if that may be
// wanted, while its text and its place in the postings are at hand.
func (s *scan) addHit(at key, req *wire.SearchRequest) (full bool) {
	hit := &wire.Hit{}
	if len(s.resp.Hits) < int(req.Inline) && s.room > 0 {
		s.withoutBudget(func() { hit.File = s.file.describe(nil, req.Detail) })
	}
	if s.err != nil {
		return false
	}
	hit.Key = encodeKey(at)
	s.resp.Hits = append(s.resp.Hits, hit)
	// An export wants every file, so its round ends with its room.
	if len(s.resp.Hits) == int(req.Limit) || req.Unranked && s.room <= 0 {
		s.resp.Covered = hit.Key
	}
	return s.resp.Covered != nil
}

// unsettled returns at, or the key after it if it has been settled by way of another entry.
func (s *scan) unsettled(at, settled key) key {
	if at == settled {
		return firstKeyAfter(encodeKey(at))
	}
	return at
}

// advanceFirst moves the first entry on. Whatever was queued meanwhile is after it.
func (s *scan) advanceFirst() {
	if e := &s.queue[0]; e.stream != nil && s.advance(e.stream) {
		e.key = e.stream.key()
		heap.Fix(&s.queue, 0)
	} else {
		heap.Pop(&s.queue)
	}
}

// advance moves a stream on, and puts the paths that it tests down to it.
func (s *scan) advance(st *stream) bool {
	before := s.charged()
	more := st.advance()
	st.charged += s.charged() - before
	return more
}

// consider reports whether a candidate is a hit at this key. If it may be one at a later key,
// it is queued for that. No content is read until the blob's best case is this key or better.
func (s *scan) consider(e entry) bool {
	id, at := e.key.id, e.key.rank
	own, known := s.known[id]
	if known && own != at {
		return false // It is done with, or is in the queue at its key.
	}
	if e.stream != nil {
		s.file.start(id, e.stream.pass.cursors(), e.stream.at)
	} else {
		s.file.resume(id, e.found)
	}
	if known {
		return true
	}
	own, ok := at, true
	switch {
	case e.bounded:
	case e.stream != nil && isReaderSource(e.stream.source):
		own, ok = s.lowerBoundOfOwn(at)
	default:
		own, ok = s.lowerBound(at)
	}
	if ok && own == at {
		s.chargeCandidate()
		own, ok = s.exactRank()
		s.remember(id, at, own)
	}
	if ok && own > at {
		s.enqueue(entry{key: key{own, id}, found: e.found})
	}
	return ok && own == at
}

func (s *scan) remember(id blob.ID, at, own Rank) {
	if len(s.waiting) == 0 && (own <= at || own == ranks) {
		return
	}
	if s.known == nil {
		s.known = map[blob.ID]Rank{}
	}
	s.known[id] = own
}

// lowerBound returns the best rank from least on that the file may have. It reads no content.
func (s *scan) lowerBound(least Rank) (bound Rank, ok bool) {
	f := &s.file
	tier, ok := f.hitTier(false)
	if ok && len(s.classes) > 1 && f.probe() {
		tier, ok = f.hitTier(false)
	}
	if !ok || s.unranked {
		return least, ok
	}
	// This spares a late page the reading of files that earlier pages held.
	first := least.class()
	if f.spans.Tiers().Worst() < least.tier() {
		first++
	}
	if first > rank.Other {
		return 0, false
	}
	return max(least, f.rankFrom(first, tier, false)), s.err == nil
}

// exactRank returns the file's rank, or ranks if it is no hit.
func (s *scan) exactRank() (own Rank, ok bool) {
	tier, ok := s.file.hitTier(true)
	switch {
	case !ok:
		return ranks, false
	case s.unranked:
		return 0, true
	}
	return s.file.rankFrom(0, tier, true), s.err == nil
}

func (s *scan) countOversized() {
	oversized := func(r *locations.Run) []uint32 { return r.With(locations.IsOversized, 0) }
	for _, s.reading = range s.shards {
		for at := range s.reading.Stack.LiveIn(s.view.ContentEpoch, oversized) {
			if !s.spend(costOfSeek) {
				return
			}
			if !s.inScope(at) {
				continue
			}
			if s.resp.Oversized == nil {
				s.resp.Oversized = map[uint32]uint32{}
			}
			s.resp.Oversized[s.reading.Shard]++
		}
	}
}
