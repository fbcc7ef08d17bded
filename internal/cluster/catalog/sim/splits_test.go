package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// Shard 0 has the blobs 0, 3, 6 and 9. Its first half has 0 and 6.
const parent, firstHalf, secondHalf = 0, shards, shards + 1

func resize(to uint32) *wire.Command {
	return &wire.Command{Kind: &wire.Command_SetShape{SetShape: &wire.SetShape{Shards: to}}}
}

func (w *world) splits() *wire.Splits { return w.meta().Cluster.Splits }

// takeCheckpoints has each of some shards take one more.
func (w *world) takeCheckpoints(shards ...uint32) {
	for _, shard := range shards {
		for _, n := range w.nodes {
			if cmd := n.checkpoint(shard); cmd != nil {
				require.Empty(w.t, w.run(cmd))
				break
			}
		}
	}
	w.settle(1)
}

// grow lets the cluster reach its target, and takes the checkpoints that it asks for.
func (w *world) grow() {
	for step := 0; w.meta().Cluster.IsGrowing(); step++ {
		require.Less(w.t, step, 400, "the splits stop at %v: %v", w.splits(), w.status().SplitObstacle)
		awaited := slices.DeleteFunc(w.meta().Cluster.Live().List(), func(shard uint32) bool { return !w.told(shard).SplitWaits })
		w.takeCheckpoints(awaited...)
	}
}

func (w *world) told(shard uint32) *wire.GetCheckpointsResponse {
	return read(w, func(v *state.View) *wire.GetCheckpointsResponse {
		return v.GetCheckpoints(&wire.GetCheckpointsRequest{Shard: shard})
	})
}

// force logs steps that the leader hasn't chosen, as a leader with a fault might.
func (w *world) force(steps *wire.Splits) { w.append(&wire.Batch{Splits: steps}) }

// halfway returns a cluster whose first shard has checkpoints, and has been switched to halves that have none.
func halfway(t *testing.T) *world {
	w := newWorld(t, 2, 2)
	w.push("o/a", files{"x": 0, "y": 3, "z": 1})
	w.settle(2)
	w.age()
	require.Empty(t, w.run(resize(shards+1)))
	w.settle(6)
	require.Equal(t, "1 1 0", fmt.Sprint(w.splits().Begun, w.splits().Switched, w.splits().Retired))
	return w
}

func (w *world) requireWhole() {
	w.t.Helper()
	_, missing := w.search(0)
	require.Zero(w.t, missing)
}

func (w *world) wipeNodes() {
	for _, n := range w.nodes {
		clear(n.replicas)
	}
}

// TestSchedulesWithSplits is TestSchedules while the shards double twice. The fold is also given steps that no leader would choose.
func TestSchedulesWithSplits(t *testing.T) {
	tier.Integration(t)
	const groups = 10
	seeds := 20
	if tier.Stress() {
		seeds = 300
	}
	for group := range groups {
		t.Run(fmt.Sprint("group", group), func(t *testing.T) {
			t.Parallel()
			for seed := group; seed < seeds; seed += groups {
				t.Run(fmt.Sprint(seed), func(t *testing.T) { newSchedule(t, uint64(seed)).playWithSplits() })
			}
		})
	}
}

func (s *schedule) playWithSplits() {
	s.steps, s.blobs, s.tellsOccupied = 25, 4*shards, s.rng.IntN(2) == 0
	for range 16 {
		s.play()
		live := s.meta().Cluster.Live().List()
		switch s.rng.IntN(4) {
		case 0:
			s.deliver(&wire.Command{Id: []byte(s.id()), Kind: resize(shards + s.rng.Uint32N(3*shards+1)).Kind})
		case 1:
			s.force(&wire.Splits{Begun: s.rng.Uint32N(10), Switched: s.rng.Uint32N(10), Retired: s.rng.Uint32N(10)})
		default:
			for range 2 * len(live) {
				if cmd := pick(s, s.nodes).checkpoint(pick(s, live)); cmd != nil {
					s.run(cmd)
				}
			}
			s.settle(s.rng.IntN(16))
		}
	}
	for _, n := range s.nodes {
		n.paused, n.stuck = false, nil
	}
	s.settle(2)
	require.Empty(s.t, s.run(resize(4*shards)))
	s.grow()
	s.wipeNodes()
	s.finish()
	require.Equal(s.t, 4*shards, s.meta().Cluster.Serving().Len())
	parts := 0
	for shard := range s.meta().Cluster.Live().All() {
		parts += len(s.nodes[0].checkpoints(shard)) * 2
	}
	s.age()
	require.LessOrEqual(s.t, len(s.objects), parts+4*4*shards, "a retired shard's checkpoints are left over")
}

