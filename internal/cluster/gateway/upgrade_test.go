package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestAReplicaThatHasNotReportedMayStillBeIndexing(t *testing.T) {
	for name, c := range map[string]struct {
		serving uint32
		node    *wire.NodeStatus
		waits   bool
	}{
		"done":                    {1, &wire.NodeStatus{Format: 6, Shards: 1, Serving: 1}, false},
		"unheard":                 {1, &wire.NodeStatus{Shards: 1}, true},
		"opening":                 {0, &wire.NodeStatus{Format: 6, Shards: 1}, true},
		"opening beside its twin": {1, &wire.NodeStatus{Format: 6, Shards: 1}, false},
		"down":                    {0, &wire.NodeStatus{Node: &wire.Node{Down: true}, Shards: 1}, true},
		"down beside its twin":    {1, &wire.NodeStatus{Node: &wire.Node{Down: true}, Shards: 1}, false},
	} {
		now := &wire.ClusterStatus{Cluster: &wire.Cluster{Shards: 1}, Serving: c.serving, Nodes: []*wire.NodeStatus{c.node}}
		require.Equal(t, c.waits, mayBeReindexing(now), name)
	}
}
