package width

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/local"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

const (
	gatewayCut = "gateway-cut"
	overload   = "overload"
)

// victim is the program that a fault strikes.
type victim struct {
	local.Process
	// shards counts those that have no replica elsewhere.
	shards int
}

type fault struct {
	// find is called once all shards serve.
	find func(context.Context, *cluster) (victim, error)
	// strike may go on until its context ends.
	strike func(context.Context, *cluster, victim) error
	// gateways counts the last ones, which it strikes. Clients leave those alone, so that only the others' searches are measured.
	gateways int
}

var faults = map[string]fault{
	"machine-dead":     {find: firstMachine, strike: freeze},
	"machine-slow":     {find: firstMachine, strike: starve},
	"pairs-killed":     {find: firstPairs, strike: kill},
	"pairs-dead":       {find: firstPairs, strike: freeze},
	"gateway-dead":     {find: lastGateway, strike: freeze, gateways: 1},
	"gateway-slow":     {find: lastGateway, strike: starve, gateways: 1},
	gatewayCut:         {find: lastGateway, strike: cut, gateways: 1},
	"gateways-stall":   {strike: stallGateways},
	"gateways-stutter": {strike: stutterGateways, gateways: stutterers},
	"leader-dead":      {find: leader, strike: freeze},
	overload:           {},
}

// Faults lists what can befall a cluster of stand-ins.
func Faults() []string { return slices.Sorted(maps.Keys(faults)) }

func (c *cluster) askCatalog(ask func(*catalogclient.Client) error) error {
	trust, err := rpc.LoadTrust(c.path("secret"))
	if err != nil {
		return err
	}
	pool := trust.NewPool()
	defer pool.Close()
	return ask(catalogclient.New(pool, c.addresses(roleCatalog)))
}

func leader(ctx context.Context, c *cluster) (v victim, err error) {
	err = c.askCatalog(func(catalog *catalogclient.Client) error {
		status, err := catalog.Status(ctx, &wire.Empty{})
		if err != nil {
			return err
		}
		for _, p := range c.withRole(roleCatalog) {
			if strings.HasPrefix(status.Leader, p.Addr) {
				v.Process = p
				return nil
			}
		}
		return fmt.Errorf("the leader, %s, is none of the catalogs", status.Leader)
	})
	return v, err
}

func lastGateway(_ context.Context, c *cluster) (victim, error) {
	return victim{Process: c.withRole(roleGateway)[c.Gateways-1]}, nil
}

func firstMachine(_ context.Context, c *cluster) (victim, error) {
	first := c.nodes()[0].Machine
	return victim{Process: c.setApart(func(node *wire.Node) bool { return node.Machine == first })}, nil
}

// firstPairs finds both replicas of 1% of the shards.
func firstPairs(ctx context.Context, c *cluster) (v victim, err error) {
	var m *wire.Map
	err = c.askCatalog(func(catalog *catalogclient.Client) (err error) {
		m, err = catalog.GetMap(ctx, &wire.GetMapRequest{})
		return err
	})
	if err != nil {
		return v, err
	}
	struck := map[string]bool{}
	for _, placement := range m.Placements[:max(1, len(m.Placements)/100)] {
		for _, name := range placement.Nodes {
			struck[name] = true
		}
	}
	for _, placement := range m.Placements {
		if !slices.ContainsFunc(placement.Nodes, func(name string) bool { return !struck[name] }) {
			v.shards++
		}
	}
	v.Process = c.setApart(func(node *wire.Node) bool { return struck[node.Name] })
	return v, nil
}

// setApart starts the stand-ins again, with some in a program of their own, which it returns.
func (c *cluster) setApart(struck func(*wire.Node) bool) local.Process {
	c.stop(roleShard)
	c.startStandIns(slices.DeleteFunc(c.nodes(), struck))
	return c.startStandIns(slices.DeleteFunc(c.nodes(), func(node *wire.Node) bool { return !struck(node) }))
}

// kill ends a program on a machine that goes on, and so refuses its callers.
func kill(_ context.Context, _ *cluster, v victim) error { return v.Kill() }

// freeze is how a dead machine looks to others: it says nothing, and closes no connection.
func freeze(ctx context.Context, _ *cluster, v victim) error {
	if err := v.Pause(); err != nil {
		return err
	}
	<-ctx.Done()
	return v.Resume()
}

func cut(_ context.Context, c *cluster, _ victim) error {
	c.toLast.cut.Store(true)
	return nil
}

// starve lets a program run for only a fifth of the time.
func starve(ctx context.Context, _ *cluster, v victim) error {
	return stall(ctx, v.Process, 200*time.Millisecond, 50*time.Millisecond)
}

// stallGateways stops each gateway for 50 ms about once a second, as a busy host does.
func stallGateways(ctx context.Context, c *cluster, _ victim) error {
	return stallEach(ctx, c.withRole(roleGateway), 50*time.Millisecond, time.Second)
}

// stutterers is how many of eight real gateways often lost much of their CPU to their hosts at once.
const stutterers = 2

// stutterGateways stops the last gateways for 40% of the time.
func stutterGateways(ctx context.Context, c *cluster, _ victim) error {
	return stallEach(ctx, c.withRole(roleGateway)[c.Gateways-stutterers:], 40*time.Millisecond, 60*time.Millisecond)
}

func stallEach(ctx context.Context, programs []local.Process, length, meanGap time.Duration) error {
	return load.Each(context.WithoutCancel(ctx), len(programs), slices.Values(programs), func(_ context.Context, p local.Process) error {
		return stall(ctx, p, length, meanGap)
	})
}

// stall stops a program for some time, again and again, with random gaps of some mean.
func stall(ctx context.Context, p local.Process, length, meanGap time.Duration) error {
	for wait.Sleep(ctx, rand.N(2*meanGap)) {
		if err := pause(p, length); err != nil {
			return err
		}
	}
	return nil
}

// onset is how long a cluster has to notice a fault, or to calm down after an overload. It gets a row of its own.
const onset = 5 * time.Second

// playFault plays the traffic before a fault, as it begins, and while it lasts.
func (c *cluster) playFault(ctx context.Context, player *load.Player, v victim) error {
	f := faults[c.Fault]
	if f.gateways > 0 {
		others, err := c.connect(c.withRole(roleGateway)[:c.Gateways-f.gateways])
		if err != nil {
			return err
		}
		defer others.Close()
		player.Cluster = others
	}
	// The fault outlasts the searches. Pushes that wait for a lost shard would then wait for another minute.
	lasting, end := context.WithTimeout(ctx, 2*c.Traffic.Duration+onset+2*time.Second)
	var striking sync.WaitGroup
	var failure error
	striking.Go(func() {
		if wait.Sleep(lasting, c.Traffic.Duration) {
			failure = f.strike(lasting, c, v)
		}
	})
	// Requests that are due just before the fault are in flight when it comes.
	calm := max(c.Traffic.Duration-time.Second, c.Traffic.Duration/2)
	_, err := c.play(ctx, player, c.Traffic, c.processes, phase{"calm", calm}, phase{"onset", c.Traffic.Duration - calm + onset}, phase{c.Fault, c.Traffic.Duration})
	end()
	striking.Wait()
	if failure != nil {
		return fmt.Errorf("staging the fault: %w", failure)
	}
	return err
}
