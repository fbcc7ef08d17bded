package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestTheStatusNamesAZoneThatIsDownAndNotOnlySpace(t *testing.T) {
	status := &api.Status{
		Shards:   api.ShardStatus{Total: 6, WithoutRoom: 6},
		Zones:    make([]api.Zone, 3),
		Machines: []api.Machine{{Machine: "a1", Zone: "a"}, {Machine: "b1", Zone: "b", Up: true}},
	}
	var out strings.Builder
	require.NoError(t, printStatus(&out, status, nil, false))
	require.Contains(t, out.String(), "its zone's share; start those that are down, such as a1,")
	require.NotContains(t, out.String(), "add machines or disk")
}

func TestADrainNamesAMachineThatIsStillWaitedFor(t *testing.T) {
	status := &api.Status{Machines: []api.Machine{{Machine: "a1", Shards: 2, Draining: true}, {Machine: "b1", Shards: 2, Up: true}}}
	require.Empty(t, whyADrainMayWait(status))
	status.Machines[1].Up = false
	require.Contains(t, whyADrainMayWait(status), "b1 is down")
}
