package catalog

import (
	"context"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// copyOfLog returns the log as it is now. It must not have been trimmed.
func (c *cluster) copyOfLog() log.Log {
	copied, at := memlog.New(), log.Position{}
	for at.Epoch < c.head() {
		entries, err := c.log.Read(c.t.Context(), at.Epoch+1)
		require.NoError(c.t, err)
		for _, entry := range entries {
			_, err := copied.Append(c.t.Context(), at, entry.Payload, nil)
			require.NoError(c.t, err)
			at = entry.Position
		}
	}
	return copied
}

// recoverFrom stops the only member, and starts it on an empty log and a recovery of a store.
func (c *cluster) recoverFrom(store *memstore.Store) {
	require.NoError(c.t, c.members[0].stop())
	plan, err := recovery.Prepare(c.t.Context(), recovery.Config{Store: store, Work: c.t.TempDir()})
	require.NoError(c.t, err)
	defer plan.Close()
	require.NoError(c.t, plan.Commit(c.t.Context()))
	c.recoverFromSeed(store)
}

// recoverFromSeed starts the only member anew, on a store in which a recovery has been committed.
func (c *cluster) recoverFromSeed(store *memstore.Store) {
	require.NoError(c.t, c.members[0].stop())
	c.log, c.store = memlog.New(), store
	c.members[0].start()
	time.Sleep(time.Second)
}

func (c *cluster) backUp(to objstore.Store) (*recovery.BackupResult, error) {
	return recovery.Backup(c.t.Context(), recovery.BackupConfig{From: c.store, To: to, Work: c.t.TempDir()})
}

func TestAnOldLogNeitherAnswersNorWritesWhileTheStoreIsSilent(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		old := c.copyOfLog()
		c.create(nil, 5)
		m := c.members[0]
		require.NoError(t, m.stop())
		require.NoError(t, os.RemoveAll(m.dir))
		c.log = old
		head := c.head()
		c.archiveUnlistable.Store(true)
		m.start()

		time.Sleep(time.Minute)
		_, err := c.Begin(t.Context(), &wire.BeginRequest{Credentials: admin})
		require.True(t, api.HasCode(err, api.CodeUnavailable), err)
		require.Equal(t, head, c.head())
		c.archiveUnlistable.Store(false)
		time.Sleep(time.Second)
		require.Nil(t, m.server.Load().live.Load())
		require.Equal(t, head, c.head())
	})
}

func TestAReplicaJoinsALivingClusterWithoutTheStore(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		c.create(nil, 1)
		leads, follows := c.roles()
		require.NoError(t, follows.stop())
		c.archiveUnlistable.Store(true)
		follows.start()
		time.Sleep(time.Second)
		leads.pause(true)
		defer leads.pause(false)
		c.set(&wire.SetRepo{Name: "o/later"})
	})
}

func TestNoOneBadObjectKeepsAWipedCatalogFromStarting(t *testing.T) {
	tier.Integration(t)
	for name, prepare := range map[string]func(*cluster){
		"the first checkpoint": func(*cluster) { time.Sleep(checkpointEvery) },
		// A restart flushes Pebble's memory to a table, which later checkpoints all have.
		"later ones": func(c *cluster) {
			require.NoError(t, c.members[0].stop())
			c.members[0].start()
			time.Sleep(4 * checkpointEvery)
		},
		"a recovery's": func(c *cluster) { c.recoverFrom(c.store) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				c.create(nil, 3)
				prepare(c)
				m := c.members[0]
				require.NoError(t, m.stop())
				config := m.server.Load().config
				parts := slices.DeleteFunc(c.store.Names(), objstore.InArchive)
				require.NotEmpty(t, parts)
				for _, part := range parts {
					store := c.copyOfStore()
					store.Plant(part, []byte("spoilt"))
					config.Store, config.Dir = store, t.TempDir()
					ctx, cancel := context.WithCancel(t.Context())
					st, _, err := New(config).open(ctx)
					cancel()
					require.NoError(t, err, part)
					require.NoError(t, st.Close())
					requireRecoversAll(t, store, 3, part)
				}
			})
		})
	}
}

func TestABackupSucceedsOnlyWithEveryAnsweredWrite(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.storeFull.Store(true)
		c.create(nil, 3)
		backup := memstore.New()
		time.AfterFunc(8*time.Second, func() { c.storeFull.Store(false) })
		result, err := c.backUp(backup)
		require.NoError(t, err)
		require.EqualValues(t, 3, result.Repos)

		c.storeFull.Store(true)
		c.set(&wire.SetRepo{Name: "o/last"})
		_, err = c.backUp(backup)
		require.ErrorIs(t, err, recovery.ErrUnproved)
		require.EqualValues(t, 3, requireWhole(t, backup))
	})
}

