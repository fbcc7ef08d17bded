package fanout

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

var kindsOfCut = map[string]cut{"calls fail": {isKnown: true, fails: true}, "calls wait for a dial": {isKnown: true}, "links were idle": {}}

// searchFirstPair asks the first gateway for two shards, and returns how many answered and how many were late.
func (c *wideCluster) searchFirstPair(t *testing.T) (answered, late int) {
	ctx, cancel := context.WithTimeout(t.Context(), roundTime)
	defer cancel()
	found, verdict := c.gateways[0].Search(ctx, &wire.SearchRequest{View: &wire.View{}, Shards: c.shards[:2]}, 0)
	return len(found.Answered), len(verdict.Late)
}

// returnBeforeOtherGateways has the first two gateways hear the catalog again, while they lack the first pair's current replica and the other gateways.
func (c *wideCluster) returnBeforeOtherGateways(kind cut, gatewaysAfter time.Duration) {
	c.processes[0].isBehind.Store(true)
	for g := range c.gateways[:2] {
		returning := &c.gateways[g]
		returning.wasCutOff.Store(true)
		kind.heals = time.Now().Add(2 * longestInquiry)
		returning.cuts.Store(&c.processes[1], kind)
		kind.heals = time.Now().Add(gatewaysAfter)
		returning.cuts.Store(&c.gateways[2], kind)
		returning.cuts.Store(&c.gateways[3], kind)
	}
}

func TestAGatewayThatReturnsBeforeItReachesOtherZonesGatewaysCallsNoShardMissing(t *testing.T) {
	const gatewaysAfter, apart = 3 * time.Second, 100 * time.Millisecond
	for name, kind := range kindsOfCut {
		t.Run(name, func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				defer time.Sleep(2 * pingTimeout)
				c := newWideCluster()
				c.returnBeforeOtherGateways(kind, gatewaysAfter)
				var searches sync.WaitGroup
				for began := time.Duration(0); began < 2*gatewaysAfter; began += apart {
					searches.Go(func() {
						answered, late := c.searchFirstPair(t)
						assert.Equal(t, 2, answered+late, "the search at %v", began)
						if outlastsTheCut := began+roundTime > gatewaysAfter+apart; outlastsTheCut {
							assert.Equal(t, 2, answered, "the search at %v", began)
						}
					})
					time.Sleep(apart)
				}
				searches.Wait()
			})
		})
	}
}

func TestAGatewayThatNeverReachesTheOthersGivesAProcessUpInTheEnd(t *testing.T) {
	for name, kind := range kindsOfCut {
		t.Run(name, func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				defer time.Sleep(3 * pingTimeout)
				c := newWideCluster()
				c.returnBeforeOtherGateways(kind, 2*longestInquiry)
				for began := time.Now(); time.Since(began) < longestInquiry+time.Second; time.Sleep(silenceTick) {
					c.searchFirstPair(t)
				}
				answered, late := c.searchFirstPair(t)
				require.Zero(t, answered+late)
			})
		})
	}
}

func TestAllRequestsForALostProcessShareOneInquiry(t *testing.T) {
	bubble(t, func(t *testing.T) {
		defer time.Sleep(2 * pingTimeout)
		c := newWideCluster()
		c.processes[0].isBehind.Store(true)
		c.gateways[0].cuts.Store(&c.processes[1], cut{heals: time.Now().Add(pingTimeout), isKnown: true, fails: true})
		var searches sync.WaitGroup
		for range 100 {
			searches.Go(func() {
				answered, _ := c.searchFirstPair(t)
				assert.Equal(t, 2, answered)
			})
		}
		searches.Wait()
		require.EqualValues(t, 1, c.gateways[1].inquiries.Load()+c.gateways[2].inquiries.Load()+c.gateways[3].inquiries.Load())
	})
}

// The others have just heard it, as the owner of a full process always has.
func TestABusyProcessGetsItsCallsAtOnceAndOnePingByADetour(t *testing.T) {
	const line = roundTime * 2 / 3
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		c.loseTwin(line)
		key, shards := keyOf(c.layout.Nodes[twinlessProcess]), c.shards[twinlessProcess:twinlessProcess+2]
		c.gateways[0].peerAt(key).ping()
		time.Sleep(line / 2)
		for g := range c.gateways[1:] {
			c.gateways[1+g].peerAt(key).serve()
		}
		began := time.Now()
		found, _ := c.gateways[0].Search(t.Context(), &wire.SearchRequest{View: &wire.View{}, Shards: shards}, 0)
		require.Len(t, found.Answered, 2)
		require.Equal(t, line, time.Since(began))
		require.EqualValues(t, 1, c.gateways[0].detours.Load())
	})
}
