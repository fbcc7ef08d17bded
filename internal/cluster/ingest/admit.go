package ingest

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/limits"
	"github.com/spur-search/spur/internal/wait"
	"github.com/spur-search/spur/internal/wire"
)

// A small push, which is 99 in 100, waits for nothing but its group. A large
// one first waits for shards to catch up, then reserves its memory in one step,
// so that two can never each hold what the other needs.
const (
	// memoryBudget is shared by large pushes: a dozen imports, or one of 2 M files and six more.
	memoryBudget = 576 << 20
	// A large push holds chunks and an open bundle, and for each file its place in a sorted run and in a set.
	memoryPerPush = 48 << 20
	memoryPerFile = 96
	// windowBudget is shared by the zstd decoders of bodies over freeWindow: 256 from Spur's own client, or 32 at zstd's usual most.
	windowBudget = 256 << 20
	// longLinesAtOnce bounds the lines over longLine in memory, each of which may take several times blob.MaxSize.
	longLinesAtOnce = 2
	// uploadBudget bounds the bundles being compressed and stored, by their size before compression.
	uploadBudget = 6 * bundleBytes

	// largeTree is the size from which comparing with a whole tree makes a push large, whatever its body.
	largeTree = 100_000

	// Shards index at least 10 MB/s a core, so this backlog is soon gone.
	backlogPerShard = 16 << 20
	minBacklog      = 1 << 30
	backlogPoll     = 500 * time.Millisecond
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

// admit waits until a large push may go on, and returns how it gives its memory back.
func (p *push) admit(ctx context.Context) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, limits.PushQueueTime)
	defer cancel()
	// Later reads tell only the backlog. The push is still resolved against the first.
	for state := p.before; !p.repeat && backlogged(state); {
		if !wait.Sleep(ctx, backlogPoll) {
			return nil, busy("shards have yet to index %d MiB of earlier pushes", state.PendingBytes>>20)
		}
		if now, err := p.in.getRepo(ctx, p.header.Repo); err == nil {
			state = now
		}
	}
	need := int64(min(memoryBudget, memoryPerPush+p.header.Files*memoryPerFile+p.old.memory()))
	if err := acquire(ctx, p.in.memory, need, "large pushes"); err != nil {
		return nil, err
	}
	return func() { p.in.memory.Release(need) }, nil
}

func backlogged(state *wire.GetRepoResponse) bool {
	return state.PendingBytes > max(minBacklog, uint64(state.Cluster.GetShards())*backlogPerShard)
}
