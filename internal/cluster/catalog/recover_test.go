package catalog

import (
	"context"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
)

// recoverBeside recovers the cluster's store beside the catalogs' folders given, and returns what may be lost.
func (c *cluster) recoverBeside(dirs ...string) (loss string) {
	config := recovery.Config{Store: c.store, Work: c.t.TempDir()}
	for _, dir := range dirs {
		config.Disks = append(config.Disks, DatabaseDir(dir))
	}
	plan, err := recovery.Prepare(c.t.Context(), config)
	require.NoError(c.t, err)
	defer plan.Close()
	require.NoError(c.t, plan.Commit(c.t.Context()))
	c.log = memlog.New()
	return plan.Loss
}

func (m *member) runFor(d time.Duration) {
	m.start()
	time.Sleep(d)
}

func copyOfFolder(t *testing.T, dir string) string {
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

func TestAnOldStoreProvesNothingBesideADiskOfALaterGeneration(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		m := c.members[0]
		c.create(nil, 1)
		require.NoError(t, m.stop())
		oldStore, oldDisk := c.copyOfStore(), copyOfFolder(t, m.dir)
		const diskIsAhead = "has entries that this recovery can't use: the store is an old copy"
		require.NotContains(t, c.recoverBeside(m.dir), diskIsAhead)
		m.runFor(3 * time.Second)
		c.set(&wire.SetRepo{Name: "o/later"})
		require.NoError(t, m.stop())
		require.NotContains(t, c.recoverBeside(m.dir, oldDisk), diskIsAhead, "a disk from before a recovery has nothing more")

		c.store = oldStore
		require.Contains(t, c.recoverBeside(m.dir), diskIsAhead)
		require.Contains(t, c.recoverBeside(), "All tokens but the admin's end", "nor may the next machine's run bring the tokens back")
	})
}

// A recovered cluster that can't write to its store takes no writes, so its operator stops it and recovers again.
func TestAClusterIsRecoveredAgainBeforeItHasReachedItsStore(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		m := c.members[0]
		time.Sleep(3 * archiveEvery)
		c.storeFull.Store(true)
		c.set(&wire.SetRepo{Name: "o/a"})
		for range 2 {
			require.NoError(t, m.stop())
			c.recoverBeside() // This is the run on a machine that has only etcd.
			c.recoverBeside(m.dir)
			c.recoverBeside()
			m.runFor(3 * time.Second)
			require.NotNil(t, m.repo("o/a"))
		}
		c.storeFull.Store(false)
		c.set(&wire.SetRepo{Name: "o/b"})
	})
}

func TestARecoveryPassesAnUnreadObjectOnlyIfOthersHoldItsWrites(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.create(nil, 45)
		require.NoError(t, c.members[0].stop())
		for _, name := range c.store.Names() {
			requireRecoversAll(t, failing(c.store, name), 45, name)
		}

		listing, err := archive.List(t.Context(), c.store)
		require.NoError(t, err)
		var last []string
		for _, o := range listing.Where(func(o archive.Object) bool { return o.Last == listing.Newest().Last }) {
			last = append(last, o.Name)
		}
		for _, unread := range [][]string{last, c.store.Names()} {
			_, err = recovery.Prepare(t.Context(), recovery.Config{Store: failing(c.store, unread...), Work: t.TempDir()})
			require.ErrorIs(t, err, objstore.ErrUnread)
		}
	})
}

func TestAnOldLogWhoseCheckpointsAreCollectedNamesTheRecovery(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		time.Sleep(4 * checkpointEvery)
		head, err := c.log.Head(t.Context())
		require.NoError(t, err)
		last, err := c.log.Read(t.Context(), head.Epoch)
		require.NoError(t, err)
		anchor, err := c.log.Anchor(t.Context())
		require.NoError(t, err)
		time.Sleep(8 * objectAge)

		m := c.members[0]
		require.NoError(t, m.stop())
		config := m.server.Load().config
		config.Log, config.Dir = memlog.New(), t.TempDir()
		require.NoError(t, config.Log.Start(t.Context(), last[0], anchor))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, New(config).Run(ctx), errBehindStore)
	})
}

func TestANewClusterDoesNotTakeAnotherClustersStore(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.store = newCluster(t, 1).store
		require.NoError(t, c.restart())
		require.ErrorIs(t, c.members[0].stop(), archive.ErrOtherStore)
	})
}

func TestAStopArchivesTheWholeLogThoughItCutsShortACheckOfTheStore(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		only := c.members[0]
		time.Sleep(3 * archiveEvery)
		only.afterPut.Store(new(func() {
			only.afterPut.Store(nil)
			go func() { _ = only.stop() }() // Its result is checked below.
			time.Sleep(time.Millisecond)
		}))
		time.Sleep(2 * archiveEvery)
		require.Nil(t, only.afterPut.Load())
		require.NoError(t, only.stop())

		listing, err := archive.List(t.Context(), c.store)
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(listing.Where(func(o archive.Object) bool { return o.Last == c.head() })), 2)
	})
}

func TestNewerCopiesThatArePutBackAfterARollbackLoseNothing(t *testing.T) {
	for name, goOn := range map[string]func(*cluster){
		"they are started":   func(*cluster) {},
		"they are recovered": func(c *cluster) { c.recoverBeside(c.members[0].dir) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				m := c.members[0]
				oldLog, oldStore := c.copyOfLog(), c.copyOfStore()
				c.create(nil, 3)
				require.NoError(t, m.stop())
				newLog, newStore := c.log, c.store

				c.log, c.store, m.dir = oldLog, oldStore, t.TempDir()
				m.runFor(4 * time.Second)
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_, err := c.Submit(ctx, &wire.Command{Kind: &wire.Command_ReportLostEntry{ReportLostEntry: &wire.ReportLostEntry{Epoch: 1000, Hash: 1}}})
				require.Error(t, err)
				require.ErrorIs(t, m.stop(), errRolledBack)

				c.log, c.store = newLog, newStore
				goOn(c)
				m.runFor(3 * time.Second)
				require.NotNil(t, m.repo("o/r2"))
			})
		})
	}
}

