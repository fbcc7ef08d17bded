package searcher

import (
	"context"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// leastRound is the time that a round trip gets however short the timeout is. So a healthy
	// shard isn't called missing, and the clock doesn't stop a search that is within its allowance.
	leastRound = 250 * time.Millisecond
	// roundShare leaves time for fetching lines and naming repositories.
	roundShare = 0.85
	// waitShare is the part of its time left that a search may spend in the gateway's queue.
	waitShare = 0.5
	// A search is admitted with this much for each file and line of its page, which is what a usual one takes.
	workPerFile   = 30 * time.Microsecond
	memoryPerLine = 256
)

// page gathers the first hits after a cursor.
type page struct {
	*job
	delivery
	ctx      context.Context
	source   string
	ticket   *admit.Ticket
	deadline time.Time
	timeout  time.Duration
	limit    int
	detail   *wire.Detail

	// hits is in order. One beyond limit shows that there is a next page.
	hits []*wire.Hit
	// scans holds one for each shard in scope.
	scans []shardScan
	// until, if set, is a guess at a key by which the page is full.
	until []byte
	// further is each shard's budget for the next round. It is zero while the search is within its allowance.
	further time.Duration

	work wire.Work
	load wire.Load
	// settled is the part of the page's cost that its caller has been charged.
	settled time.Duration
}

// Search answers a request whose defaults are filled in. It gives out the results, and returns the rest of the page.
func (s *Searcher) Search(ctx context.Context, who *wire.Credentials, req *api.SearchRequest, out PageOutput) (*api.SearchResponse, error) {
	began, timeout := time.Now(), time.Duration(req.TimeoutMS)*time.Millisecond
	// A query is charged by its length, and one that is too long to be read must not be.
	if len(req.Query) > query.MaxLength {
		_, err := query.Parse(req.Query)
		return nil, err
	}
	cursor, err := parseCursor(req)
	if err != nil {
		return nil, err
	}
	p := &page{
		ctx: ctx, source: req.Query, deadline: began.Add(timeout), timeout: timeout, limit: req.Limit,
		delivery: delivery{out: out, began: began, commits: map[string]string{}},
		detail:   &wire.Detail{MaxLines: uint32(req.MaxLines), MaxLocations: uint32(req.MaxLocations), Context: uint32(req.Context)},
	}
	lines := req.Limit * (req.MaxLocations + req.MaxLines*(1+2*req.Context))
	work := cost.Request + cost.Lookups(len(req.Query), 0) + time.Duration(req.Limit)*workPerFile
	need := admit.Need{Work: work, Memory: min(pageMemory, int64(lines)*memoryPerLine)}
	queueCtx, cancel := p.queueContext()
	defer cancel()
	if p.ticket, err = s.Queue.Enter(queueCtx, s.Queue.Caller(who), need); err != nil {
		return nil, err
	}
	defer p.ticket.Leave()
	defer p.settle()
	defer s.noteIfSlow(p, who)
	p.job, err = s.start(ctx, &wire.BeginRequest{Credentials: who, Query: req.Query, Snapshot: cursor.Epoch})
	if err != nil {
		return nil, err
	}
	if err := p.resume(cursor); err != nil {
		return nil, err
	}
	if err := p.fill(cursor.After); err != nil {
		return nil, err
	}
	resp, err := p.answer()
	if err != nil {
		return nil, err
	}
	advice := p.advise(ctx, p.results == 0 && req.Cursor == "")
	resp.Hint, resp.Suggestion, resp.SuggestionSure = advice.Hint, advice.Suggestion, advice.Sure && req.Cursor == ""
	if who.GetAdmin() {
		resp.Stats.Work = new(p.workDone())
	}
	return resp, nil
}

// queueContext returns the context for a wait in the gateway's queue.
func (p *page) queueContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(p.ctx, time.Duration(float64(time.Until(p.deadline))*waitShare))
}

// settle charges the caller for the work since it last did.
func (p *page) settle() {
	total := p.charge()
	p.ticket.Settle(total - p.settled)
	p.settled = total
}

// charge returns what the page has cost its caller so far.
func (p *page) charge() time.Duration {
	return p.overhead() + cost.Lookups(len(p.source), p.asked()) + cost.Charged(&p.work)
}

func (p *page) overhead() time.Duration {
	return cost.Request + time.Duration(p.load.Processes)*cost.Call
}

// fill gathers hits, and delivers them.
func (p *page) fill(after []byte) error {
	p.scans = make([]shardScan, len(p.shards))
	for i, shard := range p.shards {
		p.scans[i] = shardScan{shard: shard, after: after}
	}
	if len(p.shards) > fewShards && !looksUpLiteral(p.query) {
		if err := p.trySample(); err != nil {
			return err
		}
	}
	if err := p.findHits(); err != nil {
		return err
	}
	return p.deliver()
}

// nextRound returns the context for a round trip, and how long the shards may work in it.
func (p *page) nextRound() (context.Context, context.CancelFunc, time.Duration) {
	allowed := time.Duration(float64(time.Until(p.deadline)) * roundShare)
	ctx, cancel := context.WithTimeout(p.ctx, max(allowed, leastRound))
	if p.further == 0 {
		allowed = max(allowed, leastRound)
	}
	return ctx, cancel, allowed * 4 / 5
}
