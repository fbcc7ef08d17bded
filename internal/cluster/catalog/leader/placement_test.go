package leader

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// farm is a leader and processes that build each replica within one round.
type farm struct {
	t      testing.TB
	leader *Leader
	now    time.Time
	meta   *wire.Meta
	layout *wire.Map
	// machines counts those ever added, and built the replicas.
	machines, built int
	// building holds the processes whose replicas don't serve yet.
	building map[string]bool
	// pushes is what every replica reports of the pending pushes.
	pushes map[uint64]wire.PushState
	// editReport, if set, changes each report before the leader gets it.
	editReport func(*wire.NodeReport)
}

func newFarm(t testing.TB, shards, replicas uint32) *farm {
	f := &farm{t: t, leader: New(Config{RebuildAfter: time.Minute}), now: time.Unix(1e9, 0), layout: &wire.Map{}}
	f.meta = &wire.Meta{Cluster: &wire.Cluster{Shards: shards, Replicas: replicas}}
	f.leader.TakeOffice(f.now)
	return f
}

// add starts a machine with this many processes for each number.
func (f *farm) add(processes ...int) {
	for _, n := range processes {
		machine := fmt.Sprint("m", f.machines)
		f.machines += n
		for i := range n {
			f.layout.Nodes = append(f.layout.Nodes, &wire.Node{Name: fmt.Sprint(machine, "-", i), Machine: machine})
		}
	}
}

func (f *farm) round() (changed bool) {
	f.now, f.layout = f.now.Add(planEvery), &wire.Map{Cluster: f.meta.Cluster, Nodes: f.layout.Nodes, Placements: slices.Clone(f.layout.Placements)}
	reports := map[string]*wire.NodeReport{}
	for _, n := range f.layout.Nodes {
		reports[n.Name] = &wire.NodeReport{Node: n}
	}
	for _, p := range f.layout.Placements {
		machines := map[string]bool{}
		for _, name := range p.Nodes {
			if !f.building[name] {
				reports[name].Replicas = append(reports[name].Replicas, &wire.ReplicaReport{Shard: p.Shard, Pushes: f.pushes})
			}
			if name != p.Leaving {
				machine := reports[name].Node.Machine
				require.False(f.t, machines[machine], "replicas of shard %d that are to stay share a machine", p.Shard)
				machines[machine] = true
			}
		}
	}
	f.leader.roster.follow(f.layout)
	for _, report := range reports {
		if f.editReport != nil {
			f.editReport(report)
		}
		if !report.Node.Down {
			f.leader.Report(f.now, report)
		}
	}
	changes, forget, _ := (&survey{Leader: f.leader, now: f.now, meta: f.meta}).plan(nil)
	for _, p := range changes {
		if int(p.Shard) == len(f.layout.Placements) {
			f.layout.Placements = append(f.layout.Placements, p)
		}
		for _, name := range p.Nodes {
			if !slices.Contains(f.layout.Placements[p.Shard].Nodes, name) {
				f.built++
			}
		}
		f.layout.Placements[p.Shard] = p
	}
	f.layout.Nodes = slices.DeleteFunc(slices.Clone(f.layout.Nodes), func(n *wire.Node) bool { return slices.Contains(forget, n.Name) })
	return len(changes)+len(forget) > 0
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
		"a large machine joins":           {first: []int{1, 1, 1}, later: []int{3}, shards: 60, replicas: 2, copies: 2, loads: []int{20, 20}},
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

// runs returns how many runs of neighbouring shards the processes hold. A search calls those of one replica index.
func (f *farm) runs() (runs int) {
	for shard, p := range f.layout.Placements {
		for _, name := range p.Nodes {
			if shard == 0 || !slices.Contains(f.layout.Placements[shard-1].Nodes, name) {
				runs++
			}
		}
	}
	return runs
}

// lose stops a machine for good, long enough ago for its replicas to be rebuilt.
func (f *farm) lose(machine string) {
	for _, n := range f.layout.Nodes {
		n.Down = n.Down || n.Machine == machine
	}
	f.now = f.now.Add(time.Hour)
}

func TestRunsOutlastAThousandReplacements(t *testing.T) {
	tier.Integration(t)
	for name, c := range map[string]struct {
		machines, processes, atOnce int
		newOnesFirst                bool
	}{
		"ten at a time":               {machines: 1000, processes: 1, atOnce: 10},
		"the new ones come first":     {machines: 1000, processes: 1, atOnce: 10, newOnesFirst: true},
		"shards don't divide evenly":  {machines: 900, processes: 1, atOnce: 10},
		"four processes to a machine": {machines: 250, processes: 4, atOnce: 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, random := newFarm(t, 2000, 2), rand.New(rand.NewPCG(1, 2))
			f.add(slices.Repeat([]int{c.processes}, c.machines)...)
			f.settle(2)
			for range 1000 / (c.atOnce * c.processes) {
				lost := map[string]bool{}
				for len(lost) < c.atOnce {
					machine := f.layout.Nodes[random.IntN(len(f.layout.Nodes))].Machine
					lost[machine] = true
					f.lose(machine)
				}
				if !c.newOnesFirst {
					f.settle(2)
				}
				f.add(slices.Repeat([]int{c.processes}, c.atOnce)...)
				f.settle(2)
			}
			loads, processes := f.settle(2), c.machines*c.processes
			t.Logf("%d runs on %d processes, loads %v, %d replicas built", f.runs(), processes, loads, f.built)
			require.LessOrEqual(t, loads[1]-loads[0], 1)
			require.LessOrEqual(t, f.runs(), processes*6/5)
		})
	}
}

