package searcher

import (
	"context"
	"fmt"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/wire"
)

// An export is refused only if a short trial and then a long one both say so. The short one is mostly spent
// on starting, and can be several times off either way. So it admits only an export that it puts far within the limit.
var exportTrials = []struct{ work, admits time.Duration }{{cost.Allowance, limits.ExportAge / 8}, {500 * time.Millisecond, limits.ExportAge}}

// writtenByteWork is for encoding a byte of an export as JSON, and sending it.
const writtenByteWork = 4 * cost.TextByte

// trialHits ends a trial. An export that finds so many at once is worth beginning, however long it is.
const trialHits = 100

// takeTurn waits in the gateway's queue for one step, which then has timeout to finish. No turn is held while the client reads.
func (e *export) takeTurn(ctx context.Context, expected, timeout time.Duration) (*driver, error) {
	const endless = 2 * limits.ExportAge // Only the export's own deadline ends the wait.
	turn := e.newDriver(ctx, endless)
	err := turn.enter(e.caller, admit.Need{Work: expected, Background: true})
	turn.renew(timeout)
	return turn, err
}

// payToWrite charges the caller for writing, with a turn in the queue for each piece's
// worth of bytes. A shard sends a file's lines once, but they are written for each of its locations.
func (e *export) payToWrite(ctx context.Context, bytes int) error {
	const otherFields = 150
	e.unpaid += bytes + otherFields
	if e.unpaid < pieceBytes {
		return nil
	}
	work := time.Duration(e.unpaid) * writtenByteWork
	turn, err := e.takeTurn(ctx, work, 0)
	if err != nil {
		return err
	}
	turn.charged = work
	e.unpaid = 0
	turn.leave()
	return nil
}

// search sends a round in its turn. It returns the shards' answers as one, and those that are missing.
func (e *export) search(ctx context.Context, expected time.Duration, req *wire.SearchRequest) (*wire.SearchResponse, *roaring.Bitmap, error) {
	turn, err := e.takeTurn(ctx, expected, 2*time.Duration(req.BudgetMs)*time.Millisecond+exportSlack)
	if err != nil {
		return nil, nil, err
	}
	defer turn.leave()
	turn.charged = cost.Request
	found, missing, err := e.scan(turn, inHits, req)
	return joinScans(found), missing, err
}

// checkAffordable refuses an export that the caller's share couldn't finish within an export's greatest age.
func (e *export) checkAffordable(ctx context.Context) error {
	if looksUpLiteral(e.query) || len(e.shards) == 0 {
		return nil
	}
	var takes, least time.Duration
	for _, trial := range exportTrials {
		sample := e.sample()
		resp, _, err := e.search(ctx, trial.work, &wire.SearchRequest{
			Shards: sample, Unranked: true, Limit: trialHits,
			BudgetUs: uint64(trial.work.Microseconds()), BudgetMs: uint32(exportRound.Milliseconds()),
		})
		if err != nil {
			return err
		}
		progress := cost.Progress{
			Spent: cost.Charged(resp.Work), Remaining: microseconds(resp.Work.GetRemainingUs()),
			Doubtful: microseconds(resp.Work.GetDoubtfulUs()), Asked: len(sample), Shards: len(e.shards),
		}
		sharePerSecond := cost.Limit(e.Queue.Cores(), len(e.shards), time.Second)
		takes = time.Duration(float64(progress.ToEnd()) / sharePerSecond.Seconds())
		least = time.Duration(float64(progress.LeastToEnd()) / sharePerSecond.Seconds())
		if takes <= trial.admits {
			return nil
		}
	}
	if least <= limits.ExportAge {
		return nil
	}
	hint := fmt.Sprintf("The export would take about %v, and may take %v. %s", roughly(takes), limits.ExportAge, narrowing)
	return api.Errorf(api.CodeTooBroad, hint, "the index rules out too few files for this query to be exported in time")
}
