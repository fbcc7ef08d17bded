package catalog

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/storeguard"
	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// pushFile pushes one file to shard 0 as a gateway on this store does, and returns the name of its bundle.
func (c *cluster) pushFile(store *memstore.Store, repo string) (string, error) {
	begin, err := c.Begin(c.t.Context(), &wire.BeginRequest{Credentials: admin, Query: "needle"})
	if err != nil {
		return "", err
	}
	builder := bundle.NewBuilder(sharding.Even(1))
	builder.AddOp(&wire.Op{Blob: blob.Empty[:], Path: []byte("a")})
	data, ref := builder.Encode()
	name, err := store.Put(c.t.Context(), begin.Cluster.Id, "bundle", begin.Head, data)
	require.NoError(c.t, err)
	return name, c.submitFrom(store, &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{
		Name: repo, Commit: &wire.Commit{Id: "1"}, Bundles: []*wire.BundleRef{{Object: name, Salt: ref.Salt}}, Shards: wire.EncodeBitmap(roaring.BitmapOf(0)),
	}}})
}

// pushBundle is pushFile for a push that must succeed.
func (c *cluster) pushBundle(repo string) string {
	name, err := c.pushFile(c.store, repo)
	require.NoError(c.t, err)
	return name
}

// backUpStopped makes a backup beside the log of a cluster that has stopped.
func (c *cluster) backUpStopped(to objstore.Store) (*recovery.BackupResult, error) {
	return recovery.Backup(c.t.Context(), recovery.BackupConfig{From: c.store, To: to, Work: c.t.TempDir(), StoppedLog: c.entries()})
}

// entries returns all that the log still has.
func (c *cluster) entries() (entries []log.Entry) {
	for next := uint64(1); next <= c.head(); next = entries[len(entries)-1].Epoch + 1 {
		page, err := c.log.Read(c.t.Context(), next)
		require.NoError(c.t, err)
		entries = append(entries, page...)
	}
	return entries
}

func (c *cluster) verify(backup objstore.Store) (*recovery.BackupResult, error) {
	return recovery.Backup(c.t.Context(), recovery.BackupConfig{From: c.store, To: backup, Work: c.t.TempDir(), Verify: true})
}

func restore(t *testing.T, from, to objstore.Store) (*recovery.BackupResult, error) {
	return recovery.Backup(t.Context(), recovery.BackupConfig{From: from, To: to, Work: t.TempDir(), Restore: true})
}

// failing is a store that gives no verdict on some objects, as Garage does for a bad block.
func failing(store objstore.Store, names ...string) objstore.Store {
	return hookedStore{store, func(name string) error {
		if slices.Contains(names, name) {
			return syscall.EIO
		}
		return nil
	}}
}

// eachKindOfObject runs a test with the name of a bundle that is needed, and with that of a checkpoint's file.
func eachKindOfObject(t *testing.T, test func(t *testing.T, c *cluster, object string)) {
	for kind, store := range map[string]func(*cluster) string{
		"bundle":     func(c *cluster) string { return c.pushBundle("o/a") },
		"checkpoint": func(c *cluster) string { return c.checkpointShard("") },
	} {
		t.Run(kind, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				c.report()
				test(t, c, store(c))
			})
		})
	}
}

func TestABackupThatHasABadObjectFailsUntilThatIsReplaced(t *testing.T) {
	eachKindOfObject(t, func(t *testing.T, c *cluster, object string) {
		backup := memstore.New()
		_, err := c.backUp(backup)
		require.NoError(t, err)
		good, err := c.store.Get(t.Context(), object, 0, -1)
		require.NoError(t, err)
		c.store.Plant(object, []byte("spoilt"))
		backup.Plant(object, []byte("spoilt"))

		_, err = c.verify(backup)
		require.ErrorContains(t, err, "the store lacks")
		_, err = c.backUp(backup)
		require.ErrorContains(t, err, "the store lacks", "a plain run knows what the last one found")

		c.store.Plant(object, good)
		result, err := c.backUp(backup)
		require.NoError(t, err)
		require.EqualValues(t, 1, result.Replaced)
		requireWhole(t, backup)
		require.Empty(t, markersIn(backup), "the note is gone")
	})
}

