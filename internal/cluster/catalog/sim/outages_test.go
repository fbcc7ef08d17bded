package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

const (
	replicaBytes = 1 << 30
	// restoreSteps is how many steps of half a second a host takes to build a replica.
	restoreSteps = 3
	// lossSteps is long enough for a host that has stopped to be taken for lost.
	lossSteps = int(2*rebuildAfter/time.Second) + 2
)

// fleet is a wide cluster whose replicas have a size, and no content.
type fleet struct {
	*world
	hosts []*host
	// built counts the replicas that have been restored.
	built int
	// pace, if set, makes restores take uneven times.
	pace *rand.Rand
}

// host models a shard process on a machine of its own.
type host struct {
	name string
	down bool
	// broken keeps it from building anything.
	broken bool
	// capacity is how many replicas its disk holds.
	capacity int
	serving  map[uint32]bool
	// building holds the steps that each restore has had.
	building map[uint32]int
}

func newFleet(t *testing.T, hosts int, shards uint32, capacity int) *fleet {
	f := &fleet{world: foundWorld(t, state.Format, hosts, &wire.Cluster{Id: cluster, Shards: shards, Replicas: 2})}
	f.add(hosts, capacity)
	f.rest()
	f.built = 0
	return f
}

func (f *fleet) add(hosts, capacity int) []*host {
	for range hosts {
		name := fmt.Sprintf("h%03d", len(f.hosts))
		f.hosts = append(f.hosts, &host{name: name, capacity: capacity, serving: map[uint32]bool{}, building: map[uint32]int{}})
	}
	return f.hosts[len(f.hosts)-hosts:]
}

func setDown(down bool, hosts ...*host) {
	for _, h := range hosts {
		h.down = down
	}
}

func (f *fleet) layout() *wire.Map {
	return read(f.world, func(v *state.View) *wire.Map { return v.Placement.Map() })
}

func (f *fleet) work(h *host, layout *wire.Map) {
	report := &wire.NodeReport{Node: &wire.Node{Name: h.name, Machine: h.name}}
	for _, p := range layout.Placements {
		switch {
		case !slices.Contains(p.Nodes, h.name):
			delete(h.serving, p.Shard)
			delete(h.building, p.Shard)
		case h.serving[p.Shard] || h.broken:
		case f.pace != nil && f.pace.IntN(2) == 0:
		case h.building[p.Shard] < restoreSteps:
			h.building[p.Shard]++
		case len(h.serving) < h.capacity:
			h.serving[p.Shard] = true
			f.built++
		}
		if h.serving[p.Shard] {
			report.Replicas = append(report.Replicas, &wire.ReplicaReport{Shard: p.Shard, Applied: f.meta().Epoch, IndexBytes: replicaBytes})
		}
	}
	report.FreeBytes = new(uint64(h.capacity-len(h.serving)) * replicaBytes)
	f.leader.Report(f.now, report)
}

// step lets some half seconds pass. No entry may drop a replica unless all that stay have been built.
func (f *fleet) step(steps int) {
	for range steps {
		f.now = f.now.Add(time.Second / 2)
		f.leader.Feeders(f.now, "gateway")
		before := f.layout()
		for _, h := range f.hosts {
			if !h.down {
				f.work(h, before)
			}
		}
		f.write()
		for _, p := range f.layout().Placements {
			if len(p.Nodes) < len(before.Placement(p.Shard).GetNodes()) {
				for _, h := range f.hosts {
					require.True(f.t, h.serving[p.Shard] || !slices.Contains(p.Nodes, h.name), "shard %d dropped a replica before %s served", p.Shard, h.name)
				}
			}
		}
	}
}

// rest steps until the map has stood still for longer than any wait of the leader's.
func (f *fleet) rest() {
	for range 50 {
		before := f.meta().MapEpoch
		f.step(lossSteps)
		if f.meta().MapEpoch == before {
			return
		}
	}
	require.FailNow(f.t, "placement never settles")
}

