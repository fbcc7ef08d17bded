package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

// pushOfDeadBlob returns a push that names blob 1 without content, when that blob's only location has just died.
func pushOfDeadBlob(w *world) *wire.Command {
	w.push("o/a", files{"x": 1})
	w.settle(4)
	cmd := w.prepare("o/b", files{"y": 1})
	require.NotZero(w.t, cmd.GetAccept().ReuseEpoch)
	w.push("o/a", files{})
	return cmd
}

func TestPushThatReusesACollectedBlobIsRefused(t *testing.T) {
	w := newWorld(t, 2, 2)
	cmd := pushOfDeadBlob(w)
	w.settle(int(2*snapshotAge/time.Second) + 6)
	require.False(t, w.nodes[0].replicas[1].content[1])
	require.Equal(t, api.CodeUnavailable, w.run(cmd))
}

func TestHorizonWaitsForAPushThatReusesABlob(t *testing.T) {
	w := newWorld(t, 1, 1)
	cmd := pushOfDeadBlob(w)
	w.nodes[0].stuck = func(p *wire.Push) bool { return p.Repo == 2 }
	require.Empty(t, w.run(cmd))
	w.settle(60)
	require.Equal(t, cmd.GetAccept().ReuseEpoch, w.meta().SnapshotHorizon)
	w.nodes[0].stuck = nil
	w.settle(4)
	require.Equal(t, cmd.GetAccept().Commit.Id, w.indexed("o/b"))
}

func TestCheckpointThatReusesACollectedSegmentIsRefused(t *testing.T) {
	w := newWorld(t, 2, 2)
	require.Empty(t, w.run(w.nodes[0].checkpoint(0)))
	late := w.nodes[0].checkpoint(0)
	w.nodes[0].paused = true
	w.age()
	require.NotContains(t, w.objects, late.GetCommitCheckpoint().Checkpoint.Files[0].Parts[0])
	require.Equal(t, api.CodeBaseMismatch, w.run(late))
}

func TestPausedGatewayCannotUndoALaterPush(t *testing.T) {
	w := newWorld(t, 2, 2)
	w.push("o/a", files{"x": 0})
	stalled := w.prepare("o/a", files{"x": 1})
	w.push("o/a", files{"x": 1})
	later := w.push("o/a", files{"x": 2})
	require.Equal(t, api.CodeBaseMismatch, w.run(stalled))
	w.settle(4)
	require.Equal(t, later, w.indexed("o/a"))
}

func TestPausedGatewaysCollectedBundleIsRefused(t *testing.T) {
	w := newWorld(t, 2, 2)
	stalled := w.prepare("o/a", files{"x": 1})
	w.age()
	require.Equal(t, api.CodeUnavailable, w.run(stalled))
}

func TestRetryOfAnAcceptThatLandedFindsItsOwnSuccess(t *testing.T) {
	w := newWorld(t, 2, 2)
	cmd := w.prepare("o/a", files{"x": 1})
	require.Empty(t, w.run(cmd))
	w.push("o/a", files{"x": 2})
	w.restartCatalog(true)
	require.Empty(t, w.run(cmd))
	require.EqualValues(t, 2, w.repo("o/a").Repo.Acknowledged.Number)
}

func TestSmallPushWaitsForItsRepositorysLargeOneAndOthersDoNot(t *testing.T) {
	w := newWorld(t, 1, 1)
	first := w.push("o/mono", files{"x": 0})
	w.settle(4)
	w.nodes[0].stuck = func(p *wire.Push) bool { return p.Seq == 2 }
	w.push("o/mono", files{"x": 1, "y": 2})
	small := w.push("o/mono", files{"x": 1})
	other := w.push("o/other", files{"x": 1})
	w.settle(240)
	commits, missing := w.search(0)
	require.Equal(t, []any{first, other, 0}, []any{commits["o/mono"].Id, commits["o/other"].Id, missing})
	lag := read(w, func(v *state.View) *wire.Lag { return v.Search.Lag(w.now) })
	require.Equal(t, []any{uint32(1), "o/mono", 120.0}, []any{lag.Repos, lag.Behind[0].Repo, lag.Behind[0].Seconds})

	w.nodes[0].stuck = nil
	w.settle(4)
	require.Equal(t, small, w.indexed("o/mono"))
}

