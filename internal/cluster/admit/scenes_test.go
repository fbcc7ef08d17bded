package admit

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/tier"
)

const sceneSeconds = 10

// small has one gateway, and shards with little to do. wide has the noise of real machines, with which a search takes about 100 ms.
var (
	small = scene{gateways: 1, machines: 4, shard: station{search: 100 * time.Microsecond}, before: 100, length: sceneSeconds * time.Second}
	wide  = scene{
		gateways: 15, machines: 64, uneven: true, shard: station{search: 100 * time.Microsecond},
		before: 400, searches: 400, length: sceneSeconds * time.Second,
	}
)

func (s scene) with(change func(*scene)) scene {
	change(&s)
	return s
}

// takes returns the work with which so many stations together do some searches a second.
func takes(stations, perSecond int) time.Duration {
	return time.Second * time.Duration(stations) / time.Duration(perSecond)
}

// bottlenecks each limit a scene's cluster to some searches a second.
var bottlenecks = map[string]func(s *scene, capacity int){
	"the gateways' cores": func(s *scene, capacity int) { s.gateway.search = takes(s.gateways, capacity) },
	"the network":         func(s *scene, capacity int) { s.link.search = takes(s.gateways, capacity) },
	"the catalog":         func(s *scene, capacity int) { s.catalog.search = takes(1, capacity) },
	"the shards' cores":   func(s *scene, capacity int) { s.shard.search = takes(1, capacity) },
	"the shards' disks":   func(s *scene, capacity int) { s.disk.search = takes(1, capacity) },
}

func TestThreeTimesTheCapacityGetsNineTenthsOfItAndQuickRefusals(t *testing.T) {
	tier.Integration(t)
	for where, limit := range bottlenecks {
		// quick is the share of the refusals that must be quick. One gateway of many has few searches, so its line is sometimes short.
		for name, c := range map[string]struct {
			gateways, capacity int
			quick              float64
		}{"one gateway": {1, 200, 1}, "many": {15, 700, 0.95}} {
			t.Run(where+"/"+name, func(t *testing.T) {
				got := small.with(func(s *scene) {
					s.gateways, s.searches, s.users = c.gateways, 3*c.capacity, 2000
					limit(s, c.capacity)
				}).play(t)
				require.Greater(t, len(got.good), c.capacity*sceneSeconds*9/10)
				require.Zero(t, got.late)
				require.Less(t, quantile(got.refusals, c.quick), longestLine)
				require.Zero(t, quantile(got.refusals, 0.5), "most refusals come at once")
				require.Zero(t, got.after.Delay)
			})
		}
	}
}

// They press so hard that they are a crowd, and few of them have high priority.
func TestAFewHundredUsersWhoOverloadACoreGetItsCapacityAndQuickRefusals(t *testing.T) {
	tier.Integration(t)
	for _, users := range []int{100, 500} {
		t.Run(fmt.Sprint(users), func(t *testing.T) {
			got := small.with(func(s *scene) { s.searches, s.users, s.shard.search = 2000, users, takes(1, 500) }).play(t)
			require.Greater(t, len(got.good), 500*sceneSeconds*9/10)
			require.Less(t, quantile(got.refusals, 0.5), longestLine)
			require.Less(t, quantile(got.good, 1), 900*time.Millisecond)
			require.Zero(t, got.late)
		})
	}
}

func TestThoseWhoOverloadAClusterAreRefusedAndOthersAreNot(t *testing.T) {
	for where, limit := range bottlenecks {
		t.Run(where, func(t *testing.T) {
			got := small.with(func(s *scene) { s.agents, s.searches, s.users = 600, 20, 50; limit(s, 200) }).play(t)
			require.Empty(t, got.refusals)
			require.Zero(t, got.late)
		})
	}
}

func TestNineTenthsOfTheCapacityAreAllAnswered(t *testing.T) {
	tier.Integration(t)
	for where, limit := range bottlenecks {
		for _, gateways := range []int{1, 15} {
			t.Run(where, func(t *testing.T) {
				got := small.with(func(s *scene) { s.gateways, s.searches = gateways, 900; limit(s, 1000) }).play(t)
				require.Empty(t, got.refusals)
				require.Zero(t, got.late)
			})
		}
	}
}

