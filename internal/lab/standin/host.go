package standin

import (
	"context"
	"io"
	"net"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/rpc/mux"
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
	processes := map[string]*process{}
	for _, node := range h.Nodes {
		processes[node.Address] = &process{hits: hits, probe: &probe, machine: machines[node.Machine]}
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range h.Nodes {
		group.Go(func() error {
			listener, err := net.Listen("tcp", node.Address)
			if err != nil {
				return err
			}
			p, server, pool := processes[node.Address], trust.NewServer(), trust.NewPool()
			defer pool.Close()
			wire.RegisterShardsServer(server, p)
			wire.RegisterTablesServer(server, p)
			server.Forward(p.neighbours(ctx, processes, pool))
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

// neighbours returns the way by which a stand-in forwards. Within one program it is a Pipe, since real sockets would fill the real machine.
func (p *process) neighbours(ctx context.Context, processes map[string]*process, pool *rpc.Pool) func(address string) mux.Caller {
	var clients sync.Map
	return func(address string) mux.Caller {
		other := processes[address]
		if other == nil {
			return pool.Caller(address)
		}
		client, isKnown := clients.Load(address)
		if !isKnown {
			client, _ = clients.LoadOrStore(address, mux.NewClient(ctx, func(context.Context) (io.ReadWriteCloser, error) {
				near, far := Pipe(p.machine, other.machine)
				server := mux.NewServer(nil)
				wire.RegisterShardsServer(server, other)
				go server.Serve(ctx, far)
				return near, nil
			}))
		}
		return client.(mux.Caller)
	}
}