func TestSlowTwinHoldsNothingBack(t *testing.T) {
	w := newWorld(t, 2, 2)
	w.nodes[0].stuck = func(*wire.Push) bool { return true }
	commit := w.push("o/a", files{"x": 0})
	w.settle(6)
	commits, missing := w.search(0)
	require.Equal(t, []any{commit, 0}, []any{commits["o/a"].GetId(), missing})
}

func TestAPushWaitsForATwinAtWorkSoThatEitherMayBeLost(t *testing.T) {
	w := newWorld(t, 2, 2)
	old := w.push("o/mono", files{"x": 0})
	w.settle(4)
	slow, quick := w.nodes[0], w.nodes[1]
	slow.stuck, slow.onlySlow = func(p *wire.Push) bool { return p.Seq == 2 }, true
	large, other := w.push("o/mono", files{"x": 1, "y": 2}), w.push("o/other", files{"x": 1})
	w.settle(40)
	require.Equal(t, []any{old, other}, []any{w.indexed("o/mono"), w.indexed("o/other")})

	quick.paused = true
	w.settle(100)
	commits, missing := w.search(0)
	require.Equal(t, []any{old, 0}, []any{commits["o/mono"].Id, missing})

	slow.stuck = nil
	w.settle(4)
	require.Equal(t, large, w.indexed("o/mono"))
}

func TestAReturningTwinHoldsNoPushBackUntilItHasCaughtUp(t *testing.T) {
	w := newWorld(t, 2, 2)
	back, other := w.nodes[0], w.nodes[1]
	back.paused = true
	w.settle(8)
	first := w.push("o/a", files{"x": 0, "y": 1, "z": 2, "w": 3})
	back.paused, back.stuck, back.onlySlow = false, func(*wire.Push) bool { return true }, true
	other.stuck, other.onlySlow = back.stuck, true
	w.settle(3) // It is in sync again, with that push as its backlog.
	other.stuck = nil
	w.settle(8)
	require.Equal(t, first, w.indexed("o/a"))

	back.stuck = nil
	w.settle(6)
	back.stuck = func(*wire.Push) bool { return true }
	w.push("o/a", files{"x": 1})
	w.settle(40)
	require.Equal(t, first, w.indexed("o/a"), "it is waited for like any twin again")
}

func TestAPushWaitsForTheOnlyTwinThatCanBorrowItsContent(t *testing.T) {
	w := newWorld(t, 2, 2)
	borrower, other := w.nodes[0], w.nodes[1]
	borrower.stuck, borrower.onlySlow, other.lacksContent = func(*wire.Push) bool { return true }, true, true
	commit := w.push("o/a", files{"x": 0})
	w.settle(200)
	require.Empty(t, w.indexed("o/a"))

	borrower.stuck, borrower.lacksContent = nil, true
	w.settle(4)
	require.Equal(t, commit, w.indexed("o/a"), "if none has it, it must be found lost")
}

func TestATwinThatNeverFinishesAPushIsGivenUp(t *testing.T) {
	w := newWorld(t, 2, 2)
	w.nodes[0].stuck, w.nodes[0].onlySlow = func(*wire.Push) bool { return true }, true
	commit := w.push("o/a", files{"x": 0})
	w.settle(80)
	require.Equal(t, commit, w.indexed("o/a"))
}

