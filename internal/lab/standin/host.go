package standin

import (
	"context"
	"net"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// cachedQueries is more than are in flight at once, short of a collapse.
const cachedQueries = 1024

// Host describes the stand-ins that one program runs.
type Host struct {
	SecretFile string
	Nodes      []*wire.Node
	// Gateways are the addresses at which they feed shard processes.
	Gateways []string
	// Hardware has the machines by name. Stand-ins on any other share no cores, and pay nothing for packets.
	Hardware map[string]Hardware
}

// Run serves until ctx ends, or a port can't be had.
func (h Host) Run(ctx context.Context) error {
	trust, err := rpc.LoadTrust(h.SecretFile)
	if err != nil {
		return err
	}
	hits, err := lru.New[string, func() map[uint32][]key](cachedQueries)
	if err != nil {
		return err
	}
	var probe sched.Probe
	stopProbe, err := probe.Start()
	if err != nil {
		return err
	}
	defer stopProbe()
	machines := map[string]*Machine{}
	for name, hardware := range h.Hardware {
		machines[name] = NewMachine(hardware)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range h.Nodes {
		group.Go(func() error {
			listener, err := net.Listen("tcp", node.Address)
			if err != nil {
				return err
			}
			p, server, pool := &process{hits: hits, probe: &probe, machine: machines[node.Machine]}, trust.NewServer(), trust.NewPool()
			defer pool.Close()
			wire.RegisterShardsServer(server, p)
			wire.RegisterTablesServer(server, p)
			context.AfterFunc(ctx, server.Stop)
			f := &follower{process: p, self: node, pool: pool, feeders: h.Gateways}
			go f.run(ctx)
			if p.machine != nil {
				listener = machineListener{listener, p.machine}
			}
			return server.Serve(listener)
		})
	}
	return group.Wait()
}