func TestSlownessThatIsNoOverloadRefusesNobody(t *testing.T) {
	tier.Integration(t)
	stall := func(m *model) {
		for i := range m.shards {
			m.shards[i].book(300*time.Millisecond, m.random)
		}
	}
	for name, s := range map[string]scene{
		"the peak on noisy machines": wide,
		"five times that":            wide.with(func(s *scene) { s.searches = 2000 }),
		"a lost zone":                wide.with(func(s *scene) { s.gateways, s.event = 10, func(m *model) { m.distance = 80 * time.Millisecond } }),
		"a slow network":             small.with(func(s *scene) { s.searches, s.event = 400, func(m *model) { m.distance = 400 * time.Millisecond } }),
		"a slow and wide network":    wide.with(func(s *scene) { s.event = func(m *model) { m.distance = 300 * time.Millisecond } }),
		"a stall of all shards":      wide.with(func(s *scene) { s.event = stall }),
		"a gateway that stutters":    small.with(func(s *scene) { s.threads, s.before, s.searches, s.gateway.stolen = ownCores, 60, 60, 0.9 }),
		"hidden code":                small.with(func(s *scene) { s.searches, s.hidden = 400, 600*time.Millisecond }),
		"slow hidden code":           small.with(func(s *scene) { s.before, s.searches, s.hidden = 0, 180, 800*time.Millisecond }),
		"that in a surge": small.with(func(s *scene) {
			s.before, s.searches, s.hidden = 0, 100, 800*time.Millisecond
			s.event = func(m *model) { m.queues[0].CountGateways(20) }
		}),
		"hidden code, widely": wide.with(func(s *scene) { s.hidden = 500 * time.Millisecond }),
	} {
		t.Run(name, func(t *testing.T) { require.Empty(t, s.play(t).refusals) })
		if s.machines == wide.machines && s.hidden == 0 {
			s.narrow = 0.5
			t.Run(name+", half of it narrow", func(t *testing.T) { require.Empty(t, s.play(t).refusals) })
		}
	}
}

func TestNoisyMachinesGiveTheirCapacity(t *testing.T) {
	// The slowest machine stands still for 40% of the time.
	got := wide.with(func(s *scene) { s.searches, s.shard.search = 2100, takes(1, 700)*6/10 }).play(t)
	require.Greater(t, len(got.good), 700*sceneSeconds*9/10)
}

// Its fits are random, so a long run of them may rarely pass for a line.
func TestASickMachineWithNoTwinDoesNotSetTheRate(t *testing.T) {
	for _, cluster := range []scene{small, wide} {
		got := cluster.with(func(s *scene) { s.searches, s.event = 400, func(m *model) { m.sickness = 700 * time.Millisecond } }).play(t)
		require.Less(t, len(got.refusals), len(got.good)/100)
	}
}

func TestOneFullMachineWithNoTwinSetsTheCapacity(t *testing.T) {
	for _, capacity := range []int{200, 350} {
		got := wide.with(func(s *scene) {
			s.gateways, s.lacksTwins = 10, true
			s.event = func(m *model) { m.shards[0].search, m.shards[0].stolen = takes(1, capacity), 0 }
		}).play(t)
		require.Greater(t, len(got.good), capacity*sceneSeconds*9/10)
	}
}

// Two searches in five have a scope. Samples and hints ask few shards too.
func TestNarrowSearchesDoNotHideAFullMachine(t *testing.T) {
	tier.Integration(t)
	const capacity, narrow = 300, 0.5
	for name, c := range map[string]struct{ full, searches, late int }{"one with no twin": {1, 700, 0}, "one, thrice": {1, 1800, 210}, "a few, thrice": {4, 1800, 0}} {
		t.Run(name, func(t *testing.T) {
			got := wide.with(func(s *scene) {
				s.gateways, s.lacksTwins, s.narrow, s.searches = 10, true, narrow, c.searches
				s.event = func(m *model) {
					for i := range c.full {
						m.shards[i].search, m.shards[i].stolen = takes(1, capacity), 0
					}
				}
			}).play(t)
			require.Greater(t, float64(len(got.good)), capacity/(1-narrow)*sceneSeconds*9/10)
			// One machine's line takes half a second to show, and the wide searches that join it meanwhile may be late.
			require.LessOrEqual(t, got.late, c.late)
		})
	}
}

