package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
)

func TestANewLeaderCountsTheRoomOfPendingPushes(t *testing.T) {
	p := twoProcesses{now: time.Unix(1, 0)}
	p.report(1000, 1000)
	row := &wire.PushRow{Push: &wire.Push{Repo: 1}, Growth: &wire.TableGrowth{Total: 600, PerShard: 600}, Commit: &wire.Commit{Number: 1}}
	p.review(p.now, map[uint32][]*pushqueue.Pending{1: {{PushRow: row, Shards: []uint32{0}}}})
	require.NotEmpty(t, p.ask("second", growth{600, 600}, 0))
}

func TestOnlyALargeOwnerIsKeptFromTheLastRoom(t *testing.T) {
	p := twoProcesses{owner: 7}
	p.note(p.now, &wire.NodeReport{
		Node: &wire.Node{}, TableRoom: new(uint64(1000)), TableRoomForOthers: map[uint32]uint64{7: 900}, Replicas: []*wire.ReplicaReport{{}},
	}, 0)
	p.review(p.now, nil)
	require.Equal(t, wire.CodeNoRoom, p.ask("large", growth{101, 101}, 0))
	p.owner = 8
	require.Empty(t, p.ask("other", growth{1000, 1000}, 0))
}

func TestPushesThatAreBothPromisedAndReportedLeaveOthersTheirRoom(t *testing.T) {
	var p twoProcesses
	p.report(1000, 1000)
	require.Empty(t, p.ask("flood", growth{800, 800}, 0))
	p.report(200, 1000)
	require.Empty(t, p.ask("light", growth{150, 150}, 0))
	p.report(200, 1000)
	require.Equal(t, api.CodeUnavailable, p.ask("one too many", growth{100, 100}, 0))
}

func TestAnOwnersPendingPushesLeaveRoomForOthers(t *testing.T) {
	var p twoProcesses
	p.report(900, 900)
	isTaken := func(owner string, number int) bool {
		c := claimOf(&wire.TableGrowth{Total: 80, PerShard: 80})
		c.owner = owner
		return p.admit(p.now, fmt.Append(nil, owner, number), c, func() *roaring.Bitmap { return roaring.BitmapOf(0) }) == nil
	}
	for i := range 11 {
		require.Equal(t, i < 10, isTaken("flood", i))
	}
	require.True(t, isTaken("light", 0))
}

func TestOnlyARepeatedRefilingThatLacksRoomIsPostponed(t *testing.T) {
	var p twoProcesses
	p.report(400_000, 400_000)
	admits := func(repo uint32, changedLately bool) bool {
		return p.admitRefiling(p.now, refiling.Refiled{Repo: repo, Files: 1000, ChangedLately: changedLately}, 4)
	}
	require.Equal(t, []bool{true, true, false}, []bool{admits(1, false), admits(1, false), admits(1, false)})
	require.False(t, admits(2, true))
	require.True(t, admits(3, false))
	p.review(p.now.Add(2*reportedAfter), nil)
	require.True(t, admits(1, true))
}

func TestAProcessThatStartsGivesNoRoomAway(t *testing.T) {
	var p twoProcesses
	p.report(0, 0)
	node, all := &wire.Node{Name: "a"}, new(uint64(1000))
	for i, report := range []*wire.NodeReport{
		{Node: node},
		{Node: node, TableRoom: all, LacksTables: true},
		{Node: node, TableRoom: all, LacksTables: true, Replicas: []*wire.ReplicaReport{{}}},
	} {
		p.note(p.now, report, 0)
		p.review(p.now, nil)
		require.Equal(t, wire.CodeNoRoom, p.ask("push", growth{1, 1}, 0), i)
	}
}

func TestAPushKeepsItsRoomUntilSomeShardHasCaughtUp(t *testing.T) {
	p, wanted := twoProcesses{now: time.Unix(1, 0)}, growth{600, 600}
	p.report(1000, 1000)
	require.Empty(t, p.ask("first", wanted, 0))
	p.settle(p.now, []byte("first"), &wire.Result{Repo: 7, PushNumber: 1})
	p.now = p.now.Add(time.Minute)
	behind := &wire.NodeReport{Node: &wire.Node{Name: "a"}, TableRoom: new(uint64(1000)), Replicas: []*wire.ReplicaReport{{Applied: 1}}}
	p.note(p.now, behind, 2)
	p.review(p.now, nil)
	require.Equal(t, api.CodeUnavailable, p.ask("second", wanted, 0))
	require.Empty(t, p.ask("small", growth{100, 100}, 0))
}

func TestOthersChangesPostponeNoneOfASmallOwner(t *testing.T) {
	var p twoProcesses
	const large, small = 7, 8
	p.note(p.now, &wire.NodeReport{
		Node: &wire.Node{}, TableRoom: new(uint64(100_000)), TableRoomPassing: 200_000,
		TableRoomForOthers: map[uint32]uint64{large: 1000}, Replicas: []*wire.ReplicaReport{{}},
	}, 0)
	require.True(t, p.admitRefiling(p.now, refiling.Refiled{Repo: 1, Owner: large, Files: 1000}, 1))
	require.False(t, p.admitRefiling(p.now, refiling.Refiled{Repo: 2, Owner: large, Files: 10, ChangedLately: true}, 1))
	require.True(t, p.admitRefiling(p.now, refiling.Refiled{Repo: 3, Owner: small, Files: 10, ChangedLately: true}, 1))
}

func TestAProcessThatHasNotWeighedItsRowsTakesNoRoomAway(t *testing.T) {
	var p twoProcesses
	p.report(1000, 1000)
	p.note(p.now, &wire.NodeReport{Node: &wire.Node{Name: "a"}, TableRoom: new(uint64(0)), TablesUnweighed: true, Replicas: []*wire.ReplicaReport{{}}}, 0)
	require.Empty(t, p.ask("push", growth{1, 1}, 0))
}

