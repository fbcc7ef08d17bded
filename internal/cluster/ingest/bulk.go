package ingest

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// A body of over littleBody is bulk. So is a compressed one that may hold as much.
	littleBody, usualCompression = freeChunk, 4
	// bulkPoll is how often the first in line asks the catalog for the rate. When all of an import waits here, nothing else
	// brings news, and many cores index a backlog of the least size in a tenth of a second.
	bulkPoll = 25 * time.Millisecond
)

// bulkLine holds back the pushes that would make the shards' backlog grow without bound.
//
// The line for turns never stops, since it doesn't know what a push holds. So bulk waits here a second time, for a
// rate that has no floor. Tokens and owners take turns again, and only the first in line costs any work.
type bulkLine struct {
	// The holder of line is the next to go on.
	line   *pool
	starts *rate.Limiter
}

func newBulkLine() *bulkLine { return &bulkLine{newPool(1), rate.NewLimiter(firstRate, firstRate)} }

// follow takes the catalog's rate. A second's worth may go on at once.
func (b *bulkLine) follow(state *wire.GetRepoResponse, isFlooded bool) {
	if state.BulkRate == nil {
		return
	}
	limit := *state.BulkRate
	if isFlooded && state.OwnerHasMuch {
		limit = min(limit, state.FloodRate)
	}
	// The time until the next start stays finite.
	const nearlyZero = 1e-6
	b.starts.SetLimit(rate.Limit(max(nearlyZero, limit)))
	b.starts.SetBurst(max(1, int(limit)))
}

// bulkLineOf returns the line of a repository's pushes. Owners with much pending have their own, since their rate is lower.
func (b *budget) bulkLineOf(state *wire.GetRepoResponse) *bulkLine {
	if state.OwnerHasMuch {
		return b.importers
	}
	return b.bulk
}

// isBulk is called once the start of the body has been read.
func (p *push) isBulk() bool {
	if p.repeat || p.before.BulkRate == nil {
		return false
	}
	size := p.body.size
	if p.body.encoding != "" && p.body.encoding != "identity" {
		size *= usualCompression
	}
	return p.before.OwnerHasMuch || size > littleBody
}

// awaitBacklog waits until the shards have room for a push, if it is bulk. It gives up its turn if it must wait.
func (p *push) awaitBacklog(ctx context.Context) error {
	if !p.isBulk() {
		return nil
	}
	budget := p.in.budget
	bulk := budget.bulkLineOf(p.before)
	ctx, cancel := context.WithTimeout(ctx, limits.PushQueueTime)
	defer cancel()
	defer time.AfterFunc(time.Millisecond, p.turn.end).Stop()
	first := bulk.line.claim(p.memory.party)
	defer first.end()
	if !first.take(ctx, 1) {
		return budget.places.refusal()
	}
	if !holdLine(ctx, forBacklog, func(ctx context.Context) error { return p.awaitStart(ctx, bulk) }) {
		return budget.places.refusal()
	}
	return nil
}

// awaitStart is the wait of the first in line.
func (p *push) awaitStart(ctx context.Context, bulk *bulkLine) error {
	budget := p.in.budget
	for asked := time.Now(); !bulk.starts.Allow(); {
		untilNext := time.Duration((1 - bulk.starts.Tokens()) / float64(bulk.starts.Limit()) * float64(time.Second))
		if !wait.Sleep(ctx, min(max(untilNext, time.Millisecond), bulkPoll)) {
			return ctx.Err()
		}
		if time.Since(asked) < bulkPoll {
			continue
		}
		// This read tells only the rate. The push is still resolved against its first.
		if state, err := p.in.getRepo(ctx, p.header.Repo); err == nil {
			budget.followRate(state)
			bulk.follow(state, budget.isFlooded()) // The owner may belong in the other line by now.
		}
		asked = time.Now()
	}
	return nil
}
