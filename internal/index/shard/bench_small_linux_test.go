package shard

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/queries"
	"github.com/spur-search/spur/internal/wire"
)

// machine is the shards of some processes, on a simulated clock.
type machine struct {
	bench
	shards []*Shard
	repos  int
	clock  time.Time
	random *rand.Rand
}

const (
	machineShards, processShards = 32, 4
	reposPerShard                = 3125
	ticksPerSecond               = 3
	// Most of what a cluster of 2,000 shards is asked for comes from the repositories of other machines.
	clusterRepos = reposPerShard * 2000
)

// BenchmarkSmallShards gives the fixed cost of a search, as one machine of a large cluster pays it.
// The processes take turns, so the processor's caches are cold. In each simulated second a process
// gets 130 searches and a shard 3 small pushes, and the figures are for each minute of that.
func BenchmarkSmallShards(b *testing.B) {
	const minutes, searchesPerTick, distinctTicks = 3, 344, 30
	m := openMachine(b, machineShards)
	requests := m.requests(b, distinctTicks*searchesPerTick)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var pushing time.Duration
	for minute := range minutes {
		var searching time.Duration
		for tick := range 60 * ticksPerSecond {
			before := cpuTime()
			m.tick(b, tick)
			pushing += cpuTime() - before
			pprof.Do(b.Context(), pprof.Labels("doing", "search"), func(ctx context.Context) {
				searching += threadTime(func() { m.search(ctx, b, requests[tick%distinctTicks*searchesPerTick:][:searchesPerTick]) })
			})
		}
		b.ReportMetric(float64(searching.Microseconds())/(60*ticksPerSecond*searchesPerTick), fmt.Sprintf("minute%d-µs/search", minute+1))
		b.Logf("%+v", m.shards[0].Stats())
	}
	b.ReportMetric(float64(pushing.Microseconds())/(minutes*60*machineShards), "upkeep-µs/shard/s")
	b.ReportMetric(0, "ns/op")
}

func threadTime(f func()) time.Duration {
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before)
	f()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return time.Duration(after.Nano() - before.Nano())
}

func openMachine(b *testing.B, shards int) *machine {
	m := &machine{bench: bench{table: access.NewTable()}, repos: shards * reposPerShard, clock: time.Now(), random: rand.New(rand.NewPCG(4, 4))}
	m.generate(b, m.repos)
	dir := benchFolder(b)
	for i := range shards {
		s, err := Open(filepath.Join(dir, fmt.Sprint(i)), m.table)
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, s.Close()) })
		s.clock.now = func() time.Time { return m.clock }
		m.shards, m.epoch, m.seq = append(m.shards, s), max(m.epoch, s.Position().Epoch), max(m.seq, s.state.progress.LastPush)
	}
	if m.seq == 0 {
		m.load(b)
	}
	return m
}

func (m *machine) load(b *testing.B) {
	const atOnce = 2500
	for first := 0; first < m.repos; first += atOnce {
		pushes := make([][machineShards]benchPush, atOnce)
		var group errgroup.Group
		for i := range pushes {
			group.Go(func() error {
				for f := range m.corpus.Repo(first + i).Files() {
					content := m.corpus.Append(nil, f.Blob)
					id, _ := blob.Hash(content)
					pushes[i][id.Shard(uint32(len(m.shards)))].add(f.Path, content)
				}
				return nil
			})
		}
		require.NoError(b, group.Wait())
		m.pushToAll(b, first, atOnce, func(repo, shard int) benchPush { return pushes[repo-first][shard] })
	}
	m.clock = m.clock.Add(time.Minute)
	var group errgroup.Group
	for _, s := range m.shards {
		group.Go(func() error {
			if err := maintainNow(b.Context(), s); err != nil {
				return err
			}
			saved, err := s.Folder.Save(b.Context())
			if err == nil {
				saved.Release()
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
}

// pushToAll publishes a push for each of count repositories. Only a load is spread over threads.
func (m *machine) pushToAll(b *testing.B, first, count int, slice func(repo, shard int) benchPush) {
	m.epoch++
	u := &wire.Update{Epoch: m.epoch, SnapshotHorizon: max(m.epoch, 500) - 500}
	m.table.Apply(u)
	push := func(shard int) error {
		step := stepOf(u, shard)
		for i := range count {
			if p := slice(first+i, shard); len(p.ops) > 0 {
				push := &wire.Push{Seq: m.seq + uint64(i) + 1, Repo: uint32(first + i + 1)}
				step.Accepted, step.Published = append(step.Accepted, push), append(step.Published, push.Seq)
				if err := m.shards[shard].Staging.Stage(b.Context(), push, p.ops, p.blobs); err != nil {
					return err
				}
			}
		}
		return m.shards[shard].Apply(step)
	}
	var group errgroup.Group
	for shard := range m.shards {
		if count == 1 {
			require.NoError(b, push(shard))
		} else {
			group.Go(func() error { return push(shard) })
		}
	}
	require.NoError(b, group.Wait())
	m.seq += uint64(count)
}

// tick pushes a file to every shard. Each second's first tick also merges, as a node does.
func (m *machine) tick(b *testing.B, n int) {
	m.clock = m.clock.Add(time.Second / ticksPerSecond)
	f := m.corpus.Repo(m.repos + m.random.IntN(1<<20)).File(0)
	var p benchPush
	p.add(f.Path, m.corpus.Append(nil, f.Blob))
	m.pushToAll(b, m.random.IntN(m.repos), 1, func(int, int) benchPush { return p })
	if n%ticksPerSecond == 0 {
		for _, s := range m.shards {
			require.NoError(b, maintainNow(b.Context(), s))
		}
	}
}

// requests has the peak's mix of scopes and filters.
func (m *machine) requests(b *testing.B, count int) (list []*wire.SearchRequest) {
	sampler, err := queries.NewSampler(m.random, queries.FromCorpus(m.corpus))
	require.NoError(b, err)
	for range count {
		source := sampler.Ordinary(m.random, queries.FromRepo(m.corpus, m.corpus.Repo(m.random.IntN(clusterRepos)))).String()
		repo := corpus.Zipf(m.random.Uint64(), m.repos)
		switch choice := m.random.IntN(100); {
		case choice < 15:
			source += fmt.Sprint(" org:", m.table.Owner(m.table.Word(uint32(repo+1), m.epoch)))
		case choice < 40:
			source += fmt.Sprint(" repo:o/", repo+1)
		}
		filters := []string{"lang:go", "lang:python", "path:src/", "path:test"}
		if m.random.IntN(4) == 0 {
			source += " " + filters[m.random.IntN(len(filters))]
		}
		list = append(list, &wire.SearchRequest{
			View: view(source, 0, 0), Limit: 4, Inline: 2, CountOversized: true, Detail: &wire.Detail{MaxLines: 10, MaxLocations: 5},
		})
	}
	return list
}

func (m *machine) search(ctx context.Context, b *testing.B, requests []*wire.SearchRequest) {
	run := member(m.private[:20]...)
	for i, req := range requests {
		req.View.ContentEpoch, req.View.AccessEpoch = m.epoch, m.epoch
		resp, err := scan.Search(ctx, m.shards[i*processShards%len(m.shards):][:processShards], req, run)
		if err != nil || len(resp.Answered) != processShards {
			b.Fatal(req, resp, err)
		}
	}
}
