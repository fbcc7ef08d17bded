package fanout

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

// cut is a link that carries nothing until it heals.
type cut struct {
	heals time.Time
	// isKnown says that the link has been closed for its silence. Calls then either fail at once, or wait for a dial.
	isKnown, fails bool
}

func (g *wideGateway) cutFrom(other any) (c cut, isCut bool) {
	found, _ := g.cuts.Load(other)
	c, _ = found.(cut)
	return c, time.Now().Before(c.heals)
}

func (g *wideGateway) passCut(ctx context.Context, to any) error {
	c, isCut := g.cutFrom(to)
	if !isCut {
		return nil
	}
	if c.fails {
		return status.Error(codes.Unavailable, "the dial timed out")
	}
	wait.Sleep(ctx, time.Until(c.heals))
	return status.FromContextError(ctx.Err()).Err()
}

func (l processLink) IsCutOff() bool {
	c, isCut := l.from.cutFrom(l.to)
	return isCut && c.isKnown
}

func (l gatewayLink) Forward(ctx context.Context, req *wire.ForwardRequest, _ ...grpc.CallOption) (*wire.ForwardResponse, error) {
	if err := l.pass(ctx); err != nil {
		return nil, err
	}
	if req.Method == "" {
		l.to.inquiries.Add(1)
	} else {
		l.from.detours.Add(1)
	}
	return l.to.server.Forward(ctx, req)
}

type forwarderLink struct {
	wire.ShardsClient
	link gatewayLink
}

func (l forwarderLink) Forward(ctx context.Context, req *wire.ForwardRequest, _ ...grpc.CallOption) (*wire.ForwardResponse, error) {
	return l.link.Forward(ctx, req)
}

func (l forwarderLink) IsCutOff() bool {
	c, isCut := l.link.from.cutFrom(l.link.to)
	return isCut && c.isKnown
}

// returnZone has the first two gateways, and a third of the processes, come back from a cut. Those processes are behind the log.
// The two gateways' links heal at random moments, but for one to the last gateway.
func (c *wideCluster) returnZone(kind cut, within time.Duration) {
	random := rand.New(rand.NewPCG(1, 2))
	for g := range c.gateways[:2] {
		returning := &c.gateways[g]
		for i := range c.processes {
			if i%3 == 0 {
				c.processes[i].isBehind.Store(true)
				continue
			}
			kind.heals = time.Now().Add(time.Duration(random.Int64N(int64(within))))
			returning.cuts.Store(&c.processes[i], kind)
		}
		returning.cuts.Store(&c.gateways[2], cut{heals: time.Now().Add(within), isKnown: true, fails: true})
	}
}

func TestNoShardIsMissingWhileAZonesLinksReturnOneByOne(t *testing.T) {
	const healing = 6 * time.Second
	for name, kind := range kindsOfCut {
		t.Run(name, func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				defer time.Sleep(2 * pingTimeout)
				c := newWideCluster()
				c.returnZone(kind, healing)
				var searches sync.WaitGroup
				for i := range int(healing / (4 * searchesApart)) {
					searches.Go(func() {
						shards := c.shards
						if isNarrow := i%3 == 0; isNarrow {
							shards = shards[i : i+8]
						}
						ctx, cancel := context.WithTimeout(t.Context(), roundTime)
						defer cancel()
						found, _ := c.gateways[i%wideGateways].Search(ctx, &wire.SearchRequest{View: &wire.View{}, Shards: shards}, 0)
						assert.Equal(t, len(shards), len(found.Answered), "search %d", i)
					})
					time.Sleep(4 * searchesApart)
				}
				searches.Wait()
			})
		})
	}
}

