package fanout

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

// Found is the answer to a round of a search.
type Found struct {
	Answered []uint32
	// Scans each say how far some of those shards were searched. Twins may both have scanned a shard.
	Scans []*wire.SearchResponse
	Work  *wire.Work
	Loads *wire.Loads
	// Slowest is the call that took longest.
	Slowest Wait
	// twinless is the latency of the slowest machine, in a direct round. See isTwinless.
	twinless time.Duration
}

// Wait is the time that a call to a process took, and how much of that was inside its handler.
type Wait struct {
	Process      string
	Took, Inside time.Duration
}

// GetAnswered returns the shards that answered, as the other kinds of answer do.
func (f *Found) GetAnswered() []uint32 { return f.Answered }

// GetWork returns the work of all the scans.
func (f *Found) GetWork() *wire.Work { return f.Work }

// add takes in what some other shards have answered, but for its Work, which is that of its scans.
func (f *Found) add(other *Found) {
	f.Answered = append(f.Answered, other.Answered...)
	f.Scans = append(f.Scans, other.Scans...)
	f.Loads.Cores += other.Loads.GetCores()
	f.Loads.HighPriorityWaitsUs = append(f.Loads.HighPriorityWaitsUs, other.Loads.GetHighPriorityWaitsUs()...)
	f.Loads.LowPriorityWaitsUs = append(f.Loads.LowPriorityWaitsUs, other.Loads.GetLowPriorityWaitsUs()...)
	f.Loads.DelaysUs = append(f.Loads.DelaysUs, other.Loads.GetDelaysUs()...)
	for _, scan := range other.Scans {
		f.Work.Add(scan.Work)
	}
	if other.Slowest.Took >= f.Slowest.Took {
		f.Slowest = other.Slowest
	}
}

// newFound has room for the answers of so many shards and processes.
func newFound(shards, processes int) *Found {
	return &Found{
		Answered: make([]uint32, 0, shards), Work: &wire.Work{},
		Loads: &wire.Loads{
			HighPriorityWaitsUs: make([]uint64, 0, processes), LowPriorityWaitsUs: make([]uint64, 0, processes), DelaysUs: make([]uint64, 0, processes),
		},
	}
}

// addProcess is add for the answer of one process.
func (f *Found) addProcess(p part[*wire.Scans]) {
	load := p.resp.Load
	f.Answered = append(f.Answered, p.fresh...)
	f.Scans = append(f.Scans, p.resp.List...)
	for _, scan := range p.resp.List {
		f.Work.Add(scan.Work)
	}
	f.Loads.Cores += load.GetCores()
	f.Loads.HighPriorityWaitsUs = append(f.Loads.HighPriorityWaitsUs, load.GetHighPriorityWaitUs())
	f.Loads.LowPriorityWaitsUs = append(f.Loads.LowPriorityWaitsUs, load.GetLowPriorityWaitUs())
	inside := microseconds(load.GetHandlerUs())
	// The wait for a core that a process reports is mostly before its handler begins, so the two overlap.
	delay := max(p.took-inside, microseconds(load.GetHighPriorityWaitUs())) + microseconds(load.GetDiskWaitUs())
	f.Loads.DelaysUs = append(f.Loads.DelaysUs, uint64(delay.Microseconds()))
	p.peer.delay.set(delay)
	insideSeconds.Observe(inside.Seconds())
	outsideSeconds.Observe((p.took - inside).Seconds())
	queuedSeconds.Observe(microseconds(load.GetHighPriorityWaitUs()).Seconds())
	if p.took >= f.Slowest.Took {
		f.Slowest = Wait{Process: p.peer.name, Took: p.took, Inside: inside}
	}
}

// addLate adds a delay for each process that was too late for the round, or else the longest lines would be the ones that no delay shows.
// It is the last that the process's answers have shown. So one that is stuck, and not full, adds nothing long.
func (f *Found) addLate(spread *Spread, late []uint32) {
	now := clock()
	for route := range spread.runs(late) {
		for _, peer := range route.peers() {
			if delay := peer.delay.at(now); delay > 0 {
				f.Loads.DelaysUs = append(f.Loads.DelaysUs, uint64(delay.Microseconds()))
			}
		}
	}
}

// addHop adds to each call's delay the time that a relayed answer spent outside the relay's handler.
func addHop(loads *wire.Loads, hop time.Duration) {
	for i := range loads.GetDelaysUs() {
		loads.DelaysUs[i] += uint64(max(0, hop.Microseconds()))
	}
}

