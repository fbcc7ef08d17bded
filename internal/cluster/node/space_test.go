package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/wire"
)

func TestAReplicaThatOpenedSinceTheLastAuditTakesItsRoomInTheReport(t *testing.T) {
	h := newTestHost(t)
	first := openWith(t, h, "needle\n")
	saved, err := first.Folder.Save(t.Context())
	require.NoError(t, err)
	saved.Release()
	require.NoError(t, first.Close())
	engine, err := shard.Open(h.dir, h.feed.table)
	require.NoError(t, err)
	defer engine.Close()
	h.open.Store(replicaOf(t, h, engine, 0))
	h.feed.hosted.Store(&map[uint32]*host{0: h})

	const free, built = 1 << 20, 10
	h.feed.disk.Store(&diskState{isCrowded: true, free: free, building: map[uint32]uint64{0: built}})
	report := &wire.NodeReport{}
	h.feed.describeDisk(report)
	require.Equal(t, free+built-engine.Stats().IndexBytes, report.GetFreeBytes())
}
