package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

// switchedOver returns a cluster whose shard 0 has a segment, and whose halves 1 and 2 serve and have two checkpoints each.
func switchedOver(t *testing.T) (h *history, segment *wire.CheckpointFile) {
	h = openAt(t, t.TempDir())
	h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 1, Replicas: 1}})
	h.write(&wire.Batch{Nodes: []*wire.Node{{Name: "n", Machine: "m"}}}, setPublic("o/r"))
	h.write(&wire.Batch{Placements: []*wire.Placement{{Shard: 0, Nodes: []string{"n"}}}})
	h.publish(h.push("o/r", "c1", 0))
	segment = h.newFile("parent.seg", 1)
	h.commit(0, segment)
	h.commit(0, segment, h.newFile("manifest", 1))
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_SetShape{SetShape: &wire.SetShape{Shards: 2}}})
	h.write(&wire.Batch{Splits: &wire.Splits{Begun: 1}})
	h.write(&wire.Batch{Splits: &wire.Splits{Begun: 1, Switched: 1}})
	for _, half := range []uint32{1, 2, 1, 2} {
		h.commit(half)
	}
	return h, segment
}

func TestHalvesKeepTheSegmentsOfAParentThatRetiresBesideDamage(t *testing.T) {
	h, segment := switchedOver(t)
	retires := func() bool {
		h.write(&wire.Batch{Splits: &wire.Splits{Begun: 1, Switched: 1, Retired: 1}})
		return h.Meta().Cluster.Splits.Retired == 1
	}
	h.lose(1)
	require.False(t, retires())
	renew := &wire.RenewCheckpoints{Shards: []uint32{0}, BadFiles: []string{segment.ID()}}
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_RenewCheckpoints{RenewCheckpoints: renew}})
	require.True(t, retires())

	isHeldAfterCheckpoints := func() (held bool) {
		h.commit(1)
		h.commit(2)
		h.passHorizons()
		h.view(func(v *View) { held = v.Objects.IsHeld(segment.Parts[0]) })
		return held
	}
	require.True(t, isHeldAfterCheckpoints(), "those may have been begun before the parent retired")
	require.False(t, isHeldAfterCheckpoints(), "these didn't ask for it")
}

func TestTheLogReachesBackToEverySeedOfAHalf(t *testing.T) {
	h, _ := switchedOver(t)
	h.passHorizons()
	h.view(func(v *View) {
		told := v.GetCheckpoints(&wire.GetCheckpointsRequest{Shard: 1})
		require.Equal(t, told.Seeds[1].Epoch, told.LogFloor)
	})
}

func TestASplitMakesNoRepairedBundleNeededAgain(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{Nodes: []*wire.Node{{Name: "n", Machine: "m"}}}, setPublic("o/r"))
	var placements []*wire.Placement
	for shard := range h.Meta().Cluster.Shards {
		placements = append(placements, &wire.Placement{Shard: shard, Nodes: []string{"n"}})
	}
	h.write(&wire.Batch{Placements: placements})
	push := h.pushBundle("o/r", &wire.Commit{Id: "c1"})
	h.publish(push.Seq)
	h.commit(0)
	h.commit(0)
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_SetShape{SetShape: &wire.SetShape{Shards: 17}}})
	h.write(&wire.Batch{Splits: &wire.Splits{Begun: 1}})
	require.EqualValues(t, 1, h.Meta().Cluster.Splits.Begun)
	h.view(func(v *View) {
		require.Equal(t, push.Bundles, v.Checkpoints.NeedlessSlices(map[string][]uint32{push.Bundles[0]: nil}))
	})
}
