package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

// The bound is over 20 standard deviations from the half that luck gets right.
func TestReportsAroundAPushDoNotTellItsSize(t *testing.T) {
	const limit, used, ifSmall, ifLarge, trials = 1 << 30, 1 << 29, 120, 200, 10_000
	right := 0
	for trial := range trials {
		growth := []uint64{ifSmall, ifLarge}[trial%2]
		before, after := blurredRoom(limit, used), blurredRoom(limit, used+growth)
		require.LessOrEqual(t, before, uint64(limit-used))
		require.GreaterOrEqual(t, before, uint64(limit-used-limit/blurShare))
		looksLarge := before > after+(ifSmall+ifLarge)/2
		if looksLarge == (growth == ifLarge) {
			right++
		}
	}
	require.InDelta(t, trials/2, right, trials/9)
}

// While a process lacks tables, the leader charges it for every push and pays nothing back.
func TestAProcessLacksTablesOnlyForReplicasThatServe(t *testing.T) {
	building := &wire.Cluster{Shards: 1, Splits: &wire.Splits{Begun: 1}}
	switched := &wire.Cluster{Shards: 1, Splits: &wire.Splits{Begun: 1, Switched: 1}}
	live := slices.Collect(building.Live().All())
	parent, halves := live[:1], live[1:]
	lacks := func(cluster *wire.Cluster, open []uint32) bool {
		n := &Node{Config: Config{TableLimit: 1 << 20}}
		n.hosted.Store(&map[uint32]*host{})
		n.shares.Store(&tableShares{})
		n.assignment.Store(&wire.Assignment{Cluster: cluster, Shards: live})
		report := &wire.NodeReport{}
		for _, shard := range open {
			report.Replicas = append(report.Replicas, &wire.ReplicaReport{Shard: shard})
		}
		n.reportTables(report)
		return report.LacksTables
	}
	require.False(t, lacks(building, parent))
	require.True(t, lacks(building, halves))
	require.False(t, lacks(switched, halves))
	require.True(t, lacks(switched, live[:2]))
}
