package fanout

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// relayFaults spoil a process as a relay, and leave it sound as a replica.
var relayFaults = map[string]func(*wideProcess){
	"sound":                   func(*wideProcess) {},
	"of the last release":     func(p *wideProcess) { p.isOld.Store(true) },
	"cut off from the others": func(p *wideProcess) { pause(&p.onwards) },
	"refused by the others":   func(p *wideProcess) { kill(&p.onwards) },
	"far from the others":     func(p *wideProcess) { p.onwards.slowBy(150 * time.Millisecond) },
}

// withEachCell runs a test with eight processes on a machine, and with one.
func withEachCell(t *testing.T, name string, test func(t *testing.T, perMachine int)) {
	for _, perMachine := range []int{8, 1} {
		t.Run(fmt.Sprintf("%s, %d a machine", name, perMachine), func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				defer time.Sleep(2 * pingTimeout)
				test(t, perMachine)
			})
		})
	}
}

func (c *wideCluster) withoutRelays() *wideCluster {
	for _, peer := range c.gateway.peers {
		peer.cell.Store(nil)
	}
	return c
}

func TestRelaysAnswerAsDirectCallsDo(t *testing.T) {
	tier.Integration(t)
	strikePairs := func(strike func(*way)) func(*wideCluster) {
		return func(c *wideCluster) {
			for _, shard := range []int{0, 60, 62, 64, 66, 68, 180} {
				c.strikePair(shard, strike)
			}
		}
	}
	strikeOdd := func(strike func(*wideCluster, int)) func(*wideCluster) {
		return func(c *wideCluster) {
			for i := 1; i < widePairs/2; i += 2 {
				strike(c, i)
			}
			c.gateway.Adopt(c.layout)
		}
	}
	shardFaults := map[string]struct {
		strike  func(*wideCluster)
		missing int
	}{
		"sound":         {strike: func(*wideCluster) {}},
		"a twin paused": {strike: func(c *wideCluster) { pause(&c.processes[61].way) }},
		"twins paused":  {strike: strikeOdd(func(c *wideCluster, i int) { pause(&c.processes[i].way) })},
		"twins behind":  {strike: strikeOdd(func(c *wideCluster, i int) { c.processes[i].isBehind.Store(true) })},
		"twins down": {strike: strikeOdd(func(c *wideCluster, i int) {
			pause(&c.processes[i].way)
			c.layout.Nodes[i].Down = true
		})},
		"pairs paused":   {strike: strikePairs(pause), missing: 14},
		"pairs killed":   {strike: strikePairs(kill), missing: 14},
		"pairs far away": {strike: strikePairs(func(w *way) { w.slowBy(300 * time.Millisecond) })},
	}
	for relaysAre, spoil := range relayFaults {
		for shardsAre, fault := range shardFaults {
			for _, oneIn := range []int{1, 3} {
				withEachCell(t, fmt.Sprintf("1 relay in %d %s, %s", oneIn, relaysAre, shardsAre), func(t *testing.T, perMachine int) {
					direct, relayed := newWideClusterOf(perMachine), newWideClusterOf(perMachine)
					fault.strike(direct)
					fault.strike(relayed)
					direct.withoutRelays()
					for i := 0; i < len(relayed.processes); i += oneIn {
						spoil(&relayed.processes[i])
					}
					for range 4 {
						want := direct.search(t, direct.gateway, &wire.View{})
						require.Equal(t, []int{fault.missing, 0}, []int{len(direct.shards) - len(want.answered), len(want.late)})
						require.Equal(t, want, relayed.search(t, relayed.gateway, &wire.View{}))
						require.Equal(t, direct.count(t, direct.gateway), relayed.count(t, relayed.gateway))
					}
					want := direct.lookUp(t, direct.gateway, &wire.LookupRequest{})
					require.Len(t, want.scans, len(direct.shards)-fault.missing)
					require.Equal(t, want, relayed.lookUp(t, relayed.gateway, &wire.LookupRequest{}))
				})
			}
		}
	}
}

