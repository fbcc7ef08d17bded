package scan

import (
	"container/heap"
	"context"
	"errors"
	"time"

	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/shard/locations"
	"github.com/spur-search/spur/internal/wire"
)

// Search runs a request over shards as one scan in key order, on the calling goroutine.
// It leaves out of Answered any shard that is closed or can't answer for the view's epochs.
// Damage is a *DamageError.
func Search[R Replica](ctx context.Context, shards []R, req *wire.SearchRequest, run Run) (*wire.SearchResponse, error) {
	resp := new(wire.SearchResponse)
	answered, err := serve(ctx, shards, req.View, run, func(r *request) error {
		r.budget = req.BudgetBytes * uint64(len(r.shards))
		if req.BudgetMs > 0 {
			r.deadline = r.sliceBegan.Add(time.Duration(req.BudgetMs) * time.Millisecond)
		}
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
}

func (s *scan) serve(req *wire.SearchRequest) error {
	reached := s.from
	for _, s.reading = range s.shards {
		if s.from.Compare(s.to) < 0 && s.spend(costOfSeek) {
			s.addShard()
		}
	}
	if s.err == nil {
		reached = s.fill(req)
	}
	if errors.Is(s.err, errBudget) {
		s.resp.OutOfBudget, s.resp.Covered = true, lastKeyBefore(reached)
		s.work.RemainingBytes = s.remainingBytes(reached)
	} else if s.err != nil {
		return s.err
	}
	if len(s.resp.Hits) > int(req.Inline) {
		for _, hit := range s.resp.Hits {
			hit.File = nil
		}
	}
	s.resp.Work, s.err, s.deadline = s.work, nil, time.Time{} // The count must be whole.
	if req.CountOversized && len(s.contentTerms) > 0 {
		s.countOversized()
		if len(req.After) == 0 && len(s.resp.Hits) == 0 {
			s.resp.Obstacles = uint32(s.findObstacles())
		}
	}
	return s.err
}

// fill collects hits until the limit (0 is none), the window's end, or an error. It returns
// the first key that it hasn't settled.
func (s *scan) fill(req *wire.SearchRequest) segment.Key {
	settled := beyond
	for len(s.queue) > 0 {
		e := s.queue[0]
		if s.reading = e.shard; !s.spend(costOfSeek) {
			return s.unsettled(e.key, settled)
		}
		switch {
		case e.promoted != nil:
			heap.Pop(&s.queue)
			if s.addPromoted(e.promoted); s.err != nil {
				return s.unsettled(e.key, settled)
			}
			continue
		case e.key != settled && (e.stream == nil || e.stream.candidate):
			before := s.work.VerifiedBytes
			full := s.consider(e) && s.addHit(e.key, req)
			verified := s.work.VerifiedBytes - before
			if e.stream != nil {
				e.stream.verified += verified
			}
			if settled = e.key; full || s.err != nil {
				return e.key
			}
			if e.stream != nil {
				s.readAhead(e.stream, verified > 0)
			}
		}
		s.advanceFirst()
	}
	if errors.Is(s.err, errBudget) { // It ran out with nothing left to do.
		s.err = nil
	}
	return s.to
}

// addHit reports whether the page is full. It describes the file now if that may be
// wanted, while its text and its place in the postings are at hand.
func (s *scan) addHit(key segment.Key, req *wire.SearchRequest) (full bool) {
	hit := &wire.Hit{}
	if len(s.resp.Hits) < int(req.Inline) {
		budget, verified := s.budget, s.work.VerifiedBytes
		s.budget = 0
		hit.File = s.file.describe(nil, req.Detail)
		s.budget, s.work.VerifiedBytes = budget, verified
	}
	if s.err != nil {
		return false
	}
	hit.Key = encodeKey(key)
	if s.resp.Hits = append(s.resp.Hits, hit); len(s.resp.Hits) == int(req.Limit) {
		s.resp.Covered = hit.Key
	}
	return s.resp.Covered != nil
}

// unsettled returns key, or the one after it if it has been settled by way of another entry.
func (s *scan) unsettled(key, settled segment.Key) segment.Key {
	if key == settled {
		return firstKeyAfter(encodeKey(key))
	}
	return key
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

// consider reports whether a candidate is a hit at this key. If it may be one at a later key,
// it is queued for that. No content is read until the blob's best case is this key or better.
func (s *scan) consider(e entry) bool {
	f := &s.file
	if e.stream != nil {
		f.start(e.key.ID, e.stream.pass.cursors(), e.stream.at)
	} else {
		f.start(e.key.ID, nil, 0)
	}
	if s.rankedEarlier(e.key.Tier) {
		return false
	}
	tier, ok := s.tier(false)
	if ok && tier <= e.key.Tier {
		s.work.Candidates++
		tier, ok = s.tier(true)
	}
	if ok && tier > e.key.Tier {
		s.enqueue(entry{key: segment.Key{Tier: tier, ID: e.key.ID}})
	}
	return ok && tier == e.key.Tier
}

// tier returns the tier of the file's key, or if not exact, a lower bound on it.
// If the file is no hit, ok is false.
func (s *scan) tier(exact bool) (tier uint8, ok bool) {
	best := s.file.best(reader, exact, 1)
	if len(best) == 0 || s.unranked {
		return 0, len(best) > 0
	}
	if s.view.AccessEpoch != s.view.ContentEpoch {
		if best = s.file.best(ranker, exact, 1); len(best) == 0 {
			return 0, false // The work was stopped.
		}
	}
	return best[0].Tier(), true
}

// rankedEarlier spares a late page the reading of files that earlier pages held: it reports
// whether the file's key, if it has one, is surely in a better tier.
func (s *scan) rankedEarlier(tier uint8) bool {
	_, worst, ok := s.file.spans.TierRange()
	return !ok || worst < tier
}

// remainingBytes supposes that each kind of source will go on costing, for its length,
// what it has cost up to the key reached.
func (s *scan) remainingBytes(reached segment.Key) uint64 {
	var kinds [2]struct{ verified, behind, ahead float64 }
	for _, st := range s.streams {
		kind := &kinds[0]
		if _, ok := st.source.(*placeSource); ok {
			kind = &kinds[1]
		}
		done := st.source.weight(st.before(reached))
		kind.verified += float64(st.verified)
		kind.behind += done - st.source.weight(st.first)
		if st.at < st.end {
			kind.ahead += st.source.weight(st.end) - done
		}
	}
	remaining := 0.0
	for _, kind := range kinds {
		remaining += kind.verified / max(1, kind.behind) * kind.ahead
	}
	for _, e := range s.queue {
		if e.stream == nil {
			remaining += float64(s.work.VerifiedBytes) / float64(max(1, s.work.Candidates))
		}
	}
	return uint64(remaining)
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
