package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
)

func TestDeadFilesAddNoWorkToASearch(t *testing.T) {
	const files = 4000
	path := func(n int) string { return fmt.Sprintf("internal/section%d/connection%d.go", n%50, n) }
	deleteOneIn := func(step int) func(*world) {
		return func(w *world) {
			gone := map[string]string{}
			for n := 1; n < files; n += step {
				gone[path(n)] = deleted
			}
			w.push(1, gone)
		}
	}
	for name, age := range map[string]func(*world){
		"3% are deleted":             deleteOneIn(33),
		"20% are deleted":            deleteOneIn(5),
		"a repository turns private": func(w *world) { w.setWord(2, access.Private(othersList)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, all := newWorld(t, 1), map[string]string{}
			for n := range files {
				all[path(n)] = fmt.Sprintln("alpha", n)
			}
			w.push(1, all)
			w.push(2, numbered(1000, "beta"))
			w.setWord(3, access.Private(othersList))
			w.push(3, numbered(10, "gamma"))
			w.settle(w.shards[0])
			sources := []string{"information", "path:connection1200.go", `/sect\w+ test/`}
			fresh := map[string]float64{}
			for _, source := range sources {
				fresh[source] = w.totalWork(w.now(source), scan.Run{})["a search"].Seconds()
			}
			age(w)
			const forANewRun = 2e-6
			for _, source := range sources {
				assert.Less(t, w.totalWork(w.now(source), scan.Run{})["a search"].Seconds(), 1.1*fresh[source]+forANewRun, source)
			}
		})
	}
}

func TestALargeRepositoryThatIsMadePublicAddsLittleWorkToAPage(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, numbered(100, "alpha one"))
	w.setWord(2, access.Private(othersList))
	w.push(2, numbered(5000, "alpha two"))
	w.settle(w.shards[0])
	w.setWord(2, access.Public(2, 50_000))
	require.Equal(t, 5000, w.shards[0].state.current.contents[0].promoted.Count())
	promoted := w.totalWork(w.now("alpha"), scan.Run{})["a search"]
	page := all(w.now("alpha"))
	page.Limit, page.Inline = 20, 20
	w.check(page, scan.Run{})

	w.expire()
	w.settle(w.shards[0])
	require.Less(t, promoted, 2*w.totalWork(w.now("alpha"), scan.Run{})["a search"])
}

func TestAPhraseOfCommonWordsTestsFewOfACallersOwnPaths(t *testing.T) {
	const own = 3000
	w := newWorld(t, 1)
	w.setWord(1, access.Private(1))
	w.push(1, numbered(own, "alpha"))
	w.setWord(2, access.Private(othersList))
	w.push(2, numbered(10, "beta"))
	w.settle(w.shards[0])
	work := w.totalWork(w.now(`"timed out waiting for response from the connection"`), member(1))
	require.Less(t, work["a search"], own*cost.Test/2)
}
