package relay

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/wire"
)

// A relay waits mapPause for each process in the cluster between fetches of the map: a quarter of
// a second with 1,000. The map changes with every entry while a large cluster starts.
const mapPause = 250 * time.Microsecond

// layout is the map, with what follows from it.
type layout struct {
	*wire.Map
	*topology.Topology
}

// followMap fetches the map whenever the log tells of a newer one.
func (r *Relay) followMap(ctx context.Context) {
	var have, restarts uint64
	outdated := func() bool {
		if now := r.feed.restarts.Load(); now != restarts {
			have, restarts = 0, now // Another history's map may have a lower epoch.
		}
		return r.feed.mapEpoch.Load() > have
	}
	for r.feed.grew.Until(ctx, outdated) == nil {
		pause := signOfLife
		m, err := r.config.Catalog.GetMap(ctx, &wire.GetMapRequest{After: have})
		noteFailure(ctx, "map", err)
		if err == nil {
			have, pause = m.Epoch, time.Duration(len(m.Nodes))*mapPause
			r.adopt(&layout{m, topology.New(m)})
		}
		if !wait.Sleep(ctx, pause) {
			return
		}
	}
}

func (r *Relay) adopt(l *layout) {
	switch {
	case r.config.Place == InShardProcess:
		// It routes by the part of the map that its process is sent.
	case r.config.Place == InGateway && l.Ranges() > 1:
		r.router.ThroughMembers(l.Topology, len(l.Placements))
	default:
		r.router.Direct(l.Map)
	}
	r.layout.Store(l)
	r.mapChanged.Fire()
}

// RouteBy gives a relay in a shard process the part of the map that it relays searches for.
func (r *Relay) RouteBy(part *wire.Map) { r.router.Direct(part) }
