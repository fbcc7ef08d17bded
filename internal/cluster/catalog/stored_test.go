package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/cluster/catalog/storeguard"
	"github.com/spur-search/spur/internal/cluster/storeproof"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// upload stores an object as another process would.
func (c *cluster) upload(store *memstore.Store, kind string) string {
	name, err := store.Put(c.t.Context(), c.begin(admin, 0).Cluster.Id, kind, c.head(), []byte("bytes"))
	require.NoError(c.t, err)
	return name
}

func (c *cluster) submitFrom(store *memstore.Store, cmd *wire.Command) error {
	_, err := storeproof.New(store).Submit(c.t.Context(), storeproof.Catalog{Marker: c.marker, Submit: c.Submit}, cmd)
	return err
}

func acceptOf(name, bundle string, tree ...*wire.Run) *wire.Command {
	accept := &wire.Accept{Name: name, Bundles: []*wire.BundleRef{{Object: bundle}}, Commit: &wire.Commit{Id: "1", Tree: tree}}
	return &wire.Command{Kind: &wire.Command_Accept{Accept: accept}}
}

func (c *cluster) pushInto(store *memstore.Store, name string) error {
	builder := bundle.NewBuilder(sharding.Even(1))
	builder.AddOp(&wire.Op{Blob: blob.Empty[:], Path: []byte("a")})
	data, ref := builder.Encode()
	object, err := store.Put(c.t.Context(), c.begin(admin, 0).Cluster.Id, "bundle", c.head(), data)
	require.NoError(c.t, err)
	push := acceptOf(name, object)
	push.GetAccept().Bundles[0].Salt = ref.Salt
	return c.submitFrom(store, push)
}

func TestTheLogNamesNoObjectThatOnlyACopyOfTheStoreHas(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		c.report()
		copied := c.copyOfStore()
		for name, naming := range map[string]func(object string) *wire.Command{
			"bundle": func(object string) *wire.Command { return acceptOf("o/a", object) },
			"tree": func(object string) *wire.Command {
				return acceptOf("o/b", c.upload(c.store, "bundle"), &wire.Run{Object: object})
			},
			"part": func(object string) *wire.Command {
				file := &wire.CheckpointFile{Name: "file", Parts: []string{c.upload(c.store, "part"), object}}
				saved := &wire.Checkpoint{Id: "first", Epoch: c.visible.Load(), Files: []*wire.CheckpointFile{file}}
				return &wire.Command{Kind: &wire.Command_CommitCheckpoint{CommitCheckpoint: &wire.CommitCheckpoint{Shard: new(uint32(0)), Checkpoint: saved}}}
			},
		} {
			err := c.submitFrom(copied, naming(c.upload(copied, name)))
			require.True(t, api.HasCode(err, api.CodeUnavailable), "%s: %v", name, err)
			require.ErrorContains(t, err, "isn't the cluster's", name)
			require.NoError(t, c.submitFrom(c.store, naming(c.upload(c.store, name))), name)
		}
	})
}

// A shard process calls nothing lost unless such a probe passes.
func TestACopyOfTheStoreFailsAProbe(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		marker, err := c.marker(t.Context())
		require.NoError(t, err)
		id := c.begin(admin, 0).Cluster.Id
		require.NoError(t, archive.Probe(t.Context(), c.store, id, marker, c.FindObject))
		err = archive.Probe(t.Context(), c.copyOfStore(), id, marker, c.FindObject)
		require.True(t, api.HasCode(err, wire.CodeNotStored), err)
	})
}

// putOnCopy restarts a member on a copy of the store, which then lacks a push.
func (m *member) putOnCopy() {
	require.NoError(m.t, m.stop())
	own := m.store
	m.store = m.copyOfStore()
	m.start()
	m.store = own
	require.NoError(m.t, m.pushInto(own, "o/acknowledged"))
}

func TestACatalogOnACopyOfTheStoreLeavesTheLeadToAnother(t *testing.T) {
	for range 10 { // Which of two followers stands first is random.
		run(t, 3, func(t *testing.T, c *cluster) {
			c.report()
			leads, follows := c.roles()
			follows.putOnCopy()
			time.Sleep(2 * archiveEvery)
			leads.pause(true)
			defer leads.pause(false)
			time.Sleep(3 * electionAfter)
			require.NoError(t, c.pushInto(c.store, "o/next"))
			require.NoError(t, follows.stop())
		})
	}
}