// holdings returns the shards of each process in the map.
func (f *fleet) holdings() map[string][]uint32 {
	held := map[string][]uint32{}
	for _, p := range f.layout().Placements {
		for _, name := range p.Nodes {
			held[name] = append(held[name], p.Shard)
		}
	}
	return held
}

// calls counts the processes that a search of every shard's first replica asks.
func (f *fleet) calls() int {
	asked := map[*wire.Node]bool{}
	for _, nodes := range topology.Replicas(f.layout()).All() {
		asked[nodes[0]] = true
	}
	return len(asked)
}

// requireEven checks that every shard has just its replicas, and that the hosts which are up share them evenly.
func (f *fleet) requireEven() {
	f.t.Helper()
	for _, p := range f.layout().Placements {
		require.Len(f.t, p.Nodes, int(f.meta().Cluster.Replicas))
		require.Empty(f.t, p.Leaving)
	}
	require.Equal(f.t, f.meta().Cluster.Shards, f.status().Replicated)
	var loads []int
	for _, h := range f.hosts {
		if !h.down {
			loads = append(loads, len(h.serving))
		}
	}
	require.LessOrEqual(f.t, slices.Max(loads)-slices.Min(loads), 1, loads)
}

func (f *fleet) drain(draining bool, hosts ...*host) {
	for _, h := range hosts {
		f.send(&wire.Command{Kind: &wire.Command_Drain{Drain: &wire.Drain{Machine: h.name, Draining: draining}}})
	}
}

func TestRebuildingLeavesRoomOnTheSurvivorsDisks(t *testing.T) {
	f := newFleet(t, 12, 120, 34)
	setDown(true, f.hosts[6:]...)
	f.rest()
	for _, h := range f.hosts[:6] {
		require.Len(t, f.holdings()[h.name], 27, "with seven to spare")
	}
	require.EqualValues(t, 120-6*7, f.status().WithoutRoom)
	f.add(6, 34)
	f.rest()
	f.requireEven()
	require.Zero(t, f.status().WithoutRoom)
}

func TestAReplicaThatFindsItsDiskFullIsBuiltElsewhere(t *testing.T) {
	f := newFleet(t, 4, 20, 100)
	filled := f.add(1, 100)[0]
	f.step(3)
	require.NotEmpty(t, f.holdings()[filled.name])
	filled.capacity = 0
	setDown(true, f.hosts[0])
	f.rest()
	require.Empty(t, f.holdings()[filled.name])
	require.EqualValues(t, 20, f.status().Replicated)
}

func TestAProcessThatBuildsNothingHoldsBackOnlyItsOwnShards(t *testing.T) {
	f := newFleet(t, 6, 60, 100)
	f.add(1, 100)[0].broken = true
	f.rest()
	stuck := len(f.holdings()["h006"])
	require.Equal(t, 4, stuck)

	setDown(true, f.hosts[0])
	f.rest()
	require.GreaterOrEqual(t, int(f.status().Replicated), 60-stuck)
	later := f.add(1, 100)[0]
	f.rest()
	require.GreaterOrEqual(t, len(later.serving), 19)
}

func TestNothingIsRebuiltOrForgottenWhileMostMachinesAreDown(t *testing.T) {
	f := newFleet(t, 12, 60, 100)
	before := f.holdings()
	for _, h := range f.hosts {
		h.down = true
		f.step(1)
	}
	f.step(2 * lossSteps)
	f.hosts[0].down = false
	f.rest()
	f.restartCatalog(false)
	f.rest()
	require.Equal(t, before, f.holdings())
	require.Len(t, f.layout().Nodes, 12)
	require.True(t, f.status().Outage)

	// The last ones have their time too, once most are back.
	for _, h := range f.hosts {
		h.down = false
		f.step(2)
	}
	f.rest()
	require.Equal(t, before, f.holdings())
	require.Zero(t, f.built)
	require.False(t, f.status().Outage)
}

func TestDrainingSaysThatMostMachinesAreGone(t *testing.T) {
	f := newFleet(t, 12, 60, 100)
	setDown(true, f.hosts[4:]...)
	f.rest()
	require.Zero(t, f.built)
	f.drain(true, f.hosts[4:]...)
	f.rest()
	f.requireEven()
	require.Len(t, f.layout().Nodes, 4)
}

