package scan

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/wire"
)

// Search runs a request over shards as one scan in key order, on the calling goroutine.
// It leaves out of Answered any shard that is closed or can't answer for the view's epochs.
// Damage is a *DamageError.
func Search[R Replica](ctx context.Context, shards []R, req *wire.SearchRequest, run Run) (*wire.SearchResponse, error) {
	resp := new(wire.SearchResponse)
	if req.BudgetMs > 0 {
		run.Deadline = time.Now().Add(time.Duration(req.BudgetMs) * time.Millisecond)
	}
	if req.Brief {
		run.spendLimit = cost.Brief(len(shards))
	}
	run.glances = !req.Census
	answered, err := serve(ctx, shards, req.View, run, func(j *job) error {
		if req.Census {
			resp.Census = j.request.takeCensus(true)
			resp.Work = j.request.meter.Finish()
			return j.request.meter.Err()
		}
		j.describer.room = roomFor(req.InlineBytes)
		s := j.newSearch(req, resp)
		return s.serve()
	})
	if err != nil {
		return nil, err
	}
	resp.Answered = answered
	return resp, nil
}

// search is a scan for hits. A blob is a hit when the scan is at its true key; one that turns out
// to rank worse waits in the queue till then. So hits come in order and none is missed.
type search struct {
	scan    scan
	job     *job
	request *request
	meter   *meter.Meter

	req  *wire.SearchRequest
	resp *wire.SearchResponse
	// budget limits the charged work. Zero is no limit.
	budget time.Duration
	// known has the rank of each blob that was read before the last class, since later passes meet it again.
	// For one that is no hit, that is ranks.
	known map[blob.ID]Rank
	// settled is the key of the readable file being considered, or the one after the last such file.
	settled key
	audits  audits
}

func (j *job) newSearch(req *wire.SearchRequest, resp *wire.SearchResponse) search {
	w := newWindow(req.After, req.Until, req.Unranked)
	return search{
		scan: j.newScan(w, int(req.Limit)), job: j, request: j.request, meter: &j.request.meter,
		req: req, resp: resp, budget: time.Duration(req.BudgetUs) * time.Microsecond, settled: w.from,
	}
}

func (s *search) serve() error {
	if s.scan.unranked {
		s.job.ranker.classes = s.scan.passes
	}
	for _, shard := range s.request.shards {
		s.meter.Work().PublicBytes += uint64(shard.visible.PublicText())
	}
	if s.request.query.NewestFirst && !s.scan.unranked {
		s.findNewest()
	} else {
		s.findBest()
	}
	if s.meter.Err() != nil {
		return s.meter.Err()
	}
	s.meter.LiftDeadline() // The count must be whole.
	if s.req.CountOversized && len(s.request.query.contentTerms) > 0 {
		s.resp.Oversized = s.request.countOversized()
		// Obstacles explain an empty answer, and a cut-off is the key of a hit.
		if len(s.req.After) == 0 && len(s.req.Until) == 0 && len(s.resp.Hits) == 0 && !s.request.query.isWatch {
			s.resp.Obstacles = uint32(s.request.findObstacles(s.takesWholeCensus()))
		}
	}
	s.resp.Work = s.meter.Finish()
	return s.meter.Err()
}

// findBest fills in the response's hits, and how far they reach.
func (s *search) findBest() {
	stoppedAt := s.scan.each(s.request.shards, s.visit)
	s.meter.LiftSpendLimit()
	if s.meter.StoppedEarly() {
		s.reportStop(stoppedAt)
	}
}

// scansInRound returns about how many scans of this size the gateway has asked for at once.
func (s *search) scansInRound() int { return max(1, int(s.req.OfShards)/max(1, len(s.req.Shards))) }

// takesWholeCensus picks some of a round's scans, and others for another query. Every shard is a fair sample of a large scope.
func (s *search) takesWholeCensus() bool {
	const inRound = 64
	scans := uint64(s.scansInRound())
	return scans <= inRound || len(s.request.held) > 0 && (xxhash.Sum64String(s.request.view.Query)+uint64(s.request.held[0].number))%scans < inRound
}

// reportStop says how far the search got before its budget or its time ran out, and what the rest may take.
func (s *search) reportStop(at key) {
	// The clock may stop it at a private file, and a cursor must not hold the id of that.
	reached := key{rank: at.rank, id: blob.ID{at.id[0]}}
	if reached.before(s.settled) {
		reached = s.settled
	}
	if errors.Is(s.meter.Err(), meter.ErrBudget) { // Otherwise there is no time to find out.
		s.request.resume()
		likely, least := s.remaining(reached)
		s.meter.Work().RemainingUs, s.meter.Work().DoubtfulUs = uint64(max(1, likely.Microseconds())), uint64((likely - least).Microseconds())
	}
	if s.meter.StoppedEarly() {
		s.request.resume()
	}
	s.resp.OutOfBudget, s.resp.Covered = true, lastKeyBefore(reached)
}

// visit considers a candidate, and reports whether that filled the page.
func (s *search) visit(e entry) (full bool) {
	if !s.samples(e.key.id) {
		return false
	}
	budgetIsUsed := s.budgetIsUsed()
	hit := s.consider(e)
	if hit && budgetIsUsed {
		s.meter.Stop(meter.ErrBudget)
	}
	if hit && s.meter.Err() == nil {
		full = s.addHit(encodeKey(e.key))
	}
	if s.meter.Err() == nil && s.settled == e.key {
		s.settled = e.key.next()
	}
	return full
}

