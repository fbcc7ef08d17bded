package searcher

import (
	"context"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// leastRound is the time that a round trip gets however short the timeout is, so
// that a healthy shard is reported as out of budget and not as missing.
const leastRound = 100 * time.Millisecond

// page gathers the first hits after a cursor.
type page struct {
	*job
	ctx      context.Context
	ticket   *ticket
	deadline time.Time
	limit    int
	detail   *wire.Detail

	// hits holds every hit up to after, in order. One beyond limit shows that there is a next page.
	hits  []*wire.Hit
	after []byte
	// until, if set, is a guess at a key by which the page is full.
	until []byte
	done  bool
	// budget is the bytes that each shard may verify, or 0 for no limit.
	budget uint64
	spent  wire.Work
}

// Search answers a request whose defaults are filled in.
func (s *Searcher) Search(ctx context.Context, who *wire.Credentials, req *api.SearchRequest) (*api.SearchResponse, error) {
	began := time.Now()
	cursor, err := parseCursor(req)
	if err != nil {
		return nil, err
	}
	if err := s.admission.check(); err != nil {
		return nil, err
	}
	j, err := s.start(ctx, &wire.BeginRequest{Credentials: who, Query: req.Query, Snapshot: cursor.Epoch})
	if err != nil {
		return nil, err
	}
	if err := j.resume(cursor); err != nil {
		return nil, err
	}
	p := &page{
		job: j, ctx: ctx, deadline: began.Add(time.Duration(req.TimeoutMS) * time.Millisecond), limit: req.Limit, after: cursor.After,
		detail: &wire.Detail{MaxLines: uint32(req.MaxLines), MaxLocations: uint32(req.MaxLocations), Context: uint32(req.Context)},
	}
	if p.ticket, err = s.admission.enter(ctx, j.begin.View.User, j.query.Plain(), time.Until(p.deadline)); err != nil {
		return nil, err
	}
	err = p.fill()
	p.ticket.leave(p.spent.VerifiedBytes, api.HasCode(err, api.CodeTooBroad))
	if err != nil {
		return nil, err
	}
	resp, err := p.answer()
	if err != nil {
		return nil, err
	}
	advice := j.advise(ctx, len(resp.Results) == 0 && req.Cursor == "")
	resp.Hint, resp.Suggestion = advice.Hint, advice.Suggestion
	resp.Stats = api.Stats{TookMS: float64(time.Since(began).Microseconds()) / 1000}
	return resp, nil
}

// fill gathers hits and their lines. A shard that dies between the two takes its
// hits with it, and others are found in their place.
func (p *page) fill() error {
	if err := p.probe(); err != nil {
		return err
	}
	for {
		for rounds := 0; !p.done && len(p.hits) <= p.limit; rounds++ {
			if rounds > 0 && time.Now().After(p.deadline) {
				p.done, p.gaps.outOfBudget = true, true
			} else if err := p.round(); err != nil {
				return err
			}
		}
		if lost, err := p.fetch(); err != nil || !lost {
			return err
		}
	}
}

// within returns a context for a round that may take a share of the time left.
func (p *page) within(share float64) (context.Context, context.CancelFunc, time.Duration) {
	allowed := time.Duration(float64(time.Until(p.deadline)) * share)
	ctx, cancel := context.WithTimeout(p.ctx, max(allowed, leastRound))
	return ctx, cancel, allowed
}

// ask sends one round of the search, in a share of the time left.
func (p *page) ask(req *wire.SearchRequest, share float64) (*wire.SearchResponse, error) {
	ctx, cancel, allowed := p.within(share)
	defer cancel()
	req.View, req.After, req.Detail = p.begin.View, p.after, p.detail
	if ms := uint32(max(1, allowed.Milliseconds()*4/5)); req.BudgetMs == 0 || ms < req.BudgetMs {
		req.BudgetMs = ms
	}
	resp, err := p.Shards.Search(ctx, req)
	if err == nil {
		err = p.ctx.Err()
	}
	p.spent.Add(resp.GetWork())
	return resp, err
}

// request asks all shards for what the page still lacks.
func (p *page) request() *wire.SearchRequest {
	req := &wire.SearchRequest{
		Shards: p.shards, Until: p.until, Limit: uint32(p.limit + 1 - len(p.hits)), BudgetUs: p.budget / bytesPerUs, CountOversized: true,
	}
	// Lines come with the hits where most of those will be on the page: from few
	// shards, or from a process that has hardly any. That saves the round to fetch them.
	if req.Inline = fewHits; len(p.shards) <= fewShards {
		req.Inline = req.Limit
	}
	return req
}

const (
	// roundShare leaves time for fetching lines and naming repositories.
	roundShare = 0.85
	// Of 500 processes, none is likely to have over fewHits when a page holds all that there are.
	fewHits = 2
)

func (p *page) round() error {
	resp, err := p.ask(p.request(), roundShare)
	if err != nil {
		return err
	}
	if resp.OutOfBudget && p.owedMore() {
		p.budget *= 8
		return nil
	}
	p.take(resp)
	return nil
}

// take adds the answer to request.
func (p *page) take(resp *wire.SearchResponse) {
	p.lose(unheard(p.shards, resp.Answered))
	p.hits = append(p.hits, resp.Hits...)
	p.gaps.oversized = max(p.gaps.oversized, countOversized(resp))
	p.gaps.obstacles |= query.Obstacles(resp.Obstacles)
	p.gaps.outOfBudget = p.gaps.outOfBudget || resp.OutOfBudget
	if p.after = resp.Covered; len(p.after) == 0 {
		p.after = p.until
	}
	p.until, p.done = nil, len(p.after) == 0
}

func countOversized(resp *wire.SearchResponse) (n int) {
	for _, count := range resp.Oversized {
		n += int(count)
	}
	return n
}

// fetch gets the lines of the page's hits, and reports whether it lost any hit.
func (p *page) fetch() (lost bool, err error) {
	req := &wire.FetchRequest{View: p.begin.View, Detail: p.detail}
	lacking := map[string]*wire.Hit{}
	var asked []uint32
	for _, hit := range p.hits[:min(len(p.hits), p.limit)] {
		if hit.File == nil {
			want := p.want(hit.Key[1:])
			req.Wants, asked, lacking[string(want.Blob)] = append(req.Wants, want), append(asked, want.Shard), hit
		}
	}
	if len(asked) == 0 {
		return false, nil
	}
	ctx, cancel, _ := p.within(roundShare)
	defer cancel()
	resp, err := p.Shards.Fetch(ctx, req)
	if err != nil {
		return false, err
	}
	for _, file := range resp.Files {
		lacking[string(file.Blob)].File = file
	}
	// A shard that answers without a file that its twin found has not answered.
	failed := unheard(asked, resp.Answered)
	for _, want := range req.Wants {
		if lacking[string(want.Blob)].File == nil {
			failed.Add(want.Shard)
		}
	}
	p.lose(failed)
	p.hits = slices.DeleteFunc(p.hits, func(hit *wire.Hit) bool { return hit.File == nil && failed.Contains(p.want(hit.Key[1:]).Shard) })
	return !failed.IsEmpty(), p.ctx.Err()
}
