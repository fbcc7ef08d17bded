package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestATwinStepsInOnlyWhileCheckpointsStandStill(t *testing.T) {
	var watch uploadWatch
	for _, kept := range [][]*wire.Checkpoint{nil, {{Id: "first"}}, {{Id: "second"}, {Id: "first"}}} {
		for range stuckTurns {
			require.False(t, watch.stuck(kept))
		}
		require.True(t, watch.stuck(kept))
	}
}
