package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
)

var bothPlaced = &wire.Map{Placements: []*wire.Placement{{Nodes: []string{"a", "b"}}}}

// heardOnce has a leader that has heard both processes once.
func heardOnce(room uint64) *twoProcesses {
	p := &twoProcesses{now: time.Unix(1, 0)}
	p.recall(p.now, map[string]*wire.ProcessRoom{}, nil)
	p.report(room, room)
	return p
}

func (p *twoProcesses) wait(d time.Duration) {
	p.now = p.now.Add(d)
	p.follow(p.now, bothPlaced, p.logged)
	p.review(p.now, nil)
}

// lands reports whether a push to one shard is taken, and then lets its promise end.
func (p *twoProcesses) lands(owner string, bytes uint64, shard uint32) bool {
	c, id := claimOf(&wire.TableGrowth{Total: bytes, PerShard: bytes}), fmt.Append(nil, p.now)
	c.owner = owner
	if p.admit(p.now, id, c, func() *roaring.Bitmap { return roaring.BitmapOf(shard) }) != nil {
		return false
	}
	p.settle(p.now, id, &wire.Result{Repo: 1, PushNumber: 1})
	p.wait(reportedAfter)
	return true
}

// successor knows only what p has logged.
func (p *twoProcesses) successor(pending map[uint32][]*pushqueue.Pending) *twoProcesses {
	p.unlogged(p.now)
	next := &twoProcesses{now: p.now}
	next.recall(p.now, p.logged, pending)
	return next
}

func TestPushesAreLimitedHoweverLongAllProcessesAreDown(t *testing.T) {
	p := heardOnce(900)
	p.wait(24 * time.Hour)
	for i := range 11 {
		require.Equal(t, i < 10, p.lands("flood", 80, 0), i)
		p = p.successor(nil)
	}
	require.True(t, p.lands("light", 80, 0))
	require.True(t, p.lands("flood", 800, 2), "the other process has been charged nothing")
}

func TestAProcessThatHasCaughtUpIsChargedNoLonger(t *testing.T) {
	p := heardOnce(900)
	require.True(t, p.lands("o", 800, 0))
	for range 2 {
		p.report(900, 900)
		require.False(t, p.lands("o", 800, 0), "it may not have weighed the push")
		p.wait(time.Second)
	}
	p.report(900, 900)
	require.True(t, p.lands("o", 800, 0))
}

func TestAProcessThatNeverCatchesUpIsTakenAtItsWord(t *testing.T) {
	p := heardOnce(900)
	require.True(t, p.lands("o", 800, 0))
	for range longestCatchUp/time.Second + 1 {
		require.False(t, p.lands("o", 800, 0))
		p.note(p.now, &wire.NodeReport{Node: &wire.Node{Name: "a"}, TableRoom: new(uint64(900)), Replicas: []*wire.ReplicaReport{{Applied: 1}}}, 2)
		p.wait(time.Second)
	}
	require.True(t, p.lands("o", 800, 0))
}

func TestAPushThatTheLogRefusesIsChargedToNoProcess(t *testing.T) {
	p := heardOnce(900)
	require.Empty(t, p.ask("conflict", growth{800, 800}, 0))
	p.settle(p.now, []byte("conflict"), &wire.Result{Refusal: &wire.Refusal{}})
	p.wait(reportedAfter)
	require.True(t, p.lands("o", 800, 0))
}

func TestANewLeaderCountsAPendingPushOnce(t *testing.T) {
	p := heardOnce(1000)
	require.Empty(t, p.ask("first", growth{600, 600}, 0))
	row := &wire.PushRow{Push: &wire.Push{Repo: 1}, Growth: &wire.TableGrowth{Total: 600, PerShard: 600}, Commit: &wire.Commit{Number: 1}}
	p = p.successor(map[uint32][]*pushqueue.Pending{1: {{PushRow: row, Shards: []uint32{0}}}})
	p.wait(time.Minute)
	require.Equal(t, api.CodeUnavailable, p.ask("too much", growth{401, 401}, 0))
	require.Empty(t, p.ask("the rest", growth{400, 400}, 0))
}

func TestAPushThatCanNeverFitIsToldSoBeforeRowsAreWeighed(t *testing.T) {
	var p twoProcesses
	report := &wire.NodeReport{Node: &wire.Node{}, TableRoom: new(uint64(1000)), TablesUnweighed: true}
	for shard := range uint32(2) {
		report.Replicas, report.LacksTables = append(report.Replicas, &wire.ReplicaReport{Shard: shard}), shard == 0
		p.note(p.now, report, 0)
	}
	require.Equal(t, wire.CodeNoRoom, p.ask("too large", growth{1002, 501}, 0, 1))
	require.Empty(t, p.ask("fitting", growth{1000, 500}, 0, 1))
}

