package shard

import (
	"cmp"
	"context"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/wire"
)

// BenchmarkIndexing gives the CPU that a shard needs for each byte that is pushed to it, with every merge until it has settled.
// The files are those under -source, or else Go's own.
func BenchmarkIndexing(b *testing.B) {
	files := sourceFiles(b)
	b.Run("import", func(b *testing.B) { benchIndexing(b, files, traffic{filesPerPush: 2000, pushesPerSecond: 1}) })
	b.Run("small_repositories", func(b *testing.B) { benchIndexing(b, files, traffic{filesPerPush: 5, pushesPerSecond: 200}) })
	// A shard gets so much of the peak in a cluster of 100 shards, and in one of 2,000.
	files.ops, files.blobs = files.ops[:len(files.ops)/3], files.blobs[:len(files.ops)/3]
	b.Run("busy", func(b *testing.B) {
		benchIndexing(b, files, traffic{filesPerPush: 1, pushesPerSecond: 35, searched: true})
	})
	b.Run("trickle", func(b *testing.B) {
		benchIndexing(b, files, traffic{filesPerPush: 1, pushesPerSecond: 2, searched: true})
	})
}

// traffic is how files reach a shard, on a simulated clock.
type traffic struct {
	filesPerPush, pushesPerSecond int
	searched                      bool
}

// sourceFiles returns the files in a fixed order that mixes the repositories, as hashing does.
func sourceFiles(b *testing.B) (all benchPush) {
	goSource, err := corpus.GoSource()
	require.NoError(b, err)
	root := cmp.Or(*benchSource, goSource)
	require.NoError(b, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		all.add(path[len(root)+1:], content)
		return err
	}))
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(all.ops), func(i, j int) {
		all.ops[i], all.ops[j] = all.ops[j], all.ops[i]
		all.blobs[i], all.blobs[j] = all.blobs[j], all.blobs[i]
	})
	return all
}

func benchIndexing(b *testing.B, files benchPush, by traffic) {
	const repos, ticksPerSecond = 100, 8
	n := &bench{table: access.NewTable()}
	n.setWords(repos, func(i int) (access.Word, uint32) {
		if i%10 < 3 {
			return access.Private(uint32(i + 1)), 1
		}
		return access.Public(uint32(i+1), uint32(i*i)), 0
	})
	var err error
	n.Shard, err = Open(b.TempDir(), n.table)
	require.NoError(b, err)
	defer func() { require.NoError(b, n.Close()) }()
	clock := time.Now()
	n.clock.now = func() time.Time { return clock }

	var staging, applying, merging spending
	var segments, runs, ticks int
	merge := func(ctx context.Context) { require.NoError(b, maintainNow(ctx, n.Shard)) }
	for next, due := 0, 0; next < len(files.ops); ticks++ {
		clock = clock.Add(time.Second / ticksPerSecond)
		n.policy.searched.Store(by.searched)
		accepted, published := new(wire.Update), new(wire.Update)
		staging.on(b, "stage", func(ctx context.Context) {
			for due += by.pushesPerSecond; due >= ticksPerSecond && next < len(files.ops); due -= ticksPerSecond {
				n.seq++
				push, end := &wire.Push{Seq: n.seq, Repo: uint32(n.seq%repos + 1)}, min(next+by.filesPerPush, len(files.ops))
				accepted.Accepted, published.Published = append(accepted.Accepted, push), append(published.Published, n.seq)
				require.NoError(b, n.Staging.Stage(ctx, push, files.ops[next:end], files.blobs[next:end]))
				next = end
			}
		})
		applying.on(b, "apply", func(context.Context) { require.NoError(b, n.log(accepted, published)) })
		if ticks%ticksPerMerge == 0 {
			merging.on(b, "merge", merge)
		}
		segments, runs = segments+n.Stats().Segments, runs+n.Stats().Runs
	}
	if !by.searched {
		clock = clock.Add(time.Minute)
		merging.on(b, "merge", merge)
	}

	stats := n.Stats()
	content := float64(stats.ContentBytes)
	b.ReportMetric(content/1e6/(staging.cpu+applying.cpu+merging.cpu).Seconds(), "MB/s")
	for name, spent := range map[string]spending{"stage": staging, "apply": applying, "merge": merging} {
		b.ReportMetric(float64(spent.cpu)/content, name+"-ns/B")
	}
	b.ReportMetric(float64(staging.allocated+applying.allocated+merging.allocated)/content, "allocated/B")
	b.ReportMetric(float64(stats.IndexBytes)/content, "stored/B")
	b.ReportMetric(float64(segments)/float64(ticks), "segments")
	b.ReportMetric(float64(runs)/float64(ticks), "runs")
	b.ReportMetric(0, "ns/op")
}