func TestShardsSplitWhileEveryOneServes(t *testing.T) {
	w := newWorld(t, 3, 2)
	for i := range 4 * shards {
		w.push(fmt.Sprint("o/r", i), files{"x": i, "y": i / 2})
	}
	w.settle(2)
	w.age()
	var parents []string
	for _, c := range w.nodes[0].checkpoints(parent) {
		parents = slices.AppendSeq(parents, c.Parts())
	}
	require.Empty(t, w.run(resize(11)))
	for w.meta().Cluster.IsGrowing() {
		w.takeCheckpoints(slices.DeleteFunc(w.meta().Cluster.Live().List(), func(shard uint32) bool { return !w.told(shard).SplitWaits })...)
		w.requireWhole()
		require.EqualValues(t, w.meta().Cluster.Serving().Len(), w.status().Replicated)
	}
	require.Len(t, w.layout().Placements, 11)
	w.age()
	for _, part := range parents {
		require.NotContains(t, w.objects, part)
	}
	require.Positive(t, w.meta().LogFloor)
}

func TestATargetBelowTheSplitsThatHaveBegunIsRefused(t *testing.T) {
	w := halfway(t)
	require.Equal(t, api.CodeInvalidRequest, w.run(resize(shards)))
	require.EqualValues(t, shards+1, w.meta().Cluster.Target())

	// Nor does a leader that hasn't yet heard of a lower target go past it.
	w.force(&wire.Splits{Begun: shards})
	require.EqualValues(t, 1, w.splits().Begun)
}

func TestAHalfSplitsOnlyOnceItsParentIsGone(t *testing.T) {
	w := halfway(t)
	require.Empty(t, w.run(resize(100)))
	w.force(&wire.Splits{Begun: 100})
	require.EqualValues(t, shards, w.splits().Begun)
}

func TestAPushThatIsSlicedForHalvesIsRefusedWhileTheirParentLives(t *testing.T) {
	w := halfway(t)
	early := w.prepare("o/b", files{"x": 6})
	early.GetAccept().Shards = wire.EncodeBitmap(roaring.BitmapOf(firstHalf))
	require.Equal(t, api.CodeInvalidRequest, w.run(early))
}

func TestAPushThatWasSlicedForARetiredShardWaitsForItsHalves(t *testing.T) {
	w := halfway(t)
	w.takeCheckpoints(firstHalf, secondHalf, firstHalf, secondHalf)
	slow := w.prepare("o/b", files{"x": 6, "y": 9})
	w.force(&wire.Splits{Retired: 1})
	require.EqualValues(t, 1, w.splits().Retired)
	for _, n := range w.nodes {
		n.stuck = func(*wire.Push) bool { return true }
	}
	require.Empty(t, w.run(slow))
	w.settle(6)
	require.Len(t, read(w, (*state.View).Pending), 1)
	w.nodes[0].stuck, w.nodes[1].stuck = nil, nil
	w.settle(3)
	require.Equal(t, slow.GetAccept().Commit.Id, w.indexed("o/b"))
	w.requireWhole()
}

func TestARepositorysShardsShrinkAcrossASplit(t *testing.T) {
	w := halfway(t)
	w.grow()
	require.Equal(t, []uint32{1, firstHalf, secondHalf}, w.scopeOf("o/a", 0))
	w.tellsOccupied = true
	w.push("o/a", files{"x": 0, "y": 3})
	w.settle(2)
	w.push("o/a", files{"x": 0})
	w.settle(2)
	w.requireWhole()
	w.push("o/a", files{"x": 0, "copy": 0})
	w.settle(2)
	require.Equal(t, []uint32{firstHalf}, w.scopeOf("o/a", 0))
}

