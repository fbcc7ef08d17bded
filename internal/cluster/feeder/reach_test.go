package feeder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/wire"
)

func TestAProcesssOwnHostHasNoVoteOnItsReach(t *testing.T) {
	var f Feeder
	f.feeders.Store(topology.NewGateways(map[string]string{"a:7075": "", "b:7075": "", "walled:7075": ""}))
	require.ElementsMatch(t, []string{"a:7075", "b:7075"}, f.votersOn("walled:7100"))
}

func TestNoSingleGatewayDecidesAProcesssReach(t *testing.T) {
	aye, no := &wire.Reach{Reached: true}, &wire.Reach{}
	verdict := func(fromHere bool, cast ...*wire.Reach) bool {
		votes := make(chan *wire.Reach, len(cast))
		for _, vote := range cast {
			votes <- vote
		}
		return countVotes(votes, len(cast), fromHere)
	}
	require.True(t, verdict(false, no, aye, aye))
	require.True(t, verdict(false, no, aye, nil))
	require.False(t, verdict(true, aye, no, no))
	require.False(t, verdict(true, nil, no))
	require.True(t, verdict(true, nil))
	require.False(t, verdict(false))
}
