package feeder

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/wire"
)

// A feeder waits mapPause for each process in the cluster between fetches of the map: a quarter of
// a second with 1,000. The map changes with every entry while a large cluster starts.
const mapPause = 250 * time.Microsecond

// followMap fetches the map whenever the log tells of a newer one.
func (r *Feeder) followMap(ctx context.Context) {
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
			r.config.Adopt(m)
			r.topology.Store(topology.New(m))
			r.rebriefed.Fire()
		}
		if !wait.Sleep(ctx, pause) {
			return
		}
	}
}