// queueingStore keeps the archive's writes in a queue while it is stalled, though their callers give up. After that each takes two seconds.
type queueingStore struct {
	objstore.Store
	stalled, slow atomic.Bool
	mu            sync.Mutex
	queued        []func()
}

func (s *queueingStore) Put(ctx context.Context, cluster, kind string, begun uint64, data []byte) (string, error) {
	if cluster == objstore.Archive && s.stalled.Load() {
		s.mu.Lock()
		s.queued = append(s.queued, func() { _, _ = s.Store.Put(context.Background(), cluster, kind, begun, data) })
		s.mu.Unlock()
		<-ctx.Done()
		return "", ctx.Err()
	}
	if s.slow.Load() && !wait.Sleep(ctx, 2*time.Second) {
		return "", ctx.Err()
	}
	return s.Store.Put(ctx, cluster, kind, begun, data)
}

func (s *queueingStore) resume() {
	s.slow.Store(true)
	s.stalled.Store(false)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, land := range s.queued {
		land()
	}
}

func TestWritesThatLandLateDoNotProveABackupCurrent(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		m := c.members[0]
		require.NoError(t, m.stop())
		config := m.server.Load().config
		store := &queueingStore{Store: config.Store}
		config.Store = store
		m.startWith(config)
		time.Sleep(3 * time.Second)

		store.stalled.Store(true)
		time.Sleep(2*storeguard.ArchiveTimeout + 5*time.Second) // Two attempts have timed out, and a third waits.
		c.set(&wire.SetRepo{Name: "o/answered"})
		time.Sleep(10 * time.Second)
		time.AfterFunc(time.Second, store.resume)
		_, err := c.backUp(memstore.New())
		require.ErrorIs(t, err, recovery.ErrUnproved)

		time.Sleep(storeguard.ArchiveTimeout)
		result, err := c.backUp(memstore.New())
		require.NoError(t, err)
		require.EqualValues(t, 1, result.Repos)
	})
}

func TestARestoreTakesOnlyAnEmptyStoreOrItsOwnBeginning(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		older, newer, fresh := memstore.New(), memstore.New(), memstore.New()
		_, err := c.backUp(older)
		require.NoError(t, err)
		object := c.pushBundle("o/a")
		_, err = c.backUp(newer)
		require.NoError(t, err)

		kept := older.Names()
		_, err = restore(t, newer, older)
		require.ErrorContains(t, err, "it holds a cluster or a backup")
		require.Equal(t, kept, older.Names())

		_, err = restore(t, newer, failing(fresh, object))
		require.ErrorIs(t, err, syscall.EIO)
		_, err = c.backUp(fresh)
		require.ErrorContains(t, err, "give an empty folder")
		result, err := restore(t, newer, fresh)
		require.NoError(t, err)
		require.EqualValues(t, 1, result.Repos)
	})
}

