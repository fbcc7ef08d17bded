package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// losingCluster can lose pushes, and has one backup.
type losingCluster struct {
	*cluster
	backup *memstore.Store
	lost   atomic.Pointer[wire.LostPush]
	// part is the only object of shard 0's newest checkpoint, and its id.
	part string
}

// runLosing begins with the repositories o/a and o/b.
func runLosing(t *testing.T, test func(*testing.T, *losingCluster)) {
	run(t, 1, func(t *testing.T, inner *cluster) {
		c := &losingCluster{cluster: inner, backup: memstore.New()}
		c.reportAs(func(replica *wire.ReplicaReport) bool {
			if lost := c.lost.Load(); lost != nil {
				replica.Unreadable = []*wire.LostPush{lost}
			}
			return true
		})
		c.push("o/a", "1")
		c.push("o/b", "1")
		c.part = c.checkpointShard("")
		test(t, c)
	})
}

func (c *losingCluster) repo(name string) *wire.Repo {
	found, err := c.GetRepo(c.t.Context(), &wire.GetRepoRequest{Credentials: admin, Name: name})
	require.NoError(c.t, err)
	return found.Repo
}

// lose damages a repository, and goes on until the store has none of shard 0's objects from before.
func (c *losingCluster) lose(name string) {
	c.push(name, "lost")
	c.lost.Store(&wire.LostPush{Seq: c.members[0].server.Load().live.Load().state.Meta().LastPush, Repo: c.repo(name).Id})
	time.Sleep(2 * time.Second)
	c.lost.Store(nil)
	before := c.part
	c.part = c.checkpointShard(c.checkpointShard(before))
	time.Sleep(4 * objectAge)
	require.NotContains(c.t, c.store.Names(), before)
}

func (c *losingCluster) heal(name string) {
	repo := c.repo(name)
	result := c.submit(&wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{
		Name: name, Repo: repo.Id, PushNumber: repo.Acknowledged.Number, Commit: &wire.Commit{Id: "healed"}, Replaces: true,
	}}})
	_, err := c.AwaitPush(c.t.Context(), &wire.AwaitPushRequest{Repo: result.Repo, PushNumber: result.PushNumber})
	require.NoError(c.t, err)
}

// backUpKeeping makes a backup, and requires that its earlier states restore whole, with these counts of damaged repositories.
func (c *losingCluster) backUpKeeping(damaged ...uint64) []recovery.EarlierState {
	c.t.Helper()
	_, err := c.backUp(c.backup)
	require.NoError(c.t, err)
	requireWhole(c.t, c.backup)
	states, err := recovery.EarlierStates(c.t.Context(), c.backup, c.t.TempDir())
	require.NoError(c.t, err)
	require.Len(c.t, states, len(damaged))
	for i, state := range states {
		result, err := restore(c.t, recovery.AtEpoch(c.backup, state.Epoch), memstore.New())
		require.NoError(c.t, err)
		require.Empty(c.t, result.Damaged)
		require.Equal(c.t, damaged[i], result.DamagedRepos)
		require.Equal(c.t, state.AsOf, result.AsOf)
	}
	return states
}

func TestABackupKeepsAnEarlierStateWhileARepositoryThatIsWholeInItIsDamaged(t *testing.T) {
	tier.Integration(t)
	runLosing(t, func(t *testing.T, c *losingCluster) {
		c.backUpKeeping()
		lastGood := c.part
		c.lose("o/a")
		c.backUpKeeping(0)
		c.backUpKeeping(0)

		c.lose("o/b")
		c.backUpKeeping(0, 1)
		c.heal("o/b")
		c.backUpKeeping(0)

		// The newest state before this loss has o/a damaged still.
		c.heal("o/a")
		c.lose("o/a")
		c.backUpKeeping(0, 1)
		require.Contains(t, c.backup.Names(), lastGood)

		c.heal("o/a")
		c.backUpKeeping()
		require.NotContains(t, c.backup.Names(), lastGood)
	})
}

func TestARestoreOfAnEarlierStateFailsIfThatIsRemovedMeanwhile(t *testing.T) {
	runLosing(t, func(t *testing.T, c *losingCluster) {
		c.backUpKeeping()
		lastGood := c.part
		c.lose("o/a")
		earlier := c.backUpKeeping(0)[0]
		c.heal("o/a")
		slow := hookedStore{c.backup, func(name string) (err error) {
			if name == lastGood && slices.Contains(c.backup.Names(), name) {
				_, err = c.backUp(c.backup)
			}
			return err
		}}
		_, err := restore(t, recovery.AtEpoch(readOnly{slow}, earlier.Epoch), memstore.New())
		require.ErrorContains(t, err, "the backup has no state of epoch")
	})
}

// listHookedStore calls a hook before each listing of the archive.
type listHookedStore struct {
	objstore.Store
	before func()
}