func TestASurgeIsRefusedInTime(t *testing.T) {
	for name, c := range map[string]struct{ gateways, capacity, searches int }{
		"mild": {1, 500, 700}, "sixfold": {12, 500, 3000}, "threefold": {20, 200, 600}, "tenfold": {20, 200, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			got := small.with(func(s *scene) {
				s.gateways, s.shard.search, s.before, s.searches, s.length = c.gateways, takes(1, c.capacity), 0, c.searches, 3*time.Second
			}).play(t)
			require.Zero(t, got.late)
			require.Greater(t, len(got.good), c.capacity*3*95/100)
		})
	}
}

func TestASurgeLeavesTimeForTheLaterRoundsOfSearchesThatHaveBegun(t *testing.T) {
	for _, work := range []time.Duration{6 * time.Millisecond, 20 * time.Millisecond} {
		got := small.with(func(s *scene) { s.shard.search, s.laterRound, s.searches = 2*time.Millisecond, work, 700 }).play(t)
		require.Zero(t, got.late)
		require.Greater(t, time.Duration(len(got.good))*(2*time.Millisecond+work/10), small.length*9/10)
	}
}

func TestAFloodOfPushesGetsNoSearchRefused(t *testing.T) {
	for where, at := range map[string]func(*scene) *station{
		"a gateway":  func(s *scene) *station { return &s.gateway },
		"a catalog":  func(s *scene) *station { return &s.catalog },
		"the shards": func(s *scene) *station { return &s.shard },
	} {
		// Pushes at their least rate would fill a tenth of the core.
		for name, c := range map[string]struct{ searches, room int }{"half full": {250, 125}, "nearly full": {460, 20}} {
			t.Run(where+"/"+name, func(t *testing.T) {
				got := small.with(func(s *scene) {
					s.before, s.searches, s.pushes = c.searches, c.searches, 2000
					*at(s) = station{search: 2 * time.Millisecond, push: 4 * time.Millisecond}
				}).play(t)
				require.Empty(t, got.refusals)
				require.Zero(t, got.late)
				require.Greater(t, got.pushed, c.room*sceneSeconds/2)
			})
		}
	}
}

func TestPushesThatFillTheCoresGetWhatIsLeftAndCostNoSearch(t *testing.T) {
	for _, c := range []struct {
		room     int
		onShards bool
	}{{50, false}, {300, false}, {1500, false}, {300, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			got := small.with(func(s *scene) {
				s.before, s.searches, s.pushes = 1000, 1000, 2000
				cores := &s.gateway
				if c.onShards {
					cores = &s.shard
				}
				*cores = station{search: takes(1, 2*s.searches), push: takes(1, 2*c.room)}
			}).play(t)
			require.Empty(t, got.refusals)
			require.Zero(t, got.late)
			require.Greater(t, got.pushed, c.room*sceneSeconds/2)
		})
	}
}

func TestSearchesAreRefusedOnlyOncePushesHaveGivenAllTheWay(t *testing.T) {
	got := small.with(func(s *scene) {
		s.before, s.searches, s.pushes = 400, 1500, 2000
		s.gateway = station{search: 2 * time.Millisecond, push: 500 * time.Microsecond}
	}).play(t)
	require.NotEmpty(t, got.refusals)
	later := slices.DeleteFunc(got.pushedAt, func(at time.Duration) bool { return at < got.firstRefusal || at >= got.firstRefusal+time.Second })
	require.InDelta(t, leastPushesPerCore, len(later), 2)
	require.LessOrEqual(t, got.firstRefusal, 1200*time.Millisecond)
	require.Zero(t, got.late)
}