func TestABackupNeverReplacesOneWithWritesThatItLacks(t *testing.T) {
	tier.Integration(t)
	const refusal = "It is left as it is"
	t.Run("after a restore", func(t *testing.T) {
		run(t, 1, func(t *testing.T, c *cluster) {
			older, newer, restored := memstore.New(), memstore.New(), memstore.New()
			_, err := c.backUp(older)
			require.NoError(t, err)
			c.create(nil, 1)
			_, err = c.backUp(newer)
			require.NoError(t, err)
			_, err = restore(t, older, restored)
			require.NoError(t, err)

			for range 2 {
				c.recoverFrom(restored)
				_, err = c.backUp(newer)
				require.ErrorContains(t, err, refusal)
			}
			require.EqualValues(t, 1, requireWhole(t, newer))
			_, err = c.backUp(older)
			require.NoError(t, err)
		})
	})
	t.Run("after a rollback of everything", func(t *testing.T) {
		run(t, 1, func(t *testing.T, c *cluster) {
			m, backup := c.members[0], memstore.New()
			oldLog, oldStore := c.copyOfLog(), c.copyOfStore()
			c.create(nil, 1)
			_, err := c.backUp(backup)
			require.NoError(t, err)
			require.NoError(t, m.stop())
			c.log, c.store, m.dir = oldLog, oldStore, t.TempDir()
			m.start()
			time.Sleep(time.Minute)
			_, err = c.backUp(backup)
			require.ErrorContains(t, err, refusal)
		})
	})
}

func TestARestoreThatABackupOvertakesKeepsItsStateOrFails(t *testing.T) {
	tier.Integration(t)
	for _, mayPin := range []bool{true, false} {
		run(t, 1, func(t *testing.T, c *cluster) {
			c.report()
			backup, first := memstore.New(), c.checkpointShard("")
			_, err := c.backUp(backup)
			require.NoError(t, err)
			var overtaken atomic.Bool
			var slow objstore.Store = hookedStore{backup, func(name string) error {
				if name != first || overtaken.Swap(true) {
					return nil
				}
				c.checkpointShard(c.checkpointShard(first))
				time.Sleep(4 * objectAge)
				_, err := c.backUp(backup)
				return err
			}}
			restored := memstore.New()
			if !mayPin {
				_, err := restore(t, readOnly{slow}, restored)
				require.ErrorContains(t, err, "a later backup has replaced the state")
			}
			result, err := restore(t, slow, restored)
			require.NoError(t, err)
			require.Empty(t, result.Damaged)
			require.Equal(t, mayPin, slices.Contains(restored.Names(), first))
			_, err = c.backUp(backup)
			require.NoError(t, err)
			require.NotContains(t, backup.Names(), first)
		})
	}
}

func TestAnObjectThatCannotBeReadIsReportedByABackupAndNeverGivenUpByARestore(t *testing.T) {
	eachKindOfObject(t, func(t *testing.T, c *cluster, object string) {
		backup := memstore.New()
		_, err := recovery.Backup(t.Context(), recovery.BackupConfig{From: failing(c.store, object), To: backup, Work: t.TempDir()})
		require.ErrorContains(t, recovery.ReportDamage(t.Context(), c.store, err), "The cluster has been told")

		_, err = c.backUp(backup)
		require.NoError(t, err)
		_, err = restore(t, failing(backup, object), memstore.New())
		require.ErrorIs(t, err, objstore.ErrUnread)

		require.NoError(t, backup.Delete(t.Context(), object))
		result, err := restore(t, backup, memstore.New())
		require.NoError(t, err)
		require.Len(t, result.Damaged, 1)
	})
}

// A first backup that outlasts --object-age finds all the bundles of its state collected.
func TestABackupJudgesAllBundlesThatItLacksInOnePass(t *testing.T) {
	tier.Integration(t)
	run(t, 1, func(t *testing.T, c *cluster) {
		const pushes = 600
		c.report()
		var bundles []string
		for i := range pushes {
			bundles = append(bundles, c.pushBundle(fmt.Sprint("o/r", i)))
		}
		require.NoError(t, c.members[0].stop())
		backUp := func() { _, _ = c.backUp(memstore.New()) }
		usual := testing.AllocsPerRun(1, backUp)
		for _, name := range bundles {
			require.NoError(t, c.store.Delete(t.Context(), name))
		}
		require.Less(t, testing.AllocsPerRun(1, backUp), 4*usual)
	})
}

