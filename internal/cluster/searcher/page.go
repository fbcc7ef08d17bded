package searcher

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// A search is admitted with this much for each file and line of its page, which is what a usual one takes.
	workPerFile   = 30 * time.Microsecond
	memoryPerLine = 256
)

// page gathers the first hits after a cursor.
type page struct {
	*job
	*driver
	frontier
	delivery
	source string
	detail *wire.Detail
	// pastAllowance says that the search has needed more work than every search gets at once.
	// Only then does shardBudget count, which is each shard's budget for the next round.
	pastAllowance bool
	shardBudget   time.Duration
	// overtime counts the rounds for hits that began after the time was up.
	overtime int
	judgement
	// passedReadable says that an earlier page may have passed matches which the caller couldn't read then, and can now.
	passedReadable bool
	// isCheap is as in largerAnswer.
	isCheap bool
	// slowest is the call for hits that took longest.
	slowest fanout.Wait
}

// Search answers a request whose defaults are filled in. It writes the results to out, and returns the rest of the page.
func (s *Searcher) Search(ctx context.Context, who *wire.Credentials, req *api.SearchRequest, out PageOutput) (*api.SearchResponse, error) {
	return s.searchFor(ctx, who, req, out, nil)
}

// largerAnswer is what a page shares with an answer that is made of several.
type largerAnswer struct {
	// among, unless nil, has every blob that can match. Only their shards are asked.
	among []blob.ID
	// sampleSize, unless it is zero, is how many of the shards are asked at most. They are a fair sample.
	sampleSize int
	// isCheap says that the query is the gateway's own, and needs no sample to tell its cost.
	isCheap bool
	// missing gets the shards that the page lacks.
	missing *roaring.Bitmap
	names   *fixedNames
}

// searchFor is Search for a part of a larger answer, unless that is nil.
func (s *Searcher) searchFor(ctx context.Context, who *wire.Credentials, req *api.SearchRequest, out PageOutput, whole *largerAnswer) (*api.SearchResponse, error) {
	began := time.Now()
	if ahead := begunIn(ctx); ahead != nil {
		began = ahead.asked
	}
	// The queue charges for a query by its length, so one that is too long is refused before that.
	if len(req.Query) > query.MaxLength {
		_, err := query.Parse(req.Query)
		return nil, err
	}
	cursor, err := parseCursor(req)
	if err != nil {
		return nil, err
	}
	p := &page{
		source:   req.Query,
		delivery: delivery{out: out, began: began, commits: map[string]string{}},
		detail:   &wire.Detail{MaxLines: uint32(req.MaxLines), MaxLocations: uint32(req.MaxLocations), Context: uint32(req.Context)},
	}
	p.driver = s.newDriver(ctx, time.Duration(req.TimeoutMS)*time.Millisecond)
	defer p.leave()
	begin := &wire.BeginRequest{Credentials: who, Query: req.Query, Snapshot: cursor.Epoch, RankedAt: cursor.RankedAt}
	begin.FirstPageEpoch = s.firstPageEpoch(req.Query, cursor)
	begin.TakesProvisional = req.Cursor == "" && req.Snapshot == "" && !query.IsPast(req.Query)
	if whole != nil && whole.names != nil {
		begin.RepoIds = maps.Clone(whole.names.ids) // A hedged call may outlast the page.
	}
	need := needOfPage(req)
	p.memory = need.Memory
	p.job, err = s.enterAt(p.driver, req.Snapshot, begin, need)
	if p.ticket != nil {
		defer s.observe(p, who)
	}
	if err != nil {
		return nil, err
	}
	if err := p.resume(cursor); err != nil {
		return nil, err
	}
	p.work.NoteLost(cursor.LostRepos...)
	p.passedReadable, err = p.hasRegained(ctx, cursor)
	if err != nil {
		return nil, err
	}
	out.CheckEachPiece(func() error { return p.checkStillReadable(ctx, &p.unsent) }, func() { p.unsent.And(&p.inResult) })
	if p.query.IsPast {
		unpin := s.pinSnapshot(ctx, p.begin.View.ContentEpoch, pinAnswerAfter, req.Cursor != "" || req.Snapshot != "")
		defer unpin()
		resp, err := p.answerPast(req, cursor.After)
		return resp, cmp.Or(p.checkStillKept(ctx, begin), err)
	}
	if whole != nil {
		p.join(whole)
	}
	p.frontier = newFrontier(req.Limit, p.shards, cursor.After)
	p.spreadHits = newSpreadHits(p.begin, cursor.SpreadShown)
	p.giveUp(p.gaps.missing)
	if err := p.gatherConfirmed(); err != nil {
		return nil, err
	}
	unpin := s.pinSnapshot(ctx, p.begin.View.ContentEpoch, pinAnswerAfter, req.Cursor != "" || req.Snapshot != "")
	defer unpin()
	if err := p.deliver(); err != nil {
		return nil, err
	}
	if err := p.checkStillKept(ctx, begin); err != nil {
		return nil, err
	}
	resp, err := p.answer()
	if err != nil {
		return nil, err
	}
	if whole != nil {
		whole.missing.Or(p.gaps.missing)
		return resp, nil
	}
	advice := p.advisePage(ctx, req.Cursor == "")
	resp.Hint, resp.Suggestion, resp.SuggestionSure = advice.Hint, advice.Suggestion, advice.Sure
	resp.SuggestionFallback, resp.LacksSource = advice.Fallback, p.lacksSource()
	if who.GetAdmin() {
		resp.Stats.Work = new(p.workDone())
	}
	return resp, nil
}

func (p *page) join(whole *largerAnswer) {
	p.names, p.isCheap = whole.names, whole.isCheap
	if whole.among != nil {
		p.keepHoldersOf(whole.among)
	}
	if whole.sampleSize > 0 && len(p.shards) > whole.sampleSize {
		p.shards = p.spread(p.shards, whole.sampleSize)
		slices.Sort(p.shards)
	}
}

func (j *job) keepHoldersOf(blobs []blob.ID) {
	holders := roaring.New()
	for _, id := range blobs {
		holders.Add(j.begin.Cluster.Serving().ShardOf(id))
	}
	j.shards = slices.DeleteFunc(slices.Clone(j.shards), func(shard uint32) bool { return !holders.Contains(shard) })
}

// needOfPage returns what a search reserves in the queue for its first step.
func needOfPage(req *api.SearchRequest) admit.Need {
	lines := req.Limit * (req.MaxLocations + req.MaxLines*(1+2*req.Context))
	work := cost.Request + cost.Lookups(len(req.Query), 0) + time.Duration(req.Limit)*workPerFile
	return admit.Need{Work: work, Memory: min(pageMemory, int64(lines)*memoryPerLine)}
}

// gather finds the page's hits, or refuses its query.
func (p *page) gather() error {
	if err := p.beginOnSample(); err != nil {
		return err
	}
	err := p.refuseIfHopeless(p.findHits())
	if err == nil && p.gaps.outOfBudget && len(p.hits) == 0 && p.Queue.IsOverloaded() {
		return admit.ErrOverloaded // It is the cluster that had no time, so the caller should try again and not narrow the query.
	}
	return err
}