func TestADetourIsTakenOnlyWhereNoReplicaCanAnswerDirectly(t *testing.T) {
	lost := cut{isKnown: true, fails: true}
	for name, test := range map[string]struct {
		cutFrom            []int
		isDown, allAreCut  bool
		answered, detoured int
	}{
		"one twin is cut off":             {cutFrom: []int{0}, answered: 2},
		"both are":                        {cutFrom: []int{0, 1}, answered: 2, detoured: 1},
		"the catalog doesn't hear either": {cutFrom: []int{0, 1}, isDown: true},
		"no gateway does":                 {cutFrom: []int{0, 1}, allAreCut: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				c := newWideCluster()
				lost.heals = time.Now().Add(paused)
				for _, i := range test.cutFrom {
					for g := range c.gateways {
						if g == 0 || test.allAreCut {
							c.gateways[g].cuts.Store(&c.processes[i], lost)
						}
					}
					c.gateways[0].peerAt(peerKey{fmt.Sprint(i), fmt.Sprint("process", i)}).list(test.isDown)
				}
				// The process asks for the long set of readers, and that passes the detour too.
				view := &wire.View{Reader: &wire.Caller{Lists: []byte("long"), ListsHash: []byte("hash")}}
				found, verdict := c.gateways[0].Search(t.Context(), &wire.SearchRequest{View: view, Shards: c.shards[:2]}, 0)
				require.Len(t, found.Answered, test.answered)
				require.Empty(t, verdict.Late)
				require.EqualValues(t, 2*test.detoured, c.calls()-c.gateways[0].calls.Load())
			})
		})
	}
}

func TestABusyPairThatIgnoresPingsIsNotAskedAgainByADetour(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		c.strikePair(0, func(w *way) { w.slowBy(roundTime * 2 / 3) })
		found, _ := c.gateways[0].Search(t.Context(), &wire.SearchRequest{View: &wire.View{}, Shards: c.shards[:2]}, 0)
		require.Len(t, found.Answered, 2)
		require.Equal(t, c.gateways[0].calls.Load(), c.calls())
	})
}

// The survivors of a zone's loss are busy when it returns, and its gateways' pings have long gone nowhere.
func TestABusyProcessBeyondACutIsNotMissing(t *testing.T) {
	for name, test := range map[string]struct {
		takes          time.Duration
		allAreCut      bool
		answered, late int
	}{
		"it answers in time": {takes: roundTime * 4 / 5, answered: 2},
		"it is late":         {takes: 2 * roundTime, late: 2},
		"nobody reaches it":  {allAreCut: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				defer time.Sleep(2 * pingTimeout)
				c := newWideCluster()
				returning := &c.gateways[0]
				c.processes[0].isBehind.Store(true)
				lost := cut{heals: time.Now().Add(pingTimeout), isKnown: true}
				returning.cuts.Store(&c.processes[1], lost)
				returning.peerAt(peerKey{"1", "process1"}).ping()
				time.Sleep(2 * minGiveUpAfter)
				c.processes[1].slowBy(test.takes)
				for g := range c.gateways[1:] {
					other := &c.gateways[1+g]
					other.peerAt(peerKey{"1", "process1"}).serve()
					if test.allAreCut {
						other.cuts.Store(&c.processes[1], lost)
					}
				}

				ctx, cancel := context.WithTimeout(t.Context(), roundTime)
				defer cancel()
				found, verdict := returning.Search(ctx, &wire.SearchRequest{View: &wire.View{}, Shards: c.shards[:2]}, 0)
				require.Len(t, found.Answered, test.answered)
				require.Len(t, verdict.Late, test.late)
			})
		})
	}
}

// No gateway reaches a process that is so busy that it ignores their pings. That says nothing of their ways to the others.
func TestOneProcessThatNoGatewayReachesClosesNoDetourToAnother(t *testing.T) {
	bubble(t, func(t *testing.T) {
		defer time.Sleep(2 * pingTimeout)
		c := newWideCluster()
		returning := &c.gateways[0]
		for i := range 4 {
			returning.cuts.Store(&c.processes[i], cut{heals: time.Now().Add(pingTimeout), isKnown: true, fails: true})
		}
		c.strikePair(0, func(w *way) { w.slowBy(2 * silentHedge) })
		answered := func(shards []uint32) []uint32 {
			ctx, cancel := context.WithTimeout(t.Context(), roundTime)
			defer cancel()
			found, _ := returning.Search(ctx, &wire.SearchRequest{View: &wire.View{}, Shards: shards}, 0)
			return found.Answered
		}
		var searches sync.WaitGroup
		for i := range 40 {
			searches.Go(func() { answered(c.shards[:2]) })
			searches.Go(func() { assert.Len(t, answered(c.shards[2:4]), 2, "search %d", i) })
			time.Sleep(silenceTick)
		}
		searches.Wait()
	})
}
