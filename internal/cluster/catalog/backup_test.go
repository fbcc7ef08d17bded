package catalog

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// storeFile uploads a file for a checkpoint, as one object.
func (c *cluster) storeFile(name, text string) *wire.CheckpointFile {
	return c.storeFileAt(c.begin(admin, 0), name, text)
}

func (c *cluster) storeFileAt(begin *wire.BeginResponse, name, text string) *wire.CheckpointFile {
	part, err := c.store.Put(c.t.Context(), begin.Cluster.Id, checkpoint.Kind, begin.Head, []byte(text))
	require.NoError(c.t, err)
	sum := sha256.Sum256([]byte(text))
	return &wire.CheckpointFile{Name: name, Size: uint64(len(text)), Checksum: sum[:], Parts: []string{part}}
}

// checkpointShard commits a checkpoint of shard 0 that is one new object and any kept files, and returns that object's name.
func (c *cluster) checkpointShard(parent string, kept ...*wire.CheckpointFile) string {
	begin, file := c.begin(admin, 0), c.storeFile("file", "after "+parent)
	name := file.ID()
	files := append([]*wire.CheckpointFile{file}, kept...)
	commit := &wire.CommitCheckpoint{Shard: new(uint32(0)), Checkpoint: &wire.Checkpoint{Id: name, Parent: parent, Epoch: begin.Head, Files: files}}
	c.submit(&wire.Command{Kind: &wire.Command_CommitCheckpoint{CommitCheckpoint: commit}})
	return name
}

// hookedStore calls a hook before each read and each write. An error of the hook's fails the call.
type hookedStore struct {
	objstore.Store
	before func(name string) error
}

func (s hookedStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := s.before(name); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, name, offset, length)
}

func (s hookedStore) Put(ctx context.Context, cluster, kind string, begun uint64, data []byte) (string, error) {
	if err := s.before(kind); err != nil {
		return "", err
	}
	return s.Store.Put(ctx, cluster, kind, begun, data)
}

func (s hookedStore) PutAs(ctx context.Context, name string, data []byte) error {
	if err := s.before(name); err != nil {
		return err
	}
	return s.Store.PutAs(ctx, name, data)
}

// readOnly is a store whose keys can't write.
type readOnly struct{ objstore.Store }

func (readOnly) Put(context.Context, string, string, uint64, []byte) (string, error) {
	return "", syscall.EACCES
}

// outlastingCollection returns the cluster's store. When its only checkpoint of shard 0 is first read, that is replaced, and the collector gets time to take it.
func outlastingCollection(c *cluster) (_ objstore.Store, part string) {
	part = c.checkpointShard("")
	var once sync.Once
	return hookedStore{c.store, func(name string) error {
		if name == part {
			once.Do(func() {
				c.checkpointShard(c.checkpointShard(part))
				time.Sleep(8 * objectAge)
			})
		}
		return nil
	}}, part
}

func TestABackupPinsItsStateUntilItEnds(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		slow, part := outlastingCollection(c)
		backup := memstore.New()
		_, err := recovery.Backup(t.Context(), recovery.BackupConfig{From: slow, To: backup, Work: t.TempDir()})
		require.NoError(t, err)
		require.Contains(t, backup.Names(), part)
		requireWhole(t, backup)
		time.Sleep(2 * objectAge)
		require.NotContains(t, c.store.Names(), part)
	})
}

func TestABackupThatCanTakeNoPinEndsAndSaysSo(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		slow, _ := outlastingCollection(c)
		config := recovery.BackupConfig{From: readOnly{slow}, To: memstore.New(), Work: t.TempDir()}
		_, err := recovery.Backup(t.Context(), config)
		require.ErrorContains(t, err, "The state couldn't be pinned")
		_, err = recovery.Backup(t.Context(), config)
		require.NoError(t, err)
		requireWhole(t, config.To)
	})
}

func TestAPinKeepsOnlyWhatItsStateNeedsAndNotForEver(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		before := c.checkpointShard("")
		pinned := c.checkpointShard(before)
		last := c.checkpointShard(pinned)
		time.Sleep(objectAge - time.Second) // The first has been released, and is too young to be collected.
		require.Contains(t, c.store.Names(), before)
		epoch := c.head()
		pin, err := archive.NewPin(t.Context(), c.store, c.begin(admin, 0).Cluster.Id, epoch)
		require.NoError(t, err)
		defer pin.Release()
		c.checkpointShard(c.checkpointShard(last))
		time.Sleep(4 * objectAge)
		require.NotContains(t, c.store.Names(), before)
		require.Subset(t, c.store.Names(), []string{pinned, last})
		listing, err := archive.List(t.Context(), c.store)
		require.NoError(t, err)
		require.Less(t, listing[0].After, epoch, "the log since is kept too")

		pin.Advance(epoch, time.Now().Add(-archive.PinLimit))
		time.Sleep(4 * objectAge)
		require.NotContains(t, c.store.Names(), pinned)
	})
}