func TestShardsWithNoReplicaAreRebuiltFirst(t *testing.T) {
	f := newFleet(t, 18, 540, 200)
	setDown(true, f.hosts[0], f.hosts[1], f.hosts[2], f.hosts[3], f.hosts[8], f.hosts[17])
	f.step(8)
	require.EqualValues(t, 540-60, f.status().Serving)
	for steps := 0; f.status().Serving < 540; steps++ {
		require.Less(t, steps, 1000)
		f.step(1)
	}
	require.LessOrEqual(t, f.built, 2*48, "12 hosts build 48 at a time")
	f.rest()
	f.requireEven()
}

func TestTheLayoutGoesBackWhenLostMachinesReturn(t *testing.T) {
	tier.Integration(t)
	sizes := []uint32{240, 250}
	if tier.Stress() {
		sizes = slices.Repeat(sizes, 4)
	}
	for seed, shards := range sizes {
		for order, gaps := range map[string][8]int{"at once": {}, "one a little early": {3}, "one at a time": {40, 40, 40, 40, 40, 40, 40}} {
			t.Run(fmt.Sprintf("seed %d, %s", seed, order), func(t *testing.T) {
				t.Parallel()
				f := newFleet(t, 24, shards, 100)
				f.pace = rand.New(rand.NewPCG(uint64(seed), 0))
				before := f.holdings()
				setDown(true, f.hosts[16:]...)
				f.rest()
				f.requireEven()
				f.restartCatalog(true)
				for i, h := range f.hosts[16:] {
					h.down = false
					f.step(gaps[i])
				}
				f.rest()
				t.Logf("%d calls, %d replicas built", f.calls(), f.built)
				f.requireEven()
				require.Equal(t, 12, f.calls())
				require.Equal(t, before, f.holdings())
			})
		}
	}
}

func TestPlacementSettlesAfterAnyOutages(t *testing.T) {
	tier.Integration(t)
	seeds := uint64(5)
	if tier.Stress() {
		seeds = 100
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			f := newFleet(t, 3+random.IntN(10), 1+random.Uint32N(60), 200)
			for range 25 {
				first := random.IntN(len(f.hosts))
				some := f.hosts[first : first+1+random.IntN(len(f.hosts)-first)]
				switch random.IntN(10) {
				case 0, 1:
					setDown(true, some...)
				case 2, 3:
					setDown(false, some...)
				case 4:
					f.drain(random.IntN(2) == 0, some[0])
				case 5:
					f.add(1, 200)
				case 6:
					some[0].capacity = len(some[0].serving)
				case 7:
					some[0].broken = true
				case 8:
					f.restartCatalog(false)
				case 9:
					f.send(setReplicas(1 + random.Uint32N(3)))
				}
				f.step(random.IntN(lossSteps + 10))
			}
			for _, h := range f.hosts {
				h.down, h.broken, h.capacity = false, false, 200
			}
			f.drain(false, f.hosts...)
			f.rest()
			f.requireEven()
		})
	}
}

func TestReplicasAreAddedAndDroppedWhileEveryShardServes(t *testing.T) {
	f := newFleet(t, 12, 120, 100)
	for _, replicas := range []uint32{3, 1, 2} {
		require.Empty(t, f.run(setReplicas(replicas)))
		for range 100 {
			f.step(1)
			require.EqualValues(t, 120, f.status().Serving)
		}
		f.requireEven()
		t.Logf("%d replicas: %d calls", replicas, f.calls())
	}
	f.drain(true, f.hosts[2:]...)
	require.Equal(t, api.CodeInvalidRequest, f.run(setReplicas(3)))
	require.EqualValues(t, 2, f.meta().Cluster.Replicas)
}

func setReplicas(replicas uint32) *wire.Command {
	return &wire.Command{Kind: &wire.Command_SetShape{SetShape: &wire.SetShape{Replicas: replicas}}}
}
