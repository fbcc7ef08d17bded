package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