func TestUploaderKeepsItsPlaceUntilItIsLost(t *testing.T) {
	f := newFarm(t, 1, 2)
	f.add(1, 1, 1)
	f.settle(2)
	placed := slices.Clone(f.layout.Placements[0].Nodes)
	uploader := f.layout.Nodes[slices.IndexFunc(f.layout.Nodes, func(n *wire.Node) bool { return n.Name == placed[0] })]
	uploader.Down = true
	f.now = f.now.Add(30 * time.Second)
	require.False(t, f.round())
	f.lose(uploader.Machine)
	f.settle(2)
	require.Equal(t, placed[1], f.layout.Placements[0].Nodes[0])
}

func TestALostReplicaStaysListedUntilItsReplacementServes(t *testing.T) {
	for _, replicas := range []int{1, 2} {
		f := newFarm(t, 1, uint32(replicas))
		f.add(slices.Repeat([]int{1}, 2*replicas)...)
		f.settle(replicas)
		first := slices.Clone(f.layout.Placements[0].Nodes)
		f.building = map[string]bool{}
		for _, n := range f.layout.Nodes {
			if slices.Contains(first, n.Name) {
				f.lose(n.Machine)
			} else {
				f.building[n.Name] = true
			}
		}
		f.settle(2 * replicas)
		require.NotContains(t, first, f.layout.Placements[0].Nodes[0], "another must upload")

		for _, n := range f.layout.Nodes {
			n.Down = false
		}
		for range 10 {
			f.round()
			require.Subset(t, f.layout.Placements[0].Nodes, first)
		}
		f.building = nil
		f.settle(replicas)
	}
}

func TestNoReplicaIsDroppedWhileThoseThatStayCannotReadAPush(t *testing.T) {
	f := newFarm(t, 1, 2)
	f.add(1, 1, 1)
	f.settle(2)
	f.lose(f.leader.roster.placed.At(0)[0].logged.Machine)
	f.pushes = map[uint64]wire.PushState{1: wire.PushState_FAILING}
	f.settle(3)
	f.pushes = map[uint64]wire.PushState{2: wire.PushState_UNDER_WAY}
	f.settle(2)
}

