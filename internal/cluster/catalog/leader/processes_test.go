package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
)

func TestNewProcessesGetShardsThoughEveryMachineHasThemAll(t *testing.T) {
	knownbug.Expect(t, "with as many replicas as machines, added processes stay empty")
	f := newFarm(t, 8, 2)
	f.add(1, 1)
	f.settle(2)
	f.layout.Nodes = append(f.layout.Nodes, &wire.Node{Name: "m0-1", Machine: "m0"}, &wire.Node{Name: "m1-1", Machine: "m1"})
	require.Equal(t, []int{4, 4}, f.settle(2))
}
