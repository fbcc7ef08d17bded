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
//
// Neither a deletion nor a change of settings is ever refused, so their passing rows would let one owner use up the room that it
// has left to others. They therefore count only against their own owner's pushes. There is at most one tombstone for each row
// that has been paid for, and the leader postpones refilings to bound the rest.
type tableShares struct {
	// lasting is the bytes of the rows that aren't passing.
	lasting uint64
	// replicas counts those that were weighed.
	replicas int
	// passing is NodeReport.table_room_passing. It leaves out the listed owner with the most, which could otherwise hold up everyone's refilings.
	passing uint64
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
		return tableShares{lasting: used, replicas: len(replicas)}
	}
	held := locations.Holdings{}
	for _, r := range replicas {
		inReplica, err := r.engine.TableBytesByOwner()
		r.life.retire(err)
		held.Add(inReplica)
	}
	shares := sharesOf(held, limit)
	shares.replicas = len(replicas)
	return shares
}

func sharesOf(held locations.Holdings, limit uint64) tableShares {
	shares := tableShares{forOthers: map[uint32]uint64{}}
	var mostPassing uint64
	for owner, own := range held {
		shares.lasting += own.Files
		shares.passing += own.Passing
		// No owner has the id 0, but the leader looks a new one up by it.
		if owner != 0 && own.Files+own.Passing >= limit/mostListedOwners {
			shares.forOthers[owner] = limits.TableBytesForOthers(own.Files) + own.Passing
			mostPassing = max(mostPassing, own.Passing)
		}
	}
	shares.passing -= mostPassing
	return shares
}