func TestACatalogOnACopyOfTheStoreDoesNotLeadAlone(t *testing.T) {
	tier.Integration(t)
	refuses := func(t *testing.T, age time.Duration) {
		run(t, 2, func(t *testing.T, c *cluster) {
			c.report()
			leads, follows := c.roles()
			follows.putOnCopy()
			time.Sleep(age)
			leads.pause(true)
			time.Sleep(3 * electionAfter)
			leads.pause(false)
			assert.ErrorIs(t, follows.stop(), archive.ErrOtherStore)
			assert.NoError(t, c.pushInto(c.store, "o/next"))
		})
	}
	t.Run("older than the snapshots", func(t *testing.T) { refuses(t, 3*snapshotAge) })
	t.Run("just made", func(t *testing.T) { refuses(t, 0) })
}

func TestALeaderWhoseStoreIsSwappedForACopyGivesWay(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		c.report()
		leads, _ := c.roles()
		copied := c.copyOfStore()
		leads.remounted.Store(copied)
		time.Sleep(3 * electionAfter)
		assert.Error(t, c.pushInto(copied, "o/astray"))
		assert.NoError(t, c.pushInto(c.store, "o/next"))
	})
}

// Its own machine's gateway is swapped with it, and has just proved its store.
func TestNoPushGoesIntoWhatHasJustTakenThePlaceOfTheLeadersStore(t *testing.T) {
	for name, other := range map[string]func(c *cluster, old *memstore.Store) *memstore.Store{
		"a fresh copy":              func(c *cluster, _ *memstore.Store) *memstore.Store { return c.copyOfStore() },
		"a copy of an earlier term": func(_ *cluster, old *memstore.Store) *memstore.Store { return old },
		"an empty store":            func(*cluster, *memstore.Store) *memstore.Store { return memstore.New() },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, func(t *testing.T, c *cluster) {
				c.report()
				time.Sleep(2 * archiveEvery)
				old := c.copyOfStore()
				first, _ := c.roles()
				require.NoError(t, first.stop())
				first.start()
				require.NoError(t, c.pushInto(c.store, "o/first"))
				time.Sleep(2 * archiveEvery)

				marker, err := c.marker(t.Context())
				require.NoError(t, err)
				leads, _ := c.roles()
				wrong := other(c, old)
				leads.remounted.Store(wrong)
				astray := acceptOf("o/astray", c.upload(wrong, "bundle"))
				astray.Store = &marker.Id
				_, err = c.Submit(t.Context(), astray)
				require.Error(t, err)
				time.Sleep(3 * checkpointEvery)
				require.NoError(t, c.pushInto(c.store, "o/next"))
			})
		})
	}
}

func TestNoPushGoesIntoAWrongStoreThatIsGoneAgainOnceItsObjectsWereFound(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		require.NoError(t, c.pushInto(c.store, "o/first"))
		marker, err := c.marker(t.Context())
		require.NoError(t, err)
		only, wrong := c.members[0], memstore.New()
		bundle := c.upload(wrong, "bundle")
		only.afterGet.Store(new(func(name string) {
			if name == bundle {
				only.remounted.Store(nil)
			}
		}))
		only.remounted.Store(wrong)
		astray := acceptOf("o/astray", bundle)
		astray.Store = &marker.Id
		_, err = c.Submit(t.Context(), astray)
		require.Error(t, err)
	})
}

func TestACheckpointThatWentPartlyIntoAWrongStoreIsNotCommitted(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		only, wrong := c.members[0], memstore.New()
		only.onPut.Store(new(func(kind string) {
			only.remounted.Store(nil)
			if kind == checkpoint.Kind && len(wrong.Names()) == 0 {
				only.remounted.Store(wrong)
			}
		}))
		time.Sleep(checkpointEvery + 2*renewalCheck)
		require.NotEmpty(t, wrong.Names())
		anchor, err := c.log.Anchor(t.Context())
		require.NoError(t, err)
		require.Empty(t, anchor)

		time.Sleep(checkpointEvery)
		anchor, err = c.log.Anchor(t.Context())
		require.NoError(t, err)
		require.NotEmpty(t, anchor, "the next one is committed")
	})
}