func TestAWideSearchSendsOnePacketToEachCell(t *testing.T) {
	withEachCell(t, "sound", func(t *testing.T, perMachine int) {
		c := newWideClusterOf(perMachine)
		cells := map[int]int{8: widePairs / 8, 1: widePairs / cellSize}[perMachine]
		for range 10 {
			require.Equal(t, c.shards, c.search(t, c.gateway, &wire.View{}).answered)
			require.Equal(t, []int{cells, widePairs}, []int{c.linksUsed(), int(c.calls.Swap(0))})
		}
		c.traffic(t, 10*time.Second)
		require.Equal(t, len(c.processes), c.linksUsed(), "every process takes its turn as a relay")
	})
}

func TestANarrowSearchAnExportAndTextGoDirectly(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		c.search(t, c.gateway, &wire.View{Background: true})
		require.Equal(t, widePairs, c.linksUsed())
		c.gateway.Search(t.Context(), &wire.SearchRequest{View: &wire.View{}, Shards: c.shards[:2*(wideRoutes-1)]}, 0)
		require.Equal(t, wideRoutes-1, c.linksUsed())
		c.lookUp(t, c.gateway, &wire.LookupRequest{Text: true})
		require.Equal(t, widePairs, c.linksUsed())
		c.lookUp(t, c.gateway, &wire.LookupRequest{})
		require.Equal(t, widePairs/8, c.linksUsed())
	})
}

func TestNoSearchWaitsForAFaultyRelay(t *testing.T) {
	faults := map[string]func(*wideProcess){
		"paused": func(p *wideProcess) { pause(&p.way) },
		"killed": func(p *wideProcess) { kill(&p.way) },
	}
	for is, spoil := range relayFaults {
		faults[is] = spoil
	}
	for is, spoil := range faults {
		withEachCell(t, is, func(t *testing.T, perMachine int) {
			c := newWideClusterOf(perMachine)
			spoil(&c.processes[61])
			require.Less(t, slices.Max(c.traffic(t, 5*time.Second)), 10*time.Millisecond)
		})
	}
}

func TestRelaysThatAllFailCostFewCalls(t *testing.T) {
	for is, spoil := range relayFaults {
		withEachCell(t, is, func(t *testing.T, perMachine int) {
			c := newWideClusterOf(perMachine)
			for i := range c.processes {
				spoil(&c.processes[i])
			}
			c.traffic(t, 3*time.Second)
			c.calls.Store(0)
			searches := len(c.traffic(t, 5*time.Second))
			require.LessOrEqual(t, int(c.calls.Load()), widePairs*(searches+4*searches/hedge.CallsPerHedge))
		})
	}
}

func TestAStragglerIsHedgedSoonAfterTheBulkOfItsBatch(t *testing.T) {
	bubble(t, func(t *testing.T) {
		defer time.Sleep(2 * pingTimeout)
		const usual = 10 * time.Millisecond
		c := newWideCluster().withoutRelays()
		for i := range c.processes {
			c.processes[i].slowBy(usual)
		}
		pause(&c.processes[1].way) // The first batch goes to the odd twins.
		c.processes[0].slowBy(0)
		began := time.Now()
		require.Equal(t, c.shards, c.search(t, c.gateway, &wire.View{}).answered)
		require.Equal(t, usual+repeatStep, time.Since(began))
		require.EqualValues(t, widePairs+1, c.calls.Load())
	})
}

func TestLongReaderListsPassThroughRelays(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		view := &wire.View{Reader: &wire.Caller{Lists: make([]byte, 2000), ListsHash: []byte("hash")}}
		for range 4 {
			require.Equal(t, c.shards, c.search(t, c.gateway, view).answered)
			require.Equal(t, widePairs/8, c.linksUsed())
		}
		require.EqualValues(t, (4+2)*widePairs, c.calls.Load(), "each process was asked twice, once")
	})
}

func TestSlowAnswersEverywhereBringFewPings(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const length = 5 * time.Second
		c := newWideCluster()
		for i := range c.processes {
			c.processes[i].slowBy(pingAfter + 2*longestGap)
		}
		c.traffic(t, length)
		pings := 0
		for i := range c.processes {
			pings += int(c.processes[i].pings.Load())
		}
		require.LessOrEqual(t, pings, savedPings+int(length/pingEvery))
	})
}
