package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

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