func TestALoneLeaderGoesOnWithACopyOnlyIfThatLacksNothing(t *testing.T) {
	swap := func(c *cluster, copied *memstore.Store) error {
		c.members[0].remounted.Store(copied)
		return c.pushInto(copied, "o/next")
	}
	t.Run("whole", func(t *testing.T) {
		run(t, 1, func(t *testing.T, c *cluster) {
			c.report()
			require.NoError(t, c.pushInto(c.store, "o/a"))
			require.NoError(t, swap(c, c.copyOfStore()))
			require.Error(t, c.pushInto(c.store, "o/astray"))
		})
	})
	t.Run("without a push", func(t *testing.T) {
		run(t, 1, func(t *testing.T, c *cluster) {
			c.report()
			copied := c.copyOfStore()
			require.NoError(t, c.pushInto(c.store, "o/a"))
			require.Error(t, swap(c, copied))

			c.members[0].remounted.Store(nil)
			require.ErrorIs(t, c.restart(), archive.ErrOtherStore)
			require.NoError(t, c.pushInto(c.store, "o/next"))
		})
	})
}

func TestAnOldCopyUnderALoneLeaderDoesNotPassForAStoreThatLostItsMarker(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		time.Sleep(2 * archiveEvery)
		old := c.copyOfStore()
		require.NoError(t, c.restart())
		require.NoError(t, c.pushInto(c.store, "o/a"))
		time.Sleep(2 * archiveEvery)

		c.members[0].remounted.Store(old)
		time.Sleep(4 * checkpointEvery)
		require.Error(t, c.pushInto(old, "o/astray"))
		c.members[0].remounted.Store(nil)
		require.NoError(t, c.pushInto(c.store, "o/next"))
	})
}

// A copy that is begun while the cluster runs may pass a folder before a bundle comes, and reach the archive last.
func TestACopyWithTheWholeArchiveIsRefusedIfItLacksAPendingPush(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		bundle := c.upload(c.store, "bundle")
		require.NoError(t, c.submitFrom(c.store, acceptOf("o/a", bundle)))
		time.Sleep(10 * archiveEvery)
		only := c.members[0]
		require.NoError(t, only.stop())
		c.store = c.copyOfStore()
		require.NoError(t, c.store.Delete(t.Context(), bundle))
		requireRefusesItsStore(t, only)
	})
}

func TestACopyThatFailsForAMomentDoesNotPassForAStoreThatLostItsMarker(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		time.Sleep(2 * archiveEvery)
		copied := c.copyOfStore()
		require.NoError(t, c.pushInto(c.store, "o/a"))
		marker, err := c.marker(t.Context())
		require.NoError(t, err)
		only := c.members[0]
		only.pause(true)
		require.NoError(t, only.stop())
		only.pause(false)

		// The old marker can't be read from when a new one is stored until the next object of another kind is.
		only.onPut.Store(new(func(kind string) {
			c.unreadable.Clear()
			if strings.HasSuffix(kind, "_marker") {
				c.unreadable.Store(marker.Copies[0], true)
				c.unreadable.Store(marker.Copies[1], true)
			}
		}))
		c.store = copied
		requireRefusesItsStore(t, only)
	})
}

func TestAStoreThatKeepsNoTimesIsNotTakenForACopy(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		c.report()
		c.stampsAreNow.Store(true)
		for turn := range 2 {
			leads, _ := c.roles()
			term := c.begin(admin, 0).Leader
			require.NoError(t, c.pushInto(c.store, fmt.Sprint("o/first", turn)))
			time.Sleep(checkpointEvery)
			marker, err := c.marker(t.Context())
			require.NoError(t, err)
			time.Sleep(3 * checkpointEvery)
			began := time.Now()
			require.NoError(t, c.pushInto(c.store, fmt.Sprint("o/second", turn)))
			require.Less(t, time.Since(began), time.Second, "on the virtual clock")
			require.Equal(t, term, c.begin(admin, 0).Leader)
			later, err := c.marker(t.Context())
			require.NoError(t, err)
			require.Equal(t, marker.Id, later.Id)

			require.NoError(t, leads.stop())
			time.Sleep(2 * unfitElectionAfter)
			leads.start()
		}
	})
}

func TestAStoreIsMoved(t *testing.T) {
	for name, crashes := range map[string]bool{"after a clean stop": false, "after a crash": true} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				c.report()
				require.NoError(t, c.pushInto(c.store, "o/a"))
				only := c.members[0]
				only.pause(crashes)
				require.NoError(t, only.stop())
				only.pause(false)
				c.store = c.copyOfStore()
				only.start()
				require.NoError(t, c.pushInto(c.store, "o/b"))
			})
		})
	}
}

func TestACatalogThatIsCutOffFromTheStoreLeavesTheLeadToAnother(t *testing.T) {
	for range 10 { // Which of two followers stands first is random.
		run(t, 3, func(t *testing.T, c *cluster) {
			c.report()
			leads, follows := c.roles()
			follows.cutFromStore.Store(true)
			leads.pause(true)
			defer leads.pause(false)
			time.Sleep(unfitElectionAfter + time.Second)
			successor, _ := c.roles()
			require.NotContains(t, []string{leads.address, follows.address}, successor.address)
		})
	}
}

