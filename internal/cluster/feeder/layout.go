package feeder

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/wire"
)

// Between fetches of the map, a feeder waits mapPause times the number of processes: a quarter of
// a second with 1,000. The map changes with every entry while a large cluster starts.
const mapPause = 250 * time.Microsecond

// followMap fetches the map whenever the log tells of a newer one. Searches wait for the
// first, so that doesn't wait for the log's stream, which is slow to leave a silent catalog.
func (f *Feeder) followMap(ctx context.Context) {
	var have uint64 // the epoch of the last map
	var restarts uint64
	outdated := func() bool {
		now := f.feed.restarts.Load()
		if now != restarts {
			have, restarts = 0, now // Another history's map may have a lower epoch.
		}
		return f.topology.Load() == nil || f.feed.mapEpoch.Load() > have
	}
	for f.feed.grew.Until(ctx, outdated) == nil {
		pause := signOfLife
		m, err := f.config.Catalog.GetMap(ctx, &wire.GetMapRequest{After: have})
		noteFailure(ctx, "map", err)
		if err == nil {
			have, pause = m.Epoch, time.Duration(len(m.Nodes))*mapPause
			f.config.Adopt(m)
			f.topology.Store(topology.New(m))
			f.briefingChanged.Fire()
		}
		if !wait.Sleep(ctx, pause) {
			return
		}
	}
}
