package searcher

import (
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// sampleShards is under 1% of 2,000 shards. Up to fewShards, asking all is cheaper than an extra round.
	sampleShards = 16
	fewShards    = 64
	// probeBytes is about 2,000 files or 20 ms of verifying, across the sample.
	probeBytes = 16 << 20
	bytesPerUs = 400
	probeShare = 0.4
	// probeMs ends the probe of a pattern that is slow to match.
	probeMs = 100
	// leastSpeed, in bytes a microsecond, is a fifth of the DFA's. Slower work is charged by its time.
	leastSpeed = 80

	// A page may verify pageBytes, or one part in pageShare of the content if that is
	// more: 50 MB on a full-size shard, above what the worst strong regexes need.
	pageBytes = 256 << 20
	pageShare = 200
	// A page that needs over one part in heavyShare of that waits for others like it.
	heavyShare = 4
	// The API promises never to refuse a scope under 64 MB, or a regex that 1 in 20 of its candidates match. Both have a margin.
	smallScope = 72 << 20
	denseRatio = 40
	// A regex that 1 in 20 match misses leastCandidates in a row once in 170 tries.
	leastCandidates = 100
)

// probe tries the search on a few shards. Placement by hash makes them a fair
// sample, so they tell whether it is affordable, and by which key the page is full.
func (p *page) probe() error {
	// A plain query is never refused, and a cut-off saves it less than the extra round costs.
	if p.query.Plain() || len(p.shards) == 0 {
		return nil
	}
	req, share, whole := p.request(), roundShare, len(p.shards) <= fewShards
	if !whole {
		req = &wire.SearchRequest{Shards: p.sample(), Limit: fanout.Quota(req.Limit, sampleShards, len(p.shards))}
		share = probeShare
	}
	req.BudgetUs = p.probeBudget() / uint64(len(req.Shards)) / bytesPerUs
	if !p.scoped() {
		req.BudgetMs = probeMs
	}
	resp, err := p.ask(req, share)
	// One stall of a busy machine looks like a slow pattern, so a probe that got little done is repeated.
	if err == nil && !p.scoped() && resp.OutOfBudget && resp.Work.GetVerifiedBytes() < probeBytes/4 {
		req.BudgetMs = 4 * probeMs
		resp, err = p.ask(req, share)
	}
	if err != nil {
		return err
	}
	if whole && !resp.OutOfBudget {
		p.take(resp)
		p.budget = p.allowance(resp)
		return nil
	}
	if !whole && len(resp.Hits) == int(req.Limit) {
		p.until = resp.Hits[len(resp.Hits)-1].Key
	}
	p.budget = p.allowance(resp)
	if p.tooBroad(resp) {
		return errTooBroad("a page of results", "To get every match however long it takes, use export.")
	}
	if p.heavy(resp) {
		return p.ticket.turnHeavy(p.ctx, time.Until(p.deadline))
	}
	return nil
}

// heavy reports whether a page will take much of what it may, and is of no kind that must always be served.
func (p *page) heavy(probe *wire.SearchResponse) bool {
	return !dense(probe) && !sawLittle(probe) && !p.scoped() && p.cost(probe) > p.affordable(probe)/heavyShare
}

// sample returns neighbouring shards, which share processes, from a place that varies.
func (j *job) sample() []uint32 {
	view := j.begin.View
	first := (view.User + view.ContentEpoch*7919 + uint64(len(view.Query))*104729) % uint64(len(j.shards)/sampleShards) * sampleShards
	return j.shards[first : first+sampleShards]
}

// scoped reports whether the query holds only in the repositories that it names.
func (j *job) scoped() bool {
	return query.No == j.query.Eval(func(i int) query.Tri {
		if kind := j.query.Terms[i].Kind; kind == query.Repo || kind == query.Org {
			return query.No
		}
		return query.Maybe
	})
}

func (j *job) probeBudget() uint64 {
	if j.scoped() {
		return smallScope + probeBytes
	}
	return probeBytes
}

// scaled extends a quantity from the shards that answered a probe to all in scope.
func (j *job) scaled(probe *wire.SearchResponse, quantity uint64) uint64 {
	return quantity * uint64(len(j.shards)) / uint64(max(1, len(probe.Answered)))
}

func (p *page) affordable(probe *wire.SearchResponse) uint64 {
	return max(pageBytes, p.scaled(probe, probe.Work.GetContentBytes())/pageShare)
}

func dense(probe *wire.SearchResponse) bool {
	return len(probe.Hits) > 0 && uint64(len(probe.Hits))*denseRatio >= probe.Work.GetCandidates()
}

func sawLittle(probe *wire.SearchResponse) bool {
	return probe.Work.GetCandidates() < leastCandidates && probe.Work.GetVerifiedBytes() < probeBytes/16
}

// cost estimates the bytes to verify until the page is full or the candidates end.
func (p *page) cost(probe *wire.SearchResponse) uint64 {
	verified := probe.Work.GetVerifiedBytes()
	cost := p.scaled(probe, verified+probe.Work.GetRemainingUs()*bytesPerUs)
	if hits := uint64(len(probe.Hits)); hits > 0 {
		cost = min(cost, verified*uint64(p.limit+1)/hits)
	}
	return cost
}

// allowance is each shard's budget: twice its share, and room for a large file.
func (p *page) allowance(probe *wire.SearchResponse) uint64 {
	total := p.affordable(probe)
	if dense(probe) {
		total = max(total, 4*p.cost(probe))
	}
	return 2*total/uint64(max(1, len(p.shards))) + probeBytes/4
}

// tooBroad reports whether the measured cost of filling the page is too high.
func (p *page) tooBroad(probe *wire.SearchResponse) bool {
	work := probe.Work
	if dense(probe) || sawLittle(probe) || p.scoped() && work.GetVerifiedBytes() <= smallScope {
		return false
	}
	// In a probe that finished, the time is mostly fixed costs, and says little.
	slowness := 1.0
	if busy := work.GetBusyUs(); probe.OutOfBudget && work.GetVerifiedBytes() > 0 {
		slowness = max(1, float64(busy*leastSpeed)/float64(work.VerifiedBytes))
	}
	return float64(p.cost(probe))*slowness > float64(p.affordable(probe))
}

// owedMore reports whether a search that ran out of budget may yet be in a small
// scope, which is searched whole even if one shard holds most of it.
func (p *page) owedMore() bool {
	return p.budget > 0 && p.budget < smallScope && p.scoped() && p.spent.VerifiedBytes < 3*smallScope && time.Now().Before(p.deadline)
}

const narrowing = "Add a longer literal that every match must contain, or narrow it with repo:, org:, path: or lang:."

func errTooBroad(what, otherwise string) error {
	return api.Errorf(api.CodeTooBroad, "The index can rule out too few files for this pattern. "+narrowing+" "+otherwise,
		"the query would have to read too many files for %s", what)
}
