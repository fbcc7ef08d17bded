package fanout

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func (c *wideCluster) calls() (calls int64) {
	for i := range c.gateways {
		calls += c.gateways[i].calls.Load()
	}
	return calls
}

func TestAnOwnerThatWaitsForOneSlowPairKeepsItsRange(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		for i := range c.processes[60:62] {
			c.processes[60+i].works.Store(int64(roundTime * 2 / 3))
		}
		searcher := c.gateways[0].Owners
		for searcher.races.Spend(2 * savedRaces) {
			continue
		}
		require.Len(t, c.search(t, searcher, &wire.View{}).answered, len(c.shards))
		require.False(t, searcher.Bypasses("1"))
		require.EqualValues(t, leastRange, c.gateways[0].calls.Load())
	})
}

func TestASlowPairGetsItsOwnerNeitherRacedNorBypassed(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		for i := range c.processes[60:62] {
			c.processes[60+i].works.Store(int64(6 * leastLatePart))
		}
		searches := len(c.traffic(t, 2*time.Second))
		require.EqualValues(t, searches*leastRange, c.gateways[0].calls.Load())
		require.False(t, c.gateways[0].Bypasses("1"))
	})
}

func TestAnOwnerWhoseCallsAreAllSlowIsBypassedThoughItAnswersPings(t *testing.T) {
	bubble(t, func(t *testing.T) {
		defer time.Sleep(2 * pingTimeout)
		c := newWideCluster()
		c.gateways[1].out.slowBy(3 * leastLatePart)
		c.traffic(t, 500*time.Millisecond)
		require.True(t, c.gateways[0].Bypasses("1"))
	})
}

func TestAnOwnerThatLeavesOutOnePairNoLongerCountsAsFailed(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		searcher := c.gateways[0].Owners
		owner := searcher.gateways[1]
		searcher.judge(owner, (*reputation).fail)
		c.strikePair(60, kill)
		c.search(t, searcher, &wire.View{})
		time.Sleep(2 * trialTimeout)
		searcher.judge(owner, func(s *reputation) { require.Equal(t, bypassedAsSlow, s.use) })
	})
}

func TestAPairThatSaysItIsBusyIsLateAndNotMissing(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		searchWithALineOf := func(line time.Duration) wideRound {
			for _, process := range []*wideProcess{&c.processes[60], &c.processes[61]} {
				process.slowBy(line)
				process.saysWait.Store(int64(line))
			}
			return c.search(t, c.gateways[0].Owners, &wire.View{})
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
		searcher := c.gateways[0].Owners
		c.strikePair(60, func(w *way) { w.slowBy(stall) })
		c.search(t, searcher, &wire.View{})
		c.strikePair(60, func(w *way) { w.slowBy(time.Millisecond) })
		time.Sleep(minGiveUpAfter)

		before := c.calls()
		round := c.search(t, searcher, &wire.View{})
		require.Equal(t, []int{len(c.shards) - 2, 0, widePairs - 1}, []int{len(round.answered), len(round.late), int(c.calls() - before)})
		time.Sleep(stall)
		require.Len(t, c.search(t, searcher, &wire.View{}).answered, len(c.shards))
	})
}

func TestAnOldPartIsReviewedSeldomButOnTime(t *testing.T) {
	const lateAfter = 333 * time.Millisecond
	var reviews []time.Duration
	for age := leastLatePart; age < 500*time.Millisecond; age += untilReview(age, lateAfter) {
		reviews = append(reviews, age)
	}
	require.Less(t, len(reviews), 32)
	for _, due := range []time.Duration{pingAfter, lateAfter} {
		next, _ := slices.BinarySearch(reviews, due)
		require.Less(t, reviews[next]-due, soonestReview)
	}
}