func TestAStallOfEtcdGivesNoLeadToACatalogWithoutTheStore(t *testing.T) {
	for range 10 { // Which of two followers stands first is random.
		run(t, 3, func(t *testing.T, c *cluster) {
			c.report()
			leads, follows := c.roles()
			follows.cutFromStore.Store(true)
			for _, m := range c.members {
				m.toLog.set(true)
			}
			leads.pause(true)
			defer leads.pause(false)
			time.Sleep(2 * unfitElectionAfter)
			for _, m := range c.members {
				m.toLog.set(m == leads)
			}
			time.Sleep(unfitElectionAfter)
			successor, _ := c.roles()
			require.NotContains(t, []string{leads.address, follows.address}, successor.address)
		})
	}
}

func TestANewLeaderOutlastsALongListingOfTheArchive(t *testing.T) {
	tier.Integration(t)
	run(t, 2, func(t *testing.T, c *cluster) {
		c.report()
		leads, _ := c.roles()
		c.archiveListingTime.Store(int64(storeguard.ResumeTimeout + time.Minute))
		require.NoError(t, leads.stop())
		before := c.head()
		time.Sleep(3 * (storeguard.ResumeTimeout + time.Minute))
		listing, err := archive.List(t.Context(), c.store)
		require.NoError(t, err)
		require.Greater(t, listing.Newest().Last, before)
	})
}

func TestALeaderIsElectedWhileTheStoreIsDownForAll(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		c.report()
		leads, _ := c.roles()
		for _, m := range c.members {
			m.cutFromStore.Store(true)
		}
		leads.pause(true)
		defer leads.pause(false)
		c.set(&wire.SetRepo{Name: "o/a"})
		require.NotContains(t, c.begin(admin, 0).Leader, leads.address)
	})
}

// A store that has lost all three kinds is a snapshot in every byte: see TestASnapshotThatLacksAPush….
func TestObjectsThatAreLostWithTheLeaderStopNoCatalog(t *testing.T) {
	for _, spared := range []string{"the push's bundle", "the push's tree", "the archive's newest object but one"} {
		t.Run("all of the last seconds but "+spared, func(t *testing.T) {
			run(t, 2, func(t *testing.T, c *cluster) {
				c.report()
				time.Sleep(3 * snapshotAge)
				leads, _ := c.roles()
				before := c.store.Names()
				time.Sleep(2 * archiveEvery)
				bundle, tree := c.upload(c.store, "bundle"), c.upload(c.store, "tree")
				require.NoError(t, c.submitFrom(c.store, acceptOf("o/a", bundle, &wire.Run{Object: tree})))
				leads.pause(true)
				defer leads.pause(false)
				listing, err := archive.List(t.Context(), c.store)
				require.NoError(t, err)
				kept := map[string]string{"the push's bundle": bundle, "the push's tree": tree, "the archive's newest object but one": listing[len(listing)-2].Name}[spared]
				for _, name := range c.store.Names() {
					if name != kept && !slices.Contains(before, name) {
						require.NoError(t, c.store.Delete(t.Context(), name))
					}
				}
				require.NoError(t, c.pushInto(c.store, "o/b"))
			})
		})
	}
}

func TestPushesGoOnWhenOnlyTheLeaderIsCutOffFromTheStore(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		c.report()
		for turn := range 4 {
			leads, _ := c.roles()
			leads.cutFromStore.Store(true)
			require.NoError(t, c.pushInto(c.store, fmt.Sprint("o/r", turn)))
			leads.cutFromStore.Store(false)
		}
	})
}

func TestALeaderThatIsCutOffFromAStoreThatKeepsNoTimesIsRelieved(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		c.report()
		c.stampsAreNow.Store(true)
		require.NoError(t, c.pushInto(c.store, "o/a"))
		time.Sleep(2 * archiveEvery)
		leads, _ := c.roles()
		leads.cutFromStore.Store(true)
		time.Sleep(2 * archiveStaleAfter)
		require.NoError(t, c.pushInto(c.store, "o/b"))
	})
}

