package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

func TestANewLeaderCountsTheRoomOfPendingPushes(t *testing.T) {
	p := twoProcesses{now: time.Unix(1, 0)}
	p.report(1000, 1000)
	row := &wire.PushRow{Push: &wire.Push{Repo: 1}, Growth: &wire.TableGrowth{Total: 600, PerShard: 600}, Commit: &wire.Commit{Number: 1}}
	p.review(p.now, map[uint32][]*state.Pending{1: {{PushRow: row, Shards: []uint32{0}}}})
	require.NotEmpty(t, p.ask("second", growth{600, 600}, 0))
}

func TestOnlyALargeOwnerIsKeptFromTheLastRoom(t *testing.T) {
	p := twoProcesses{owner: 7}
	p.note(p.now, &wire.NodeReport{
		Node: &wire.Node{}, TableRoom: new(uint64(1000)), TableRoomForOthers: map[uint32]uint64{7: 900}, Replicas: []*wire.ReplicaReport{{}},
	})
	p.review(p.now, nil)
	require.Equal(t, wire.CodeNoRoom, p.ask("large", growth{101, 101}, 0))
	p.owner = 8
	require.Empty(t, p.ask("other", growth{1000, 1000}, 0))
}