func TestAHalfThatTakesNoCheckpointsKeepsWhatItMustReplay(t *testing.T) {
	w := halfway(t)
	cut := w.nodes[0].replicas[firstHalf].saved()
	w.push("o/b", files{"x": 6, "y": 2})
	w.restartCatalog(false)
	for range 6 {
		w.takeCheckpoints(parent, 1, 2, secondHalf)
		w.settle(int(objectAge / time.Second))
	}
	w.collect()
	require.Greater(t, w.meta().BundleHorizon, cut.applied)
	w.nodes[0].replicas[firstHalf] = cut.saved()
	require.GreaterOrEqual(t, cut.applied, w.told(firstHalf).LogFloor)
	w.settle(2)
	w.requireWhole()
	require.Positive(t, w.told(firstHalf).LogFloor, "it doesn't hold the log back to its beginning")

	tooOld := w.nodes[0].checkpoint(firstHalf)
	tooOld.GetCommitCheckpoint().Checkpoint.Epoch = w.told(firstHalf).LogFloor - 1
	require.Equal(t, api.CodeBaseMismatch, w.run(tooOld))

	inherited := w.told(firstHalf).LogFloor
	w.takeCheckpoints(firstHalf)
	require.Equal(t, inherited, w.told(firstHalf).LogFloor, "one checkpoint isn't relied on")
	w.takeCheckpoints(firstHalf)
	require.Greater(t, w.told(firstHalf).LogFloor, inherited)
}

func TestPushesThatWereFiledUnderAParentOutliveItOnlyForItsHalves(t *testing.T) {
	w := halfway(t)
	w.takeCheckpoints(firstHalf, secondHalf)
	cmd := w.prepare("o/b", files{"x": 6})
	bundle := cmd.GetAccept().Bundles[0].Object
	require.Empty(t, w.run(cmd))
	for range 6 {
		w.takeCheckpoints(1, 2)
		w.settle(int(objectAge / time.Second))
	}
	w.takeCheckpoints(firstHalf, secondHalf)
	w.grow()
	w.settle(40)
	w.collect()
	w.wipeNodes()
	w.settle(2)
	w.requireWhole()
	w.age()
	require.NotContains(t, w.objects, bundle)
}