func TestADelayThatRefusalsDoNotMendLeavesTheLeastRate(t *testing.T) {
	got := small.with(func(s *scene) { s.searches, s.shard.search = 400, takes(1, 10) }).play(t)
	require.Greater(t, len(got.good)+got.late, leastRate*sceneSeconds*9/10)
}

// They hold many places and fill no core.
func TestOthersSlowSearchesCostALightUserNeitherPriorityNorTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, search := withEightCores(), Need{Work: brief.Work, Begins: true}
		for i := range 96 {
			require.False(t, enter(t, q, user(fmt.Sprint("slow", i/2)), search).IsLowPriority())
		}
		began := time.Now()
		require.False(t, enter(t, q, user("light"), search).IsLowPriority())
		require.Zero(t, time.Since(began))
	})
}

func TestLongStepsWaitHereWhileACrowdFillsTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		long := Need{Work: time.Second, Background: true}
		report(q, longWait, time.Second)
		enter(t, q, user("first"), long)
		enter(t, q, user("second"), long)
		for i := range leastCrowd - 1 {
			enter(t, q, user(fmt.Sprint(i)), brief)
		}
		_, err := try(t, q, user("third"), long)
		require.Error(t, err)
		report(q, 0, time.Second)
		enter(t, q, user("third"), long)
	})
}

func TestNoSearchIsRefusedForPushesOnCoresThatWereNearlyFull(t *testing.T) {
	got := small.with(func(s *scene) {
		s.before, s.searches, s.pushes, s.length = 480, 480, 2000, 3*s.length
		s.gateway = station{search: 2 * time.Millisecond, push: 4 * time.Millisecond}
	}).play(t)
	require.Zero(t, len(got.refusals), "searches were refused")
	require.Zero(t, got.late)
	require.Greater(t, got.pushed, 3*sceneSeconds*leastPushesPerCore/lastResort)
}

func TestAFloodOfCostlySearchesHoldsUpNoOrdinaryOne(t *testing.T) {
	tier.Integration(t)
	for name, c := range map[string]struct{ flooders, connections int }{"one caller": {1, 200}, "a few": {30, 1}, "a few with many": {50, 4}, "a crowd": {500, 1}} {
		t.Run(name, func(t *testing.T) {
			got := small.with(func(s *scene) {
				s.shard.search, s.searches, s.laterRound = 2*time.Millisecond, 200, 6*time.Millisecond
				s.flooders, s.connections, s.floodWork = c.flooders, c.connections, 50*time.Millisecond
			}).play(t)
			require.Less(t, len(got.refusals)+got.late, len(got.good)/20)
		})
	}
}

func TestALoneCallerWhoFloodsGetsTheCapacity(t *testing.T) {
	tier.Integration(t)
	for where, limit := range bottlenecks {
		t.Run(where, func(t *testing.T) {
			got := small.with(func(s *scene) { s.before, s.searches, s.users = 0, 1500, 1; limit(s, 500) }).play(t)
			require.Greater(t, len(got.good), 500*sceneSeconds*9/10)
		})
	}
}

// A client that ignores Retry-After would otherwise spend a gateway's cores on its refusals.
func TestACallerWhoReturnsAtOnceIsNotRefusedAtOnceAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, search, hasty := withEightCores(), Need{Work: brief.Work, Begins: true}, new(outcomes)
		q.CountGateways(10)
		for i := range 50 {
			askInTurns(t, q, user(fmt.Sprint(i)), search, time.Second, hasty)
		}
		const seconds = 5
		for range seconds * 100 {
			time.Sleep(10 * time.Millisecond)
			q.Report(Load{Cores: 8, BusierWait: time.Second, Delays: Delays{InFlight: 1, Shards: time.Second}})
		}
		require.Positive(t, hasty.refused.Load())
		require.LessOrEqual(t, hasty.refused.Load(), int32(50*seconds*2*time.Second/hastyReturn))
	})
}
