package shard

import (
	"context"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/wire"
)

var benchFiles = flag.Int("files", 125_000, "the files that the huge repository has on the shard")

// BenchmarkHugeRepository gives the CPU for each event in the life of a repository with very many small files, on one shard.
// Searches wait only for the steps. The merges that follow each are left to finish.
func BenchmarkHugeRepository(b *testing.B) {
	source, err := corpus.GoSource()
	require.NoError(b, err)
	model, err := corpus.Learn(source)
	require.NoError(b, err)
	all, err := corpus.New(model, corpus.Spec{Seed: 1, Repos: 1, MeanFiles: 2, MonorepoFiles: *benchFiles, MonorepoFileBytes: 200})
	require.NoError(b, err)
	n := &bench{table: access.NewTable()}
	n.setWords(1, func(int) (access.Word, uint32) { return access.Public(1, 5), 0 })
	n.Shard, err = Open(b.TempDir(), n.table)
	require.NoError(b, err)
	defer func() { require.NoError(b, n.Close()) }()
	clock := time.Now()
	n.clock.now = func() time.Time { return clock }

	timed := func(label string, work func(context.Context) error) {
		var spent spending
		spent.on(b, label, func(ctx context.Context) { require.NoError(b, work(ctx)) })
		b.ReportMetric(float64(spent.cpu.Milliseconds()), label+"-ms")
	}
	step := func(label string, u *wire.Update) {
		timed(label+"-preparation", n.Prepare)
		timed(label, func(context.Context) error { return n.log(u) })
		clock = clock.Add(time.Minute)
		timed(label+"-merges", func(ctx context.Context) error { return maintainNow(ctx, n.Shard) })
	}
	var removals []*wire.Op
	for revision, label := range []string{"import", "force-push"} {
		files, _ := all.Monorepo().Change(revision)
		if revision == 0 {
			files = all.Monorepo().Files()
		}
		var p benchPush
		for f := range files {
			p.add(f.Path, all.Append(nil, f.Blob))
		}
		n.seq++
		push := &wire.Push{Seq: n.seq, Repo: 1, Bundles: make([]*wire.BundleRef, (len(p.ops)+len(removals)-1)/filesPerSlice+1)}
		timed(label+"-stage", func(ctx context.Context) error { return n.stageInSlices(ctx, push, p, removals) })
		n.Staging.FinishStaging(push)
		step(label, &wire.Update{Accepted: []*wire.Push{push}, Published: []uint64{push.Seq}})
		for _, op := range p.ops {
			removals = append(removals, &wire.Op{Blob: op.Blob, Path: op.Path, Remove: true})
		}
	}
	become := func(word access.Word) *wire.Update {
		deferred := &wire.AccessChange{Repo: 1, Word: uint32(word), StaysFiled: uint32(n.table.Word(1, n.table.Epoch()))}
		require.NoError(b, n.log(&wire.Update{Access: []*wire.AccessChange{deferred}}))
		return &wire.Update{Access: []*wire.AccessChange{{Repo: 1, Word: uint32(word)}}}
	}
	step("stars", become(access.Public(1, 100_000)))
	step("private", become(access.Private(1)))
	step("public", become(access.Public(1, 5)))
	step("delete", become(0))
	b.ReportMetric(0, "ns/op")
}

const filesPerSlice = 5000

// stageInSlices gives the shard a push as it would get it from bundles for 16 shards, and merges between them.
func (n *bench) stageInSlices(ctx context.Context, push *wire.Push, p benchPush, removals []*wire.Op) error {
	ops := slices.Concat(p.ops, removals)
	for first := 0; first < len(ops); first += filesPerSlice {
		end := min(first+filesPerSlice, len(ops))
		if err := n.Staging.Stage(ctx, push, ops[first:end], p.blobs[min(first, len(p.blobs)):min(end, len(p.blobs))]); err != nil {
			return err
		}
		if err := maintainNow(ctx, n.Shard); err != nil {
			return err
		}
	}
	return nil
}
