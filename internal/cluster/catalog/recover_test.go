package catalog

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// machine describes a run of a recovery on a host that has these catalogs' folders.
func (c *cluster) machine(host string, dirs ...string) recovery.Config {
	config := recovery.Config{Store: c.store, Host: host, Work: c.t.TempDir()}
	for _, dir := range dirs {
		config.Disks = append(config.Disks, DatabaseDir(dir))
	}
	return config
}

// decide makes a recovery, and returns what may be lost. If it succeeds, the cluster has an empty log.
func (c *cluster) decide(ctx context.Context, config recovery.Config) (loss string, _ error) {
	plan, err := recovery.Prepare(ctx, config)
	if err != nil {
		return "", err
	}
	defer plan.Close()
	if err := plan.Commit(ctx); err != nil {
		return "", err
	}
	c.log = memlog.New()
	return plan.Loss, nil
}

// recoverBeside recovers the cluster's store beside the catalogs' folders given, and returns what may be lost.
func (c *cluster) recoverBeside(dirs ...string) (loss string) {
	loss, err := c.decide(c.t.Context(), c.machine("localhost", dirs...))
	require.NoError(c.t, err)
	return loss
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
		require.ErrorIs(t, New(config).Run(ctx), follower.ErrBehindStore)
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
