package scan_test

// The answers of a scan are checked against a model in package shard. These tests are of how it gets them.

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/wire"
)

// newShard returns a shard at epoch 1 whose nth repository has so many files, and the reader list n.
func newShard(t testing.TB, text string, files ...int) *shard.Shard {
	table, update := access.NewTable(), &wire.Update{Epoch: 1}
	s, err := shard.Open(t.TempDir(), table)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	for i := range uint32(len(files)) {
		update.Access = append(update.Access, &wire.AccessChange{Repo: i + 1, Word: uint32(access.Private(i + 1))})
	}
	table.Apply(update)
	step := shard.Step{Position: shard.Position{Epoch: 1}, Access: update.Access}
	for i, count := range files {
		push := &wire.Push{Seq: uint64(i + 1), Repo: uint32(i + 1)}
		var ops []*wire.Op
		var blobs []*wire.Blob
		for n := range count {
			content := fmt.Appendf(nil, "%s %d of %d\n", text, n, i)
			id, _ := blob.Hash(content)
			ops = append(ops, &wire.Op{Blob: id[:], Path: fmt.Appendf(nil, "f%d.go", n)})
			blobs = append(blobs, &wire.Blob{Id: id[:], Content: content})
		}
		require.NoError(t, s.Staging.Stage(t.Context(), push, ops, blobs))
		step.Accepted, step.Published = append(step.Accepted, push), append(step.Published, push.Seq)
	}
	require.NoError(t, s.Apply(step))
	return s
}

func view(query string) *wire.View { return &wire.View{Query: query, ContentEpoch: 1, AccessEpoch: 1} }

func TestAScanFollowsWhatTheCallerCanReadWhereMostIsPrivate(t *testing.T) {
	member := scan.Run{Reader: access.Reader{Lists: roaring.BitmapOf(2)}}
	// walked is the work in the index for every hit, beside so many files of others.
	walked := func(others int, run scan.Run, hits int) uint64 {
		shards, req := []scan.Replica{newShard(t, "alpha", others, 20, 20)}, &wire.SearchRequest{View: view("alpha"), Limit: 30}
		_, err := scan.Search(t.Context(), shards, req, run) // The first also finds the slots of small segments' blocks, for all.
		require.NoError(t, err)
		resp, err := scan.Search(t.Context(), shards, req, run)
		require.NoError(t, err)
		require.Len(t, resp.Hits, hits)
		return resp.Work.IndexNs
	}
	require.Less(t, walked(8000, member, 20), 2*walked(1000, member, 20))
	require.Equal(t, walked(8000, scan.Run{}, 0), walked(1000, scan.Run{}, 0))
}

func TestReadingAheadChangesNoAnswer(t *testing.T) {
	s, admin := newShard(t, strings.Repeat("filler\n", 3000)+"alpha", 300), scan.Run{Reader: access.Reader{Admin: true}}
	for _, source := range []string{"alpha", "/alpha 1.5/ OR /alpha 7/", "filler NOT 3"} {
		req := &wire.SearchRequest{View: view(source), After: []byte{0, byte(scan.RankOf(rank.WordExactly, 0)), 0x40}}
		want, err := scan.Search(t.Context(), []scan.Replica{s}, req, admin)
		require.NoError(t, err)
		require.NotEmpty(t, want.Hits)
		got, readAhead, err := scan.SearchSlowDisk(t.Context(), s, req, admin)
		require.NoError(t, err)
		require.Equal(t, want.Hits, got.Hits)
		require.Equal(t, cost.Charged(want.Work), cost.Charged(got.Work))
		require.True(t, source != "alpha" || readAhead)
	}
}

// Refusals, reasons and each caller's account rest on the charge.
func TestOthersPrivateFilesAreNotCharged(t *testing.T) {
	const text = "func alpha() {} // alphabet"
	alone, beside := newShard(t, text, 0, 400), newShard(t, text, 20_000, 400)
	charge := func(s *shard.Shard, run scan.Run, source string) time.Duration {
		resp, err := scan.Search(t.Context(), []scan.Replica{s}, &wire.SearchRequest{View: view(source), Limit: 30}, run)
		require.NoError(t, err)
		return cost.Charged(resp.Work)
	}
	member := scan.Run{Reader: access.Reader{Lists: roaring.BitmapOf(2)}}
	sources := []string{"alpha", "alphabet", "lphab", "symbol:alpha", "/a.p.a/", "path:f1", "NOT beta"}
	for _, source := range sources {
		require.Zero(t, charge(beside, scan.Run{}, source), source)
	}
	// Only the others' files have the last three.
	for _, source := range append(sources, `"of 0"`, `content:"of 0"`, "/of 0$/") {
		require.Equal(t, charge(alone, member, source), charge(beside, member, source), source)
	}
}

func TestLookingUpAbsentTermsCountsAsWorkAndIsNotCharged(t *testing.T) {
	s, terms := newShard(t, "alpha", 8000), make([]string, 250)
	for i := range terms {
		terms[i] = fmt.Sprint("content:absent", i)
	}
	req := &wire.SearchRequest{View: view(strings.Join(terms, " OR "))}
	resp, err := scan.Search(t.Context(), []scan.Replica{s}, req, scan.Run{Reader: access.Reader{Admin: true}})
	require.NoError(t, err)
	require.Zero(t, cost.Charged(resp.Work))
	require.Greater(t, resp.Work.IndexNs, uint64(len(terms))*uint64(cost.Test))
}