func TestARecoveryIsRefusedJustAfterTheLeaderOfARunningClusterHasStopped(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		time.Sleep(5 * time.Second)
		leads, _ := c.roles()
		require.NoError(t, leads.stop())

		plan, err := recovery.Prepare(t.Context(), recovery.Config{Store: c.store, Work: t.TempDir()})
		if err == nil {
			plan.Close()
		}
		require.ErrorContains(t, err, "a cluster is running on this store")
	})
}

func TestARecoveryKeepsTheCopyThatADiskFollowedInAnyOrderOfMachines(t *testing.T) {
	for _, order := range []string{"newest behind old none", "none old behind newest"} {
		t.Run(order, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				m := c.members[0]
				write := func(repo string, runTime time.Duration) (disk string) {
					config := m.server.Load().config
					config.Dir, config.Log, config.Store = m.dir, link{c.log, m}, memberStore{c.store, m}
					config.ObjectAge = time.Hour // Copies that share a store delete nothing.
					m.startWith(config)
					time.Sleep(runTime)
					c.set(&wire.SetRepo{Name: repo})
					require.NoError(t, m.stop())
					return copyOfFolder(t, m.dir)
				}
				require.NoError(t, m.stop())
				old := write("o/shared", 3*time.Second)
				otherLog, otherStore, store := c.copyOfLog(), c.copyOfStore(), c.store
				behind := write("o/archived", 15*time.Second)
				c.store = c.copyOfStore() // So only the newest disk has the next write.
				newest := write("o/kept", 3*time.Second)

				c.log, c.store, m.dir = otherLog, otherStore, copyOfFolder(t, old)
				write("o/other", 40*time.Second)
				for _, name := range otherStore.Names() {
					data, err := otherStore.Get(t.Context(), name, 0, -1)
					require.NoError(t, err)
					store.Plant(name, data)
				}

				c.store, m.dir = store, t.TempDir()
				disks := map[string][]string{"none": nil, "old": {old}, "behind": {behind}, "newest": {newest}}
				for machine := range strings.FieldsSeq(order) {
					c.recoverBeside(disks[machine]...)
				}
				m.runFor(3 * time.Second)
				require.NotNil(t, m.repo("o/kept"))
				require.Nil(t, m.repo("o/other"))
			})
		})
	}
}

func TestARecoveryKeepsADisksCopyThoughOnlyTheOtherReachedTheStore(t *testing.T) {
	knownbug.Expect(t, "a run on a machine with no catalog keeps the other copy, if that is the only one in the store")
	run(t, 1, func(t *testing.T, c *cluster) {
		m := c.members[0]
		require.NoError(t, m.stop())
		otherLog, otherStore, otherDisk, kept := c.copyOfLog(), c.copyOfStore(), copyOfFolder(t, m.dir), m.dir
		m.runFor(3 * time.Second)
		c.set(&wire.SetRepo{Name: "o/kept"})
		require.NoError(t, m.stop())
		c.log, c.store, m.dir = otherLog, otherStore, otherDisk
		m.runFor(20 * time.Second)
		require.NoError(t, m.stop())

		c.recoverBeside(kept)
		c.recoverBeside()
		m.dir = kept
		m.runFor(3 * time.Second)
		require.NotNil(t, m.repo("o/kept"))
	})
}

// beforeSeed calls a function before each seed is stored.
type beforeSeed struct {
	objstore.Store
	do func()
}

func (s beforeSeed) Put(ctx context.Context, cluster, label string, begun uint64, data []byte) (string, error) {
	if strings.Contains(label, "_seed_") {
		s.do()
	}
	return s.Store.Put(ctx, cluster, label, begun, data)
}

// overlapRecoveries runs one with the only disk that has o/a just before one with no disk stores its seed. It calls
// meanwhile before each object of that seed, and returns how that run ended. The run is then made again.
func (c *cluster) overlapRecoveries(ctx context.Context, meanwhile func()) error {
	m := c.members[0]
	time.Sleep(3 * archiveEvery)
	c.storeFull.Store(true)
	c.set(&wire.SetRepo{Name: "o/a"})
	require.NoError(c.t, m.stop())
	c.storeFull.Store(false)

	withDisk := sync.OnceFunc(func() { c.recoverBeside(m.dir) })
	plan, err := recovery.Prepare(ctx, recovery.Config{Store: beforeSeed{c.store, func() { withDisk(); meanwhile() }}, Work: c.t.TempDir()})
	require.NoError(c.t, err)
	defer plan.Close()
	err = plan.Commit(ctx)
	c.recoverBeside()
	m.runFor(3 * time.Second)
	return err
}

func TestARecoveryThatOverlapsAnotherLosesNoWriteOfThatOnesDisk(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		assert.ErrorContains(t, c.overlapRecoveries(t.Context(), func() {}), "run this one again")
		require.NotNil(t, c.members[0].repo("o/a"))
	})
}

func TestAnOverlappingRecoveryThatIsInterruptedLosesNoWrite(t *testing.T) {
	knownbug.Expect(t, "a recovery that overlaps another, and is interrupted as it stores its seed, leaves that in force")
	run(t, 1, func(t *testing.T, c *cluster) {
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		seeds := 0
		require.Error(t, c.overlapRecoveries(ctx, func() {
			seeds++
			if seeds == 2 {
				interrupt()
			}
		}))
		require.NotNil(t, c.members[0].repo("o/a"))
	})
}
