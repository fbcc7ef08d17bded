//go:build model

package fanout

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/spur-search/spur/internal/lab/standin"
	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

func num(name string, usual float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return usual
}

// host is a process of the model.
type host struct {
	wire.UnimplementedShardsServer
	model     *model
	machine   *standin.Machine
	server    *mux.Server
	isGateway bool
	dead      bool
	behind    bool
	clients   sync.Map
}

type model struct {
	hosts                           map[string]*host
	gatewayPackets, packets, served atomic.Int64
}

func (h *host) Search(_ context.Context, req *wire.SearchRequest) (*wire.Scans, error) {
	if h.behind {
		return &wire.Scans{}, nil
	}
	h.model.served.Add(1)
	// Queries differ far more than the calls of one query do.
	weight := math.Exp(1.2 * rand.New(rand.NewPCG(req.View.User, 1)).NormFloat64())
	work := (60 + weight*float64(len(req.Shards))*22*math.Exp(0.6*rand.NormFloat64())) * num("WORK", 1)
	done, queued := h.machine.Book(time.Duration(work * 1000))
	time.Sleep(time.Until(done))
	return &wire.Scans{Answered: req.Shards, Load: &wire.Load{HighPriorityWaitUs: uint64(queued.Microseconds())}}, nil
}

func (h *host) Lookup(context.Context, *wire.LookupRequest) (*wire.LookupResponse, error) {
	return &wire.LookupResponse{}, nil
}

type counted struct {
	io.ReadWriteCloser
	from, to *host
}

func (c counted) Write(p []byte) (int, error) {
	if c.from.machine != c.to.machine {
		c.from.model.packets.Add(1)
	}
	if c.from.isGateway || c.to.isGateway {
		c.from.model.gatewayPackets.Add(1)
	}
	return c.ReadWriteCloser.Write(p)
}

