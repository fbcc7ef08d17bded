package catalog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

func TestATradeGoesThroughTheLogAndShowsInTheStatus(t *testing.T) {
	const processes = 12
	run(t, 1, func(t *testing.T, c *cluster) {
		m := c.members[0]
		require.NoError(t, m.stop())
		c.log, c.store = memlog.New(), memstore.New()
		m.startWith(Config{
			Config: leader.Config{MinNodes: processes, SnapshotAge: snapshotAge, ObjectAge: objectAge, RebuildAfter: time.Minute},
			Dir:    t.TempDir(), Address: m.address, Log: link{m.log, m}, Store: memberStore{m.store, m}, Shards: 24, Replicas: 2,
			CheckpointEvery: checkpointEvery, dial: m.dial, DialTables: m.dialTables,
		})
		time.Sleep(time.Second)
		var slow []string
		// pass has the processes report for some time, and returns the last map that they followed.
		pass := func(length time.Duration) (layout *wire.Map) {
			for began := time.Now(); time.Since(began) < length; time.Sleep(250 * time.Millisecond) {
				var err error
				layout, err = c.GetMap(t.Context(), &wire.GetMapRequest{})
				require.NoError(t, err)
				reports, head := &wire.Reports{Feeder: "gateway:7075"}, c.head()
				for i := range processes {
					node := &wire.Node{Name: fmt.Sprint(i), Machine: fmt.Sprint(i), Zone: fmt.Sprint(i % 3)}
					report := &wire.NodeReport{Node: node, History: layout.Cluster.History(), WorkNs: 1000}
					if slices.Contains(slow, node.Name) {
						report.WorkNs = 2000
					}
					for _, placement := range layout.Placements {
						if slices.Contains(placement.Nodes, node.Name) {
							report.Replicas = append(report.Replicas, &wire.ReplicaReport{Shard: placement.Shard, Received: head, Applied: head})
						}
					}
					reports.List = append(reports.List, report)
				}
				_, err = c.Report(t.Context(), reports)
				require.NoError(t, err)
			}
			return layout
		}
		trading := func() (slownesses []float32) {
			for _, n := range clusterStatus(c).Nodes {
				if n.TradesWith != "" {
					slownesses = append(slownesses, n.Slowness)
				}
			}
			return slownesses
		}

		slow = pass(2 * time.Second).Placements[0].Nodes
		pass(22 * time.Second)
		require.ElementsMatch(t, []float32{1, 2}, trading())
		for _, placement := range pass(10 * time.Second).Placements {
			require.Len(t, placement.Nodes, 2)
			require.NotSubset(t, slow, placement.Nodes)
		}
		require.Empty(t, trading())
	})
}