func TestPushesWaitForAShardThatIsWorkingThroughABacklog(t *testing.T) {
	for name, onlySlow := range map[string]bool{"at work": true, "failing": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 1)
			old := w.push("o/a", files{"x": 0})
			w.settle(4)
			n := w.nodes[0]
			n.paused = true
			w.push("o/backlog", files{"x": 0, "y": 2})
			w.settle(10)
			n.paused, n.onlySlow = false, onlySlow
			n.stuck = func(*wire.Push) bool { return true }
			w.settle(30)

			later := w.push("o/a", files{"x": 2})
			w.settle(30)
			require.Equal(t, map[bool]string{true: old, false: later}[onlySlow], w.indexed("o/a"))

			n.stuck = nil
			w.settle(4)
			commits, missing := w.search(0)
			require.Equal(t, []any{later, 0}, []any{commits["o/a"].Id, missing})
		})
	}
}

func TestShardWithNoLiveReplicaHoldsNothingBack(t *testing.T) {
	w := newWorld(t, 3, 1)
	w.nodes[0].paused = true
	commit := w.push("o/a", files{"x": 0, "y": 1, "z": 2})
	w.settle(10)
	commits, missing := w.search(0)
	require.Equal(t, []any{commit, 1}, []any{commits["o/a"].GetId(), missing})
}

func TestPinHoldsASnapshotUntilItLapses(t *testing.T) {
	w := newWorld(t, 2, 2)
	commit := w.push("o/a", files{"x": 0})
	w.settle(4)
	pinned := w.meta().Visible
	w.push("o/a", files{"x": 1})
	for range 30 {
		w.leader.Pin(w.now, &wire.PinRequest{Snapshot: pinned})
		w.settle(2)
		w.collect()
	}
	w.leader.TakeOffice(w.now) // The next leader has only what the log told it.
	w.settle(int(snapshotAge / time.Second))
	commits, _ := w.search(pinned)
	require.Equal(t, commit, commits["o/a"].Id)
	w.age()
	require.Greater(t, w.meta().SnapshotHorizon, pinned)
}

// loads settles, checking at each step that no shard is missing, and counts each node's replicas.
func loads(w *world) (counts []int) {
	for range 40 {
		w.settle(1)
		for _, n := range w.nodes {
			n.work()
		}
		_, missing := w.search(0)
		require.Zero(w.t, missing)
	}
	for _, n := range w.nodes {
		counts = append(counts, 0)
		for _, p := range w.layout().Placements {
			if slices.Contains(p.Nodes, n.name) {
				counts[len(counts)-1]++
			}
		}
	}
	return counts
}

func TestReplicasFollowMachinesThatComeAndGo(t *testing.T) {
	w := newWorld(t, 2, 2)
	w.push("o/a", files{"x": 0, "y": 1, "z": 2})
	require.Equal(t, []int{3, 3}, loads(w))

	w.nodes = append(w.nodes, &node{world: w, name: "n2", replicas: map[uint32]*replica{}})
	require.Equal(t, []int{2, 2, 2}, loads(w))

	w.nodes[0].paused = true
	require.Equal(t, []int{0, 3, 3}, loads(w))
	require.Len(t, w.layout().Nodes, 2, "the lost machine is forgotten")

	w.nodes[0].paused = false
	require.Empty(t, w.run(&wire.Command{Kind: &wire.Command_Drain{Drain: &wire.Drain{Machine: "n1", Draining: true}}}))
	require.Equal(t, []int{3, 0, 3}, loads(w))
}

func TestAReplicaThatIsIndexingOldContentDoesNotServe(t *testing.T) {
	w := newWorld(t, 1, 1)
	status := func() []uint64 {
		w.settle(1)
		return []uint64{uint64(w.status().Serving), w.status().OutdatedBytes}
	}
	w.nodes[0].outdatedBytes = 10
	require.Equal(t, []uint64{0, 10 * shards}, status())
	w.nodes[0].outdatedBytes = 0
	require.Equal(t, []uint64{shards, 0}, status())
}
