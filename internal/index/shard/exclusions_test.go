package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func asFormerReader(w *world, source string) *wire.View {
	return w.addRefilings(w.now(source), access.Reader{})
}

func TestWorkTellsNothingOfAPublicRepositoryThatAwaitsItsRefiling(t *testing.T) {
	t.Parallel()
	with := func(s secret) *world {
		w := newWorld(t, 1)
		w.pushMerged(s, public)
		w.deferWord(s.repo, access.Private(s.list))
		return w
	}
	assertSameWork(t, with(guessed), with(unguessed), asFormerReader)
}

// A list's hidden blocks are decoded either way.
func TestANameOfAHugeRepositoryTakesNoMoreWorkBeforeItsRefilingThanAfter(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, numbered(hugeFiles, guessed.word))
	w.push(2, numbered(300, "other"))
	w.settle(w.shards[0])
	gap := func() time.Duration {
		work := func(word string) time.Duration { return w.totalWork(asFormerReader(w, word), scan.Run{})["a search"] }
		return work(guessed.word) - work(unguessed.word)
	}
	w.deferWord(1, access.Private(1))
	before := gap()
	w.setWord(1, access.Private(1))
	require.LessOrEqual(t, before, gap()+2*time.Microsecond)
}

func TestHidingOneBlobAtManyPathsTakesLinearWork(t *testing.T) {
	w := newWorld(t, 1)
	files := numbered(hugeFiles, "")
	for path := range files {
		files[path] = "same\n"
	}
	w.push(1, files)
	w.push(2, numbered(2*hugeFiles, "other"))
	w.settle(w.shards[0])
	w.deferWord(1, access.Private(1))
	found := w.search(&wire.SearchRequest{View: asFormerReader(w, "same"), Limit: 50}, scan.Run{})
	require.Empty(t, found.Hits)
	require.Less(t, time.Duration(found.Work.IndexNs), 10*hugeFiles*cost.Test)
}

func TestSearchesShareTheWorkOfHidingAHugeRepository(t *testing.T) {
	w := newWorld(t, 1)
	w.push(2, numbered(10, "huge"))
	search := func() time.Duration {
		found := w.search(&wire.SearchRequest{View: asFormerReader(w, "huge"), Limit: 50}, scan.Run{})
		assert.Len(t, found.Hits, 10)
		return time.Duration(found.Work.IndexNs)
	}
	without := search()
	w.push(1, numbered(hugeFiles, "huge"))
	w.deferWord(1, access.Private(1))
	var searches sync.WaitGroup
	for range 8 {
		searches.Go(func() { search() })
	}
	searches.Wait()
	w.push(3, map[string]string{"later.txt": "A push doesn't make them start again.\n"})
	require.Less(t, search(), without+hugeFiles*cost.Test/2)
}

// Other repositories gain and lose copies of its files, and are searched at old epochs and at new ones in any order.
func TestHidingARepositoryHidesNoOthersCopy(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	for seed := range uint64(tier.Size(2, 1)) {
		random := rand.New(rand.NewPCG(seed, 1))
		w := newWorld(t, 1)
		someFiles := func(count int) map[string]string {
			files := map[string]string{}
			for range count {
				i := random.IntN(100)
				files[fmt.Sprintf("f%d.go", i)] = fmt.Sprintln("shared", i, random.IntN(4)/3)
			}
			return files
		}
		w.setWord(4, access.Private(2))
		w.reserve(1, 2)
		w.push(ref(1), someFiles(60))
		w.push(1, someFiles(300))
		w.push(5, someFiles(30))
		for step := range 30 {
			switch step {
			case 3:
				w.deferWord(1, access.Private(1))
				w.deferWord(ref(1), access.Private(1))
			case 12:
				w.deferWord(5, access.Private(2))
			case 8, 20:
				w.settle(w.shards[0])
			case 25:
				w.setWord(1, access.Private(1))
			default:
				w.push([]uint32{2, 3, 4, ref(2)}[random.IntN(4)], someFiles(1<<random.IntN(7)))
			}
			for _, epoch := range slices.Compact([]uint64{w.epoch(), w.epoch() - random.Uint64N(4)}) {
				for _, run := range []scan.Run{{}, member(1), member(2)} {
					for _, source := range []string{"shared", "path:f1", "shared lang:go", "shared ref:v*"} {
						w.check(all(w.addRefilings(view(source, epoch, epoch), run.Ranker)), run)
					}
				}
			}
		}
	}
}
