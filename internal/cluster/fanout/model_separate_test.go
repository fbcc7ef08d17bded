//go:build model

package fanout

import (
	"fmt"
	"time"

	"github.com/spur-search/spur/internal/lab/standin"
	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

// batching holds a separate relay's calls, so that those of all gateways share packets.
type batching struct {
	mux.Caller
	gap time.Duration
}

func (b batching) Start(call *mux.Call) {
	call.SendAt = time.Now().Add(b.gap - clock()%b.gap)
	b.Caller.Start(call)
}

// connect adds RELAYS machines that only relay. Each has a range of one replica index, so twins have different ones.
func (m *model) connect(gateways []*host, layout *wire.Map, machinesOf func(int, int) []*standin.Machine) (searchers []Shards) {
	count := int(num("RELAYS", 16))
	for i, machine := range machinesOf(count, 4) {
		h := m.add(fmt.Sprint("r", i), machine)
		wire.RegisterShardsServer(h.server, h)
		h.server.Relay(func(address string) mux.Caller {
			h.machine.Book(perCall / 2)
			return batching{h.dial(address), time.Duration(len(layout.Nodes)/count) * packetEvery}
		})
	}
	for _, g := range gateways {
		router := newRouter(g.dial)
		router.Adopt(layout)
		cells := make([]*cell, count)
		for i := range cells {
			cells[i] = &cell{relay: NewPeer("", "", g.dial(fmt.Sprint("r", i)))}
		}
		for _, p := range layout.Placements {
			for index, name := range p.Nodes {
				router.peers[peerKey{name, name}].cell.Store(cells[int(p.Shard)*count/2/len(layout.Placements)*2+index])
			}
		}
		searchers = append(searchers, charged{router, g.machine, 504})
	}
	return searchers
}
