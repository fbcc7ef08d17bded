package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestABacklogMakesNoReportLonger(t *testing.T) {
	const large, firstWaiting, failing = 1, 500, 700
	r := &replica{pending: map[uint64]*staging{}, unstaged: map[uint64]*staging{}}
	for seq := uint64(1); seq <= 1000; seq++ {
		r.pending[seq] = &staging{}
		if seq == large || seq >= firstWaiting {
			r.unstaged[seq] = r.pending[seq]
		}
	}
	r.pending[failing].failing.Store(true)
	exceptions, underWayFrom := r.pushStates(nil)
	require.Equal(t, map[uint64]wire.PushState{large: wire.PushState_UNDER_WAY, failing: wire.PushState_FAILING}, exceptions)
	require.EqualValues(t, firstWaiting, underWayFrom)
}
