package fanout

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// RangeSize is how many neighbouring shards share a dedicated relay.
	RangeSize = 64
	// relayedService is the name under which relays serve wire.Shards. A shard process is a relay too, on the same port.
	relayedService = "spur.RelayedShards"
)

// errNoMap sends a gateway on to another relay. An empty answer would count towards giving the shards up.
var errNoMap = status.Error(codes.Unavailable, "the relay has no map of those shards yet")

// RegisterRelayed offers a relay's Router to gateways.
func RegisterRelayed(server grpc.ServiceRegistrar, r *Router) {
	lists := listCache{lru.New[string, []byte](CachedListBytes)}
	admit := func(request any) error {
		if !r.reaches(request) {
			return errNoMap
		}
		if query, ok := request.(interface{ GetView() *wire.View }); ok {
			return lists.complete(query.GetView())
		}
		return nil
	}
	service := grpc.ServiceDesc{ServiceName: relayedService, HandlerType: wire.Shards_ServiceDesc.HandlerType}
	for _, method := range wire.Shards_ServiceDesc.Methods {
		service.Methods = append(service.Methods, checked(method, admit))
	}
	server.RegisterService(&service, &r.Spread)
}

// reaches reports whether there is a route to every shard that a request names.
func (r *Router) reaches(request any) bool {
	switch req := request.(type) {
	case interface{ GetShards() []uint32 }:
		return !slices.ContainsFunc(req.GetShards(), func(shard uint32) bool { return r.Route(shard) == nil })
	case interface{ GetWants() []*wire.Want }:
		return !slices.ContainsFunc(req.GetWants(), func(want *wire.Want) bool { return r.Route(want.Shard) == nil })
	}
	return true
}

// checked returns a method that passes each request to check before it is served.
func checked(method grpc.MethodDesc, check func(request any) error) grpc.MethodDesc {
	serve := method.Handler
	method.Handler = func(service any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		return serve(service, ctx, func(request any) error {
			if err := decode(request); err != nil {
				return err
			}
			return check(request)
		}, interceptor)
	}
	return method
}

// relayedConn sends calls of wire.Shards to the service of RegisterRelayed.
type relayedConn struct{ grpc.ClientConnInterface }

func (c relayedConn) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	method = "/" + relayedService + method[strings.LastIndexByte(method, '/'):]
	return c.ClientConnInterface.Invoke(ctx, method, request, response, options...)
}

func newRelay(pool *rpc.Pool, address string) *Peer {
	return &Peer{address: address, client: wire.NewShardsClient(relayedConn{pool.Mux(address)})}
}

// DedicatedRelay returns which of so many dedicated relays looks after one replica of
// a shard. Gateways and shard processes agree on it without talking.
func DedicatedRelay(relays int, shard, index uint32) int {
	return (int(shard/RangeSize) + int(index%2)*(relays/2)) % relays
}

// OverRelays returns Shards over the dedicated relays at addrs. Any of them can answer for any shard.
func OverRelays(pool *rpc.Pool, addrs []string) *Spread {
	peers := make([]*Peer, len(addrs))
	for i, addr := range addrs {
		peers[i] = newRelay(pool, addr)
	}
	return overPeers(peers)
}

func overPeers(peers []*Peer) *Spread {
	routes := make([]*Route, len(peers))
	for i := range routes {
		twin := DedicatedRelay(len(peers), uint32(i*RangeSize), 1)
		route := &Route{Relayed: true}
		taken := map[int]bool{}
		// The two relays of a range share its load, and the neighbour of each is a spare.
		for rank, relay := range []int{i, twin, (i + 1) % len(peers), (twin + 1) % len(peers)} {
			switch {
			case taken[relay]:
			case rank < 2:
				route.Peers = append(route.Peers, peers[relay])
			default:
				route.Spares = append(route.Spares, peers[relay])
			}
			taken[relay] = true
		}
		routes[i] = route
	}
	return &Spread{Hedge: nodeHedge, Route: func(shard uint32) *Route { return routes[DedicatedRelay(len(peers), shard, 0)] }}
}
