package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/cluster/storeproof"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func (c *cluster) marker(ctx context.Context) (*wire.StoreMarker, error) {
	kept, err := c.GetCheckpoints(ctx, &wire.GetCheckpointsRequest{})
	return kept.GetStoreMarker(), err
}

// pushWith lands a repository's first push as a gateway does.
func (c *cluster) pushWith(prover *storeproof.Prover, name string) error {
	accept := &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{Name: name, Commit: &wire.Commit{Id: "1"}}}}
	_, err := prover.Submit(c.t.Context(), storeproof.Catalog{Marker: c.marker, Submit: c.Submit}, accept)
	return err
}

func markersIn(store *memstore.Store) []string {
	return slices.DeleteFunc(store.Names(), func(name string) bool {
		_, isLog := archive.Parse(name)
		return isLog || !objstore.InArchive(name)
	})
}

// restart returns why the only member had ended.
func (c *cluster) restart() error {
	err := c.members[0].stop()
	c.members[0].start()
	time.Sleep(3 * time.Second)
	return err
}

func TestAProofOfTheStoreIsRenewedForEachLeader(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		onOwn, onCopy := storeproof.New(c.store), storeproof.New(c.copyOfStore())
		require.NoError(t, c.pushWith(onOwn, "o/a"))
		require.NoError(t, c.pushWith(onCopy, "o/b"))
		require.ErrorIs(t, c.pushWith(storeproof.New(memstore.New()), "o/refused"), archive.ErrOtherStore)

		leads, follows := c.roles()
		require.NoError(t, leads.stop())
		require.ErrorIs(t, c.pushWith(onCopy, "o/refused"), archive.ErrOtherStore)
		require.NoError(t, c.pushWith(onOwn, "o/c"))
		require.Nil(t, follows.repo("o/refused"))

		_, err := c.Submit(t.Context(), &wire.Command{Kind: &wire.Command_ForgetGarbage{ForgetGarbage: &wire.ForgetGarbage{}}, Store: new(uint64(0))})
		require.True(t, api.HasCode(err, wire.CodeOtherStore), err)
	})
}

func TestACatalogTakesAnotherStoreOnlyOnceThatIsAdopted(t *testing.T) {
	for name, other := range map[string]func(*cluster) *memstore.Store{
		"an empty one": func(*cluster) *memstore.Store { return memstore.New() },
		"an old copy":  (*cluster).copyOfStore,
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				c.report()
				c.push("o/a", "1")
				wrong := other(c)
				before := wrong.Names()
				require.NoError(t, c.restart())

				c.store = wrong
				require.NoError(t, c.restart())
				require.Equal(t, before, wrong.Names())
				require.NoError(t, archive.Adopt(t.Context(), wrong, 0))
				require.ErrorIs(t, c.restart(), archive.ErrOtherStore)

				require.NoError(t, c.pushWith(storeproof.New(wrong), "o/b"))
				time.Sleep(4 * objectAge)
				require.Len(t, markersIn(wrong), 2, "the note and the old markers are deleted")
			})
		})
	}
}

func TestAnAdoptedStoreCountsAsUnderRepairUntilItsCheckpointsAreWrittenAgain(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.push("o/a", "1")
		part := c.checkpointShard("")
		c.store = memstore.New()
		require.NoError(t, archive.Adopt(t.Context(), c.store, 0))
		require.NoError(t, c.members[0].stop())
		c.members[0].start()
		for range 100 {
			require.Positive(t, clusterStatus(c).Renewing)
			time.Sleep(tick)
		}
		require.Empty(t, c.objectsWith("unchecked"))
		c.checkpointShard(c.checkpointShard(part))
		time.Sleep(time.Minute)
		require.Zero(t, clusterStatus(c).Renewing)
	})
}

func TestALostCopyOfTheMarkerIsReplaced(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.push("o/a", "1")
		for range 3 {
			marker, err := c.marker(t.Context())
			require.NoError(t, err)
			require.NoError(t, c.store.Delete(t.Context(), marker.Copies[0]))
			require.NoError(t, archive.CheckMarker(t.Context(), c.store, marker))
			time.Sleep(2 * checkpointEvery)
		}
		require.NoError(t, c.pushWith(storeproof.New(c.store), "o/b"))
		backup := memstore.New()
		_, err := c.backUp(backup)
		require.NoError(t, err)
		require.Empty(t, markersIn(backup))
	})
}

func TestAStoreThatHasLostOnlyItsMarkerIsMarkedAgain(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.push("o/a", "1")
		for i, goOn := range []func(){func() { require.NoError(t, c.restart()) }, func() { time.Sleep(2 * checkpointEvery) }} {
			time.Sleep(4 * objectAge)
			for _, name := range markersIn(c.store) {
				require.NoError(t, c.store.Delete(t.Context(), name))
			}
			goOn()
			require.NoError(t, c.pushWith(storeproof.New(c.store), fmt.Sprint("o/r", i)))
		}
	})
}

