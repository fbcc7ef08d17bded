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
)

const usualWorkNs = 100_000

// market is a farm in three zones whose processes report their machines' speeds.
type market struct {
	*farm
	// slowness has the machines that differ from the usual.
	slowness map[string]float64
	// alsoEdit is the farm's editReport, or nil.
	alsoEdit func(*wire.NodeReport)
}

func newMarket(t *testing.T, shards uint32, processes, machinesInZone int) *market {
	m := &market{farm: zonedFarm(t, shards, processes, machinesInZone, machinesInZone, machinesInZone), slowness: map[string]float64{}}
	m.editReport = func(report *wire.NodeReport) {
		report.WorkNs = uint32(usualWorkNs * max(1, m.slowness[report.Node.Machine]))
		if m.alsoEdit != nil {
			m.alsoEdit(report)
		}
	}
	return m
}

func (m *market) node(name string) *wire.Node {
	return m.layout.Nodes[slices.IndexFunc(m.layout.Nodes, func(n *wire.Node) bool { return n.Name == name })]
}

// slowOnePair slows the machines of shard 50.
func (m *market) slowOnePair() {
	for _, name := range m.layout.Placements[50].Nodes {
		m.slowness[m.node(name).Machine] = 2
	}
}

// slowShards counts those that have no quick replica.
func (m *market) slowShards() (count int) {
	for _, p := range m.layout.Placements {
		if !slices.ContainsFunc(p.Nodes, func(name string) bool { return m.slowness[m.node(name).Machine] < slowFrom }) {
			count++
		}
	}
	return count
}

// pass plays the rounds of some time. Each must leave every shard in two zones.
func (m *market) pass(length time.Duration) {
	for range length / planEvery {
		m.round()
		for _, p := range m.layout.Placements {
			zones := map[string]bool{}
			for _, name := range p.Nodes {
				zones[m.leader.roster.nodes[name].logged.Zone] = true
			}
			require.Len(m.t, zones, 2)
		}
	}
}

func (m *market) awaitTrade() *Trade {
	for range 2 * leastSpell / planEvery {
		m.round()
		if begun := m.leader.TakeTrade(); begun != nil {
			return begun
		}
	}
	require.Fail(m.t, "no trade has begun")
	return nil
}

// shape is all that a trade must leave as it is.
func (m *market) shape() []any {
	shape := []any{m.settle(2), m.runs()}
	for zone := range 3 {
		shape = append(shape, slices.Sorted(maps.Values(m.work(fmt.Sprint("zone", zone)))))
	}
	return shape
}

func TestSlowTwinsArePartedByOneTrade(t *testing.T) {
	m := newMarket(t, 120, 1, 10)
	before := m.shape()
	m.slowOnePair()
	begun := m.awaitTrade()
	require.Equal(t, &Trade{Shard: 48, Slow: begun.Slow, Quick: begun.Quick, Slowness: 2, Replicas: 16}, begun)
	for built := range 4 {
		require.Equal(t, []int{built, 4 - built}, []int{m.built, m.slowShards()}, "the slow shards go first, one at a time")
		m.round()
	}
	m.pass(2 * leastSpell)
	require.Zero(t, m.slowShards())
	require.Equal(t, before, m.shape())
	clear(m.slowness)
	m.pass(2 * leastSpell)
	require.Equal(t, 16, m.built, "nothing moves back")
}

func TestTradesGiveEveryShardAQuickReplica(t *testing.T) {
	for _, c := range []struct{ processes, machinesInZone int }{{1, 51}, {4, 14}} {
		m, random := newMarket(t, 672, c.processes, c.machinesInZone), rand.New(rand.NewPCG(1, 2))
		before := m.shape()
		for _, n := range m.layout.Nodes {
			m.slowness[n.Machine] = 1 + 0.15*random.Float64()
			if random.IntN(4) == 0 {
				m.slowness[n.Machine] = 1.7 + random.Float64()
			}
		}
		slow := m.slowShards()
		require.Positive(t, slow)
		for round := range 3 * leastSpell / planEvery {
			if round == 2*leastSpell/planEvery {
				m.now = m.now.Add(tradeWindow)
			}
			built := m.built
			m.round()
			require.LessOrEqual(t, m.built-built, len(m.layout.Nodes)/processesPerTrade)
		}
		require.Zero(t, m.slowShards(), "%+v", c)
		require.Equal(t, before, m.shape(), "%+v", c)
		require.LessOrEqual(t, m.built, 5*slow, "%+v", c)
	}
}

func TestTradesAreFewHoweverOftenSpeedsChange(t *testing.T) {
	m, trades := newMarket(t, 84, 1, 14), 0
	for range tradeWindow / (2 * leastSpell) {
		clear(m.slowness)
		m.slowOnePair()
		m.pass(2 * leastSpell)
		if m.leader.TakeTrade() != nil {
			trades++
		}
	}
	require.Equal(t, 3, trades, "two at once, and one more in half of the window")
}