// A busy shard takes checkpoints faster than a large backup makes its passes, and each lists the files that haven't changed.
func TestABackupGivesUpOnALostFileThatEveryNewCheckpointKeeps(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		lost := c.storeFile("segment", "old text")
		newest, passes := c.checkpointShard("", lost), 0
		busy := hookedStore{c.store, func(name string) error {
			if name != lost.ID() {
				return nil
			}
			passes++
			if passes > 2 {
				return errors.New("the backup goes on and on")
			}
			newest = c.checkpointShard(newest, lost)
			return objstore.ErrNotFound
		}}
		_, err := recovery.Backup(t.Context(), recovery.BackupConfig{From: busy, To: memstore.New(), Work: t.TempDir()})
		require.ErrorContains(t, err, "the store lacks")
		require.ErrorContains(t, recovery.ReportDamage(t.Context(), c.store, err), "The cluster has been told")
	})
}

// requireWhole shows that a backup has all that it needs, by copying it, and returns its number of repositories.
func requireWhole(t *testing.T, backup objstore.Store) uint64 {
	t.Helper()
	result, err := recovery.Backup(t.Context(), recovery.BackupConfig{From: backup, To: memstore.New(), Work: t.TempDir()})
	require.ErrorIs(t, err, recovery.ErrUnproved, "it is whole, and no cluster shows it to be current")
	return result.Repos
}

func TestABackupThatIsCutShortAnywhereLeavesAWholeOne(t *testing.T) {
	tier.Integration(t)
	run(t, 1, func(t *testing.T, c *cluster) {
		stopReports := c.report()
		backup := memstore.New()
		parent := c.checkpointShard("")
		_, err := recovery.Backup(t.Context(), recovery.BackupConfig{From: c.store, To: backup, Work: t.TempDir()})
		require.NoError(t, err)
		for allowed := 0; ; allowed++ {
			parent = c.checkpointShard(parent)
			c.set(&wire.SetRepo{Name: fmt.Sprint("o/r", allowed)})
			var mu sync.Mutex
			left := allowed
			failing := hookedStore{backup, func(string) error {
				mu.Lock()
				defer mu.Unlock()
				left--
				if left < 0 {
					return context.Canceled
				}
				return nil
			}}
			notes := func() int { return strings.Count(strings.Join(backup.Names(), " "), "_writing.") }
			notesBefore := notes()
			_, err := recovery.Backup(t.Context(), recovery.BackupConfig{From: c.store, To: failing, Work: t.TempDir()})
			repos := requireWhole(t, backup)
			if err == nil {
				require.Equal(t, uint64(allowed+1), repos)
				require.Greater(t, allowed, 5)
				require.Equal(t, notesBefore, notes(), "a run that succeeds leaves none")
				break
			}
			require.ErrorIs(t, err, context.Canceled)
		}
		// The notes of writes that failed are kept for a week.
		stopReports()
		require.NoError(t, c.members[0].stop())
		time.Sleep(7 * 24 * time.Hour)
		_, err = recovery.Backup(t.Context(), recovery.BackupConfig{From: c.store, To: backup, Work: t.TempDir()})
		require.ErrorIs(t, err, recovery.ErrUnproved)
		marks := strings.Count(strings.Join(backup.Names(), " "), objstore.Archive+".")
		require.Equal(t, 2, marks, "only the last run's are left")
	})
}

// backUpUnpinned is for a run that is stalled while the cluster loses and collects objects.
// smallStore refuses to copy data while it holds so many bundles.
type smallStore struct {
	*memstore.Store
	bundles int
}

func (s smallStore) PutAs(ctx context.Context, name string, data []byte) error {
	if len(slices.DeleteFunc(s.Names(), func(name string) bool { return !strings.Contains(name, ".bundle.") })) >= s.bundles {
		return syscall.ENOSPC
	}
	return s.Store.PutAs(ctx, name, data)
}

func TestABackupFreesADestinationThatFailedRunsHaveFilled(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		backup := smallStore{memstore.New(), 2}
		_, err := c.backUp(backup)
		require.NoError(t, err)
		const repos = 40 // More than are copied at once.
		for i := range repos {
			c.pushBundle(fmt.Sprint("o/r", i))
		}
		_, err = c.backUp(backup)
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.Zero(t, requireWhole(t, backup.Store))

		c.checkpointShard(c.checkpointShard(""))
		time.Sleep(6 * objectAge)
		_, err = c.backUp(backup)
		require.NoError(t, err)
		require.EqualValues(t, repos, requireWhole(t, backup.Store))
	})
}

func backUpUnpinned(c *cluster, to objstore.Store) (*recovery.BackupResult, error) {
	return recovery.Backup(c.t.Context(), recovery.BackupConfig{From: readOnly{c.store}, To: to, Work: c.t.TempDir()})
}