func (s listHookedStore) ListArchive(ctx context.Context, each func(name string) error) error {
	s.before()
	return s.Store.ListArchive(ctx, each)
}

// storesMark is given what a hookedStore's hook is.
func storesMark(kind string) bool {
	return strings.Contains(kind, "_backup_") && !strings.HasPrefix(kind, objstore.Archive)
}

func TestABackupThatAnotherOvertakesLeavesTheStateFromBeforeALoss(t *testing.T) {
	tier.Integration(t)
	t.Run("before it has read the cluster's state", func(t *testing.T) {
		runLosing(t, func(t *testing.T, c *losingCluster) {
			c.backUpKeeping()
			listings := 0
			slow := listHookedStore{c.store, func() {
				listings++
				if listings == 2 { // It has listed the destination since the first.
					c.part = c.checkpointShard(c.part)
					c.backUpKeeping()
					c.lose("o/a")
				}
			}}
			_, err := recovery.Backup(t.Context(), recovery.BackupConfig{From: readOnly{slow}, To: c.backup, Work: t.TempDir()})
			require.NoError(t, err)
			c.backUpKeeping(0)
		})
	})
	t.Run("while it stores the catalog", func(t *testing.T) {
		runLosing(t, func(t *testing.T, c *losingCluster) {
			c.backUpKeeping()
			c.part = c.checkpointShard(c.part)
			var overtaken atomic.Bool
			_, err := backUpUnpinned(c.cluster, hookedStore{c.backup, func(kind string) error {
				if kind == checkpoint.Kind && !overtaken.Swap(true) {
					c.lose("o/a")
					c.backUpKeeping(0)
				}
				return nil
			}})
			require.NoError(t, err)
			c.backUpKeeping(0)
		})
	})
	t.Run("while it stores its mark", func(t *testing.T) {
		runLosing(t, func(t *testing.T, c *losingCluster) {
			c.backUpKeeping()
			var kept recovery.EarlierState
			_, err := backUpUnpinned(c.cluster, hookedStore{c.backup, func(kind string) error {
				if storesMark(kind) && kept.Epoch == 0 {
					c.lose("o/a")
					kept = c.backUpKeeping(0)[0]
				}
				return nil
			}})
			require.NoError(t, err)
			result, err := restore(t, recovery.AtEpoch(c.backup, kept.Epoch), memstore.New())
			require.NoError(t, err)
			require.Empty(t, result.Damaged)
		})
	})
}

func TestABackupEndsThoughOthersKeepOvertakingIt(t *testing.T) {
	runLosing(t, func(t *testing.T, c *losingCluster) {
		const most = 30
		overtakers := 0
		var overtaking sync.Mutex // Parts are stored side by side, and one overtaker at a time is enough.
		_, err := backUpUnpinned(c.cluster, hookedStore{c.backup, func(kind string) error {
			if kind != checkpoint.Kind || !overtaking.TryLock() {
				return nil
			}
			defer overtaking.Unlock()
			if overtakers < most {
				overtakers++
				c.set(&wire.SetRepo{Name: fmt.Sprint("o/later", overtakers)})
				c.backUpKeeping()
			}
			return nil
		}})
		require.ErrorIs(t, err, recovery.ErrOvertaken)
		require.Greater(t, overtakers, 1)
		require.Less(t, overtakers, most)
		requireWhole(t, c.backup)
	})
}

func TestABackupThatIsOvertakenAsItStoresItsMarkLeavesOnlyStatesThatRestore(t *testing.T) {
	runLosing(t, func(t *testing.T, c *losingCluster) {
		c.backUpKeeping()
		c.part = c.checkpointShard(c.part)
		var overtaken atomic.Bool
		said, err := backUpUnpinned(c.cluster, hookedStore{c.backup, func(kind string) error {
			if storesMark(kind) && !overtaken.Swap(true) {
				c.lose("o/a")
				c.backUpKeeping(0)
			}
			return nil
		}})
		require.NoError(t, err)
		require.EqualValues(t, 1, said.DamagedRepos, "it tells of a state that the destination has")
		states, err := recovery.EarlierStates(t.Context(), c.backup, t.TempDir())
		require.NoError(t, err)
		require.NotEmpty(t, states)
		for _, state := range states {
			result, err := restore(t, recovery.AtEpoch(c.backup, state.Epoch), memstore.New())
			require.NoError(t, err, "the state of epoch %d", state.Epoch)
			require.Empty(t, result.Damaged, "the state of epoch %d", state.Epoch)
		}
	})
}

func TestAnEarlierStateThatLacksAnObjectIsNotNamed(t *testing.T) {
	runLosing(t, func(t *testing.T, c *losingCluster) {
		c.backUpKeeping()
		lastGood := c.part
		c.part = c.checkpointShard(c.checkpointShard(lastGood))
		c.lose("o/a")
		c.backUpKeeping(0)
		require.NoError(t, c.backup.Delete(t.Context(), lastGood))
		c.backUpKeeping()
	})
}
