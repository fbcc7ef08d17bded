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
	"github.com/spur-search/spur/test/knownbug"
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
	knownbug.Expect(t, "a search with a qualifier on files tests each oversized file")
	requireOversizedFilesAreNotEachTested(t, "needle -path:vendor")
}

func requireOversizedFilesAreNotEachTested(t *testing.T, source string) {
	const many = 20_000
	w := newWorld(t, 1)
	files := numbered(10, "needle")
	for i := range many {
		files[fmt.Sprintf("data/%d.sql", i)] = oversized
	}
	w.push(1, files)
	found := w.search(&wire.SearchRequest{View: w.now(source), Limit: 50, CountOversized: true}, member())
	require.EqualValues(t, many, found.Oversized[0])
	require.Less(t, found.Work.IndexNs, uint64(many*cost.Test/2))
}

// A path: term has each file tested by itself.
func TestOversizedFilesCountTheSameByRepositoryAsOneByOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	w := newWorld(t, 1)
	everything := access.Reader{Admin: true}
	for step := range 40 {
		repo := 1 + random.Uint32N(3)
		w.setWord(repo, []access.Word{access.Public(1, 0), access.Private(1), access.Private(2)}[random.IntN(3)])
		files := map[string]string{}
		for range 1 << random.IntN(9) {
			files[fmt.Sprint("data/", random.IntN(200))] = []string{oversized, oversized, "needle\n"}[random.IntN(3)]
		}
		w.push(repo, files)
		if step%7 == 0 {
			w.settle(w.shards[0])
		}
		for _, run := range []scan.Run{member(), member(1), {Reader: everything, Ranker: everything}} {
			for _, epoch := range []uint64{w.epoch(), 1 + random.Uint64N(w.epoch())} {
				count := func(source string) uint32 {
					return w.search(&wire.SearchRequest{View: view(source, epoch, w.epoch()), Limit: 1, CountOversized: true}, run).Oversized[0]
				}
				require.Equal(t, count("needle NOT path:absent"), count("needle"), "step %d, epoch %d", step, epoch)
			}
		}
	}
}
