package ingest

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/wire"
)

// A small push, which is 99 in 100, waits for nothing but a core, room among the small ones and its group. A large
// one first waits for shards to catch up, then reserves its memory in one step.
// While it waits for a slow client, it keeps only what that client has sent.
const (
	// memoryBudget is shared by large pushes: a dozen imports, or one of 2 M files and six more.
	memoryBudget = 576 << 20
	// A large push holds chunks and an open bundle, and for each file its place in a sorted run and in a set.
	memoryPerPush = 48 << 20
	memoryPerFile = 96
	// sparePathMemory of those is for paths that pack badly. A push whose paths outgrow it asks for more.
	sparePathMemory = 16 << 20
	// While its client is slow, it keeps the chunk that is arriving and the buffers of its run.
	memoryWhileSlow = 3 * chunkBytes
	// smallWorkBudget is for small pushes that need over freeWork for the stored tree and their operations.
	// A short body may remove every file of a tree, or make its runs merge.
	smallWorkBudget, freeWork = 256 << 20, 128 << 10
	// memoryPerOp is what an operation with an ordinary path takes in an open bundle.
	memoryPerOp = 256 + limits.OrdinaryPathBytes

	// The next four are held while a client sends. So one sender may have only half of each, and loses its part to another if it stalls.
	//
	// windowBudget is for the zstd decoders of bodies over freeWindow: a sender's half is 128 from Spur's own client, or 16 at zstd's usual most.
	windowBudget = 256 << 20
	// firstChunkBudget is for the first chunk of a body, from freeChunk bytes on. One that is still arriving holds firstChunkMemory.
	firstChunkBudget, firstChunkMemory, freeChunk = 256 << 20, 3 * chunkBytes, 64 << 10
	// largeBodyBudget takes over from those two once a push is known to be large: a sender's half is 64 from Spur's own client.
	largeBodyBudget = 512 << 20
	// spoolBudget is for the long lines on disk. One line at a time may go on without it, or lines that had half arrived would block each other.
	spoolBudget = 1536 << 20

	// longLineBudget is shared by the long lines that are being parsed. Each takes its part only once all of it has arrived.
	longLineBudget = 192 << 20
	// uploadBudget is shared by large pushes' parts that are being compressed and stored: four or five usual bundles. Small pushes share another.
	uploadBudget = 7 * bundleBytes

	// slowAfter is how long a client may take over a chunk before its push gives memory back.
	slowAfter = 100 * time.Millisecond
	// It then also stores a bundle that has been filling for slowBundle, unless that would make too many small ones.
	slowBundle     = 10 * time.Second
	idleBundle     = 4 << 20
	mostEarlyParts = 1000

	// largeTree is the size from which comparing with a whole tree makes a push large, whatever its body.
	largeTree = 100_000

	// Shards index at least 10 MB/s a core, so this backlog is soon gone.
	backlogPerShard = 16 << 20
	minBacklog      = 1 << 30
	backlogPoll     = 500 * time.Millisecond

	// calmBacklog is the repositories that have a push pending when the peak's pushes take a second to index.
	// Each one beyond it delays every push by what a push is of that second, up to longestDelay.
	calmBacklog  = 500
	delayPerRepo = time.Second / calmBacklog
	longestDelay = 5 * time.Second
)

func busy(format string, args ...any) error {
	return api.Errorf(api.CodeRateLimited, "Nothing has changed. Send the push again shortly.", format, args...)
}

// acquire waits for n of a budget that other things of this kind are using.
func acquire(ctx context.Context, budget *semaphore.Weighted, n int64, kind string) error {
	ctx, cancel := context.WithTimeout(ctx, limits.PushQueueTime)
	defer cancel()
	if budget.Acquire(ctx, n) != nil {
		return busy("this gateway is busy with other %s", kind)
	}
	return nil
}

// account is a push, as the budgets that are shared between senders know it.
type account struct {
	ctx     context.Context
	sender  admit.Caller
	arrived time.Time
}

func accountOf(ctx context.Context, sender Sender) account {
	return account{ctx, admit.Caller("token " + string(sender.TokenHash)), time.Now()}
}

// move takes so many bytes of another budget in place of a ticket, which it ends.
func (a account) move(ticket *admit.Ticket, to *admit.Queue, bytes int64) (*admit.Ticket, error) {
	defer ticket.Leave()
	return a.reserveAtOnce(to, bytes, "large pushes")
}

// enter waits, for so long at most, for a part of a budget that other things of this kind are using.
func (a account) enter(budget *admit.Queue, need admit.Need, patience time.Duration, kind string) (*admit.Ticket, error) {
	ctx, cancel := context.WithTimeout(a.ctx, patience)
	defer cancel()
	ticket, err := budget.Enter(ctx, a.sender, need)
	if err != nil {
		return nil, busy("this gateway is busy with other %s", kind)
	}
	return ticket, nil
}

// reserve waits as long as a push may.
func (a account) reserve(budget *admit.Queue, bytes int64, kind string) (*admit.Ticket, error) {
	return a.enter(budget, admit.Need{Memory: bytes}, limits.PushQueueTime, kind)
}

