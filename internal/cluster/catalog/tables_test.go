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
)

// twoProcesses has one with shards 0 and 1, and one with 2 and 3.
type twoProcesses struct {
	tableRoom
	now time.Time
	// owner is that of the pushes.
	owner uint32
}

func (p *twoProcesses) report(first, second uint64) {
	for i, room := range []uint64{first, second} {
		p.note(p.now, &wire.NodeReport{
			Node: &wire.Node{Name: string(rune('a' + i))}, TableRoom: &room, Replicas: []*wire.ReplicaReport{{Shard: uint32(2 * i)}, {Shard: uint32(2*i + 1)}},
		}, 0)
	}
	p.review(p.now, nil)
}

// ask returns the code of the refusal, if there is one.
func (p *twoProcesses) ask(id string, wanted growth, shards ...uint32) string {
	return p.admit(p.now, []byte(id), claim{ownerID: p.owner, growth: wanted}, func() *roaring.Bitmap { return roaring.BitmapOf(shards...) }).GetCode()
}

func TestAPushIsRefusedOnlyForAProcessThatItTouches(t *testing.T) {
	for name, c := range map[string]struct {
		wanted growth
		shards []uint32
		code   string
	}{
		"spread over all":                {growth{2000, 500}, []uint32{0, 1, 2, 3}, ""},
		"a little more":                  {growth{2004, 501}, []uint32{0, 1, 2, 3}, wire.CodeNoRoom},
		"all on one shard":               {growth{1000, 1000}, []uint32{1}, ""},
		"too much for that":              {growth{1001, 1001}, []uint32{1}, wire.CodeNoRoom},
		"only for the process with more": {growth{5000, 5000}, []uint32{3}, ""},
	} {
		var p twoProcesses
		p.report(1000, 9000)
		require.Equal(t, c.code, p.ask("push", c.wanted, c.shards...), name)
	}
}

func TestPushesAtOnceCannotTakeTheSameRoom(t *testing.T) {
	p, wanted := twoProcesses{now: time.Unix(1, 0)}, growth{600, 600}
	p.report(1000, 1000)
	require.Empty(t, p.ask("first", wanted, 0))
	require.Empty(t, p.ask("first", wanted, 0), "a retry")
	p.settle(p.now, []byte("first"), nil)
	p.now = p.now.Add(time.Minute)
	p.review(p.now, nil)
	require.Equal(t, api.CodeUnavailable, p.ask("second", wanted, 0), "while the first is on its way")

	p.settle(p.now, []byte("first"), &wire.Result{Repo: 7, PushNumber: 3})
	p.now = p.now.Add(time.Minute)
	p.review(p.now, map[uint32][]*pushqueue.Pending{7: {{PushRow: &wire.PushRow{Commit: &wire.Commit{Number: 3}}}}})
	require.Equal(t, api.CodeUnavailable, p.ask("second", wanted, 0), "while it is pending")
	p.now = p.now.Add(reportedAfter / 2)
	p.review(p.now, nil)
	require.Equal(t, api.CodeUnavailable, p.ask("second", wanted, 0), "until it is in the reports")

	p.now = p.now.Add(reportedAfter)
	p.report(400, 1000)
	require.Equal(t, wire.CodeNoRoom, p.ask("second", wanted, 0))
	require.Empty(t, p.ask("third", growth{400, 400}, 0))
}

func TestAProcessThatIsGoneLimitsNoPush(t *testing.T) {
	var p twoProcesses
	p.report(0, 0)
	require.Equal(t, wire.CodeNoRoom, p.ask("push", growth{1, 1}, 0))
	p.follow(p.now.Add(10*time.Minute), &wire.Map{Placements: []*wire.Placement{{Nodes: []string{"another"}}}}, nil)
	require.Empty(t, p.ask("push", growth{1, 1}, 0))
}

func TestTheLeaderJudgesAPushByTheShardsThatItTouches(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		const shards = 4
		history := c.begin(admin, 0).Cluster.History()
		for full := range uint32(shards) {
			reports := &wire.Reports{}
			for shard := range uint32(shards) {
				room, name := uint64(1<<20), fmt.Sprint("node-", shard)
				if shard == full {
					room = 0
				}
				reports.List = append(reports.List, &wire.NodeReport{
					Node: &wire.Node{Name: name, Machine: name}, History: history, TableRoom: &room, Replicas: []*wire.ReplicaReport{{Shard: shard}},
				})
			}
			_, err := c.Report(t.Context(), reports)
			require.NoError(t, err)
			for touched := range uint32(shards) {
				accept := &wire.Accept{Name: fmt.Sprintf("o/%d-%d", full, touched), Commit: &wire.Commit{Id: "1"}, Shards: wire.EncodeBitmap(roaring.BitmapOf(touched))}
				_, err := c.Submit(t.Context(), &wire.Command{Kind: &wire.Command_Accept{Accept: accept}, Growth: &wire.TableGrowth{Total: 1, PerShard: 1}})
				require.Equal(t, touched == full, api.HasCode(err, wire.CodeNoRoom), "shard %d is full, and the push touches %d: %v", full, touched, err)
			}
		}
	})
}
