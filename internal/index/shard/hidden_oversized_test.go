package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func TestHiddenOversizedFilesAddLittleWorkToASearch(t *testing.T) {
	const hidden = 20_000
	w := newWorld(t, 1)
	w.push(1, numbered(10, "needle"))
	search := func(source string, run scan.Run) *wire.SearchResponse {
		w.settle(w.shards[0])
		return w.search(&wire.SearchRequest{View: w.now(source), Limit: 50, CountOversized: true}, run)
	}
	before := search("needle", member()).Work.IndexNs
	files := map[string]string{}
	for i := range hidden {
		files[fmt.Sprintf("data/%d.go", i)] = oversized
	}
	w.setWord(2, access.Private(1))
	w.push(2, files)
	require.Less(t, search("needle", member()).Work.IndexNs, before+uint64(hidden*cost.Seek/5))

	everything := access.Reader{Admin: true}
	for _, run := range []scan.Run{member(1), {Reader: everything, Ranker: everything}} {
		for source, count := range map[string]uint32{"needle": hidden, "needle lang:Go": hidden, "needle lang:C": 0} {
			require.Equal(t, count, search(source, run).Oversized[0], source)
		}
	}
}

func TestReadableOversizedFilesAddLittleWorkToASearch(t *testing.T) {
	requireOversizedFilesAreNotEachTested(t, "needle")
}

func TestOversizedFilesAddLittleWorkToASearchThatExcludesAPath(t *testing.T) {
	requireOversizedFilesAreNotEachTested(t, "needle -path:vendor")
}

func TestOversizedFilesAddLittleWorkToASearchByLanguageOrClass(t *testing.T) {
	tier.Integration(t)
	for _, source := range []string{"needle lang:sql", "needle -lang:go", "needle -is:test"} {
		requireOversizedFilesAreNotEachTested(t, source)
	}
}

func TestOversizedPathsAreMatchedOnceForAllQueriesWithATerm(t *testing.T) {
	w := withManyOversized(t)
	w.countOversized("other path:data/")
	for source, want := range map[string]int{"needle path:data/": manyOversized, "needle -path:data/": 0} {
		found := w.countOversized(source)
		require.EqualValues(t, want, found.Oversized[0])
		require.Less(t, found.Work.IndexNs, uint64(manyOversized*cost.Test/2))
	}
	require.EqualValues(t, manyOversized, w.countOversized("needle path:DATA/").Oversized[0])
	require.Zero(t, w.countOversized("needle path:DATA/ case:yes").Oversized[0])
}

const manyOversized = 20_000

func withManyOversized(t *testing.T) *world {
	w := newWorld(t, 1)
	files := numbered(10, "needle")
	for i := range manyOversized {
		files[fmt.Sprintf("data/%d.sql", i)] = oversized
	}
	w.push(1, files)
	return w
}

func (w *world) countOversized(source string) *wire.SearchResponse {
	return w.search(&wire.SearchRequest{View: w.now(source), Limit: 50, CountOversized: true}, member())
}

func requireOversizedFilesAreNotEachTested(t *testing.T, source string) {
	found := withManyOversized(t).countOversized(source)
	require.EqualValues(t, manyOversized, found.Oversized[0])
	require.Less(t, found.Work.IndexNs, uint64(manyOversized*cost.Test/2))
}

// The model tests each file by itself.
func TestOversizedFilesCountTheSameByRepositoryAsOneByOne(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	w := newWorld(t, 1)
	everything := access.Reader{Admin: true}
	for step := range 20 {
		repo := 1 + random.Uint32N(3)
		w.setWord(repo, []access.Word{access.Public(1, 0), access.Private(1), access.Private(2)}[random.IntN(3)])
		files := map[string]string{}
		for range 1 << (step % 13) {
			form := []string{"data/%d.sql", "data/%d.go", "vendor/%d.go", "src/data%d_test.go"}[random.IntN(4)]
			files[fmt.Sprintf(form, random.IntN(800))] = []string{oversized, oversized, "needle\n"}[random.IntN(3)]
		}
		w.push(repo, files)
		if step%7 == 0 {
			w.settle(w.shards[0])
		}
		for _, run := range []scan.Run{member(), member(1), {Reader: everything, Ranker: everything}} {
			for _, epoch := range []uint64{w.epoch(), 1 + random.Uint64N(w.epoch())} {
				for _, source := range []string{
					"needle", "needle path:data", "needle -path:*.go", "needle -path:/77", "needle lang:go -is:test", "needle OR path:vendor",
					"needle (path:vendor OR repo:o/2 OR -path:/1.*sql/)", "needle NOT (path:src/ OR (is:vendored path:12))", "needle NOT (other path:data)",
				} {
					req := &wire.SearchRequest{View: view(source, epoch, w.epoch()), Limit: 1, CountOversized: true}
					require.Equal(t, w.ask(req.View).oversized(run), w.search(req, run).Oversized[0], "%s at step %d, epoch %d", source, step, epoch)
				}
			}
		}
	}
}