// leastDelay returns what all calls of a part have waited. That is the owner's share, unless every process of its range is busy.
func leastDelay(loads *wire.Loads) time.Duration {
	if len(loads.GetDelaysUs()) == 0 {
		return 0
	}
	return microseconds(slices.Min(loads.DelaysUs))
}

// Processes counts those that answered.
func (f *Found) Processes() int { return len(f.Loads.GetHighPriorityWaitsUs()) }

func mergeFound(parts []*Found) *Found {
	shards, processes := 0, 0
	for _, part := range parts {
		shards, processes = shards+len(part.Answered), processes+part.Processes()
	}
	merged := newFound(shards, processes)
	for _, part := range parts {
		merged.add(part)
	}
	return merged
}

// Search implements Shards.
func (s *Spread) Search(ctx context.Context, req *wire.SearchRequest, patience Patience) (*Found, Verdict) {
	return s.search(ctx, s.searchPlan(req, patience), req, req.Shards, len(req.Shards))
}

func (s *Spread) searchPlan(req *wire.SearchRequest, patience Patience) plan {
	p := s.plan(req.View, patience)
	p.brief = p.brief && req.FurtherUs == 0
	p.work = milliseconds(req.BudgetMs)
	return p
}

// search asks some shards, of so many in all that the request's limits are for.
func (s *Spread) search(ctx context.Context, p plan, req *wire.SearchRequest, shards []uint32, all int) (*Found, Verdict) {
	narrowed := &wire.SearchRequest{}
	parts, verdict := scatter(ctx, s, p, shards, question[*wire.Scans]{
		method: wire.Shards_Search_FullMethodName, views: newViews(req.View), newAnswer: newOf[wire.Scans],
		request: func(view *wire.View, shards []uint32) mux.Message {
			narrowInto(narrowed, req, shards, all)
			narrowed.View = view
			return narrowed
		},
	})
	found := newFound(len(shards), len(parts))
	found.Scans = make([]*wire.SearchResponse, 0, len(parts))
	for _, part := range parts {
		found.addProcess(part)
	}
	if s.hasMap() {
		found.addLate(s, verdict.Late)
		found.twinless = s.twinlessLatency(shards)
	}
	// What an owner has left out is a part too, and has the very processes whose lines are longest.
	if p.isPart || len(parts) >= crowdingRoutes {
		s.surroundings.noteLines(found.Loads, found.twinless)
	}
	return found, verdict
}

// Quota returns an upper bound on how many of the first limit hits come from a part of the shards.
// Blobs are placed by hash, so that number is binomial. The bound is three standard deviations and three hits above its mean.
func Quota(limit uint32, part, all int) uint32 {
	share := float64(part) / float64(all)
	mean := float64(limit) * share
	return min(limit, uint32(mean+3*math.Sqrt(mean*(1-share))+3))
}

// Narrow returns a request's part for some of its shards.
func Narrow(req *wire.SearchRequest, shards []uint32) *wire.SearchRequest {
	return narrow(req, shards, len(req.Shards))
}

// narrow is Narrow for a request whose limits are for so many shards in all.
func narrow(req *wire.SearchRequest, shards []uint32, all int) *wire.SearchRequest {
	part := &wire.SearchRequest{}
	narrowInto(part, req, shards, all)
	return part
}

func narrowInto(part, req *wire.SearchRequest, shards []uint32, all int) {
	*part = wire.SearchRequest{
		View: req.View, Shards: shards, Limit: Quota(req.Limit, len(shards), all),
		After: req.After, Until: req.Until, Unranked: req.Unranked, Rate: req.Rate, Census: req.Census,
		BudgetUs: req.BudgetUs, FurtherUs: req.FurtherUs, BudgetMs: req.BudgetMs, Brief: req.Brief,
		Inline: req.Inline, InlineBytes: shareOf(req.InlineBytes, len(shards), all),
		Detail: req.Detail, CountOversized: req.CountOversized, OfShards: max(req.OfShards, uint32(all)),
	}
	if len(req.Resume) == 0 {
		return
	}
	part.Resume = map[uint32][]byte{}
	for _, shard := range shards {
		if key, ok := req.Resume[shard]; ok {
			part.Resume[shard] = key
		}
	}
}
