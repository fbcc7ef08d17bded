package node

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/locations"
)

const (
	// weighOwnersEvery is well within the time for which the leader still counts a published push.
	weighOwnersEvery = time.Second
	// mostListedOwners keeps reports short. One with a smaller part of the limit than that leaves nothing to others.
	mostListedOwners = 64
)

// tableShares says whose rows fill the tables.
type tableShares struct {
	// tombstones is the bytes of those. Deleting is never refused, so they would let one owner use up the room that it has left to
	// others. They therefore count only against the owners in forOthers. There is at most one for each row that has been paid for.
	tombstones uint64
	// forOthers is NodeReport.table_room_for_others.
	forOthers map[uint32]uint64
}

// keepOwnersWeighed keeps shares up to date until ctx ends.
func (n *Node) keepOwnersWeighed(ctx context.Context) {
	for wait.Sleep(ctx, weighOwnersEvery) {
		n.shares.Store(new(n.weighOwners()))
	}
}

// weighOwners saves the work while the tables are under half full.
func (n *Node) weighOwners() tableShares {
	limit, replicas := n.tableLimit(), n.replicasTakingRoom()
	var used uint64
	for _, r := range replicas {
		used += r.engine.Stats().TableBytes
	}
	if limit == 0 || used < limit/2 {
		return tableShares{}
	}
	held := map[uint32]uint64{}
	for _, r := range replicas {
		inReplica, err := r.engine.TableBytesByOwner()
		r.retire(err)
		for owner, bytes := range inReplica {
			held[owner] += bytes
		}
	}
	shares := tableShares{tombstones: held[locations.OwnerOfTombstones], forOthers: map[uint32]uint64{}}
	for owner, bytes := range held {
		if owner != locations.OwnerOfTombstones && bytes >= limit/mostListedOwners {
			shares.forOthers[owner] = limits.TableBytesForOthers(bytes) + shares.tombstones
		}
	}
	return shares
}