func TestOnlyProofOfARollbackStopsTheCluster(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		writer := archive.WriterOf(c.begin(admin, 0).Leader)
		report := func(epoch, hash uint64) error {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			lost := &wire.Command_ReportLostEntry{ReportLostEntry: &wire.ReportLostEntry{Epoch: epoch, Hash: hash, Writer: writer}}
			_, err := c.Submit(ctx, &wire.Command{Kind: lost})
			return err
		}
		seen := c.begin(admin, 0)
		require.NoError(t, report(seen.Head, seen.HeadHash))
		require.NoError(t, report(seen.Head, 0))
		require.NoError(t, report(seen.Head+1000, 0))
		require.Error(t, report(seen.Head, seen.HeadHash+1))
		for range 2 {
			require.ErrorIs(t, c.restart(), errRolledBack)
		}
	})
}

func TestAnEntryThatIsOlderThanAllHashesIsJudgedByItsWriter(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		old := c.begin(admin, 0)
		head, err := c.members[0].server.Load().GetCheckpoints(t.Context(), &wire.GetCheckpointsRequest{})
		require.NoError(t, err)
		require.Equal(t, archive.WriterOf(old.Leader), head.HeadWriter, "a process that fetches its table learns the writer so")
		require.NoError(t, c.restart())
		time.Sleep(10 * snapshotAge)
		report := func(leader string) error {
			lost := &wire.ReportLostEntry{Epoch: old.Head, Hash: old.HeadHash, Writer: archive.WriterOf(leader)}
			_, err := c.Submit(t.Context(), &wire.Command{Kind: &wire.Command_ReportLostEntry{ReportLostEntry: lost}})
			return err
		}
		require.NoError(t, report(old.Leader))
		require.Error(t, report("a leader of the lost history"))
		require.ErrorIs(t, c.restart(), errRolledBack)
	})
}

func TestNoEntryThatAShardProcessWasGivenStopsARecoveredOrRestoredCluster(t *testing.T) {
	tier.Integration(t)
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		var given []*wire.BeginResponse
		goOn := func() {
			given = append(given, c.begin(admin, 0))
			require.NoError(t, c.restart())
			given = append(given, c.begin(admin, 0))
			time.Sleep(3 * snapshotAge)
			for _, entry := range given {
				lost := &wire.ReportLostEntry{Epoch: entry.Head, Hash: entry.HeadHash, Writer: archive.WriterOf(entry.Leader)}
				_, err := c.Submit(t.Context(), &wire.Command{Kind: &wire.Command_ReportLostEntry{ReportLostEntry: lost}})
				require.NoError(t, err)
			}
		}
		goOn()
		c.recoverFrom(c.copyOfStore())
		goOn()

		backup, restored := memstore.New(), memstore.New()
		_, err := c.backUp(backup)
		require.NoError(t, err)
		goOn() // The restore gives these up, as the operator has accepted.
		_, err = restore(t, backup, restored)
		require.NoError(t, err)
		c.recoverFrom(restored)
		goOn()
		require.NoError(t, c.restart())
	})
}

func TestAStoreThatIsEmptiedUnderTheClusterTakesNoPushUntilItIsAdopted(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		prover := storeproof.New(c.store)
		require.NoError(t, c.pushWith(prover, "o/a"))
		time.Sleep(4 * checkpointEvery)
		for _, name := range c.store.Names() {
			require.NoError(t, c.store.Delete(t.Context(), name))
		}
		time.Sleep(time.Minute)
		require.ErrorIs(t, c.pushWith(prover, "o/b"), archive.ErrOtherStore)
		c.begin(admin, 0) // Searches go on.

		require.NoError(t, archive.Adopt(t.Context(), c.store, 0))
		time.Sleep(2 * checkpointEvery)
		require.NoError(t, c.pushWith(prover, "o/b"))
	})
}

// On Garage a write that a crash cut off may be in one listing and not in another.
func TestAnObjectThatARecoveryDidNotSeeOnlyPausesDeletes(t *testing.T) {
	tier.Integration(t)
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.create(nil, 10)
		store := c.copyOfStore()
		listing, err := archive.List(t.Context(), store)
		require.NoError(t, err)
		late := listing.Newest().Name
		data, err := store.Get(t.Context(), late, 0, -1)
		require.NoError(t, err)
		require.NoError(t, store.Delete(t.Context(), late))
		c.recoverFrom(store)
		time.Sleep(2 * objectAge)

		store.Plant(late, data)
		stray, err := store.Put(t.Context(), listing[0].Cluster, "tree", 1, []byte("run"))
		require.NoError(t, err)
		require.NoError(t, c.restart())
		time.Sleep(objectAge / 2)
		require.Contains(t, store.Names(), stray, "the old cluster may still run")
		_, err = c.backUp(memstore.New())
		require.NoError(t, err)

		time.Sleep(3 * objectAge)
		require.NotContains(t, store.Names(), stray)
		require.NotContains(t, strings.Join(store.Names(), " "), late)
	})
}