func TestAParentIsNotRetiredWhileItMayHaveALastCopy(t *testing.T) {
	ready := func(t *testing.T) *world {
		w := halfway(t)
		w.takeCheckpoints(firstHalf, secondHalf, firstHalf)
		return w
	}
	stays := func(t *testing.T, w *world, obstacle wire.SplitObstacle) {
		w.settle(60)
		require.Zero(t, w.splits().Retired)
		require.Equal(t, obstacle, w.status().SplitObstacle)
	}
	foldRefuses := func(t *testing.T, w *world) {
		w.force(&wire.Splits{Retired: 1})
		require.Zero(t, w.splits().Retired)
	}
	t.Run("a half has one checkpoint", func(t *testing.T) {
		w := ready(t)
		stays(t, w, wire.SplitObstacle_NO_OBSTACLE)
		foldRefuses(t, w)
	})
	t.Run("a bundle that was sliced for the parent is bad", func(t *testing.T) {
		w := ready(t)
		w.takeCheckpoints(secondHalf)
		renew := &wire.RenewCheckpoints{Shards: []uint32{parent}, Through: w.meta().Epoch}
		require.Empty(t, w.run(&wire.Command{Kind: &wire.Command_RenewCheckpoints{RenewCheckpoints: renew}}))
		stays(t, w, wire.SplitObstacle_AWAITS_REPAIR)
		foldRefuses(t, w)
		w.takeCheckpoints(firstHalf, secondHalf, firstHalf, secondHalf)
		w.grow()
		require.Zero(t, w.status().Renewing, "the parent's renewal has gone with it")
	})
	t.Run("a repository is damaged", func(t *testing.T) {
		w := ready(t)
		w.takeCheckpoints(secondHalf)
		w.append(&wire.Batch{LostPushes: []*wire.LostPush{{Seq: 1, Repo: 1}}})
		stays(t, w, wire.SplitObstacle_AWAITS_REPAIR)
		foldRefuses(t, w)
		require.Empty(t, w.run(deleteRepo("o/a")))
		foldRefuses(t, w)
		w.grow()
	})
	t.Run("its halves are repaired before it, beside damage", func(t *testing.T) {
		w := ready(t)
		w.append(&wire.Batch{LostPushes: []*wire.LostPush{{Seq: 1, Repo: 1}}})
		renew := &wire.RenewCheckpoints{Shards: []uint32{parent}, Through: w.meta().Epoch}
		require.Empty(t, w.run(&wire.Command{Kind: &wire.Command_RenewCheckpoints{RenewCheckpoints: renew}}))
		w.settle(2)
		w.takeCheckpoints(firstHalf, secondHalf, firstHalf, secondHalf)
		require.EqualValues(t, 1, w.status().Renewing)
		stays(t, w, wire.SplitObstacle_AWAITS_REPAIR)

		// It goes only once every replica of it says that it can't go on.
		stick := func(n *node) {
			n.stuck, n.stuckShards, n.givesUp = func(*wire.Push) bool { return true }, []uint32{parent}, true
		}
		stick(w.nodes[0])
		w.push("o/b", files{"x": 6})
		stays(t, w, wire.SplitObstacle_AWAITS_REPAIR)
		stick(w.nodes[1])
		w.push("o/c", files{"x": 6})
		w.settle(60)
		require.EqualValues(t, 1, w.splits().Retired)
	})
	t.Run("a half can't read a push", func(t *testing.T) {
		w := ready(t)
		w.nodes[0].stuck = func(*wire.Push) bool { return true }
		w.push("o/b", files{"x": 6})
		w.takeCheckpoints(secondHalf)
		stays(t, w, wire.SplitObstacle_NO_OBSTACLE)
	})
	t.Run("an export still asks it", func(t *testing.T) {
		w := newWorld(t, 2, 2)
		pin := &wire.PinRequest{Snapshot: w.meta().Visible}
		require.Empty(t, w.run(resize(shards+1)))
		w.settle(6)
		w.takeCheckpoints(firstHalf, secondHalf, firstHalf, secondHalf)
		for range 30 {
			w.leader.Pin(w.now, pin)
			w.settle(2)
		}
		require.Zero(t, w.splits().Retired)
		require.Equal(t, wire.SplitObstacle_AWAITS_REQUESTS, w.status().SplitObstacle)
		w.grow()
	})
	t.Run("a search may still ask it", func(t *testing.T) {
		w := ready(t)
		w.takeCheckpoints(secondHalf)
		w.settle(int(api.MaxTimeoutMS/time.Second.Milliseconds()) + 2)
		require.Zero(t, w.splits().Retired)
	})
}

func TestARetiredShardTakesNoCheckpointAndAnswersForItsHalves(t *testing.T) {
	w := halfway(t)
	late := w.nodes[0].checkpoint(parent)
	w.grow()
	late.GetCommitCheckpoint().Checkpoint = &wire.Checkpoint{Id: "late", Epoch: w.meta().Epoch}
	require.Equal(t, api.CodeBaseMismatch, w.run(late))

	require.Nil(t, w.told(parent).Renewal)
	bad := &wire.RenewCheckpoints{Shards: []uint32{secondHalf}, Through: w.meta().Epoch}
	require.Empty(t, w.run(&wire.Command{Kind: &wire.Command_RenewCheckpoints{RenewCheckpoints: bad}}))
	require.NotNil(t, w.told(parent).Renewal, "so an old folder of the parent is kept")
}

