//go:build model

package fanout

import (
	"github.com/spur-search/spur/internal/lab/standin"
	"github.com/spur-search/spur/internal/wire"
)

func (m *model) connect(gateways []*host, layout *wire.Map, _ func(int, int) []*standin.Machine) (searchers []Shards) {
	for _, h := range m.hosts {
		h.server.Relay(h.dial)
	}
	for _, g := range gateways {
		router := newRouter(g.dial)
		router.Adopt(layout)
		searchers = append(searchers, charged{router, g.machine, 504})
	}
	return searchers
}
