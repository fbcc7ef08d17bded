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

func TestTheStatusSaysWhatWaitsForRoomAndWhatWouldEndThat(t *testing.T) {
	status := &api.Status{Shards: api.ShardStatus{Total: 2, Serving: 2}, Machines: []api.Machine{{Name: "a"}, {Name: "b"}}}
	require.Empty(t, describeRoom(status))

	status.Shards.PostponedChanges = 1
	status.Machines[1].WaitsForRoom = []api.RoomWait{{Work: "copies", Bytes: 5e6}, {Work: "merges", Bytes: 1e6}}
	status.Machines[1].SetAsideBytes = 50e6
	require.Equal(t, []string{
		"new readers of 1 repository wait some minutes, until earlier changes give their room back; add disk to avoid that",
		"on b, copies and merges wait for at least 5.0 MB more free space; add disk or machines, or delete repositories",
		"set-aside takes room that is needed on 1 process, such as 50 MB on b; remove those folders, since no repair needs them",
	}, describeRoom(status))

	status.Shards.Serving = 1
	require.Contains(t, describeRoom(status)[2], "move those folders to another disk")
}
