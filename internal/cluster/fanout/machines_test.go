package fanout

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/cluster/fanout/fanouttest"
	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

const onEachMachine = 8

// neighbour is a process on a shared machine, as a gateway reaches it.
type neighbour struct {
	fake
	own     mux.Caller
	cluster *sharedMachines
	// refusal, unless it is OK, fails the calls that it is to forward. With drops, they get no answer.
	refusal codes.Code
	drops   bool
	// received counts the searches that came over its own connection, for it or for another.
	received atomic.Int32
}

func (n *neighbour) Start(call *mux.Call) {
	if call.Method == wire.Shards_Search_FullMethodName {
		n.received.Add(1)
	}
	switch {
	case call.To == "":
		n.own.Start(call)
	case n.refusal != codes.OK:
		call.Done(nil, status.Error(n.refusal, "refused"))
	case !n.drops:
		n.cluster.at(call.To).own.Start(call)
	}
}

func (n *neighbour) Abandon(call *mux.Call) {
	if call.To != "" {
		n = n.cluster.at(call.To)
	}
	n.own.Abandon(call)
}

// sharedMachines is a wide cluster with one shard in each process, and no twins. So no hedge can hide a lost call.
type sharedMachines struct {
	*Router
	processes [2 * wideRoutes]neighbour
	shards    []uint32
}

func (c *sharedMachines) at(address string) *neighbour {
	i, _ := strconv.Atoi(address)
	return &c.processes[i]
}

func newSharedMachines(onEach int) *sharedMachines {
	c := &sharedMachines{}
	layout := &wire.Map{Cluster: &wire.Cluster{Shards: uint32(len(c.processes)), Replicas: 1}}
	for i := range c.processes {
		p, name := &c.processes[i], fmt.Sprint(i)
		p.takes, p.own, p.cluster = time.Millisecond, fanouttest.Caller(&p.fake), c
		layout.Nodes = append(layout.Nodes, &wire.Node{Name: name, Address: name, Machine: fmt.Sprint(i / onEach)})
		layout.Placements = append(layout.Placements, &wire.Placement{Shard: uint32(i), Nodes: []string{name}})
		c.shards = append(c.shards, uint32(i))
	}
	c.Router = newRouter(func(address string) mux.Caller { return c.at(address) })
	c.Adopt(layout)
	return c
}

// search returns how many shards answered and how long that took. No shard may be late.
func (c *sharedMachines) search(t *testing.T, req *wire.SearchRequest) (answered int, took time.Duration) {
	time.Sleep(longestGap)
	ctx, cancel := context.WithTimeout(t.Context(), roundTime)
	defer cancel()
	req.View, req.Shards, req.Limit = &wire.View{}, c.shards, 10
	began := time.Now()
	found, verdict := c.Search(ctx, req, 0)
	require.Empty(t, verdict.Late)
	return len(found.Answered), time.Since(began)
}

func (c *sharedMachines) connectionsUsed() (count int) {
	for i := range c.processes {
		if c.processes[i].received.Swap(0) > 0 {
			count++
		}
	}
	return count
}

func TestAWideSearchUsesOneConnectionForEachMachine(t *testing.T) {
	for name, c := range map[string]struct {
		onEach, want int
		request      *wire.SearchRequest
	}{
		"eight processes on a machine": {onEachMachine, 2 * wideRoutes / onEachMachine, &wire.SearchRequest{}},
		"one on a machine":             {1, 2 * wideRoutes, &wire.SearchRequest{}},
		"long work goes directly":      {onEachMachine, 2 * wideRoutes, &wire.SearchRequest{FurtherUs: 1, BudgetMs: 500}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				cluster := newSharedMachines(c.onEach)
				answered, took := cluster.search(t, c.request)
				require.Len(t, cluster.shards, answered)
				require.Equal(t, time.Millisecond, took)
				require.Equal(t, c.want, cluster.connectionsUsed())
			})
		})
	}
}

func TestABrokenProxyCostsOneSearchSomeTimeAndNoShard(t *testing.T) {
	for name, c := range map[string]struct {
		breaks func(*neighbour)
		within time.Duration
	}{
		"it is of the last release": {func(n *neighbour) { n.refusal = codes.Unimplemented }, delay},
		"it can't reach the others": {func(n *neighbour) { n.refusal = codes.Unavailable }, delay},
		"it loses calls":            {func(n *neighbour) { n.drops = true }, pingAfter + 2*delay},
	} {
		t.Run(name, func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				cluster := newSharedMachines(onEachMachine)
				c.breaks(&cluster.processes[0])
				for _, within := range []time.Duration{c.within, time.Millisecond} {
					answered, took := cluster.search(t, &wire.SearchRequest{})
					require.Len(t, cluster.shards, answered)
					require.LessOrEqual(t, took, within)
				}
			})
		})
	}
}

func TestOnlyTheShardsOfAPausedProxyAreMissing(t *testing.T) {
	bubble(t, func(t *testing.T) {
		cluster := newSharedMachines(onEachMachine)
		cluster.processes[0].takes, cluster.processes[0].drops = paused, true
		answered, _ := cluster.search(t, &wire.SearchRequest{})
		require.Equal(t, len(cluster.shards)-1, answered)
	})
}

func TestAnOverloadedMachineGetsNoCallTwice(t *testing.T) {
	bubble(t, func(t *testing.T) {
		cluster := newSharedMachines(onEachMachine)
		for i := range onEachMachine {
			cluster.processes[i].takes = time.Duration(i+1) * pingAfter * 3 / 4
		}
		answered, _ := cluster.search(t, &wire.SearchRequest{})
		require.Len(t, cluster.shards, answered)
		for i := range onEachMachine {
			require.EqualValues(t, 1, cluster.processes[i].calls.Load())
		}
	})
}
