package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/wire"
)

func TestProcessesOnOneMachineShareItsRoomForFiles(t *testing.T) {
	layout := topology.New(&wire.Map{Nodes: []*wire.Node{{Name: "a1", Machine: "a"}, {Name: "a2", Machine: "a"}, {Name: "b", Machine: "b"}}})
	for name, limit := range map[string]uint64{"a1": 500, "b": 800} {
		n := &Node{Config: Config{TableLimit: 800, MachineTableLimit: 1000}}
		n.briefing.Store(layout.Briefing(name, topology.NewGateways(nil)))
		require.Equal(t, limit, n.tableLimit(), name)
	}
}
