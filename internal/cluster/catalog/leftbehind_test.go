package catalog

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/storeguard"
	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func (c *cluster) removeObjects(names ...string) {
	for _, name := range names {
		require.NoError(c.t, c.store.Delete(c.t.Context(), name))
	}
}

func TestACopyThatLacksAnyOlderObjectIsRefusedAndTheOriginalStillServes(t *testing.T) {
	type olderObjects struct{ bundle, tree, part string }
	for name, lacking := range map[string]func(*cluster, olderObjects) []string{
		"a bundle":                func(_ *cluster, old olderObjects) []string { return []string{old.bundle} },
		"a tree":                  func(_ *cluster, old olderObjects) []string { return []string{old.tree} },
		"a checkpoint's file":     func(_ *cluster, old olderObjects) []string { return []string{old.part} },
		"a bundle and the marker": func(c *cluster, old olderObjects) []string { return append(markersIn(c.store), old.bundle) },
		"entries of the archive": func(c *cluster, _ olderObjects) []string {
			listing, err := archive.List(c.t.Context(), c.store)
			require.NoError(c.t, err)
			return []string{listing[2].Name, listing[3].Name}
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				c.report()
				old := olderObjects{part: c.checkpointShard(""), bundle: c.pushBundle("o/a"), tree: c.upload(c.store, "tree")}
				c.push("o/b", "1", &wire.Run{Object: old.tree})
				time.Sleep(5 * archiveEvery)
				only, original := c.members[0], c.store
				require.NoError(t, only.stop())
				c.store = c.copyOfStore()
				c.removeObjects(lacking(c, old)...)
				requireRefusesItsStore(t, only)

				c.store = original
				only.start()
				c.pushBundle("o/next")
			})
		})
	}
}

func TestACopyWithoutTheMarkerIsListedTooIfItIsSwappedUnderTheLeader(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		bundle := c.pushBundle("o/a")
		time.Sleep(5 * archiveEvery)
		c.store = c.copyOfStore()
		c.removeObjects(append(markersIn(c.store), bundle)...)
		c.members[0].remounted.Store(c.store)
		time.Sleep(3 * unfitElectionAfter)
		require.ErrorContains(t, c.members[0].stop(), "It lacks "+bundle)
	})
}

func TestACopyTakesNoPushUntilItsListingEndsHoweverLongThatTakes(t *testing.T) {
	tier.Integration(t)
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.pushBundle("o/a")
		require.NoError(t, c.members[0].stop())
		c.store = c.copyOfStore()
		c.listingTime.Store(int64(storeguard.ResumeTimeout + time.Minute))
		c.members[0].runFor(2 * unfitElectionAfter)
		require.Error(t, c.pushInto(c.store, "o/early"))
		c.set(&wire.SetRepo{Name: "o/a"}) // A revocation doesn't wait.
		time.Sleep(storeguard.ResumeTimeout + time.Minute)
		require.NoError(t, c.pushInto(c.store, "o/next"))
	})
}

func TestNothingVouchesForAStoreThatTheClusterHasLeft(t *testing.T) {
	tier.Integration(t)
	for name, way := range map[string]struct {
		leave   func(*cluster)
		refusal error
	}{
		"after a stop":     {func(*cluster) {}, recovery.ErrUnproved},
		"after a recovery": {func(c *cluster) { c.recoverBeside() }, recovery.ErrUnstarted},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				only, old := c.members[0], c.store
				c.create(nil, 1)
				require.NoError(t, only.stop())
				way.leave(c)
				c.store = c.copyOfStore()
				only.runFor(3 * time.Second)
				c.set(&wire.SetRepo{Name: "o/later"})

				c.store = old
				backup := memstore.New()
				_, err := c.backUp(backup)
				require.ErrorIs(t, err, way.refusal)
				if errors.Is(err, recovery.ErrUnproved) {
					require.EqualValues(t, 1, requireWhole(t, backup), "it is copied all the same")
				}
				require.NoError(t, only.stop())
				_, err = c.backUpStopped(backup)
				require.ErrorIs(t, err, way.refusal)
				require.Contains(t, c.recoverBeside(), "this store is an old copy")
			})
		})
	}
}

func TestAStoppedLogProvesAStoreCurrentOnlyIfBothEndTogether(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		only, oldLog := c.members[0], c.copyOfLog()
		c.set(&wire.SetRepo{Name: "o/archived"})
		require.NoError(t, only.stop())
		result, err := c.backUpStopped(memstore.New())
		require.NoError(t, err)
		require.EqualValues(t, 1, result.Repos)

		c.storeFull.Store(true)
		only.start()
		c.set(&wire.SetRepo{Name: "o/unarchived"})
		require.NoError(t, only.stop())
		_, err = c.backUpStopped(memstore.New())
		require.ErrorIs(t, err, recovery.ErrUnproved)

		c.log = oldLog
		_, err = c.backUpStopped(memstore.New())
		require.ErrorIs(t, err, recovery.ErrUnproved)
	})
}

