package searcher

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// Of 500 processes, none is likely to have over fewHits when a page holds all that there are.
	fewHits = 2
	// overloadedAt is the goroutines waiting for each thread from which more requests only make all slower.
	overloadedAt = 2
)

// shardScan is how far one shard has been searched. The next round goes on from there, so no work is lost.
type shardScan struct {
	shard uint32
	// The page has every hit of the shard up to after, or if done, all that it has.
	after       []byte
	asked, done bool
	oversized   int
}

// findHits asks the shards until the page's hits are known, or the time is up.
func (p *page) findHits() error {
	for todo := p.unfinished(); len(todo) > 0; todo = p.unfinished() {
		if p.late() {
			p.gaps.outOfBudget = true
			return nil
		}
		resp, err := p.round(todo, p.request(todo))
		if err != nil {
			return err
		}
		p.until = nil
		if left := len(p.unfinished()); len(resp.Stopped) > 0 && left > 0 {
			if err := p.goOn(p.progress(resp), left); err != nil {
				return err
			}
		}
	}
	return nil
}

// late reports whether the search must stop for lack of time. One within its allowance never does.
func (p *page) late() bool {
	return p.further > 0 && time.Until(p.deadline) < p.timeout/8
}

// lastKey returns the key of the page's last hit so far, or nil if no hit is known to lie beyond the page.
func (p *page) lastKey() []byte {
	if len(p.hits) <= p.limit {
		return nil
	}
	return p.hits[p.limit-1].Key
}

// unfinished returns the scans that may still find a hit for this page.
func (p *page) unfinished() (todo []*shardScan) {
	last := p.lastKey()
	for i := range p.scans {
		s := &p.scans[i]
		if !s.done && (last == nil || bytes.Compare(s.after, last) < 0) && !p.gaps.missing.Contains(s.shard) {
			todo = append(todo, s)
		}
	}
	return todo
}

// request asks some shards for what the page still lacks.
func (p *page) request(todo []*shardScan) *wire.SearchRequest {
	req := &wire.SearchRequest{View: p.begin.View, Detail: p.detail, Until: p.until, CountOversized: true}
	req.After = slices.MinFunc(todo, func(a, b *shardScan) int { return bytes.Compare(a.after, b.after) }).after
	req.Shards, req.Resume = make([]uint32, len(todo)), map[uint32][]byte{}
	for i, s := range todo {
		req.Shards[i] = s.shard
		if !bytes.Equal(s.after, req.After) {
			req.Resume[s.shard] = s.after
		}
	}
	if last := p.lastKey(); last != nil {
		req.Until = last
	}
	known := 0
	for known < min(len(p.hits), p.limit) && bytes.Compare(p.hits[known].Key, req.After) <= 0 {
		known++
	}
	req.Limit = uint32(p.limit + 1 - known)

	if p.further > 0 {
		req.FurtherUs = uint64(p.further.Microseconds()) + 1
	} else {
		req.BudgetUs = uint64(cost.Allowance.Microseconds())
	}
	// Lines come with the hits where most of those will be on the page: from few
	// shards, or from a process that has hardly any. That saves the round to fetch them.
	req.Inline, req.InlineBytes = fewHits, uint32(max(1, pieceBytes-p.heldBytes()))
	if len(p.shards) <= fewShards && p.further == 0 {
		req.Inline = req.Limit
	}
	return req
}

// round sends a request, and takes in its answer.
func (p *page) round(todo []*shardScan, req *wire.SearchRequest) (*wire.SearchResponse, error) {
	ctx, cancel, allowed := p.nextRound()
	defer cancel()
	req.BudgetMs = uint32(max(1, allowed.Milliseconds()))
	began := time.Now()
	resp, err := p.Shards.Search(ctx, req)
	if err := cmp.Or(err, p.ctx.Err()); err != nil {
		return nil, err
	}
	p.work.Add(resp.Work)
	p.load.Add(resp.Load)
	p.report(resp)
	silent := unheard(req.Shards, resp.Answered)
	if p.tooBusy(silent, began, allowed) && p.out.Size() == 0 {
		return nil, admit.ErrOverloaded
	}
	p.lose(silent)
	p.gaps.obstacles |= query.Obstacles(resp.Obstacles)

	p.hits = append(p.hits, resp.Hits...)
	slices.SortStableFunc(p.hits, func(a, b *wire.Hit) int { return bytes.Compare(a.Key, b.Key) })
	p.hits = slices.CompactFunc(p.hits, func(a, b *wire.Hit) bool { return bytes.Equal(a.Key, b.Key) })
	for _, s := range todo {
		s.advance(req, resp)
		if count := int(resp.Oversized[s.shard]); count > s.oversized {
			p.gaps.oversized += count - s.oversized
			s.oversized = count
		}
	}
	return resp, nil
}

// tooBusy reports whether shards were waited for to the end of a round during overload. Those are busy, and not missing.
func (j *job) tooBusy(silent *roaring.Bitmap, began time.Time, allowed time.Duration) bool {
	return !silent.IsEmpty() && time.Since(began) >= allowed && j.Queue.Overloaded()
}

func (s *shardScan) advance(req *wire.SearchRequest, resp *wire.SearchResponse) {
	reached := req.Until
	if key, stopped := resp.Stopped[s.shard]; stopped {
		reached = key
	} else if len(resp.Covered) > 0 {
		reached = resp.Covered
	}
	s.asked, s.done = true, len(reached) == 0
	if bytes.Compare(reached, s.after) > 0 {
		s.after = reached
	}
}

// report tells the gateway's queue what the shards said of their cores. The gateway's own threads count too.
func (j *job) report(resp *wire.SearchResponse) {
	load, cluster := resp.Load, j.begin.Cluster
	if load.GetCores() == 0 || len(resp.Answered) == 0 {
		return
	}
	cores := load.Cores / float64(len(resp.Answered)) * float64(cluster.Shards*cluster.Replicas)
	queued := max(load.Queued/float64(load.Processes), sched.Queued())
	j.Queue.Report(cores, queued >= overloadedAt)
}

func countOversized(resp *wire.SearchResponse) (n int) {
	for _, count := range resp.Oversized {
		n += int(count)
	}
	return n
}