// requireReliefOnASlowStore cuts the leader off from a store that takes a while over each request.
func requireReliefOnASlowStore(t *testing.T, request time.Duration) {
	run(t, 3, func(t *testing.T, c *cluster) {
		c.report()
		c.storeDelay.Store(int64(request))
		require.NoError(t, c.pushInto(c.store, "o/a"))
		time.Sleep(4 * archiveStaleAfter)
		leads, _ := c.roles()
		leads.cutFromStore.Store(true)
		time.Sleep(8 * archiveStaleAfter)
		successor, _ := c.roles()
		require.NotEqual(t, leads.address, successor.address)
		require.NoError(t, c.pushInto(c.store, "o/b"))
	})
}

func TestALeaderThatIsCutOffFromAFarStoreIsRelieved(t *testing.T) {
	requireReliefOnASlowStore(t, 400*time.Millisecond)
}

func TestALeaderThatIsCutOffFromAStoreThatTakesSecondsIsRelieved(t *testing.T) {
	requireReliefOnASlowStore(t, 2*time.Second)
}

func TestTheLeadStaysPutOnAStoreThatIsSlowForAll(t *testing.T) {
	tier.Integration(t)
	for _, request := range []time.Duration{time.Second, 3 * time.Second, 10 * time.Second} {
		t.Run(request.String(), func(t *testing.T) {
			run(t, 3, func(t *testing.T, c *cluster) {
				c.report()
				c.pinObjects()
				require.NoError(t, c.pushInto(c.store, "o/a"))
				c.storeDelay.Store(int64(request))
				first, _ := c.roles()
				require.NoError(t, first.stop()) // The next leader also has the checks of a new term to make.
				time.Sleep(2 * unfitElectionAfter)
				second := c.begin(admin, 0).Leader
				time.Sleep(storeguard.ArchiveTimeout + 20*request)
				require.Equal(t, second, c.begin(admin, 0).Leader)
			})
		})
	}
}

func TestAProbeThatHangsHoldsUpNoLaterOne(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		c.report()
		require.NoError(t, c.pushInto(c.store, "o/a"))
		time.Sleep(2 * archiveEvery)
		leads, follows := c.roles()
		leads.cutFromStore.Store(true)
		follows.nextStampHangs.Store(true)
		time.Sleep(3 * archiveStaleAfter)
		require.False(t, follows.nextStampHangs.Load())
		successor, _ := c.roles()
		require.Equal(t, follows.address, successor.address)
	})
}

func TestCatalogsThatAllAilDoNotPassTheLeadRound(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		c.report()
		leads, _ := c.roles()
		c.archiveUnlistable.Store(true)
		leads.pause(true)
		time.Sleep(2 * electionAfter)
		leads.pause(false)
		changes, last := 0, c.begin(admin, 0).Leader
		for range 50 {
			time.Sleep(time.Second)
			if now := c.begin(admin, 0).Leader; now != last {
				changes, last = changes+1, now
			}
		}
		require.LessOrEqual(t, changes, len(c.members))
	})
}

func TestALeaderThatCannotCheckpointIsRelieved(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		c.report()
		leads, _ := c.roles()
		leads.cannotCheckpoint.Store(true)
		failingFrom := c.head()
		time.Sleep(10 * checkpointEvery)
		kept, err := c.log.Read(t.Context(), 0)
		require.NoError(t, err)
		require.Greater(t, kept[0].Epoch, failingFrom, "etcd is trimmed")
	})
}

func TestTheLeadStaysPutWhileTheStoreIsDownForAll(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		c.report()
		before := c.begin(admin, 0).Leader
		c.storeFull.Store(true)
		time.Sleep(checkpointEvery + 2*time.Second)
		c.storeFull.Store(false)
		time.Sleep(3 * checkpointEvery)
		require.Equal(t, before, c.begin(admin, 0).Leader)
	})
}

func TestANewLeaderTakesPushesAndKeepsTheLeadWhileItListsTheArchive(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		c.report()
		require.NoError(t, c.pushInto(c.store, "o/a"))
		time.Sleep(2 * archiveEvery)
		leads, _ := c.roles()
		c.archiveListing.set(true)
		defer c.archiveListing.set(false)
		leads.pause(true)
		defer leads.pause(false)
		require.NoError(t, c.pushInto(c.store, "o/b"))
		successor := c.begin(admin, 0).Leader
		time.Sleep(4 * archiveStaleAfter)
		require.Equal(t, successor, c.begin(admin, 0).Leader)
	})
}

// requireRefusesItsStore starts a catalog that has no rival, and gives it the time to stand and to judge its store.
func requireRefusesItsStore(t *testing.T, only *member) {
	t.Helper()
	only.start()
	time.Sleep(3 * unfitElectionAfter)
	require.ErrorIs(t, only.stop(), archive.ErrOtherStore)
}