func TestNothingIsTradedWithoutNeed(t *testing.T) {
	for name, change := range map[string]func(*market){
		"machines are alike":        func(m *market) { clear(m.slowness) },
		"only one twin is slow":     func(m *market) { delete(m.slowness, m.node(m.layout.Placements[50].Nodes[0]).Machine) },
		"hosts are being restarted": func(m *market) { m.meta.MovesHeldUntilMs = 1 },
		"all are on one host": func(m *market) {
			m.alsoEdit = func(report *wire.NodeReport) { report.LoopbackDevice = new(uint64(1)) }
		},
		"most have no figure": func(m *market) {
			m.alsoEdit = func(report *wire.NodeReport) {
				if m.slowness[report.Node.Machine] == 0 && len(report.Replicas) > 0 && report.Replicas[0].Shard > 40 {
					report.WorkNs = 0
				}
			}
		},
		"the twins are slow by fits": func(m *market) {
			m.alsoEdit = func(report *wire.NodeReport) {
				if m.now.Unix()%15 == 0 {
					report.WorkNs = usualWorkNs
				}
			}
		},
		"the replicas would take long to copy": func(m *market) {
			m.alsoEdit = func(report *wire.NodeReport) { report.Replicas[0].IndexBytes = 1 << 30 }
		},
		"no disk has room": func(m *market) {
			m.alsoEdit = func(report *wire.NodeReport) {
				report.Replicas[0].IndexBytes, report.FreeBytes = 1<<20, new(uint64(1<<20))
			}
		},
		"many processes are down": func(m *market) {
			m.leader.config.RebuildAfter = time.Hour
			for _, shard := range []int{0, 10, 100, 110} {
				m.node(m.layout.Placements[shard].Nodes[0]).Down = true
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMarket(t, 120, 1, 10)
			m.slowOnePair()
			change(m)
			m.pass(3 * leastSpell)
			require.Nil(t, m.leader.TakeTrade())
			require.Zero(t, m.built)
		})
	}
}

func TestATradeRestsThroughTroubleAndThenEnds(t *testing.T) {
	for name, trouble := range map[string]func(m *market, isOn bool){
		"a restart": func(m *market, isOn bool) { m.meta.MovesHeldUntilMs = map[bool]int64{true: 1}[isOn] },
		"a lost zone": func(m *market, isOn bool) {
			for _, n := range m.layout.Nodes {
				n.Down = isOn && n.Zone == "zone0"
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMarket(t, 120, 1, 10)
			before := m.shape()
			m.slowOnePair()
			m.awaitTrade()
			m.pass(3 * planEvery)
			trouble(m, true)
			m.pass(quietAfter)
			built := m.built
			m.pass(leastSpell)
			require.Equal(t, built, m.built)
			trouble(m, false)
			require.Equal(t, before, m.shape())
			require.Equal(t, []int{16, 0}, []int{m.built, m.slowShards()})
		})
	}
}

func TestANewLeaderFinishesATradeWithNoFigures(t *testing.T) {
	m := newMarket(t, 120, 1, 10)
	before := m.shape()
	m.slowOnePair()
	m.awaitTrade()
	m.pass(3 * planEvery)
	m.leader.TakeOffice(m.now)
	m.editReport = nil
	require.Equal(t, before, m.shape())
	require.Equal(t, []int{16, 0}, []int{m.built, m.slowShards()})
}

func TestATradeEndsOnDisksWithRoomForOneMoreReplica(t *testing.T) {
	m := newMarket(t, 120, 1, 10)
	before := m.shape()
	m.alsoEdit = func(report *wire.NodeReport) {
		const replicaBytes, diskReplicas = 1 << 20, 12
		require.LessOrEqual(t, len(report.Replicas), 9)
		report.Replicas[0].IndexBytes, report.FreeBytes = replicaBytes, new(uint64(diskReplicas-len(report.Replicas))*replicaBytes)
	}
	m.slowOnePair()
	m.awaitTrade()
	m.pass(2 * leastSpell)
	require.Equal(t, before, m.shape())
	require.Equal(t, []int{16, 0}, []int{m.built, m.slowShards()})
}

func TestTheLoadIsEvenAfterAProcessIsLostInATrade(t *testing.T) {
	for _, quickIsLost := range []bool{false, true} {
		m := newMarket(t, 120, 1, 10)
		m.slowOnePair()
		begun := m.awaitTrade()
		m.pass(6 * planEvery)
		clear(m.slowness)
		m.lose(m.node(map[bool]string{false: begun.Slow, true: begun.Quick}[quickIsLost]).Machine)
		loads := m.settle(2)
		require.LessOrEqual(t, loads[1]-loads[0], 1)
	}
}