func TestAReplicaThatIsAboutToBeDroppedIsNoCover(t *testing.T) {
	servingAlone := func(f *farm) (names []string) {
		s := &survey{Leader: f.leader, now: f.now, meta: f.meta}
		for _, n := range s.withoutCover(s.serving(0)) {
			names = append(names, n.name)
		}
		return names
	}
	f := newFarm(t, 1, 2)
	f.add(1, 1, 1)
	f.settle(2)
	require.Empty(t, servingAlone(f))
	twins := f.leader.roster.placed.At(0)
	twins[0].logged.Draining = true
	require.Equal(t, []string{twins[1].name}, servingAlone(f))

	f = newFarm(t, 1, 1)
	f.add(1, 1)
	f.settle(1)
	f.leader.roster.placed.At(0)[0].logged.Draining = true
	f.round() // The new replica is listed.
	f.round() // It serves, and the old one is about to go.
	require.Len(t, servingAlone(f), 2)
}

// BenchmarkPlanInAnOutage times the round that finds a third of 1,000 processes lost.
func BenchmarkPlanInAnOutage(b *testing.B) {
	f := newFarm(b, 2000, 2)
	f.add(slices.Repeat([]int{1}, 1000)...)
	f.settle(2)
	for _, n := range f.layout.Nodes[:333] {
		f.lose(n.Machine)
	}
	placed := f.layout.Placements
	f.round()
	f.layout = &wire.Map{Cluster: f.layout.Cluster, Nodes: f.layout.Nodes, Placements: placed}
	f.leader.roster.follow(f.layout)
	for b.Loop() {
		changes, _, _ := (&survey{Leader: f.leader, now: f.now, meta: f.meta}).plan(nil)
		require.NotEmpty(b, changes)
	}
}

func BenchmarkPlanAtRest(b *testing.B) {
	f := newFarm(b, 2000, 2)
	f.add(slices.Repeat([]int{1}, 1000)...)
	f.settle(2)
	for b.Loop() {
		(&survey{Leader: f.leader, now: f.now, meta: f.meta}).plan(nil)
	}
}

func TestNoShardLosesAReplicaWhileARestartHoldsTheMoves(t *testing.T) {
	f := newFarm(t, 48, 2)
	f.add(1, 1, 1, 1)
	f.settle(2)
	f.add(1, 1)
	f.round() // Some moves have begun.
	held := slices.Clone(f.layout.Placements)
	f.meta.MovesHeldUntilMs = f.meta.LogTimeMs() + 1
	f.layout.Nodes[0].Draining = true
	for range 20 {
		f.round()
	}
	for shard, before := range held {
		require.Subset(t, f.layout.Placements[shard].Nodes, before.Nodes)
	}
	f.meta.AgeUs += 1000
	require.Equal(t, []int{0, 20}, f.settle(2))
}

func TestAReplacedProcessThatWakesUpDoesNotSpeakForItsSuccessor(t *testing.T) {
	f := newFarm(t, 1, 1)
	report := func(after time.Duration, started int64) int64 {
		f.leader.Report(f.now.Add(after), &wire.NodeReport{Node: &wire.Node{Name: "a"}, Started: started})
		return f.leader.roster.node("a").started
	}
	require.EqualValues(t, 2, report(0, 2))
	require.EqualValues(t, 2, report(quietAfter/2, 1))
	require.EqualValues(t, 1, report(quietAfter, 1), "a process may have started under a clock that was set back")
}

func TestADrainGoesOnWhileEachShardKeepsAReplicaOutsideTheBatch(t *testing.T) {
	f := newFarm(t, 48, 2)
	f.add(1, 1, 1, 1)
	for _, n := range f.layout.Nodes {
		n.Address = n.Machine + ":7100"
	}
	f.settle(2)
	f.meta.MovesHeldUntilMs, f.meta.Restarting = f.meta.LogTimeMs()+1, []string{"m0"}
	f.layout.Nodes[0].Draining = true
	require.Zero(t, f.settle(2)[0], "the hook may drain its own host")

	f.meta.Restarting, f.layout.Nodes[1].Draining = []string{"m2", "m3"}, true
	before := slices.Clone(f.layout.Placements)
	for range 20 {
		f.round()
	}
	for shard, placement := range before {
		require.Equal(t, slices.Contains(placement.Nodes, "m1-0"), slices.Contains(f.layout.Placements[shard].Nodes, "m1-0"))
	}
}
