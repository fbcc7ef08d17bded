package catalog

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/wire"
)

// Six gateways have called a follower until a fault. Some of them then seek a leader there, and some go on calling.
func TestAFollowerTakesOverOnlyIfItWouldHearMoreGateways(t *testing.T) {
	const gateways, step = 6, 500 * time.Millisecond
	for name, c := range map[string]struct {
		seekers, callers  int
		leaderHears       uint32
		relays, takesOver bool
	}{
		"the leader is walled in with most":     {seekers: 1, callers: 6, leaderHears: 5, takesOver: true},
		"it is walled in with half":             {seekers: 3, callers: 6, leaderHears: 3, takesOver: true},
		"it is cut off with a few":              {seekers: 4, callers: 4, leaderHears: 2, takesOver: true},
		"it is cut off with half":               {seekers: 3, callers: 3, leaderHears: 3},
		"two of three zones are cut apart":      {seekers: 2, callers: 4, leaderHears: 4},
		"one gateway's link to it is broken":    {seekers: 1, callers: 6, leaderHears: 5, relays: true},
		"only the follower's link to it is cut": {callers: 6, leaderHears: 6},
	} {
		t.Run(name, func(t *testing.T) {
			fault := time.Unix(1000, 0)
			s, takesOver := newSought(fault.Add(-claimEvery)), false
			for g := range gateways {
				s.noteCaller(fault, fmt.Sprint(g), 0)
			}
			for now := fault.Add(step); now.Sub(fault) < 5*time.Second; now = now.Add(step) {
				for g := range c.callers {
					s.noteCaller(now, fmt.Sprint(g), 0)
				}
				for g := range c.seekers {
					s.note(now, fmt.Sprint(g), 0)
				}
				if c.relays {
					s.noteLeaderReached(now.Add(-claimEvery))
				}
				takesOver = takesOver || s.outdoes(now, &wire.Meta{GatewaysHeard: c.leaderHears})
			}
			require.Equal(t, c.takesOver, takesOver)
		})
	}
}

// slowReports is a catalog whose answers to reports take a while.
type slowReports struct {
	wire.CatalogClient
	takes time.Duration
}

func (s slowReports) Report(ctx context.Context, req *wire.Reports, _ ...grpc.CallOption) (*wire.Feeders, error) {
	feeders, err := s.CatalogClient.Report(ctx, req)
	if err == nil && !wait.Sleep(ctx, s.takes) {
		return nil, ctx.Err()
	}
	return feeders, err
}

func TestALeaderThatIsSlowToAnswerReportsStays(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		before := c.begin(admin, 0).Leader
		var stubs []wire.CatalogClient
		for _, stub := range c.stubs {
			stubs = append(stubs, slowReports{stub, 1200 * time.Millisecond})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		var gateways sync.WaitGroup
		for g := range 3 {
			client := catalogclient.NewFromStubs(stubs, 0)
			gateways.Go(func() {
				for ctx.Err() == nil {
					_, _ = client.Report(ctx, &wire.Reports{Feeder: fmt.Sprint("gateway-", g)}) // The last is cut short.
				}
			})
			time.Sleep(400 * time.Millisecond)
		}
		c.requireLeadsThrough(ctx, before)
		gateways.Wait()
	})
}

func (c *cluster) requireLeadsThrough(ctx context.Context, name string) {
	for wait.Sleep(ctx, tick) {
		require.Equal(c.t, name, c.begin(admin, 0).Leader)
	}
}

func TestALeaderStaysThroughAStallOfEtcd(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		leads, _ := c.roles()
		before := c.begin(admin, 0).Leader
		// The leader's append is the last that etcd would get to.
		for _, m := range c.members {
			m.appends.set(true)
			time.AfterFunc(2*electionAfter, func() { m.appends.set(m == leads) })
		}
		time.AfterFunc(2*electionAfter+heartbeat, func() { leads.appends.set(false) })
		ctx, cancel := context.WithTimeout(t.Context(), 3*electionAfter)
		defer cancel()
		c.requireLeadsThrough(ctx, before)

		leads.appends.set(true)
		time.Sleep(longestExcuse + electionAfter + heartbeat)
		require.NotEqual(t, before, c.begin(admin, 0).Leader, "a leader that reads but never writes is replaced")
	})
}
