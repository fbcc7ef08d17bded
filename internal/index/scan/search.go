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
		r.budget = time.Duration(req.BudgetUs) * time.Microsecond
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
	// interrupted is what was charged for the candidate in which the scan was stopped.
	interrupted time.Duration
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

// settle considers a candidate, and reports whether that filled the page. The budget may stop
// it only once the file itself has cost that much, so that a scan which goes on loses little.
// One that has gone on already finishes the file.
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
func (s *scan) addHit(key segment.Key, req *wire.SearchRequest) (full bool) {
	hit := &wire.Hit{}
	if len(s.resp.Hits) < int(req.Inline) {
		budget := s.budget
		s.budget = 0
		hit.File = s.file.describe(nil, req.Detail)
		s.budget = budget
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
		s.chargeCandidate()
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