func TestACatalogNeverTakesItsBackupForItsStore(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.push("o/a", "1")
		own, backup := c.store, memstore.New()
		_, err := c.backUp(backup)
		require.NoError(t, err)
		before := backup.Names()
		time.Sleep(3 * checkpointEvery)

		c.store = backup
		require.NoError(t, c.restart())
		c.store = own
		require.ErrorIs(t, c.restart(), archive.ErrOtherStore)
		require.Equal(t, before, backup.Names())
		c.push("o/a", "2")
	})
}

func TestACopyOfAnAdoptedStoreIsNotAdoptedWithIt(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		require.NoError(t, archive.Adopt(t.Context(), c.store, 0))
		require.NoError(t, c.restart())
		time.Sleep(checkpointEvery + maxArchiveWait)
		copied := c.copyOfStore()
		require.NoError(t, c.pushInto(c.store, "o/a"))

		c.store = copied
		require.NoError(t, c.restart())
		time.Sleep(unfitElectionAfter)
		require.ErrorIs(t, c.restart(), archive.ErrOtherStore)
	})
}

func TestAMarkerThatIsDamagedAlongWithTheNewestPushStopsNothing(t *testing.T) {
	tier.Integration(t)
	harms := map[string]func(*cluster, string){
		"overwritten": func(c *cluster, name string) { c.store.Plant(name, []byte("other")) },
		"unreadable":  func(c *cluster, name string) { c.unreadable.Store(name, true) },
		"removed":     func(c *cluster, name string) { require.NoError(c.t, c.store.Delete(c.t.Context(), name)) },
	}
	for first := range harms {
		for second := range harms {
			t.Run(first+" and "+second, func(t *testing.T) {
				run(t, 1, func(t *testing.T, c *cluster) {
					c.report()
					time.Sleep(3 * archiveEvery)
					bundle := c.upload(c.store, "bundle")
					require.NoError(t, c.submitFrom(c.store, acceptOf("o/a", bundle)))
					marker, err := c.marker(t.Context())
					require.NoError(t, err)
					harms["removed"](c, bundle)
					harms[first](c, marker.Copies[0])
					harms[second](c, marker.Copies[1])

					time.Sleep(3 * archiveEvery)
					require.NoError(t, c.pushInto(c.store, "o/b"))
					require.NoError(t, c.restart())
				})
			})
		}
	}
}

func TestAListingThatLacksTheMarkerEndsNoCatalog(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.push("o/a", "1")
		m := c.members[0]
		require.NoError(t, m.stop())
		var listsNothing atomic.Bool
		listsNothing.Store(true)
		m.startWith(Config{
			Dir: m.dir, Address: m.address, Log: link{m.log, m}, Store: emptyEndpoint{c.store, &listsNothing}, Shards: 4, Replicas: 1, CheckpointEvery: checkpointEvery,
			Config: leader.Config{MinNodes: 1, SnapshotAge: snapshotAge, ObjectAge: objectAge, RebuildAfter: time.Minute}, dial: m.dial, DialTables: m.dialTables,
		})
		time.Sleep(5 * time.Second)
		listsNothing.Store(false)
		c.set(&wire.SetRepo{Name: "o/b"})
	})
}

// emptyEndpoint lists as an endpoint with an empty bucket does, and reads as all the endpoints together do.
type emptyEndpoint struct {
	*memstore.Store
	listsNothing *atomic.Bool
}

func (s emptyEndpoint) ListArchive(ctx context.Context, each func(string) error) error {
	if s.listsNothing.Load() {
		return nil
	}
	return s.Store.ListArchive(ctx, each)
}

func TestAProcessWithNoReplicaTellsWhenItStarted(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		empty := &wire.NodeReport{Node: &wire.Node{Name: "spare", Machine: "spare", Address: "spare:7100"}, Started: 7}
		for range 10 {
			_, err := c.Report(t.Context(), &wire.Reports{Feeder: "gateway:7075", List: []*wire.NodeReport{empty}})
			require.NoError(t, err)
			time.Sleep(heartbeat)
		}
		require.EqualValues(t, 7, clusterStatus(c).Nodes[0].Started)
	})
}
