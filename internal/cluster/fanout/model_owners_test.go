//go:build model

package fanout

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/lab/standin"
	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

type modelConn struct {
	grpc.ClientConnInterface
	caller mux.Caller
}

func (c modelConn) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	return mux.Invoke(ctx, c.caller, method, request.(mux.Message), response.(mux.Message))
}

type chargedOwner struct {
	*RangeServer
	machine *standin.Machine
}

func (c chargedOwner) Search(ctx context.Context, part *wire.SearchPart) (*wire.PartScans, error) {
	c.machine.Book(perCall * time.Duration(len(part.Request.Shards)/4))
	return c.RangeServer.Search(ctx, part)
}

func (m *model) connect(gateways []*host, layout *wire.Map, _ func(int, int) []*standin.Machine) (searchers []Shards) {
	var addresses []string
	for i := range gateways {
		addresses = append(addresses, fmt.Sprint("g", 10+i))
	}
	// With QUIET, only the gateways that have at most that share of their time stolen own ranges.
	var listed []string
	listed = addresses
	for i, g := range gateways {
		router := newRouter(g.dial)
		router.Adopt(layout)
		owners := NewOwners(&router.Spread, addresses[i], &sched.Probe{}, func(address string) wire.RangesClient {
			return wire.NewRangesClient(modelConn{caller: g.dial(address)})
		})
		wire.RegisterRangesServer(g.server, chargedOwner{NewRangeServer(owners), g.machine})
		owners.List(listed)
		searchers = append(searchers, charged{owners, g.machine, 120 / len(gateways)})
	}
	return searchers
}
