package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestAPairThatSaysItIsBusyIsLateAndNotMissing(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		searchWithALineOf := func(line time.Duration) wideRound {
			for _, process := range []*wideProcess{&c.processes[60], &c.processes[61]} {
				process.slowBy(line)
				process.saysWait.Store(int64(line))
			}
			return c.search(t, c.gateway, &wire.View{})
		}
		require.Len(t, searchWithALineOf(roundTime/3).answered, len(c.shards))
		round := searchWithALineOf(2 * roundTime)
		require.Equal(t, []uint32{60, 61}, round.late)
	})
}

func TestTwinsThatAreBothSlowSoonGetNoHedges(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const searches = 200
		p := newPairs()
		slow := p.twins[7]
		slow[0].takes, slow[1].takes = 5*delay, 5*delay
		p.searchTimes(t, searches)
		require.LessOrEqual(t, int(slow[0].calls.Load()+slow[1].calls.Load()), searches+2)
	})
}

func TestAPairThatIsGivenUpGetsNoCallsUntilItAnswersAPing(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const stall = 3 * time.Second
		c := newWideCluster()
		searcher := c.gateway
		c.strikePair(60, func(w *way) { w.slowBy(stall) })
		c.search(t, searcher, &wire.View{})
		c.strikePair(60, func(w *way) { w.slowBy(time.Millisecond) })
		time.Sleep(minGiveUpAfter)

		before := c.calls.Load()
		round := c.search(t, searcher, &wire.View{})
		require.Equal(t, []int{len(c.shards) - 2, 0, widePairs - 1}, []int{len(round.answered), len(round.late), int(c.calls.Load() - before)})
		time.Sleep(stall)
		require.Len(t, c.search(t, searcher, &wire.View{}).answered, len(c.shards))
	})
}
