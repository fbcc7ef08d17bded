package searcher

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/wire"
)

// An export is refused only if a short trial and then a long one both say so. The short one is mostly spent on starting.
var exportTrials = []time.Duration{cost.Allowance, 500 * time.Millisecond}

// writtenByteWork is for encoding a byte of an export as JSON, and sending it.
const writtenByteWork = 4 * cost.TextByte

// trialHits ends a trial. An export that finds so many at once is worth beginning, however long it is.
const trialHits = 100

// takeTurn waits in the gateway's queue for one round trip. No turn is held while the client reads.
func (e *export) takeTurn(ctx context.Context, expected time.Duration) (*admit.Ticket, error) {
	return e.Queue.Enter(ctx, e.Queue.Caller(e.caller), admit.Need{Work: expected, Background: true})
}

// payToWrite takes a turn for each piece's worth of bytes. A shard sends a file's lines once, but they are written for each of its locations.
func (e *export) payToWrite(ctx context.Context, bytes int) error {
	const otherFields = 150
	e.unpaid += bytes + otherFields
	if e.unpaid < pieceBytes {
		return nil
	}
	work := time.Duration(e.unpaid) * writtenByteWork
	ticket, err := e.takeTurn(ctx, work)
	if err != nil {
		return err
	}
	defer ticket.Leave()
	ticket.Settle(work)
	e.unpaid = 0
	return nil
}

// search sends a round in its turn, and charges the caller for it.
func (e *export) search(ctx context.Context, expected time.Duration, req *wire.SearchRequest) (*wire.SearchResponse, error) {
	ticket, err := e.takeTurn(ctx, expected)
	if err != nil {
		return nil, err
	}
	defer ticket.Leave()
	round, cancel := context.WithTimeout(ctx, 2*time.Duration(req.BudgetMs)*time.Millisecond+exportSlack)
	defer cancel()
	resp, err := e.Shards.Search(round, req)
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	e.report(resp)
	ticket.Settle(cost.Request + cost.Lookups(len(req.View.Query), len(req.Shards)) + cost.Charged(resp.Work))
	return resp, nil
}

// checkAffordable refuses an export that the caller's share couldn't finish within an export's greatest age.
func (e *export) checkAffordable(ctx context.Context) error {
	if looksUpLiteral(e.query) || len(e.shards) == 0 {
		return nil
	}
	var takes time.Duration
	for _, trial := range exportTrials {
		resp, err := e.search(ctx, trial, &wire.SearchRequest{
			View: e.begin.View, Shards: e.sample(), Unranked: true, Limit: trialHits,
			BudgetUs: uint64(trial.Microseconds()), BudgetMs: uint32(exportRound.Milliseconds()),
		})
		if err != nil {
			return err
		}
		progress := cost.Progress{
			Spent: cost.Charged(resp.Work), Remaining: time.Duration(resp.Work.GetRemainingUs()) * time.Microsecond,
			Asked: len(resp.Answered), Shards: len(e.shards),
		}
		takes = time.Duration(float64(progress.ToEnd()) / cost.Limit(e.Queue.Cores(), len(e.shards), time.Second).Seconds())
		if takes <= limits.ExportAge {
			return nil
		}
	}
	hint := fmt.Sprintf("The export would take about %v, and may take %v. %s", roughly(takes), limits.ExportAge, narrowing)
	return api.Errorf(api.CodeTooBroad, hint, "the index rules out too few files for this query to be exported in time")
}
