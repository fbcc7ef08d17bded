package catalog

import (
	"context"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

// firstRoomWait is time for a small process to start, open its replicas and weigh them. A push needs no shard, so it waits no longer.
const firstRoomWait = 5 * time.Second

// unknownRooms holds pushes back early in a term, until the processes whose room the log lacks have reported all their tables.
// The log has no room before an upgrade is finished, or after a recovery.
type unknownRooms struct {
	mu        sync.Mutex
	processes map[string]bool
	waitEnds  time.Time
}

func (u *unknownRooms) beginTerm(now time.Time, layout *wire.Map, logged map[string]*wire.ProcessRoom) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.processes, u.waitEnds = map[string]bool{}, now.Add(firstRoomWait)
	for _, placement := range layout.Placements {
		for _, name := range placement.Nodes {
			if logged[name] == nil {
				u.processes[name] = true
			}
		}
	}
	for _, node := range layout.Nodes {
		if node.Down {
			delete(u.processes, node.Name)
		}
	}
}

func (u *unknownRooms) note(report *wire.NodeReport) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(report.Replicas) > 0 && !report.LacksTables && !report.TablesUnweighed {
		delete(u.processes, report.Node.Name)
	}
}

func (u *unknownRooms) holdsPushes(now time.Time) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return len(u.processes) > 0 && now.Before(u.waitEnds)
}

func (u *unknownRooms) await(ctx context.Context) {
	for ctx.Err() == nil && u.holdsPushes(time.Now()) {
		wait.Sleep(ctx, tick)
	}
}