func TestALostHalfTakesTheRepositoriesOfItsAncestors(t *testing.T) {
	w := halfway(t)
	w.grow()
	w.append(&wire.Batch{LostShards: []uint32{secondHalf}})
	require.Empty(t, w.run(&wire.Command{Kind: &wire.Command_MarkShardRepos{MarkShardRepos: &wire.MarkShardRepos{Shard: secondHalf}}}))
	w.settle(2)
	require.Equal(t, "o/a", strings.Join(w.status().Damaged, " "))
}

func TestHalvesThatAreSlowOrStuckHoldNoPushBack(t *testing.T) {
	w := newWorld(t, 2, 2)
	require.Empty(t, w.run(resize(shards+1)))
	w.force(&wire.Splits{Begun: 1})
	for _, n := range w.nodes {
		n.stuck, n.stuckShards = func(*wire.Push) bool { return true }, []uint32{firstHalf, secondHalf}
		n.onlySlow = n == w.nodes[0]
	}
	commit := w.push("o/a", files{"x": 0})
	w.settle(6)
	require.Equal(t, commit, w.indexed("o/a"))
	require.Zero(t, w.splits().Switched)
}

func TestAWideClusterDoublesAFewShardsAtATimeAndMovesNothing(t *testing.T) {
	tier.Integration(t)
	const roots = 128
	f := newFleet(t, 32, roots, 100)
	calls := f.calls()
	require.Empty(t, f.run(resize(2*roots)))
	for f.meta().Cluster.IsGrowing() {
		f.step(1)
		shape := f.meta().Cluster
		require.LessOrEqual(t, int(shape.OpenSplits()), shape.Serving().Len()/32)
		require.EqualValues(t, shape.Serving().Len(), f.status().Replicated)
		f.commitAwaitedCheckpoints()
	}
	f.rest()
	require.Equal(t, 2*2*roots, f.built)
	require.Equal(t, calls, f.calls())
}

func TestASplitWaitsForRoomAndGoesOnOnceMachinesAreAdded(t *testing.T) {
	f := newFleet(t, 2, 4, 5)
	require.Empty(t, f.run(resize(5)))
	f.rest()
	require.Nil(t, f.splits())
	require.Equal(t, wire.SplitObstacle_AWAITS_ROOM, f.status().SplitObstacle)
	f.add(2, 8)
	for step := 0; f.meta().Cluster.IsGrowing(); step++ {
		require.Less(t, step, 200)
		f.step(1)
		f.commitAwaitedCheckpoints()
	}
}

func TestOneLargeMachineEndsASplitsWaitForRoom(t *testing.T) {
	f := newFleet(t, 6, 6, 4)
	require.Empty(t, f.run(resize(7)))
	f.rest()
	require.Equal(t, wire.SplitObstacle_AWAITS_ROOM, f.status().SplitObstacle)
	f.add(1, 1000)
	for step := 0; f.meta().Cluster.IsGrowing(); step++ {
		require.Less(t, step, 2000, f.status().SplitObstacle)
		f.step(1)
		f.commitAwaitedCheckpoints()
	}
}

func (f *fleet) commitAwaitedCheckpoints() {
	for shard := range f.meta().Cluster.Live().All() {
		if !f.meta().Cluster.IsSplitting(shard) {
			continue
		}
		if told := f.told(shard); told.SplitWaits {
			c := &wire.Checkpoint{Id: f.id(), Epoch: f.meta().Epoch}
			if len(told.List) > 0 {
				c.Parent = told.List[0].Id
			}
			f.send(&wire.Command{Kind: &wire.Command_CommitCheckpoint{CommitCheckpoint: &wire.CommitCheckpoint{Shard: &shard, Checkpoint: c}}})
		}
	}
}

func TestASplitSaysThatItWaitsForAnUpgrade(t *testing.T) {
	w := newWorldIn(t, 5, 2, 2)
	require.Empty(t, w.run(resize(shards+1)))
	w.settle(10)
	require.Equal(t, wire.SplitObstacle_AWAITS_UPGRADE, w.status().SplitObstacle)
	w.format = state.Format
	w.grow()
}
