package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
)

func TestContentThatOnlyARefHasCostsOtherSearchesNothing(t *testing.T) {
	t.Parallel()
	for name, alsoOnDefault := range map[string]bool{"from the start": false, "once the default branch has dropped it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			workBeside := func(word string) map[string]time.Duration {
				w := newWorld(t, 1)
				w.push(1, map[string]string{"kept.go": "needle\n"})
				files := filesWith(word, 500, "old")
				if alsoOnDefault {
					w.push(2, files)
				}
				w.push(ref(1), files)
				w.settle(w.shards[0])
				w.setWord(2, 0)
				w.expire()
				w.settle(w.shards[0])
				w.check(all(w.now(word+" ref:*")), scan.Run{})
				return w.totalWork(w.now("needle"), admin)
			}
			unrelated := workBeside("thread")
			for kind, work := range workBeside("needle") {
				assert.InDelta(t, unrelated[kind], work, float64(10*time.Microsecond), kind)
			}
		})
	}
}

// Ids are given in order, so the caller's own lie among those of others.
func TestWorkTellsNothingOfHiddenIDsAmongTheSelected(t *testing.T) {
	t.Parallel()
	const hiddenRefs, oneInFour, pastTheSelected = 60, 4, namedRefs + 4
	workBeside := func(firstHidden uint32, readable int) map[string]time.Duration {
		w := newWorld(t, 1)
		w.reserve(1, 2)
		for n := range uint32(hiddenRefs) {
			id := ref(firstHidden + oneInFour*n)
			w.setWord(id, access.Private(2))
			w.push(id, map[string]string{"hidden.txt": fmt.Sprintln("other", n)})
		}
		w.push(ref(1), filesWith("needle", readable, "open"))
		w.settle(w.shards[0])
		return w.totalWork(w.now("needle ref:refs/tags/v1"), member(1))
	}
	for _, readable := range []int{3, 500} {
		assert.Equal(t, workBeside(pastTheSelected, readable), workBeside(2, readable), "beside %d readable files", readable)
	}
}