func TestABackupOfAStateThatTheDestinationHasStoresItsLostCatalogAgain(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.create(nil, 1)
		require.NoError(t, c.members[0].stop())
		backup := memstore.New()
		for range 2 {
			for _, part := range slices.DeleteFunc(backup.Names(), objstore.InArchive) {
				require.NoError(t, backup.Delete(t.Context(), part))
			}
			_, err := c.backUpStopped(backup)
			require.NoError(t, err)
			require.EqualValues(t, 1, requireWhole(t, backup))
		}
	})
}

// --data has a default, so a backup that names only a store may be beside any stopped cluster.
func TestAnotherClustersStoppedLogChangesNothingForABackup(t *testing.T) {
	run(t, 1, func(t *testing.T, other *cluster) {
		time.Sleep(4 * time.Second)
		require.NoError(t, other.members[0].stop())
		c := newCluster(t, 1)
		config := recovery.BackupConfig{From: c.store, To: memstore.New(), Work: t.TempDir(), StoppedLog: other.entries()}
		_, err := recovery.Backup(t.Context(), config)
		require.NoError(t, err)
		require.NoError(t, c.members[0].stop())
		_, err = recovery.Backup(t.Context(), config)
		require.ErrorIs(t, err, recovery.ErrUnproved)
	})
}

func TestALossThatWasAcceptedExcusesNoLaterOne(t *testing.T) {
	for name, started := range map[string]bool{"in a copy of the adopted store": true, "in a store that was adopted and never used": false} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				c.report()
				only := c.members[0]
				first := c.pushBundle("o/a")
				require.NoError(t, only.stop())
				adopted := c.copyOfStore()
				require.NoError(t, adopted.Delete(t.Context(), first))
				require.NoError(t, archive.Adopt(t.Context(), adopted, c.head()))
				if started {
					c.store = adopted
				}
				only.start()
				later := c.pushBundle("o/later")
				require.NoError(t, only.stop())

				c.store = adopted
				c.store = c.copyOfStore()
				c.removeObjects(later)
				require.Contains(t, strings.Join(c.store.Names(), " "), ".adopted.")
				requireRefusesItsStore(t, only)
			})
		})
	}
}

func TestAStoreThatLosesItsMarkerAndMoreWhileNoCatalogRunsIsNotTakenForACopy(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		bundle := c.pushBundle("o/a")
		time.Sleep(5 * archiveEvery)
		only := c.members[0]
		newest := only.server.Load().live.Load().state.Meta().Archived
		require.NoError(t, only.stop())
		c.removeObjects(append(markersIn(c.store), bundle, newest)...)
		only.runFor(2 * unfitElectionAfter)
		c.pushBundle("o/next")
	})
}

// A backup has no tree or checkpoint that was replaced, though its catalog still holds them.
func TestAStoreThatWasJustRestoredCanBeMoved(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.push("o/a", "1", &wire.Run{Object: c.upload(c.store, "tree")})
		c.push("o/a", "2")
		replaced := c.checkpointShard("")
		c.checkpointShard(c.checkpointShard(replaced))
		only, backup, restored := c.members[0], memstore.New(), memstore.New()
		require.NoError(t, only.stop())
		_, err := c.backUpStopped(backup)
		require.NoError(t, err)
		_, err = restore(t, backup, restored)
		require.NoError(t, err)
		require.NotContains(t, restored.Names(), replaced)
		c.store = restored
		c.recoverBeside()

		c.store = c.copyOfStore()
		only.runFor(2 * unfitElectionAfter)
		c.pushBundle("o/next")
	})
}

func TestAnAdoptedStoreIsKeptIfItsLeaderStopsBeforeAnythingIsArchived(t *testing.T) {
	tier.Integration(t)
	for name, adopt := range map[string]func(*cluster) *memstore.Store{
		"an empty one": func(*cluster) *memstore.Store { return memstore.New() },
		"an old copy":  (*cluster).copyOfStore,
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				c.report()
				only, adopted := c.members[0], adopt(c)
				c.pushBundle("o/lost")
				for range 3 * snapshotAge / time.Second {
					time.Sleep(time.Second)
					c.report()
				}
				require.NoError(t, only.stop())
				require.NoError(t, archive.Adopt(t.Context(), adopted, c.head()-1))

				c.store = adopted
				c.takesNoEntries.Store(true)
				only.runFor(2 * unfitElectionAfter)
				require.Subset(t, adopted.Names(), only.server.Load().live.Load().state.Meta().StoreMarker.Copies)
				require.NoError(t, only.stop())

				c.takesNoEntries.Store(false)
				only.runFor(2 * unfitElectionAfter)
				require.NoError(t, c.restart())
				require.NoError(t, c.pushInto(adopted, "o/next"))
			})
		})
	}
}
