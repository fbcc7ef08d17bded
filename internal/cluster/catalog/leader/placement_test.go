package leader

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

// farm is a leader and processes that build each replica within one round.
type farm struct {
	t      *testing.T
	leader *Leader
	now    time.Time
	meta   *wire.Meta
	layout *wire.Map
}

func newFarm(t *testing.T, shards, replicas uint32) *farm {
	f := &farm{t: t, leader: New(Config{RebuildAfter: time.Minute}), now: time.Unix(1e9, 0), layout: &wire.Map{}}
	f.meta = &wire.Meta{Cluster: &wire.Cluster{Shards: shards, Replicas: replicas}}
	f.leader.TakeOffice(f.now)
	return f
}

// add starts a machine with this many processes for each number.
func (f *farm) add(processes ...int) {
	for _, n := range processes {
		machine := fmt.Sprint("m", len(f.layout.Nodes))
		for i := range n {
			f.layout.Nodes = append(f.layout.Nodes, &wire.Node{Name: fmt.Sprint(machine, "-", i), Machine: machine})
		}
	}
}

func (f *farm) round() (changed bool) {
	f.now, f.layout = f.now.Add(planEvery), &wire.Map{Nodes: f.layout.Nodes, Placements: slices.Clone(f.layout.Placements)}
	reports := map[string]*wire.NodeReport{}
	for _, n := range f.layout.Nodes {
		reports[n.Name] = &wire.NodeReport{Node: n}
	}
	for _, p := range f.layout.Placements {
		machines := map[string]bool{}
		for _, name := range p.Nodes {
			reports[name].Replicas = append(reports[name].Replicas, &wire.ReplicaReport{Shard: p.Shard})
			machines[reports[name].Node.Machine] = true
		}
		require.Len(f.t, machines, len(p.Nodes), "replicas of shard %d share a machine", p.Shard)
	}
	f.leader.roster.follow(f.layout)
	for _, report := range reports {
		f.leader.Report(f.now, report)
	}
	changes, _ := (&survey{Leader: f.leader, now: f.now, meta: f.meta}).plan()
	for _, p := range changes {
		if int(p.Shard) == len(f.layout.Placements) {
			f.layout.Placements = append(f.layout.Placements, p)
		}
		f.layout.Placements[p.Shard] = p
	}
	return len(changes) > 0
}

// settle returns the least and the most replicas on one process, once nothing moves.
func (f *farm) settle(replicas int) []int {
	for rounds := 0; f.round(); rounds++ {
		require.Less(f.t, rounds, 200, "placement never settles")
	}
	load := map[string]int{}
	for _, n := range f.layout.Nodes {
		load[n.Name] = 0
	}
	require.Len(f.t, f.layout.Placements, int(f.meta.Cluster.Shards))
	for _, p := range f.layout.Placements {
		require.Len(f.t, p.Nodes, replicas)
		for _, name := range p.Nodes {
			load[name]++
		}
	}
	loads := slices.Sorted(maps.Values(load))
	return []int{loads[0], loads[len(loads)-1]}
}

func TestPlacementOnUnevenMachines(t *testing.T) {
	for name, c := range map[string]struct {
		first, later     []int
		shards, replicas uint32
		copies           int
		loads            []int
	}{
		"even":                            {first: []int{2, 2, 2, 2}, shards: 64, replicas: 2, copies: 2, loads: []int{16, 16}},
		"uneven":                          {first: []int{1, 2, 3, 4}, shards: 60, replicas: 2, copies: 2, loads: []int{12, 12}},
		"one machine has most processes":  {first: []int{1, 6, 1}, shards: 60, replicas: 2, copies: 2, loads: []int{10, 30}},
		"three replicas":                  {first: []int{4, 1, 2, 3, 2}, shards: 60, replicas: 3, copies: 3, loads: []int{15, 15}},
		"fewer machines than replicas":    {first: []int{3}, shards: 12, replicas: 2, copies: 1, loads: []int{4, 4}},
		"the second machine comes late":   {first: []int{3}, later: []int{2}, shards: 12, replicas: 2, copies: 2, loads: []int{4, 6}},
		"a large machine joins":           {first: []int{1, 1, 1}, later: []int{3}, shards: 60, replicas: 2, copies: 2, loads: []int{19, 21}},
		"many small machines join":        {first: []int{2, 2}, later: []int{1, 1, 1, 1}, shards: 64, replicas: 2, copies: 2, loads: []int{16, 16}},
		"more processes than replicas":    {first: []int{5, 5}, shards: 3, replicas: 2, copies: 2, loads: []int{0, 1}},
		"2,000 shards on 1,000 processes": {first: slices.Repeat([]int{4, 12, 9}, 40), shards: 2000, replicas: 2, copies: 2, loads: []int{4, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t, c.shards, c.replicas)
			f.add(c.first...)
			f.round()
			f.add(c.later...)
			require.Equal(t, c.loads, f.settle(c.copies))
		})
	}
}
