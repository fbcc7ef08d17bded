package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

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
