package node

import (
	"math/rand/v2"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/wire"
)

var (
	tableBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "spur_shard_table_bytes", Help: "The memory that is counted for the stored files' rows. Private copies count in full, so they may take less.",
	})
	tableLimit = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "spur_shard_table_limit_bytes", Help: "The spur_shard_table_bytes at which pushes of new files are refused, or 0 if there is no limit.",
	})
)

const (
	// blurShare keeps the room that blurring wastes to 2% of the limit.
	blurShare = 50
	// The blur is the sum of blurDraws even draws, so it is hardly ever near its least. With one, the largest of many reports would be exact.
	blurDraws = 4
)

// blurredRoom returns the room that is left under a limit, less a secret amount.
//
// A pusher can measure the reported room by which pushes are refused. It owes nothing to what private files hold, but two
// measurements around another's push would tell how large that was. So no two reports share a blur, which would cancel in their difference.
func blurredRoom(limit, used uint64) uint64 {
	for range blurDraws {
		used += rand.N(limit/blurShare/blurDraws + 1)
	}
	return limit - min(limit, used)
}

// tableLimit returns zero if there is none.
func (n *Node) tableLimit() uint64 {
	if n.MachineTableLimit == 0 {
		return n.TableLimit
	}
	processes := max(1, n.briefing.Load().GetOnMachine())
	return min(n.TableLimit, n.MachineTableLimit/uint64(processes))
}

// replicasTakingRoom has, of a parent and its halves, only what serves. The leader bounds the rest.
func (n *Node) replicasTakingRoom() (replicas []*replica) {
	cluster := n.assignment.Load().GetCluster()
	for _, h := range *n.hosted.Load() {
		if r := h.open.Load(); r != nil && cluster.Serving().Has(h.number) {
			replicas = append(replicas, r)
		}
	}
	return replicas
}

// reportTables adds their room to a report that has its replicas.
func (n *Node) reportTables(report *wire.NodeReport) {
	shares, replicas, assignment := n.shares.Load(), n.replicasTakingRoom(), n.assignment.Load()
	var used uint64
	for _, r := range replicas {
		bytes := r.engine.Stats().TableBytes
		used, report.LargestTable = used+bytes, max(report.LargestTable, bytes)
	}
	limit := n.tableLimit()
	tableBytes.Set(float64(used))
	tableLimit.Set(float64(limit))
	if limit == 0 {
		return
	}
	areWeighed := shares.replicas == len(replicas)
	if areWeighed {
		used = shares.lasting
	}
	report.TableRoom, report.TableRoomForOthers, report.TableRoomPassing = new(blurredRoom(limit, used)), shares.forOthers, shares.passing
	report.TableLimit, report.TablesUnweighed = limit, !areWeighed
	report.LacksTables = lacksTables(assignment, report.Replicas)
}

// lacksTables reports whether a replica that takes room has yet to be opened. A half that is being built takes none.
func lacksTables(assignment *wire.Assignment, reported []*wire.ReplicaReport) bool {
	if assignment == nil {
		return true
	}
	isReported := make(map[uint32]bool, len(reported))
	for _, r := range reported {
		isReported[r.Shard] = true
	}
	serving := assignment.Cluster.Serving()
	return slices.ContainsFunc(assignment.Shards, func(shard uint32) bool { return serving.Has(shard) && !isReported[shard] })
}