func TestANoteThatCannotBeReadHoldsUpNoOther(t *testing.T) {
	store := memstore.New()
	for range 2 {
		require.NoError(t, archive.WriteSuspects(t.Context(), store, "example", archive.Suspects{Catalog: true}))
	}
	unread := store.Names()[:1]
	err := archive.TakeSuspects(t.Context(), failing(store, unread...), "example", func(archive.Suspects) error { return nil })
	require.ErrorIs(t, err, syscall.EIO)
	require.Equal(t, unread, store.Names())
}

// halfWritingStore fails the write of one name, and yet lists it from then on.
type halfWritingStore struct {
	*memstore.Store
	name string
}

func (s halfWritingStore) PutAs(ctx context.Context, name string, data []byte) error {
	if name != s.name {
		return s.Store.PutAs(ctx, name, data)
	}
	s.Plant(name, nil)
	return syscall.EIO
}

func TestANameThatAFailedWriteLeftInABackupIsNoCopy(t *testing.T) {
	eachKindOfObject(t, func(t *testing.T, c *cluster, object string) {
		backup := memstore.New()
		_, err := c.backUp(halfWritingStore{backup, object})
		require.ErrorIs(t, err, syscall.EIO)
		_, err = c.backUp(backup)
		require.NoError(t, err)
		copied, err := backup.Get(t.Context(), object, 0, -1)
		require.NoError(t, err)
		require.NotEmpty(t, copied)
	})
}

// checkingStore withholds one object unless it is read in ranges, as S3 does with one that fails its checksum.
type checkingStore struct {
	objstore.Store
	bad string
}

func (s checkingStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if name == s.bad && offset == 0 && length == -1 {
		return nil, frame.ErrDamaged
	}
	return s.Store.Get(ctx, name, offset, length)
}

func TestARestoreFromS3KeepsWhatIsGoodOfABadBundle(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		object, backup, restored := c.pushBundle("o/a"), memstore.New(), memstore.New()
		_, err := c.backUp(backup)
		require.NoError(t, err)
		spoilt, err := backup.Get(t.Context(), object, 0, -1)
		require.NoError(t, err)
		spoilt[len(spoilt)-1] ^= 1
		backup.Plant(object, spoilt)

		result, err := restore(t, checkingStore{backup, object}, restored)
		require.NoError(t, err)
		require.Equal(t, []string{object}, result.Damaged)
		kept, err := restored.Get(t.Context(), object, 0, -1)
		require.NoError(t, err)
		require.Equal(t, spoilt, kept)
	})
}

func TestABadSliceThatNoShardNeedsStopsNoBackupFromS3(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		builder := bundle.NewBuilder(sharding.Even(4))
		for _, id := range [][]byte{make([]byte, len(blob.ID{})), bytes.Repeat([]byte{0xff}, len(blob.ID{}))} { // The first shard's, and the last's.
			builder.AddOp(&wire.Op{Blob: id, Path: []byte("a")})
		}
		data, ref := builder.Encode()
		data[len(data)-1] ^= 1
		begin := c.begin(admin, 0)
		object, err := c.store.Put(t.Context(), begin.Cluster.Id, "bundle", begin.Head, data)
		require.NoError(t, err)
		c.submit(&wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{
			Name: "o/a", Commit: &wire.Commit{Id: "1"}, Bundles: []*wire.BundleRef{{Object: object, Salt: ref.Salt}}, Shards: wire.EncodeBitmap(roaring.BitmapOf(0)),
		}}})
		time.Sleep(3 * time.Second)

		backup := memstore.New()
		_, err = recovery.Backup(t.Context(), recovery.BackupConfig{From: checkingStore{c.store, object}, To: backup, Work: t.TempDir()})
		require.NoError(t, err)
		require.Contains(t, backup.Names(), object)
	})
}

