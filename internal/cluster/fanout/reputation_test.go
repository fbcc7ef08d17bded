package fanout

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

// stutter has a way stand still after every two of traffic's searches, until stop is called.
func stutter(t *testing.T, w *way) (stop func()) {
	const stall = 80 * time.Millisecond
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		time.Sleep(searchesApart / 2)
		for wait.Sleep(ctx, 2*searchesApart) {
			w.standsUntil.Store(int64(clock() + stall))
			time.Sleep(stall)
		}
	}()
	return stop
}

func TestAnOwnerThatStuttersLosesItsRangeUntilThatEnds(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		searcher, owner := &c.gateways[0], &c.gateways[1]
		stop := stutter(t, &owner.in)
		require.Less(t, slices.Max(c.traffic(t, 500*time.Millisecond)), 2*leastLatePart)
		require.True(t, searcher.Bypasses("1"))
		stop()
		c.traffic(t, (trialsToReturn+2)*trialEvery)
		require.False(t, searcher.Bypasses("1"))

		stop = stutter(t, &owner.in)
		c.traffic(t, 200*time.Millisecond)
		require.True(t, searcher.Bypasses("1"), "it takes fewer losses now")
		stop()
		parts := owner.parts.Load()
		c.traffic(t, 2*trialEvery)
		require.Equal(t, parts, owner.parts.Load(), "it gets no trial for a while")
		time.Sleep(relapseRest)
		c.traffic(t, (trialsToReturn+2)*trialEvery)
		require.False(t, searcher.Bypasses("1"))
	})
}

func TestAGatewayThatMostOthersBypassGivesUpItsOwnRange(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		searcher := &c.gateways[0]
		callsOnceItHasHeard := func() int {
			c.search(t, searcher.Owners, &wire.View{})
			searcher.calls.Store(0)
			require.Equal(t, c.shards, c.search(t, searcher.Owners, &wire.View{}).answered)
			return int(searcher.calls.Load())
		}
		setUse := func(by int, u use) {
			other := &c.gateways[by]
			other.judge(other.ownerAt("0"), func(s *reputation) { s.use = u })
		}
		setUse(1, bypassedAsSlow)
		require.Equal(t, leastRange, callsOnceItHasHeard())
		setUse(2, bypassedAsSlow)
		require.Zero(t, callsOnceItHasHeard())
		setUse(1, inUse)
		require.Equal(t, leastRange, callsOnceItHasHeard())
	})
}

func TestRacesThatBeatTheirOwnersCostLess(t *testing.T) {
	const searches = 3 * savedRaces
	racesWith := func(ownersDelay time.Duration) (races int) {
		bubble(t, func(t *testing.T) {
			c := newWideCluster()
			for i := range c.processes {
				c.processes[i].slowBy(5 * time.Millisecond)
			}
			c.gateways[1].in.slowBy(ownersDelay)
			for range searches {
				c.search(t, c.gateways[0].Owners, &wire.View{})
				c.gateways[0].List(nil) // It forgets the owner's losses, and so never bypasses it.
				c.gateways[0].List([]string{"0", "1", "2", "3"})
				time.Sleep(longestGap)
			}
			races = int(c.gateways[0].calls.Load())/leastRange - searches
		})
		return races
	}
	inVain, won := racesWith(leastLatePart-3*time.Millisecond), racesWith(4*leastLatePart)
	require.LessOrEqual(t, inVain, savedRaces/2+searches/10)
	require.Equal(t, searches, won)
}

func TestOnlyAnOwnerThatIsWorseThanTheRestIsBypassed(t *testing.T) {
	addresses := []string{"0", "1", "2", "3", "4", "5", "6", "7"}
	for name, c := range map[string]struct{ losers, bypassed []string }{
		"all lose alike":        {addresses[1:], nil},
		"two lose":              {addresses[1:3], addresses[1:3]},
		"over a third lose":     {addresses[1:5], addresses[1:4]},
		"one loses three times": {slices.Concat(addresses[1:], []string{"1", "1"}), addresses[1:2]},
	} {
		bubble(t, func(t *testing.T) {
			o := NewOwners(&newRouter(func(string) mux.Caller { return nil }).Spread, "0", &sched.Probe{}, func(string) wire.RangesClient { return nil })
			o.List(addresses)
			// Each of the losers loses one race in ten.
			for range 100 {
				for _, loser := range c.losers {
					o.judgeBeaten(o.ownerAt(loser), clock())
					time.Sleep(sameStall)
				}
				for _, winner := range slices.Repeat(addresses[1:], 9) {
					o.judge(o.ownerAt(winner), (*reputation).win)
				}
			}
			inUse := func(address string) bool { return !o.Bypasses(address) }
			require.ElementsMatch(t, c.bypassed, slices.DeleteFunc(slices.Clone(addresses), inUse), name)
		})
	}
}

// heirsOfTheFirst returns who gets each route of the first of eight gateways, if it and some others are bypassed.
func heirsOfTheFirst(ranges int, alsoBypassed ...int) (addresses []string) {
	var r roster
	for i := range 8 {
		r.gateways = append(r.gateways, &owner{address: strconv.Itoa(i)})
		r.inUse = append(r.inUse, i > 0 && !slices.Contains(alsoBypassed, i))
	}
	for index := range leastRange {
		heir, _ := r.ownerOf(&Route{Peers: []*Peer{{}}, index: index, of: ranges * leastRange}, 0)
		addresses = append(addresses, heir.address)
	}
	return addresses
}

func TestGatewaysThatDisagreeAboutOneOwnerAgreeOnTheHeirsOfAnother(t *testing.T) {
	disputing := heirsOfTheFirst(8, 3)
	for i, heir := range heirsOfTheFirst(8) {
		require.Equal(t, heir != "3", heir == disputing[i], "route %d", i)
	}
}

func TestAGatewayWithoutARangeInheritsAWholeOne(t *testing.T) {
	require.Equal(t, []string{"6"}, slices.Compact(heirsOfTheFirst(6)))
	require.Subset(t, []string{"1", "2", "3", "4", "5"}, heirsOfTheFirst(6, 6))
}

// heirsWithout returns who gets each of 480 routes among 15 gateways, of which some are bypassed.
func heirsWithout(bypassed ...int) (heirs []*owner) {
	const gateways, routes = 15, 480
	var r roster
	for i := range gateways {
		r.gateways, r.inUse = append(r.gateways, &owner{}), append(r.inUse, !slices.Contains(bypassed, i))
	}
	for index := range routes {
		heir, _ := r.ownerOf(&Route{Peers: []*Peer{{}}, index: index, of: routes}, 0)
		heirs = append(heirs, heir)
	}
	return heirs
}

// In the ring, each process is on two routes that are neighbours. It gets two calls if those have different owners.
func TestMostNeighboursHaveTheSameHeir(t *testing.T) {
	const usualChanges, dealt = 15, 5 * 32
	require.LessOrEqual(t, len(slices.Compact(heirsWithout(1, 4, 5, 9, 13))), usualChanges+dealt/4)
}

func TestTheRangesOfAZoneAreDealtOutEvenly(t *testing.T) {
	for _, zone := range [][]int{{0, 1, 2, 3, 4}, {5, 6, 7, 8, 9}, {10, 11, 12, 13, 14}, {0, 3, 6, 9, 12}} {
		routes := map[*owner]int{}
		for _, heir := range heirsWithout(zone...) {
			routes[heir]++
		}
		require.Len(t, routes, 10)
		const even = 48
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(routes))), even*4/3, zone)
	}
}