func (h *host) dial(address string) mux.Caller {
	if client, ok := h.clients.Load(address); ok {
		return client.(mux.Caller)
	}
	to := h.model.hosts[address]
	client, _ := h.clients.LoadOrStore(address, mux.NewClient(context.Background(), func(ctx context.Context, _ func() bool) (io.ReadWriteCloser, error) {
		if to.dead {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		near, far := standin.Pipe(h.machine, to.machine)
		go to.server.Serve(context.Background(), counted{far, to, h})
		return counted{near, h, to}, nil
	}))
	return client.(mux.Caller)
}

func (m *model) add(address string, machine *standin.Machine) *host {
	h := &host{model: m, machine: machine, server: mux.NewServer(nil)}
	m.hosts[address] = h
	return h
}

// TestModel runs the real fan-out and links at the full width, on a virtual clock and simulated machines. It has no admission, catalog or pushes.
// It takes PER, the processes of a machine; RATE, wide searches a second; FAULT, 1 for a lost zone and 2 for one that is behind;
// CALM, 1 for machines that hardly stall, 2 for only the gateways' and 3 for only the shards'; SECS and SEED.
func TestModel(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const processes, shardCount, gatewayCount = 180, 792, 6
		seed, per, fault := uint64(num("SEED", 1)), int(num("PER", 1)), num("FAULT", 0)
		m := &model{hosts: map[string]*host{}}
		machinesOf := func(count, cores int) (machines []*standin.Machine) {
			for _, h := range standin.Pool(count, cores, seed) {
				if calm := num("CALM", 0); calm == 1 || calm == 2 && count == gatewayCount || calm == 3 && count != gatewayCount {
					h.Stolen = 0.005
				}
				if count == gatewayCount {
					h.Stolen = map[float64]float64{0.04: 0.1, 0.18: 0.3, 0.4: 0.5, 0.005: 0.02}[h.Stolen]
				} else if h.Stolen == 0.04 {
					h.Stolen = 0.015
				}
				machines = append(machines, standin.NewMachine(h))
			}
			return machines
		}
		machines := machinesOf(processes/per, max(1, per/2))
		layout := &wire.Map{Cluster: &wire.Cluster{Shards: shardCount, Replicas: 2}}
		for i := range processes {
			h, name, inFirstZone := m.add(fmt.Sprint("p", i), machines[i/per]), fmt.Sprint("p", i), i < processes/3
			h.dead, h.behind = fault == 1 && inFirstZone, fault == 2 && inFirstZone
			wire.RegisterShardsServer(h.server, h)
			h.server.AnswerInTurn()
			layout.Nodes = append(layout.Nodes, &wire.Node{Name: name, Address: name, Machine: fmt.Sprint(1000 + i/per), Zone: fmt.Sprint(i * 3 / processes), Down: h.dead})
		}
		var shards []uint32
		for s := range shardCount {
			// This is the leader's ring, in which the zones take turns.
			holder := func(replica int) int {
				stretch, within := s*len(machines)/shardCount, s*len(machines)%shardCount
				seat := (stretch + 1) % len(machines)
				if stretch%2 == replica {
					seat, within = stretch, within+shardCount
				}
				return (seat%3*len(machines)/3+seat/3)*per + within*per/(2*shardCount)
			}
			first, second := holder(0), holder(1)
			layout.Placements = append(layout.Placements, &wire.Placement{Shard: uint32(s), Nodes: []string{fmt.Sprint("p", first), fmt.Sprint("p", second)}})
			shards = append(shards, uint32(s))
		}
		var gateways []*host
		for i, machine := range machinesOf(gatewayCount, 4) {
			if fault != 1 || i >= gatewayCount/3 {
				gateways = append(gateways, m.add(fmt.Sprint("g", 10+i), machine))
				gateways[len(gateways)-1].isGateway = true
			}
		}
		searchers := m.connect(gateways, layout, machinesOf)

		random := rand.New(rand.NewPCG(seed, 2))
		var mu sync.Mutex
		var rounds []time.Duration
		var bad int
		var searches sync.WaitGroup
		play := func(length time.Duration, counts bool) {
			for end := clock() + length; clock() < end; time.Sleep(time.Duration(random.ExpFloat64() * 1e9 / num("RATE", 340))) {
				i, user := random.IntN(len(searchers)), random.Uint64()
				searches.Go(func() {
					ctx, cancel := context.WithTimeout(context.Background(), 900*time.Millisecond)
					defer cancel()
					began := clock()
					found, _ := searchers[i].Search(ctx, &wire.SearchRequest{View: &wire.View{User: user}, Shards: shards, Limit: 50}, 0)
					mu.Lock()
					defer mu.Unlock()
					if counts {
						rounds = append(rounds, clock()-began)
						if len(found.Answered) < len(shards) {
							bad++
						}
					}
				})
			}
		}
		play(4*time.Second, false)
		m.packets.Store(0)
		m.gatewayPackets.Store(0)
		m.served.Store(0)
		seconds := num("SECS", 4)
		play(time.Duration(seconds*1e9), true)
		perSecond := func(n *atomic.Int64) float64 { return float64(n.Load()) / seconds / 1000 }
		load := fmt.Sprintf("thousands/s: packets %.0f, at gateways %.0f, calls %.0f", perSecond(&m.packets), perSecond(&m.gatewayPackets), perSecond(&m.served))
		searches.Wait()
		slices.Sort(rounds)
		ms := func(p float64) float64 { return rounds[int(p*float64(len(rounds)))].Seconds() * 1e3 }
		fmt.Printf("RESULT p50 %.0f p90 %.0f p99 %.0f bad %.1f%% | %s\n", ms(0.5), ms(0.9), ms(0.99), 100*float64(bad)/float64(len(rounds)), load)
		syscall.Exit(0) // The links never end.
	})
}

// perCall is a gateway's own work for each call, half before it and half after.
const perCall = 8 * time.Microsecond

// charged takes a gateway's core for its calls.
type charged struct {
	Shards
	machine *standin.Machine
	calls   int
}

func (c charged) work() {
	done, _ := c.machine.Book(time.Duration(c.calls) * perCall / 2)
	time.Sleep(time.Until(done))
}

func (c charged) Search(ctx context.Context, req *wire.SearchRequest, p Patience) (*Found, Verdict) {
	c.work()
	defer c.work()
	return c.Shards.Search(ctx, req, p)
}
