package shard

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/base/headroom"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
)

var benchGigabytes = flag.Float64("gigabytes", 10, "the text up to which BenchmarkFullReplica fills its replica")

// A replica of `spur-lab shard deep` has fewer repositories than firstAdded, and a reader list for each four.
const firstAdded, deepLists = 8 << 20, 1_000_000

// BenchmarkFullReplica takes the replica in -dir, which `spur-lab shard deep` has made, through pushes, the largest
// merges and a restart, while members search it. It changes the replica. Run it under a limit on memory.
func BenchmarkFullReplica(b *testing.B) {
	if *benchDir == "" {
		b.Skip("it needs -dir")
	}
	headroom.Keep()
	go disk.KeepCacheFitted(b.Context())
	n := &bench{table: access.NewTable()}
	n.generate(b, 1_500_000)
	open := func(context.Context) (err error) {
		n.Shard, err = Open(*benchDir, n.table)
		return err
	}
	n.phase(b, "opening", 0, open)
	n.epoch, n.seq = max(n.epoch, n.Position().Epoch), n.state.progress.LastPush
	n.table.Apply(&wire.Update{Epoch: n.epoch})
	const searchesPerSecond = 20
	n.phase(b, "pushing", searchesPerSecond, func(ctx context.Context) error {
		defer n.maintain(b, 1)()
		return n.fillUpTo(ctx, uint64(*benchGigabytes*1e9))
	})
	n.phase(b, "merging runs", searchesPerSecond, func(ctx context.Context) error {
		return n.rewrite(ctx, func() job { return n.merger.runMerge(slices.Clone(n.state.current.runs), true) })
	})
	n.phase(b, "merging content", searchesPerSecond, func(ctx context.Context) error {
		return n.rewrite(ctx, func() job {
			free, _ := n.policy.freeContents(false)
			return n.merger.contentMerge(n.policy.fitting(free), true)
		})
	})
	before := n.firstKeys(b)
	require.NoError(b, n.Close())
	n.phase(b, "restarting", 0, open)
	defer n.Close()
	require.Equal(b, before, n.firstKeys(b))
	n.phase(b, "searching", 150, func(ctx context.Context) error {
		wait.Sleep(ctx, loadSeconds*time.Second)
		return nil
	})
}

// fillUpTo pushes new private repositories until the shard has so much text.
func (n *bench) fillUpTo(ctx context.Context, bytes uint64) error {
	const reposAtOnce, filesInEach, fileBytes = 16, 500, 10_000
	for n.Stats().ContentBytes < bytes {
		first, created := firstAdded+int(n.seq), new(wire.Update)
		for i := range uint32(reposAtOnce) {
			repo := uint32(first) + i + 1
			created.Access = append(created.Access, &wire.AccessChange{Repo: repo, Word: uint32(access.Private(repo))})
			created.Lists = append(created.Lists, &wire.ListOwner{List: repo, Owner: 1})
		}
		if err := n.log(created); err != nil {
			return err
		}
		err := n.publish(ctx, first, reposAtOnce, func(i int) (p benchPush, _ error) {
			random := rand.New(rand.NewPCG(uint64(i), 0))
			for len(p.ops) < filesInEach {
				for f := range n.corpus.Repo(random.IntN(n.corpus.Repos)).Files() {
					if text := n.corpus.Append(nil, f.Blob); len(text) > fileBytes/4 && len(text) < 10*fileBytes {
						p.add(fmt.Sprint(len(p.ops), "/", f.Path), fmt.Appendln(text, i, len(p.ops)))
						break
					}
				}
			}
			return p, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// searchAsMember asks a query as one of 20,000 members, who each have fifty reader lists.
func (n *bench) searchAsMember(ctx context.Context, number int) (*wire.SearchResponse, error) {
	const members = 20_000
	run := member()
	for list := number * 7919 % members; list < deepLists; list += members {
		run.Reader.Lists.Add(uint32(list))
	}
	return scan.Search(ctx, []*Shard{n.Shard}, n.page(n.fresh[number%len(n.fresh)].String()), run)
}

func (n *bench) firstKeys(b *testing.B) (keys [][]byte) {
	for number := range 500 {
		resp, err := n.searchAsMember(b.Context(), number)
		require.NoError(b, err)
		for _, hit := range resp.Hits {
			keys = append(keys, hit.Key)
		}
	}
	require.NotEmpty(b, keys)
	return keys
}

// phase runs some work beside up to so many searches a second, and prints what both took.
func (n *bench) phase(b *testing.B, name string, perSecond int, work func(context.Context) error) {
	searching, stop := context.WithCancel(b.Context())
	var searcher errgroup.Group
	var waits []time.Duration
	searcher.Go(func() error {
		for perSecond > 0 && wait.Sleep(searching, time.Second/time.Duration(perSecond)) {
			began := time.Now()
			if _, err := n.searchAsMember(b.Context(), rand.IntN(1<<20)); err != nil {
				return err
			}
			waits = append(waits, time.Since(began))
		}
		return nil
	})
	began := time.Now()
	err := work(b.Context())
	stop()
	require.NoError(b, err)
	require.NoError(b, searcher.Wait())
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	fmt.Printf("%s: %.0f s, with %d events in %+v; %d MB of cache, and at most %d MB resident so far\n",
		name, time.Since(began).Seconds(), n.state.current.stack.Len(), n.Stats(), disk.Local().Cache.Size()/1e6, usage.Maxrss<<10/1e6)
	if slices.Sort(waits); len(waits) > 0 {
		fmt.Printf("  %d searches: median %v, p99 %v\n", len(waits), waits[len(waits)/2], waits[len(waits)*99/100])
	}
}