// reserveAtOnce waits only as long as it takes to drop another sender's stalled push.
func (a account) reserveAtOnce(budget *admit.Queue, bytes int64, kind string) (*admit.Ticket, error) {
	const patience = 50 * time.Millisecond
	return a.enter(budget, admit.Need{Memory: bytes}, patience, kind)
}

// pace slows a push while shards are behind with earlier ones, so that a burst delays acknowledgements rather than
// piling up. It refuses nothing, since an acknowledgement needs no shard to be up.
// The delay counts from the push's arrival, since it may have waited for the memory of others that were delayed.
func (p *push) pace(ctx context.Context, arrived time.Time) error {
	defer observe(inBacklog, time.Now())
	excess := int(p.before.PendingRepos) - calmBacklog
	if excess > 0 && !p.repeat {
		wait.Sleep(ctx, min(longestDelay, time.Duration(excess)*delayPerRepo)-time.Since(arrived))
	}
	return ctx.Err()
}

// admitSmall waits until a small push may go on. It must then end with endSmallWork.
func (p *push) admitSmall(from account) (err error) {
	stored := p.in.cfg.Trees.Open(p.last.GetTree())
	need := p.header.Files*memoryPerOp + stored.ApplyMemory(p.header.Files)
	if p.old.sweep {
		need += stored.ScanMemory() + p.old.memory()
	}
	if p.header.Full {
		need += p.old.tree.Entries()*memoryPerOp + int(p.last.GetOverlength())
	}
	if need > freeWork {
		// It stores what it has gathered as a large push does, so it never takes more than one.
		p.smallWork, err = from.reserve(p.in.smallWork, int64(min(need, memoryPerPush)), "pushes")
	}
	return err
}

func (p *push) endSmallWork() {
	if p.smallWork != nil {
		p.smallWork.Leave()
	}
}

// admitLarge waits until a large push may go on. It must then end with holdOnly(0).
func (p *push) admitLarge(ctx context.Context, lines *lineReader) error {
	if err := lines.standAside(); err != nil {
		return err
	}
	defer lines.releaseFirst()
	p.out.large = true
	ctx, cancel := context.WithTimeout(ctx, limits.PushQueueTime)
	defer cancel()
	// Later reads tell only the backlog. The push is still resolved against the first.
	for state := p.before; !p.repeat && backlogged(state); {
		if !wait.Sleep(ctx, backlogPoll) {
			return busy("shards have yet to index %d MiB of earlier pushes", state.PendingBytes>>20)
		}
		if now, err := p.in.getRepo(ctx, p.header.Repo); err == nil {
			state = now
		}
	}
	return p.holdAll(ctx)
}

// need returns the memory that a large push needs to work.
func (p *push) need() int64 {
	return int64(memoryPerPush + p.header.Files*memoryPerFile + p.pathMemory + p.old.memory())
}

// holdAll waits, until ctx ends, for all that the push needs.
func (p *push) holdAll(ctx context.Context) error {
	if !p.in.memory.holdAll(ctx, &p.memory, p.need()) {
		return busy("this gateway is busy with other large pushes")
	}
	return nil
}

// chargePaths waits for more memory if the push's paths have outgrown what it has for them.
func (p *push) chargePaths(ctx context.Context) error {
	size := p.changes.Size()
	if size <= sparePathMemory+p.header.Files*memoryPerFile+p.pathMemory {
		return nil
	}
	p.pathMemory = min(2*size, limits.PushPathBytes)
	ctx, cancel := context.WithTimeout(ctx, limits.PushQueueTime)
	defer cancel()
	if !p.in.memory.holdMore(ctx, &p.memory, p.need()) {
		return busy("this gateway has no room for so many long paths beside other large pushes")
	}
	return nil
}

// holdOnly gives back all of the push's memory but so many bytes.
func (p *push) holdOnly(bytes int) { p.in.memory.holdOnly(&p.memory, int64(bytes)) }

// nextChunk reads on in a large push. If the client is slow, it calls finishParsing,
// and gives back the memory that the push isn't using until the chunk has come.
func (p *push) nextChunk(ctx context.Context, lines *lineReader, finishParsing func() error) (*chunk, error) {
	filesSeen := lines.seen
	var idleErr error
	idle := make(chan struct{})
	timer := time.AfterFunc(slowAfter, func() {
		defer close(idle)
		idleErr = finishParsing()
		if idleErr == nil && p.out.fillsSlowly() {
			idleErr = p.out.upload()
		}
		p.holdOnly(memoryWhileSlow + max(filesSeen*memoryPerFile, p.changes.Size()) + p.old.memory() + p.out.open.size())
	})
	c, err := lines.next()
	if timer.Stop() {
		return c, err
	}
	<-idle
	if err != nil {
		return nil, cmp.Or(idleErr, err)
	}
	// A push that has begun has more to lose than a new one, so it waits longer.
	ctx, cancel := context.WithTimeout(ctx, limits.StallTime)
	defer cancel()
	if idleErr == nil {
		idleErr = p.holdAll(ctx)
	}
	if idleErr != nil {
		c.release()
		return nil, idleErr
	}
	return c, nil
}

func backlogged(state *wire.GetRepoResponse) bool {
	return state.PendingBytes > max(minBacklog, uint64(state.Cluster.Serving().Len())*backlogPerShard)
}