func TestRoomThatHardlyChangesIsNotLoggedAgain(t *testing.T) {
	p := heardOnce(1000)
	require.Len(t, p.unlogged(p.now), 2)
	p.wait(time.Minute)
	p.report(980, 1020)
	require.Empty(t, p.unlogged(p.now))
	p.follow(p.now.Add(time.Minute), &wire.Map{}, p.logged)
	require.Empty(t, p.successor(nil).processes)
}

func TestOnlyAHigherLimitGivesAProcessThatIsBehindMoreRoom(t *testing.T) {
	p := twoProcesses{now: time.Unix(1, 0)}
	report := func(limit, room uint64) {
		p.note(p.now, &wire.NodeReport{Node: &wire.Node{Name: "a"}, TableLimit: limit, TableRoom: &room, Replicas: []*wire.ReplicaReport{{Applied: 1}}}, 2)
		p.wait(time.Second)
	}
	report(1000, 100)
	report(1000, 900)
	require.Equal(t, api.CodeUnavailable, p.ask("after a crash", growth{101, 101}, 0))
	report(2000, 1900)
	report(0, 1900) // The last release is back, and names no limit.
	require.Empty(t, p.ask("with more memory", growth{1100, 1100}, 0))
}

func TestAProcessThatIsDownIsChargedNoMoreThanItsTwinsHold(t *testing.T) {
	p := heardOnce(900)
	report := func(name string, limit, used uint64) {
		p.note(p.now, &wire.NodeReport{
			Node: &wire.Node{Name: name}, TableLimit: limit, TableRoom: new(limit - used), Replicas: []*wire.ReplicaReport{{Shard: 0}, {Shard: 1}},
		}, 0)
	}
	twinHolds := func(used uint64) {
		for range weighedAfter/time.Second + 1 {
			report("b", 9000, used)
			p.wait(time.Second)
		}
	}
	p.processes = nil
	report("a", 1000, 100)
	for rewrite := range 100 {
		twinHolds(100)
		require.True(t, p.lands("o", 200, 0), rewrite)
	}
	for growth := range uint64(5) {
		twinHolds(100 + 200*growth)
		require.Equal(t, growth < 4, p.lands("o", 200, 0), growth)
	}
}

// holder is a process with a limit of 1,000 bytes.
type holder struct {
	name   string
	used   uint64
	shards []uint32
}

// hearOnly has some processes report until they are up to date, and any other is not.
func (p *twoProcesses) hearOnly(holders ...holder) {
	for range weighedAfter/time.Second + 1 {
		for _, h := range holders {
			report := &wire.NodeReport{Node: &wire.Node{Name: h.name}, TableLimit: 1000, TableRoom: new(1000 - h.used)}
			for _, shard := range h.shards {
				report.Replicas = append(report.Replicas, &wire.ReplicaReport{Shard: shard})
			}
			p.note(p.now, report, 0)
		}
		p.wait(time.Second)
	}
}

func TestDeletionsFreeRoomWhileAFullProcessIsDown(t *testing.T) {
	knownbug.Expect(t, "a process that is down counts as full though its twin has been emptied", "the push was refused")
	p := heardOnce(1000)
	p.hearOnly(holder{"a", 900, []uint32{0}}, holder{"b", 900, []uint32{0}})
	p.hearOnly(holder{"b", 0, []uint32{0}})
	require.True(t, p.lands("o", 300, 0), "the push was refused")
}

func TestAProcessThatIsDownWithTheLargerShardsLimitsPushes(t *testing.T) {
	knownbug.Expect(t, "a process that is down passes its limit if its shards are the larger ones of its twins", "the limit was passed")
	p := heardOnce(1000)
	p.hearOnly(holder{"a", 0, []uint32{0, 1}})
	var sizes [2]uint64
	for push := range uint32(16) {
		p.hearOnly(holder{"b", sizes[0], []uint32{0, 2}}, holder{"c", sizes[1], []uint32{1, 2}})
		if p.lands("o", 100, push%2) {
			sizes[push%2] += 100
		}
	}
	require.LessOrEqual(t, sizes[0]+sizes[1], uint64(1000), "the limit was passed")
}