// The older checkpoint is whole, but the next ones share the file, and then the backup has no other copy of its content.
func TestABackupFailsWhileOneOfAShardsCheckpointsHasABadFile(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		backup, shared := memstore.New(), c.storeFile("segment", "text")
		newest := c.checkpointShard(c.checkpointShard(""), shared)
		_, err := c.backUp(backup)
		require.NoError(t, err)
		c.store.Plant(shared.ID(), []byte("spoilt"))
		backup.Plant(shared.ID(), []byte("spoilt"))
		_, err = c.verify(backup)
		require.ErrorContains(t, recovery.ReportDamage(t.Context(), c.store, err), "The cluster has been told")

		newest = c.checkpointShard(newest, shared)
		time.Sleep(4 * objectAge)
		_, err = c.backUp(backup)
		require.ErrorContains(t, err, "the store lacks")
		requireWhole(t, backup)

		c.checkpointShard(c.checkpointShard(newest))
		time.Sleep(4 * objectAge)
		_, err = c.backUp(backup)
		require.NoError(t, err)
		require.Empty(t, markersIn(backup), "the note is gone")
	})
}

func TestABackupRemembersABadObjectThatItDoesWithout(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		time.Sleep(3 * checkpointEvery)
		require.NoError(t, c.members[0].stop())
		backup := memstore.New()
		_, err := c.backUpStopped(backup)
		require.NoError(t, err)
		// The backup has its own checkpoints of the catalog, and copies the cluster's only to share their files.
		names := slices.DeleteFunc(backup.Names(), func(name string) bool { return !slices.Contains(c.store.Names(), name) })
		object := names[0]
		backup.Plant(object, []byte("spoilt"))

		for _, verify := range []bool{true, false} {
			_, err = recovery.Backup(t.Context(), recovery.BackupConfig{From: failing(c.store, object), To: backup, Work: t.TempDir(), Verify: verify, StoppedLog: c.entries()})
			require.NoError(t, err)
			require.Len(t, markersIn(backup), 1, "one note")
		}
		result, err := c.backUpStopped(backup)
		require.NoError(t, err)
		require.EqualValues(t, 1, result.Replaced)
		require.Empty(t, markersIn(backup), "the note is gone")
	})
}

// Garage keeps equal bytes once, so its bad block is in every object that has them.
func TestNoOneBlockCostsABackupItsCatalog(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		backup := memstore.New()
		for repos := range 2 { // The second run uses the first's spare again.
			c.set(&wire.SetRepo{Name: fmt.Sprint("o/r", repos)})
			_, err := c.backUp(backup)
			require.NoError(t, err)
		}
		blocks := map[string][]string{}
		// The marks are small enough for Garage to keep with their names.
		for _, name := range slices.DeleteFunc(backup.Names(), objstore.InArchive) {
			data, err := backup.Get(t.Context(), name, 0, -1)
			require.NoError(t, err)
			blocks[string(data)] = append(blocks[string(data)], name)
		}
		require.NotEmpty(t, blocks)
		for _, names := range blocks {
			repos, _ := recoverable(t, failing(backup, names...))
			require.EqualValues(t, 2, repos)
		}
	})
}

// listsOnceElsewhere gives one of its listings of the archive from an empty bucket, as a wrong endpoint does.
type listsOnceElsewhere struct {
	objstore.Store
	listingsUntilThen *atomic.Int32
}

func (s listsOnceElsewhere) ListArchive(ctx context.Context, each func(string) error) error {
	if s.listingsUntilThen.Add(-1) == 0 {
		return nil
	}
	return s.Store.ListArchive(ctx, each)
}

func TestAnEmptyListingDoesNotPassForAnArchiveThatGrows(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.roles()
		time.Sleep(time.Minute)
		require.NoError(t, c.members[0].stop())
		for listing := range int32(4) {
			from := listsOnceElsewhere{c.store, &atomic.Int32{}}
			from.listingsUntilThen.Store(listing + 1)
			_, err := recovery.Backup(t.Context(), recovery.BackupConfig{From: from, To: memstore.New(), Work: t.TempDir()})
			require.Error(t, err, "with listing %d empty", listing+1)
		}
	})
}
