package node

import (
	"context"
	"maps"
	"time"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/wait"
)

const (
	// weighOwnersEvery is well within the time for which the leader still counts a published push.
	weighOwnersEvery = time.Second
	// mostListedOwners keeps reports short. One with a smaller part of the limit than that leaves nothing to others.
	mostListedOwners = 64
)

// keepOwnersWeighed keeps roomForOthers up to date until ctx ends.
func (n *Node) keepOwnersWeighed(ctx context.Context) {
	for wait.Sleep(ctx, weighOwnersEvery) {
		n.roomForOthers.Store(new(n.weighOwners()))
	}
}

// weighOwners returns NodeReport.table_room_for_others. It saves the work while the tables are under half full.
func (n *Node) weighOwners() map[uint32]uint64 {
	limit, replicas := n.tableLimit(), n.replicasTakingRoom()
	var used uint64
	for _, r := range replicas {
		used += r.engine.Stats().TableBytes
	}
	if limit == 0 || used < limit/2 {
		return nil
	}
	forOthers := map[uint32]uint64{}
	for _, r := range replicas {
		held, err := r.engine.TableBytesByOwner()
		r.retire(err)
		for owner, bytes := range held {
			forOthers[owner] += limits.TableBytesForOthers(bytes)
		}
	}
	least := limits.TableBytesForOthers(limit / mostListedOwners)
	maps.DeleteFunc(forOthers, func(_ uint32, bytes uint64) bool { return bytes < least })
	return forOthers
}
