package searcher

import (
	"errors"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// A process sends the lines of this many of its best hits at once. Few have more on the page, so that saves most fetches.
const fewHits = 2

// lateRounds may begin after the time is up, so that a cheap search is whole however short its timeout: a sample,
// all shards, those again past a cut-off, and one to replace what a lost shard had found. Fetching lines gets as many.
const lateRounds = 4

// findHits asks the shards until the page's hits are known, or the time is up.
func (p *page) findHits() error {
	todo := p.unfinished()
	for len(todo) > 0 {
		if p.late() {
			p.gaps.outOfBudget = true
			return nil
		}
		found, err := p.round(inHits, p.nextRequest(todo))
		if errors.Is(err, admit.ErrOverloaded) && p.out.Size() > 0 {
			p.gaps.outOfBudget = true // The answer has begun, so it is too late to refuse.
			return nil
		}
		if err != nil {
			return err
		}
		todo = p.unfinished()
		if !slices.ContainsFunc(todo, isStopped) {
			continue
		}
		cutShort, err := p.admitNextRound(p.progress(found), len(todo))
		if err != nil {
			return err
		}
		if cutShort {
			p.gaps.outOfBudget = true
			return nil
		}
		todo = p.unfinished() // A survey may have finished some.
	}
	return nil
}

// late reports whether the search must stop for lack of time. One within its allowance may first use its lateRounds.
func (p *page) late() bool {
	return p.timeToWork() <= 0 && (p.pastAllowance || p.overtime >= lateRounds)
}

// nextRequest gives the frontier's request its budget, and asks for the lines that are likely to be shown.
func (p *page) nextRequest(todo []*shardScan) *wire.SearchRequest {
	req := p.request(todo)
	req.Detail = p.detail
	req.CountOversized = true
	req.Inline = fewHits
	req.InlineBytes = uint32(max(1, pieceBytes-p.heldBytes()))
	if p.pastAllowance {
		req.FurtherUs = uint64(p.shardBudget.Microseconds()) + 1
		req.BudgetMs = budgetMS(p.timeToWork())
		return req
	}
	req.BudgetUs = uint64(cost.Allowance.Microseconds())
	req.Brief = p.timeout >= defaultTimeout // With less, there may be no time for a second round.
	if len(p.shards) <= fewShards {
		req.Inline = req.Limit - uint32(p.spare) // Most of their hits will be on the page.
	}
	return req
}

// round sends a request, and takes in its answer.
func (p *page) round(in stage, req *wire.SearchRequest) (*fanout.Found, error) {
	if p.timeToWork() <= 0 {
		p.overtime++
	}
	found, missing, err := p.scan(p.driver, in, req)
	if found.Slowest.Took >= p.slowest.Took {
		p.slowest = found.Slowest
	}
	someLate := errors.Is(err, errLate)
	if err != nil && !someLate {
		return nil, err
	}
	p.noteShardSize(found)
	p.take(req, found.Scans)
	p.loseShards(missing)
	if someLate {
		if p.asked() == 0 {
			return nil, err
		}
		p.gaps.outOfBudget = true
		p.giveUp(unheard(req.Shards, found.Answered))
	}
	p.gaps.oversized = p.oversized()
	for _, scan := range found.Scans {
		p.gaps.obstacles |= query.Obstacles(scan.Obstacles)
	}
	return found, nil
}

// loseShards counts shards as missing, and ends their scans.
func (p *page) loseShards(missing *roaring.Bitmap) {
	p.lose(missing)
	p.giveUp(missing)
}