// samples picks by bytes of an id that decide neither its shard nor its place in the order.
func (s *search) samples(id blob.ID) bool {
	return s.req.Rate == 0 || float64(binary.BigEndian.Uint32(id[8:])) < s.req.Rate*(1<<32)
}

func (s *search) budgetIsUsed() bool { return s.budget != 0 && s.meter.Charged() >= s.budget }

// consider reports whether a candidate is a hit at this key. If it may be one at a later key,
// it is queued for that. No content is read until the blob's best case is this key or better.
func (s *search) consider(e entry) bool {
	id, at := e.key.id, e.key.rank
	own, known := s.known[id]
	if known && own != at || !known && !e.bounded && s.scan.placed[id] > at {
		return false // It is done with, or is in the queue at its key.
	}
	s.scan.turnTo(e)
	if known {
		s.settled = e.key
		return true
	}
	b, ok := e.bounds, true
	if !e.bounded {
		b, ok = s.scan.boundsFrom(at)
	}
	if !ok || b.lowest > at {
		s.scan.place(b, ok)
		return false
	}
	s.settled = e.key
	if at.class() == rank.Phrase && !s.job.ranker.hasPhrase(true) {
		// The page may well be full before its other classes, so nothing more of it is read now.
		s.scan.place(s.scan.boundsFrom(RankOf(rank.Phrase+1, 0)))
		return false
	}
	own, ok = s.judge(at, b)
	if !ok {
		s.scan.enqueue(entry{shard: e.shard, key: key{b.due, id}, found: s.job.file.found, bounds: bounds{lowest: b.due, due: b.due}, bounded: true})
		return false
	}
	s.remember(id, at, own)
	if own > at && own != ranks {
		s.scan.enqueue(entry{shard: e.shard, key: key{own, id}, found: s.job.file.found})
	}
	return own == at
}

// judge returns the file's rank, or ranks if it is no hit. It is not ok if the file must wait for its audit.
func (s *search) judge(at Rank, b bounds) (own Rank, ok bool) {
	if at != b.due || b.mayBeEarlier {
		own = s.exactRank()
		if at > b.due || own < b.due {
			return own, true
		}
		if at < b.due {
			return 0, false
		}
		s.job.file.forgetContent()
	}
	before := s.meter.Charged()
	s.audit()
	own = s.exactRank()
	if own == ranks && s.meter.Charged() > before {
		s.meter.ChargeCandidate()
	}
	return own, true
}

// audit is charged within the budget. Work on an interrupted file is lost, so the budget interrupts
// a file only if that file alone has cost the whole budget. A scan that was resumed always finishes the file.
func (s *search) audit() {
	a, before := &s.job.costMeter, s.meter.Charged()
	limit := before + s.budget
	switch {
	case s.budgetIsUsed():
		limit = before
	case s.budget == 0 || s.req.FurtherUs > 0:
		limit = noLimit
	}
	a.file.probe()
	mayMatch := a.auditQualifiers(limit)
	forQualifiers, forText, verified := s.meter.Charged()-before, time.Duration(0), s.meter.Work().VerifiedBytes
	if mayMatch {
		forText = a.expectedWork()
		a.auditText()
	}
	if s.meter.Err() != nil {
		s.audits.interrupted, s.audits.interruptedWhole = s.meter.Charged()-before, forQualifiers+forText
		forText = min(forText, time.Duration(s.meter.Work().VerifiedBytes-verified)*expectedPerByte)
	}
	s.audits.expected += forQualifiers + forText
}

func (s *search) remember(id blob.ID, at, own Rank) {
	if s.scan.waiting == 0 && (own <= at || own == ranks) {
		return
	}
	if s.known == nil {
		s.known = map[blob.ID]Rank{}
	}
	s.known[id] = own
}

// exactRank returns the file's rank, or ranks if it is no hit or the request must stop.
func (s *search) exactRank() Rank {
	hit, ok := s.job.ranker.bestHit(true)
	own := Rank(0)
	if ok && !s.scan.unranked {
		own = s.job.ranker.rankFrom(0, hit, true)
	}
	if !ok || s.meter.Err() != nil {
		return ranks
	}
	return own
}

// addHit reports whether the page is full. It describes the file now if that may be
// wanted, while its text and its place in the postings are at hand.
func (s *search) addHit(key []byte) (full bool) {
	hit := &wire.Hit{}
	s.meter.ChargeCandidate()
	if len(s.resp.Hits) < int(s.req.Inline) && s.job.describer.room > 0 {
		hit.File = s.job.describer.describe(nil, s.req.Detail)
		// A line with its context can be many times a process's room, and a page hears from every process. It fetches such a file if it shows it.
		if !s.scan.unranked && -s.job.describer.room > int(s.req.InlineBytes) {
			hit.File = nil
		}
	}
	if s.meter.Err() != nil {
		return false
	}
	hit.Key = key
	s.resp.Hits = append(s.resp.Hits, hit)
	// An export wants every file, so its round ends with its room.
	if len(s.resp.Hits) == int(s.req.Limit) || s.scan.unranked && s.job.describer.room <= 0 {
		s.resp.Covered = hit.Key
	}
	return s.resp.Covered != nil
}
