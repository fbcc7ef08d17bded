package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

func TestDataIsLostOnlyIfEveryReplicaSaysSo(t *testing.T) {
	blocked := func(seqs ...uint64) *wire.NodeReport {
		replica := &wire.ReplicaReport{}
		for _, seq := range seqs {
			replica.Unreadable = append(replica.Unreadable, &wire.LostPush{Seq: seq})
		}
		return &wire.NodeReport{Replicas: []*wire.ReplicaReport{replica}}
	}
	ahead := func(seqs ...uint64) *wire.NodeReport {
		report := blocked(seqs...)
		report.Replicas[0].Applied++
		return report
	}
	const givenUp = 9
	unrestorable := func() *wire.NodeReport { return &wire.NodeReport{Unrestorable: []uint32{0}} }
	for name, c := range map[string]struct {
		own, twin  *wire.NodeReport
		twinSilent time.Duration
		pushes     []uint64
		shard      bool
	}{
		"the twin is well":               {own: blocked(1), twin: blocked()},
		"the twin is being restored":     {own: unrestorable(), twin: &wire.NodeReport{}},
		"the twin has read one":          {own: blocked(1, 2), twin: blocked(2, 3), pushes: []uint64{2}},
		"the twin is stuck further on":   {own: blocked(1), twin: ahead(2), pushes: []uint64{2}},
		"the twin is stuck further back": {own: ahead(2), twin: blocked(1), pushes: []uint64{2}},
		"the twin is stuck on another":   {own: blocked(1), twin: blocked(2), pushes: []uint64{1}},
		"the twin is about to go on":     {own: ahead(2), twin: blocked(givenUp)},
		"the twin's word is old":         {own: blocked(1), twin: blocked(1), twinSilent: 2 * time.Second},
		"the twin is down":               {own: blocked(1), twin: blocked(), twinSilent: 30 * time.Second},
		"the twin is gone":               {own: blocked(1), twin: blocked(), twinSilent: 2 * time.Minute, pushes: []uint64{1}},
		"the twin can't be restored":     {own: blocked(1), twin: unrestorable(), pushes: []uint64{1}},
		"neither one can be restored":    {own: unrestorable(), twin: unrestorable(), shard: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t, 1, 2)
			c.own.Node = &wire.Node{Name: "own"}
			c.twin.Node = &wire.Node{Name: "twin", Down: c.twinSilent >= downAfter}
			f.leader.roster.follow(&wire.Map{Cluster: &wire.Cluster{Shards: 1}, Nodes: []*wire.Node{c.own.Node, c.twin.Node}, Placements: []*wire.Placement{{Nodes: []string{"own", "twin"}}}})
			f.leader.Report(f.now, c.twin)
			now := f.now.Add(c.twinSilent)
			f.leader.Report(now, c.own)

			unreadable, lost := (&survey{Leader: f.leader, now: now, meta: f.meta}).agreed(func(push *wire.LostPush) bool { return push.Seq == givenUp }, 0)
			var seqs []uint64
			for _, push := range unreadable {
				seqs = append(seqs, push.Seq)
			}
			require.Equal(t, []any{c.pushes, c.shard}, []any{seqs, lost})
		})
	}
}

func TestInASplitDataIsLostOnlyIfTheParentAndAHalfSaySo(t *testing.T) {
	const parent, half, otherHalf = 0, 1, 2
	for name, c := range map[string]struct {
		stuck, unrestorable []uint32
		pushes              int
		shards              []uint32
	}{
		"only the parent can't read a push":       {stuck: []uint32{parent}},
		"only the halves can't":                   {stuck: []uint32{half, otherHalf}},
		"the parent and a half can't":             {stuck: []uint32{parent, otherHalf}, pushes: 1},
		"only the parent can't be restored":       {unrestorable: []uint32{parent}},
		"only the halves can't be restored":       {unrestorable: []uint32{half, otherHalf}},
		"none can be restored":                    {unrestorable: []uint32{parent, half, otherHalf}, shards: []uint32{parent}},
		"a half is stuck, and its parent is gone": {stuck: []uint32{half}, unrestorable: []uint32{parent}, pushes: 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t, 1, 1)
			f.meta.Cluster.Splits = &wire.Splits{Begun: 1}
			report := &wire.NodeReport{Node: &wire.Node{Name: "all"}, Unrestorable: c.unrestorable}
			layout := &wire.Map{Cluster: f.meta.Cluster, Nodes: []*wire.Node{report.Node}}
			for shard := range f.meta.Cluster.Live().All() {
				layout.Placements = append(layout.Placements, &wire.Placement{Shard: shard, Nodes: []string{"all"}})
				if slices.Contains(c.stuck, shard) {
					report.Replicas = append(report.Replicas, &wire.ReplicaReport{Shard: shard, Unreadable: []*wire.LostPush{{Seq: 1}}})
				} else if !slices.Contains(c.unrestorable, shard) {
					report.Replicas = append(report.Replicas, &wire.ReplicaReport{Shard: shard})
				}
			}
			f.leader.roster.follow(layout)
			f.leader.Report(f.now, report)

			empty, err := state.Open(vfs.NewMem(), "db")
			require.NoError(t, err)
			defer empty.Close()
			require.NoError(t, empty.Read(func(v *state.View) error {
				pushes, shards := (&survey{Leader: f.leader, now: f.now, meta: f.meta}).losses(v)
				require.Len(t, pushes, c.pushes)
				require.Equal(t, c.shards, shards)
				return nil
			}))
		})
	}
}