func TestTheFullestProcessLimitsPushesWhileItIsDown(t *testing.T) {
	p, wanted := twoProcesses{now: time.Unix(1, 0)}, growth{600, 600}
	p.report(1000, 9000)
	require.Empty(t, p.ask("first", wanted, 0))
	p.settle(p.now, []byte("first"), &wire.Result{Repo: 7, PushNumber: 1})
	p.now = p.now.Add(time.Minute)
	p.note(p.now, &wire.NodeReport{Node: &wire.Node{Name: "b"}, TableRoom: new(uint64(8400)), Replicas: []*wire.ReplicaReport{{}}}, 0)
	p.review(p.now, nil)
	require.NotEmpty(t, p.ask("second", wanted, 0))
}

func TestAFullProcessLimitsPushesAfterEverythingRestarts(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		full := &wire.NodeReport{
			Node: &wire.Node{Name: "a", Machine: "a"}, History: c.begin(admin, 0).Cluster.History(), TableRoom: new(uint64(0)), Replicas: []*wire.ReplicaReport{{}},
		}
		_, err := c.Report(t.Context(), &wire.Reports{List: []*wire.NodeReport{full}})
		require.NoError(t, err)
		time.Sleep(heartbeat) // A report is answered before the next entry is written.
		_ = c.members[0].stop()
		c.members[0].start()
		time.Sleep(10 * time.Second)
		accept := &wire.Accept{Name: "o/r", Commit: &wire.Commit{Id: "1"}, Shards: wire.EncodeBitmap(roaring.BitmapOf(0))}
		_, err = c.Submit(t.Context(), &wire.Command{Kind: &wire.Command_Accept{Accept: accept}, Growth: &wire.TableGrowth{Total: 1, PerShard: 1}})
		require.True(t, api.HasCode(err, wire.CodeNoRoom), err)
	})
}

func TestANewLeaderTakesOthersPushesBeforeRowsAreWeighed(t *testing.T) {
	var p twoProcesses
	p.note(p.now, &wire.NodeReport{Node: &wire.Node{}, TableRoom: new(uint64(0)), TablesUnweighed: true, Replicas: []*wire.ReplicaReport{{}}}, 0)
	require.Empty(t, p.ask("push", growth{1, 1}, 0))
}

// startWithoutRooms restarts a catalog whose log has one process and not its room, as an earlier release's does.
// It returns a way to report for that process.
func startWithoutRooms(t *testing.T, c *cluster) (report func(*wire.NodeReport)) {
	report = func(r *wire.NodeReport) {
		r.Node, r.History = &wire.Node{Name: "a", Machine: "a"}, c.begin(admin, 0).Cluster.History()
		_, err := c.Report(t.Context(), &wire.Reports{List: []*wire.NodeReport{r}})
		require.NoError(t, err)
	}
	report(&wire.NodeReport{Replicas: allReplicas})
	time.Sleep(time.Second)
	_ = c.members[0].stop()
	c.members[0].runFor(2 * takeoverDelay)
	return report
}

var allReplicas = []*wire.ReplicaReport{{Shard: 0}, {Shard: 1}, {Shard: 2}, {Shard: 3}}

func beginPush(t *testing.T, c *cluster) <-chan error {
	answer := make(chan error, 1)
	go func() {
		accept := &wire.Accept{Name: "o/r", Commit: &wire.Commit{Id: "1"}, Shards: wire.EncodeBitmap(roaring.BitmapOf(0))}
		_, err := c.Submit(t.Context(), &wire.Command{Kind: &wire.Command_Accept{Accept: accept}, Growth: &wire.TableGrowth{Total: 600, PerShard: 600}})
		answer <- err
	}()
	return answer
}

func requireFullAfterOpening(t *testing.T, opening time.Duration) {
	run(t, 1, func(t *testing.T, c *cluster) {
		report := startWithoutRooms(t, c)
		report(&wire.NodeReport{TableRoom: new(uint64(1000)), LacksTables: true, Replicas: allReplicas[:1]})
		answer := beginPush(t, c)
		time.Sleep(opening)
		report(&wire.NodeReport{TableRoom: new(uint64(0)), TablesUnweighed: true, Replicas: allReplicas})
		time.Sleep(heartbeat)
		report(&wire.NodeReport{TableRoom: new(uint64(0)), Replicas: allReplicas})
		require.Error(t, <-answer, "the push took room that the unopened replicas fill")
	})
}

func TestAFullProcessLimitsPushesThoughTheLogLacksItsRoom(t *testing.T) {
	requireFullAfterOpening(t, heartbeat)
}

func TestAFullProcessThatOpensSlowlyLimitsPushesThoughTheLogLacksItsRoom(t *testing.T) {
	knownbug.Expect(t, "a slow first start after an upgrade takes pushes before it knows that the tables are full", "the push took room that the unopened replicas fill")
	requireFullAfterOpening(t, 2*firstRoomWait)
}

func TestAPushWaitsOnlyBrieflyForARoomThatTheLogLacks(t *testing.T) {
	for name, reports := range map[string]bool{"until the report": true, "with no report": false} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				report := startWithoutRooms(t, c)
				began, longest := time.Now(), firstRoomWait
				answer := beginPush(t, c)
				if reports {
					report(&wire.NodeReport{TableRoom: new(uint64(1000)), Replicas: allReplicas})
					longest = time.Second
				}
				require.NoError(t, <-answer)
				require.Less(t, time.Since(began), longest+heartbeat)
			})
		})
	}
}
