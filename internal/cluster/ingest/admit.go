package ingest

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/panics"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

// This file says what a push takes of the budget's memory. 99 in 100 are small.
const (
	// A large push holds chunks and a bundle, and for each file its place in a sorted run and in a set.
	memoryPerPush = 64 << 20
	memoryPerFile = 96
	// sparePathMemory of those is for paths that pack badly. A push whose paths outgrow it asks for more.
	sparePathMemory = 16 << 20
	// While its client is slow, it keeps the chunk that is arriving and the buffers of its run.
	memoryWhileSlow = 3 * chunkBytes
	// A small push's place covers freeWork for the stored tree and its operations.
	// A short body may remove every file of a tree, or make its runs merge.
	freeWork = 128 << 10
	// memoryPerOp is what an operation with an ordinary path takes in an open bundle.
	memoryPerOp = 256 + limits.OrdinaryPathBytes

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
	minBacklog      = limits.LeastBacklogBytes
	backlogPoll     = 500 * time.Millisecond
)

// admit waits until the push has its memory, opens p.lines, and returns the first chunk. Whatever it returns, the push must call release.
func (p *push) admit(ctx context.Context) (*chunk, error) {
	if err := p.body.readAhead(); err != nil {
		return nil, unreadable(err)
	}
	if err := p.awaitBacklog(ctx); err != nil {
		return nil, err
	}
	if p.body.isWhole() && !p.old.large() {
		first, err := p.admitSmall(ctx)
		if !errors.Is(err, errLarge) {
			return first, err
		}
		p.release() // It begins again, so that it holds nothing of the small ones' while it waits.
	}
	p.turn.end()
	return p.admitLarge(ctx)
}

func (p *push) release() {
	if p.lines != nil {
		p.lines.close()
	}
	p.memory.end()
}

func (p *push) admitSmall(ctx context.Context) (*chunk, error) {
	p.turn.keep()
	defer p.turn.renew()
	// One that is sure to need the memory waits for it before it has any buffer.
	charged := p.body.size > freeChunk
	if charged {
		if err := reserve(ctx, p.memory, chunkMemory, "pushes"); err != nil {
			return nil, err
		}
	}
	if err := p.openLines(ctx); err != nil {
		return nil, err
	}
	p.lines.charged = charged
	only, err := p.lines.next()
	if err != nil {
		return nil, err
	}
	p.body.close() // The chunk has all of it.
	stored := p.in.cfg.Trees.Open(p.last.GetTree())
	need := p.header.Files*memoryPerOp + stored.ApplyMemory(p.header.Files)
	if p.old.sweep {
		need += stored.ScanMemory() + p.old.memory()
	}
	if p.header.Full {
		need += p.old.tree.Entries()*memoryPerOp + int(p.last.GetOverlength())
	}
	if need <= freeWork {
		return only, nil
	}
	// It stores what it has gathered as a large push does, so it never takes more than one.
	return only, reserve(ctx, p.memory, min(need, memoryPerPush), "pushes")
}

func (p *push) admitLarge(ctx context.Context) (*chunk, error) {
	p.out.large, p.memory = true, p.in.budget.large.claim(p.memory.party)
	waiting, cancel := context.WithTimeout(ctx, limits.PushQueueTime)
	defer cancel()
	// Later reads tell only the backlog. The push is still resolved against the first.
	for state := p.before; !p.repeat && backlogged(state); {
		if !wait.Sleep(waiting, backlogPoll) {
			return nil, busy("shards have yet to index %d MiB of earlier pushes", state.PendingBytes>>20)
		}
		if now, err := p.in.getRepo(waiting, p.header.Repo); err == nil {
			state = now
		}
	}
	if err := p.holdAll(waiting); err != nil {
		return nil, err
	}
	if err := p.openLines(ctx); err != nil {
		return nil, err
	}
	return p.nextChunk(ctx, func() error { return nil })
}

// backlogged gives an owner with little pending twice the room, so that another's import keeps none of its pushes out.
func backlogged(state *wire.GetRepoResponse) bool {
	const littleShare = 16
	bound := max(minBacklog, uint64(state.Cluster.Serving().Len())*backlogPerShard)
	if state.PendingBytes-state.OthersPendingBytes < bound/littleShare {
		bound *= 2
	}
	return state.PendingBytes > bound
}

// openLines reads the body from its start, and passes over the header.
func (p *push) openLines(ctx context.Context) (err error) {
	p.lines, err = p.in.openBody(ctx, p.memory, p.body.fromStart(), p.body.encoding)
	if err != nil {
		return err
	}
	p.lines.large = p.out.large
	_, err = p.lines.header()
	return err
}

// holdAll waits for all the memory that a large push needs to work. One that has begun has more to lose than a new one, so it waits longer.
func (p *push) holdAll(ctx context.Context) error {
	need := memoryPerPush + p.header.Files*memoryPerFile + p.pathMemory + p.old.memory()
	if need <= p.working {
		return nil
	}
	if err := reserveWithin(ctx, limits.StallTime, p.memory, need-p.working, "large pushes"); err != nil {
		return err
	}
	p.working = need
	return nil
}

// holdOnly gives back all of that memory but so many bytes.
func (p *push) holdOnly(bytes int) {
	if bytes < p.working {
		p.memory.give(int64(p.working - bytes))
		p.working = bytes
	}
}

// chargePaths waits for more memory if the push's paths have outgrown what it has for them.
func (p *push) chargePaths(ctx context.Context) error {
	size := p.changes.Size()
	if size <= sparePathMemory+p.header.Files*memoryPerFile+p.pathMemory {
		return nil
	}
	p.pathMemory = min(2*size, limits.PushPathBytes)
	return p.holdAll(ctx)
}

// nextChunk reads on in a large push. If the client is slow, it calls finishParsing,
// and gives back the memory that the push isn't using until the chunk has come.
func (p *push) nextChunk(ctx context.Context, finishParsing func() error) (*chunk, error) {
	filesSeen := p.lines.seen
	var c *chunk
	var unread error
	arrived := make(chan struct{})
	go func() {
		defer close(arrived)
		unread = panics.Catch(func() (err error) {
			c, err = p.lines.next()
			return err
		})
	}()
	select {
	case <-arrived:
		return c, unread
	case <-time.After(slowAfter):
	}

	err := finishParsing()
	if err == nil && p.out.fillsSlowly() {
		err = p.out.upload()
	}
	p.holdOnly(memoryWhileSlow + max(filesSeen*memoryPerFile, p.changes.Size()) + p.old.memory() + p.out.open.size())
	<-arrived
	if unread != nil {
		return nil, cmp.Or(err, unread)
	}
	if err == nil {
		err = p.holdAll(ctx)
	}
	if err != nil {
		c.release()
		return nil, err
	}
	return c, nil
}