func TestABackupRefusesAStoreOfTwoCopies(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		m := c.members[0]
		require.NoError(t, m.stop())
		config, ownStore := m.server.Load().config, c.copyOfStore()
		config.Dir, config.Log, config.Store = t.TempDir(), c.copyOfLog(), ownStore
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		require.NoError(t, New(config).Run(ctx))
		m.start()
		c.create(nil, 30)
		for _, name := range ownStore.Names() {
			data, err := ownStore.Get(t.Context(), name, 0, -1)
			require.NoError(t, err)
			c.store.Plant(name, data)
		}
		_, err := c.backUp(memstore.New())
		require.ErrorContains(t, err, "two copies")
	})
}

func TestTheLeaderTellsTheNewestBackupsTime(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		id, now := c.begin(admin, 0).Cluster.Id, time.Now()
		for _, age := range []time.Duration{time.Hour, 0, time.Minute} {
			require.NoError(t, archive.WriteReceipt(t.Context(), c.store, id, now.Add(-age)))
		}
		time.Sleep(2 * checkpointEvery)
		registry := prometheus.NewRegistry()
		registry.MustRegister(lastBackup)
		families, err := registry.Gather()
		require.NoError(t, err)
		require.EqualValues(t, now.Unix(), families[0].Metric[0].Gauge.GetValue())
		receipts, err := archive.ListReceipts(t.Context(), c.store, id)
		require.NoError(t, err)
		require.Len(t, receipts, 1)
	})
}

// The entries that a crash loses may have published them, and searches may have shown them.
func TestAfterALossEveryAcceptedPushIsPublished(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		var repo uint32
		for number, commit := range []string{"first", "second"} {
			accept := &wire.Accept{Name: "o/a", Repo: repo, PushNumber: uint64(number), Commit: &wire.Commit{Id: commit}, Replaces: true}
			repo = c.submit(&wire.Command{Kind: &wire.Command_Accept{Accept: accept}}).Repo
		}
		time.Sleep(2 * archiveEvery)
		require.Nil(t, c.members[0].repo("o/a").Indexed, "no shard has been placed")
		c.recoverFrom(c.copyOfStore())
		require.Equal(t, "second", c.members[0].repo("o/a").GetIndexed().GetId())
	})
}

func TestACommandFromBeforeARecoveryIsRefused(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		history := c.begin(admin, 0).Cluster.History()
		set := &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: "o/a", Create: true}}
		c.submit(&wire.Command{Kind: set, History: history})
		c.recoverFrom(c.store)
		_, err := c.Submit(t.Context(), &wire.Command{Kind: set, History: history})
		require.ErrorContains(t, err, "was recovered")
	})
}

// swappedLog is an etcd whose folder can be replaced under a catalog that runs on.
type swappedLog struct {
	log.Log
	swapped *atomic.Pointer[log.Log]
}

func (l swappedLog) now() log.Log {
	if swapped := l.swapped.Load(); swapped != nil {
		return *swapped
	}
	return l.Log
}

func (l swappedLog) Head(ctx context.Context) (log.Position, error) { return l.now().Head(ctx) }
func (l swappedLog) Seen(ctx context.Context) (log.Position, error) { return l.now().Seen(ctx) }

func (l swappedLog) Read(ctx context.Context, from uint64) ([]log.Entry, error) {
	return l.now().Read(ctx, from)
}

func (l swappedLog) Append(ctx context.Context, after log.Position, payload, anchor []byte) (log.Entry, error) {
	return l.now().Append(ctx, after, payload, anchor)
}

// Follow gives nothing once the log is swapped. A leader applies its own entries.
func (l swappedLog) Follow(ctx context.Context, after log.Position, each func(log.Entry) error) error {
	return l.Log.Follow(ctx, after, func(entry log.Entry) error {
		if l.swapped.Load() != nil {
			<-ctx.Done()
			return ctx.Err()
		}
		return each(entry)
	})
}

func TestAFollowerThatRunsOnDoesNotLeadAnOldCopyOfTheLog(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		leads, follows := c.roles()
		require.NoError(t, follows.stop())
		var swapped atomic.Pointer[log.Log]
		shared := c.log
		c.log = swappedLog{shared, &swapped}
		follows.start()
		c.log = shared
		time.Sleep(time.Second)

		synctest.Wait()
		follows.pause(true)
		swapped.Store(new(c.copyOfLog()))
		c.create(nil, 8)
		require.NoError(t, leads.stop())

		follows.pause(false)
		time.Sleep(10 * time.Second)
		require.ErrorIs(t, follows.stop(), follower.ErrBehindStore)
	})
}
