package catalog

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/cluster/catalog/storeguard"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

// snapshotBeforePush returns a snapshot of the store's disk that has the given age, and lacks a push.
func snapshotBeforePush(c *cluster, age time.Duration) *memstore.Store {
	c.report()
	time.Sleep(2 * archiveEvery)
	snapshot := c.store.Snapshot()
	_, err := c.pushFile(c.store, "o/acknowledged")
	require.NoError(c.t, err)
	time.Sleep(age)
	return snapshot
}

// youngAge is time for two objects of the archive to be logged, and less than snapshotAge.
const youngAge = 2*archiveEvery + 2*heartbeat

func TestALeaderWhoseStoreIsSwappedForASnapshotOfItsDiskGivesWay(t *testing.T) {
	for name, c := range map[string]struct{ age, pushAfter time.Duration }{
		"just made":                          {0, 3 * electionAfter},
		"just made, and pushed to at once":   {0, 0},
		"seconds old":                        {youngAge, 3 * electionAfter},
		"seconds old, and pushed to at once": {youngAge, 0},
	} {
		age, pushAfter := c.age, c.pushAfter
		t.Run(name, func(t *testing.T) {
			run(t, 3, func(t *testing.T, c *cluster) {
				snapshot := snapshotBeforePush(c, age)
				leads, _ := c.roles()
				leads.remounted.Store(snapshot)
				time.Sleep(pushAfter)
				assert.Error(t, c.pushInto(snapshot, "o/astray"))
				assert.NoError(t, c.pushInto(c.store, "o/next"))
			})
		})
	}
}

// The snapshot gets the archive's last entries, and lacks the objects that they name.
func TestASnapshotThatTakesTheStoresPlaceDuringAStopIsNotVouchedFor(t *testing.T) {
	for name, delay := range map[string]time.Duration{"it answers": 0, "it falls silent": time.Hour} {
		for _, swapAt := range []int32{1, 2} {
			t.Run(fmt.Sprint(name, " after write ", swapAt), func(t *testing.T) {
				run(t, 1, func(t *testing.T, c *cluster) {
					snapshot, only := snapshotBeforePush(c, 0), c.members[0]
					var writes atomic.Int32
					only.onPut.Store(new(func(string) {
						if writes.Add(1) == swapAt {
							only.remounted.Store(snapshot)
							c.storeDelay.Store(int64(delay))
						}
					}))
					require.NoError(t, only.stop())
					require.NotNil(t, only.remounted.Load())

					c.store = snapshot
					_, err := c.backUpStopped(memstore.New())
					require.Error(t, err)
					require.Contains(t, c.recoverBeside(only.dir), "THE STORE ISN'T WHOLE")
				})
			})
		}
	}
}

func TestACatalogOnASnapshotThatLacksOnlyTheLastPushLeavesTheLeadToAnother(t *testing.T) {
	for range 10 { // Which of two followers stands first is random.
		run(t, 3, func(t *testing.T, c *cluster) {
			snapshot := snapshotBeforePush(c, 0)
			leads, follows := c.roles()
			follows.remounted.Store(snapshot)
			leads.pause(true)
			defer leads.pause(false)
			time.Sleep(3 * electionAfter)
			require.NoError(t, c.pushInto(c.store, "o/next"))
		})
	}
}

func TestASnapshotThatLacksAPushStopsALoneCatalogUntilItIsAdopted(t *testing.T) {
	for name, moveTo := range map[string]func(*member, *memstore.Store){
		"while it leads": func(m *member, snapshot *memstore.Store) { m.remounted.Store(snapshot) },
		"at its start": func(m *member, snapshot *memstore.Store) {
			require.NoError(m.t, m.stop())
			m.remounted.Store(snapshot)
			m.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				snapshot := snapshotBeforePush(c, youngAge)
				moveTo(c.members[0], snapshot)
				require.Error(t, c.pushInto(snapshot, "o/astray"))

				require.NoError(t, archive.Adopt(t.Context(), snapshot, 0))
				require.ErrorIs(t, c.restart(), storeguard.ErrLeftBehind)
				require.NoError(t, c.pushInto(snapshot, "o/next"))
			})
		})
	}
}

func TestALoneLeaderGoesOnWithASnapshotThatLacksNoPushAndThenRefusesTheOldStore(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		require.NoError(t, c.pushInto(c.store, "o/a"))
		snapshot := c.store.Snapshot()
		time.Sleep(youngAge)
		c.members[0].remounted.Store(snapshot)
		require.NoError(t, c.pushInto(snapshot, "o/next"))
		require.Error(t, c.pushInto(c.store, "o/astray"))
	})
}

func TestPushesThatChangeNoFileDoNotHideASnapshot(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		oldRun := &wire.Run{Object: c.upload(c.store, "tree")}
		snapshot := snapshotBeforePush(c, 0)
		for i := range storeguard.FindsAtOnce {
			unchanged := acceptOf(fmt.Sprint("o/r", i), "", oldRun)
			unchanged.GetAccept().Bundles = nil
			require.NoError(t, c.submitFrom(c.store, unchanged))
		}
		time.Sleep(youngAge)
		c.members[0].remounted.Store(snapshot)
		require.Error(t, c.pushInto(snapshot, "o/astray"))
	})
}

func TestPushesThatArriveTogetherShareTheirChecksOfTheStore(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		const pushes = 200
		c.report()
		time.Sleep(2 * archiveEvery)
		var checks atomic.Int64
		c.members[0].afterGet.Store(new(func(name string) {
			if _, archived := archive.Parse(name); archived {
				checks.Add(1)
			}
		}))
		var pushing errgroup.Group
		for i := range pushes {
			cmd := acceptOf(fmt.Sprint("o/r", i), c.upload(c.store, "bundle"))
			pushing.Go(func() error { return c.submitFrom(c.store, cmd) })
		}
		require.NoError(t, pushing.Wait())
		require.Positive(t, checks.Load())
		require.Less(t, checks.Load(), int64(pushes/4))
	})
}

// This is a stated limit: the two are the same in every byte, and a store that has lost a push must not stop its cluster.
func TestASnapshotThatLacksOnlyTheLastSecondCountsAsAStoreThatLostIt(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.store = snapshotBeforePush(c, 0)
		c.members[0].remounted.Store(c.store)
		_, err := c.backUp(memstore.New())
		require.ErrorContains(t, err, "the store lacks 1 things")
		require.NoError(t, c.pushInto(c.store, "o/next"))
	})
}
