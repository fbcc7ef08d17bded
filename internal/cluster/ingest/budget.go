package ingest

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// arrivingMemory keeps the starts of bodies off the disk, unless forty of the largest wait at once. An import's turns take a third of it.
	arrivingMemory = 48 << 20
	// smallMemory is for sixty of the largest small pushes, which is twice what the groups being stored hold. A usual one needs none of it.
	// With arrivingMemory, the gateway's caches and its garbage, it must stay well under 1 GB.
	smallMemory = 128 << 20
	// largeMemory is for ten imports, or one of 2 M files and six more.
	largeMemory = 640 << 20
	// guestMemory is for other gateways' parts: ten seconds of a packer's.
	guestMemory = 10 * packerBytes
	// spoolBytes is for the long lines on disk.
	spoolBytes = 1536 << 20
	// turnsPerCore keep a core busy though each push first waits some milliseconds for the catalog. A
	// person's push waits for no more than these, which are parsed in about 10 ms.
	turnsPerCore = 32
	// mostTurns let thousands of pushes a second begin. With more, a flood waits in memory with its bodies read, and not in line.
	mostTurns = 128
	// longestTurn ends the turn of a push that waits for its client or the store.
	longestTurn = 100 * time.Millisecond
	// A chunk of a large push is as much work as pushesPerChunk usual ones.
	pushesPerChunk = 4
	// leastRate pushes a second begin whatever the shards' backlog, though bulk then waits again. So a person's push waits little behind an import,
	// and the gateway soon hears of a higher rate. It goes by firstRate until it has heard any.
	leastRate, firstRate = 10, 1000
	// A line that the shards have held up is a flood's if it hasn't gone floodAfter later.
	floodAfter = time.Second
)

// budget is all that the pushes of one gateway share. A push passes through it in this order.
//
//  1. It takes a place, or is refused at once. A place stands for a connection and the little memory that a usual push needs.
//  2. Only its header is read. It then waits in line, where tokens take turns, and a token's owners do. So an import delays only itself,
//     and what waits costs no work. A few pushes for each core have a turn at once, from there until they are parsed.
//     They begin no faster than the catalog says that shards can index them, nor than the searches' queue allows.
//  3. Its first megabyte arrives as it was sent, in spare memory or else on disk. So a slow client holds nothing that another waits for.
//     If it is bulk, it then waits for the shards' backlog: see bulkLine.
//  4. If that was all of it, it is small. It takes its memory from a pool that never waits for a client, or for a large push.
//  5. Otherwise it waits for the pool of large pushes, holding nothing. It then streams, and gives most of its memory back whenever its client is slow.
//     A line that is too long for that memory arrives on disk first.
//
// All along, pushes work only while the process has nothing else to do: see cores. When the line is full,
// a refusal tells each client when there will be room for it, so retries come no faster than they are served.
type budget struct {
	places places
	// The holder of line is the next to have a turn.
	line                         *pool
	awaitSearches                func(context.Context) error
	starts                       *rate.Limiter
	bulk, importers              *bulkLine
	turns                        chan struct{}
	ahead                        aheadFile
	arriving, small, large, disk *pool
	// guests is for the parts that other gateways send. Those never wait for it.
	guests *pool
	cores  *cores
	// inLine counts the pushes that wait for a turn. heldSince is when the shards first held those up, or nil if they haven't since there were none.
	inLine    atomic.Int32
	heldSince atomic.Pointer[time.Time]
}

func newBudget(awaitIdle func(), awaitSearches func(context.Context) error) *budget {
	return &budget{
		places: places{byToken: map[string]int{}, byOwner: map[[2]string]int{}},
		line:   newPool(1), turns: make(chan struct{}, min(mostTurns, turnsPerCore*runtime.GOMAXPROCS(0))),
		arriving: newPool(arrivingMemory), small: newPool(smallMemory), large: newPool(largeMemory), disk: newPool(spoolBytes),
		bulk: newBulkLine(), importers: newBulkLine(), guests: newPool(guestMemory), cores: newCores(awaitIdle), awaitSearches: awaitSearches, starts: rate.NewLimiter(firstRate, firstRate),
	}
}

// turn lets a push begin. It ends by itself after longestTurn, but not while the push waits for memory or a core.
// Otherwise the whole line would come to wait for those, each push with its body read.
type turn struct {
	overdue *time.Timer
	release func()
}

func (t turn) keep() { t.overdue.Stop() }

// renew undoes keep.
func (t turn) renew() { t.overdue.Reset(longestTurn) }

// end may be called again.
func (t turn) end() {
	t.overdue.Stop()
	t.release()
}

// awaitTurn waits in line.
func (b *budget) awaitTurn(ctx context.Context, who party) (turn, error) {
	defer observe(inLine, time.Now())
	ctx, cancel := context.WithTimeout(ctx, limits.PushQueueTime)
	defer cancel()
	b.inLine.Add(1)
	defer b.leaveLine()
	first := b.line.claim(who)
	defer first.end()
	mayBegin := first.take(ctx, 1) &&
		holdLine(ctx, forShards, b.awaitShards) &&
		holdLine(ctx, forSearches, b.awaitSearches) &&
		holdLine(ctx, forCores, b.takeTurn)
	if !mayBegin {
		return turn{}, b.places.refusal()
	}
	release := sync.OnceFunc(func() { <-b.turns })
	return turn{time.AfterFunc(longestTurn, release), release}, nil
}

// awaitShards is the wait of the first in line.
func (b *budget) awaitShards(ctx context.Context) error {
	if b.starts.Tokens() < 1 {
		b.heldSince.CompareAndSwap(nil, new(time.Now()))
	}
	return b.starts.Wait(ctx)
}

func (b *budget) isFlooded() bool {
	since := b.heldSince.Load()
	return since != nil && time.Since(*since) > floodAfter
}

func (b *budget) leaveLine() {
	if b.inLine.Add(-1) == 0 {
		b.heldSince.Store(nil)
	}
}

func (b *budget) takeTurn(ctx context.Context) error {
	select {
	case b.turns <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// awaitChunkTurn lets searches hold a large push back, as they do new ones.
func (b *budget) awaitChunkTurn(ctx context.Context) error {
	for range pushesPerChunk {
		if err := b.awaitSearches(ctx); err != nil {
			return err
		}
	}
	return nil
}

// followRate takes the catalog's rates. A second's worth may begin at once.
func (b *budget) followRate(state *wire.GetRepoResponse) {
	limit := max(leastRate, state.PushRate)
	if b.isFlooded() {
		limit = max(leastRate, state.FloodRate)
	}
	b.starts.SetLimit(rate.Limit(limit))
	b.starts.SetBurst(int(limit))
	b.bulkLineOf(state).follow(state, b.isFlooded())
}

// reserve waits, for as long as a push may, for more of a pool that other things of this kind are using.
func reserve(ctx context.Context, c *claim, amount int, kind string) error {
	return reserveWithin(ctx, limits.PushQueueTime, c, amount, kind)
}

func reserveWithin(ctx context.Context, patience time.Duration, c *claim, amount int, kind string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if !c.take(ctx, int64(amount)) {
		return busy("this gateway is busy with other %s", kind)
	}
	return nil
}

func busy(format string, args ...any) *api.Error {
	return api.Errorf(api.CodeRateLimited, "Nothing has changed. Send the push again shortly.", format, args...)
}
