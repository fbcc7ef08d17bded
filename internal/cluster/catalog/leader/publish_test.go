package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

func TestAReportIsAWatermarkWithExceptions(t *testing.T) {
	report := &wire.ReplicaReport{Received: 5, UnderWayFrom: 3, Pushes: map[uint64]wire.PushState{1: wire.PushState_UNDER_WAY, 4: wire.PushState_FAILING}}
	for seq, want := range map[uint64]wire.PushState{
		1: wire.PushState_UNDER_WAY, 2: wire.PushState_STAGED, 3: wire.PushState_UNDER_WAY,
		4: wire.PushState_FAILING, 5: wire.PushState_UNDER_WAY, 6: wire.PushState_FAILING,
	} {
		push := &state.Pending{PushRow: &wire.PushRow{Push: &wire.Push{Seq: seq}, AcceptedEpoch: seq}}
		require.Equal(t, want, stateOf(report, push), seq)
	}
	require.True(t, isAtWork(&wire.ReplicaReport{UnderWayFrom: 3}))
}
