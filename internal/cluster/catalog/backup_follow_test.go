package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/storeguard"
	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// aRound outlasts the archive's delay and a follower's round.
const aRound = 8 * time.Second

// background is a follower or an assistant.
type background struct {
	// stop returns the error with which it has ended.
	stop  func() error
	ended atomic.Bool
	// wholeBackups counts those that a follower has made.
	wholeBackups atomic.Int32
}

func inBackground(c *cluster, work func(context.Context, *background) error) *background {
	ctx, cancel := context.WithCancel(c.t.Context())
	result, b := make(chan error, 1), &background{}
	b.stop = sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	go func() {
		result <- work(ctx, b)
		b.ended.Store(true)
	}()
	c.t.Cleanup(func() { _ = b.stop() })
	return b
}

func (c *cluster) follow(from, to objstore.Store) *background {
	config := recovery.BackupConfig{From: from, To: to, Work: c.t.TempDir()}
	b := inBackground(c, func(ctx context.Context, b *background) error {
		return recovery.Follow(ctx, config, func(*recovery.BackupResult) { b.wholeBackups.Add(1) })
	})
	time.Sleep(aRound)
	return b
}

func clusterStatus(c *cluster) *wire.ClusterStatus {
	status, err := c.Status(c.t.Context(), &wire.Empty{})
	require.NoError(c.t, err)
	return status
}

// switchedStore calls a hook before each read, write and listing of the archive, while it has one.
type switchedStore struct {
	objstore.Store
	hook atomic.Pointer[func(name string) error]
}

func newSwitchedStore(store objstore.Store) *switchedStore {
	s := &switchedStore{}
	s.Store = hookedStore{store, s.call}
	return s
}

func (s *switchedStore) call(name string) error {
	if hook := s.hook.Load(); hook != nil {
		return (*hook)(name)
	}
	return nil
}

func (s *switchedStore) set(hook func(name string) error) { s.hook.Store(&hook) }

func (s *switchedStore) ListArchive(ctx context.Context, each func(name string) error) error {
	if err := s.call("listing"); err != nil {
		return err
	}
	return s.Store.ListArchive(ctx, each)
}

// snapshottingStore keeps a copy of itself after each mark, and each delete of data, which is what a follower that died just then would leave.
type snapshottingStore struct {
	*memstore.Store
	mu     sync.Mutex
	copies []*memstore.Store
}

func (s *snapshottingStore) Put(ctx context.Context, cluster, kind string, begun uint64, data []byte) (string, error) {
	if storesMark(kind) {
		defer s.keep()
	}
	return s.Store.Put(ctx, cluster, kind, begun, data)
}

func (s *snapshottingStore) Delete(ctx context.Context, name string) error {
	if _, isMark := archive.Parse(name); isMark || !objstore.InArchive(name) {
		defer s.keep()
	}
	return s.Store.Delete(ctx, name)
}

func (s *snapshottingStore) keep() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copies = append(s.copies, s.Snapshot())
}

func TestAFollowedBackupIsWholeAfterEachOfItsMarksAndDeletes(t *testing.T) {
	tier.Integration(t)
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		first := c.checkpointShard("")
		backup := &snapshottingStore{Store: memstore.New()}
		follower := c.follow(c.store, backup)
		backup.mu.Lock()
		backup.copies = nil
		backup.mu.Unlock()
		const pushes = 4
		for i, part := 0, first; i < pushes; i++ {
			c.pushBundle(fmt.Sprint("o/r", i))
			part = c.checkpointShard(part)
			time.Sleep(3 * time.Second)
		}
		time.Sleep(aRound)
		require.NoError(t, follower.stop())
		require.NoError(t, c.members[0].stop())
		require.EqualValues(t, 1, follower.wholeBackups.Load())
		require.NotContains(t, backup.Names(), first, "it collects its own old objects")

		var repos uint64
		for _, left := range backup.copies {
			plan, err := recovery.Prepare(t.Context(), recovery.Config{Store: left, Work: t.TempDir()})
			require.NoError(t, err)
			plan.Close()
			require.Regexp(t, "^This is a backup", plan.Loss)
			require.NotContains(t, plan.Loss, "ISN'T WHOLE")
			require.GreaterOrEqual(t, plan.Repos, repos)
			repos = plan.Repos
		}
		require.EqualValues(t, pushes, repos)
	})
}

func TestTheStatusHasAFollowersLag(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		require.Zero(t, clusterStatus(c).FollowedUntil)
		backup := memstore.New()
		follower := c.follow(c.store, backup)
		lag := func() time.Duration { return time.Since(time.Unix(clusterStatus(c).FollowedUntil, 0)) }
		time.Sleep(aRound)
		require.Less(t, lag(), 15*time.Second)

		require.NoError(t, follower.stop())
		time.Sleep(time.Minute)
		elsewhere, err := c.backUp(memstore.New())
		require.NoError(t, err)
		require.NoError(t, archive.WriteReceipt(t.Context(), c.store, elsewhere.Cluster, elsewhere.AsOf))
		time.Sleep(aRound)
		require.Greater(t, lag(), time.Minute, "another backup hides no follower that has stopped")
		require.Equal(t, elsewhere.AsOf.Unix(), clusterStatus(c).LastBackup)

		c.storeFull.Store(true) // The cluster can't show that its store is current.
		_, err = c.backUp(backup)
		require.ErrorIs(t, err, recovery.ErrUnproved)
		c.storeFull.Store(false)
		time.Sleep(aRound)
		require.Zero(t, clusterStatus(c).FollowedUntil, "even a run that fails has replaced the follower's state")
		requireWhole(t, backup)
	})
}

func TestAFollowerCopiesAgainWhatItsDestinationLoses(t *testing.T) {
	tier.Integration(t)
	for name, isLost := range map[string]func(name string, before []string) bool{
		"everything":      func(string, []string) bool { return true },
		"all but marks":   func(name string, _ []string) bool { return !objstore.InArchive(name) },
		"only marks":      func(name string, _ []string) bool { return objstore.InArchive(name) },
		"its last writes": func(name string, before []string) bool { return !slices.Contains(before, name) },
		"the bundles":     func(name string, _ []string) bool { return strings.Contains(name, ".bundle.") },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				c.report()
				backup := memstore.New()
				follower := c.follow(c.store, backup)
				before := backup.Names()
				c.pushBundle("o/a")
				time.Sleep(aRound)
				for _, name := range backup.Names() {
					if isLost(name, before) {
						require.NoError(t, backup.Delete(t.Context(), name))
					}
				}
				c.pushBundle("o/b")
				time.Sleep(4 * aRound)
				require.False(t, follower.ended.Load())
				require.EqualValues(t, 2, requireWhole(t, backup.Snapshot()))
			})
		})
	}
}

func TestAFollowerOutlastsARecoveryThatDecidesTwice(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		backup := memstore.New()
		follower := c.follow(c.store, backup)
		disk := c.stopWithUnarchived("o/a")
		c.requireDecides(giveUp(c.among("a"), "b", "c"))
		time.Sleep(time.Minute)
		_, err := c.backUp(memstore.New())
		require.ErrorIs(t, err, recovery.ErrUnstarted)
		c.gather(c.among("b", disk))
		c.requireDecides(giveUp(c.among("a"), "c"))
		c.log, c.members[0].dir = memlog.New(), t.TempDir()
		c.members[0].start()
		time.Sleep(3 * aRound)
		require.False(t, follower.ended.Load())
		require.EqualValues(t, 1, requireWhole(t, backup.Snapshot()))
	})
}

func TestAFollowerStopsAClusterWhoseEveryDiskWasPutBack(t *testing.T) {
	for name, followerWaits := range map[string]time.Duration{"before the start": aRound, "after the start": 0} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				m := c.members[0]
				require.NoError(t, m.stop())
				oldStore, oldDisk, oldLog := c.store.Snapshot(), copyOfFolder(t, m.dir), memlog.New()
				entries, err := c.log.Read(t.Context(), 1)
				require.NoError(t, err)
				var at log.Position
				for _, entry := range entries {
					_, err := oldLog.Append(t.Context(), at, entry.Payload, nil)
					require.NoError(t, err)
					at = entry.Position
				}
				m.start()
				c.follow(c.store, memstore.New())
				c.set(&wire.SetRepo{Name: "o/lost"})
				time.Sleep(aRound)
				require.NoError(t, m.stop())

				for _, name := range c.store.Names() {
					require.NoError(t, c.store.Delete(t.Context(), name))
				}
				for _, name := range oldStore.Names() {
					c.store.Plant(name, readAll(t, oldStore, name))
				}
				c.log, m.dir = oldLog, oldDisk
				time.Sleep(followerWaits)
				m.start()
				time.Sleep(receiptsEvery + aRound)
				require.ErrorIs(t, m.stop(), storeguard.ErrBehindBackup)

				c.recoverBeside(m.dir)
				m.runFor(3 * time.Second)
				c.set(&wire.SetRepo{Name: "o/later"})
			})
		})
	}
}

func TestAFollowersPinLeavesAnEmptiedStoreFreeForARestore(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		backup := memstore.New()
		c.follow(c.store, backup)
		require.NoError(t, c.members[0].stop())
		time.Sleep(aRound)
		for _, name := range c.store.Names() {
			require.NoError(t, c.store.Delete(t.Context(), name))
		}
		time.Sleep(2 * aRound)
		require.NotEmpty(t, c.objectsWith("_pin_"))
		_, err := restore(t, backup, c.store)
		require.NoError(t, err)
	})
}

func TestTheStateBeforeALossIsNamedThoughAnIncrementContinuesIt(t *testing.T) {
	tier.Integration(t)
	runLosing(t, func(t *testing.T, c *losingCluster) {
		to := newSwitchedStore(c.backup)
		c.follow(readOnly{c.store}, to)
		to.set(func(name string) error {
			if name == checkpoint.Kind { // Only a base stores a new checkpoint.
				return syscall.EIO
			}
			return nil
		})
		c.lose("o/a")
		backup := c.backup.Snapshot()
		newest, err := restore(t, backup, memstore.New())
		require.NoError(t, err)
		states, err := recovery.EarlierStates(t.Context(), backup, t.TempDir(), newest.Losses...)
		require.NoError(t, err)
		require.Len(t, states, 1)
		earlier, err := restore(t, recovery.AtEpoch(backup, states[0].Epoch), memstore.New())
		require.NoError(t, err)
		require.Zero(t, earlier.DamagedRepos)
	})
}

func TestAFollowerOutlastsOutagesAndTheCollector(t *testing.T) {
	tier.Integration(t)
	for _, down := range []string{"source", "destination"} {
		t.Run(down, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				c.report()
				backup := memstore.New()
				stores := map[string]*switchedStore{"source": newSwitchedStore(c.store), "destination": newSwitchedStore(backup)}
				follower := c.follow(stores["source"], stores["destination"])
				stores[down].set(func(string) error { return syscall.ECONNREFUSED })
				part := ""
				for i := range 4 {
					c.pushBundle(fmt.Sprint("o/r", i))
					part = c.checkpointShard(part)
					time.Sleep(2 * objectAge)
				}
				require.Zero(t, requireWhole(t, backup.Snapshot()))
				stores[down].hook.Store(nil)
				time.Sleep(aRound)
				require.EqualValues(t, 4, requireWhole(t, backup.Snapshot()))
				require.EqualValues(t, 1, follower.wholeBackups.Load())
			})
		})
	}
}

func TestAFollowerMarksNoStateThatLacksAnObject(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		backup := memstore.New()
		c.follow(c.store, backup)
		object := c.pushBundle("o/a")
		good := readAll(t, c.store, object)
		c.store.Plant(object, []byte("spoilt"))
		time.Sleep(2 * aRound)
		require.Zero(t, requireWhole(t, backup.Snapshot()))
		c.store.Plant(object, good)
		time.Sleep(aRound)
		require.EqualValues(t, 1, requireWhole(t, backup.Snapshot()))
	})
}

func TestAFollowerGuardsAWriteThatGotNoAnswer(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		backup := memstore.New()
		to := newSwitchedStore(backup)
		c.follow(c.store, to)
		var failed atomic.Bool
		to.set(func(name string) error {
			if strings.Contains(name, ".bundle.") && !failed.Swap(true) {
				return syscall.EIO
			}
			return nil
		})
		object := c.pushBundle("o/a")
		time.Sleep(4 * objectAge)
		left := backup.Snapshot()
		require.NoError(t, left.Delete(t.Context(), object)) // The write has landed, and was cut off.
		require.EqualValues(t, 1, requireWhole(t, left))

		c.recoverFrom(left)
		require.Equal(t, readAll(t, backup, object), readAll(t, left, object), "a cluster reads no stand-in, so the recovery puts it back")
	})
}

func TestAFollowerKeepsTheLastStateBeforeALoss(t *testing.T) {
	tier.Integration(t)
	runLosing(t, func(t *testing.T, c *losingCluster) {
		c.follow(readOnly{c.store}, c.backup)
		lastGood := c.part
		c.lose("o/a")
		backup := c.backup.Snapshot()
		states, err := recovery.EarlierStates(t.Context(), backup, t.TempDir())
		require.NoError(t, err)
		require.Len(t, states, 1)
		result, err := restore(t, recovery.AtEpoch(backup, states[0].Epoch), memstore.New())
		require.NoError(t, err)
		require.Empty(t, result.Damaged)
		require.Zero(t, result.DamagedRepos)
		require.Equal(t, states[0].AsOf, result.AsOf)

		c.heal("o/a")
		time.Sleep(2 * aRound)
		require.NotContains(t, c.backup.Names(), lastGood)
	})
}

func TestAFollowedBackupIsRestoredButNotWrittenByOthers(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		part, backup := c.checkpointShard(""), memstore.New()
		follower := c.follow(c.store, backup)
		_, err := c.backUp(backup)
		require.ErrorIs(t, err, recovery.ErrFollowed)
		require.ErrorIs(t, c.follow(c.store, backup).stop(), recovery.ErrFollowed)
		_, err = recovery.Prepare(t.Context(), recovery.Config{Store: backup, Work: t.TempDir()})
		require.ErrorIs(t, err, recovery.ErrFollowed)

		var once sync.Once
		slow := hookedStore{backup, func(name string) error {
			if name == part {
				once.Do(func() {
					c.checkpointShard(c.checkpointShard(part))
					time.Sleep(4 * objectAge)
				})
			}
			return nil
		}}
		result, err := restore(t, slow, memstore.New())
		require.NoError(t, err)
		require.Empty(t, result.Damaged)
		require.False(t, follower.ended.Load())
	})
}

// The old cluster lives on. Its follower is frozen at some write while the backup becomes a new cluster's store, and then wakes.
func TestAFollowerThatWakesAfterARecoveryHarmsNothing(t *testing.T) {
	tier.Integration(t)
	for _, frozenAt := range []string{"listing", "_backup_", "part1"} {
		t.Run(frozenAt, func(t *testing.T) {
			run(t, 1, func(t *testing.T, old *cluster) {
				old.report()
				bundle, part, backup := old.pushBundle("o/before"), old.checkpointShard(""), memstore.New()
				to := newSwitchedStore(backup)
				follower := old.follow(old.store, to)
				thaw := make(chan struct{})
				var frozen atomic.Bool
				to.set(func(name string) error {
					if frozen.Load() || strings.Contains(name, frozenAt) {
						frozen.Store(true)
						<-thaw
					}
					return nil
				})
				time.Sleep(2 * aRound)
				require.True(t, frozen.Load())
				old.pushBundle("o/after")
				old.checkpointShard(old.checkpointShard(part))

				plan, err := recovery.Prepare(t.Context(), recovery.Config{Store: backup, Work: t.TempDir()})
				require.NoError(t, err)
				defer plan.Close()
				require.NoError(t, plan.Commit(t.Context()))
				time.Sleep(4 * objectAge)
				close(thaw)
				time.Sleep(2 * aRound)
				require.True(t, follower.ended.Load())
				require.Regexp(t, "a cluster's own store|a cluster's store", follower.stop())
				require.Subset(t, backup.Names(), []string{bundle, part})

				old.recoverFromSeed(backup)
				result, err := old.backUp(memstore.New())
				require.NoError(t, err)
				require.EqualValues(t, 1, result.Repos)
			})
		})
	}
}

func TestAFollowerGoesOnAfterItsClusterIsRecovered(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		backup := memstore.New()
		follower := c.follow(c.store, backup)
		c.recoverFrom(c.store)
		time.Sleep(aRound)
		c.create(nil, 1)
		time.Sleep(2 * aRound)
		require.EqualValues(t, 2, follower.wholeBackups.Load())
		require.EqualValues(t, 1, requireWhole(t, backup.Snapshot()))
	})
}

func TestAFollowerThatIsTooFarAheadOfItsDestinationStoresABase(t *testing.T) {
	tier.Integration(t)
	run(t, 1, func(t *testing.T, c *cluster) {
		backup := memstore.New()
		to := newSwitchedStore(backup)
		follower := c.follow(c.store, to)
		to.set(func(string) error { return syscall.ECONNREFUSED })
		// These are 100 MiB of the log, and change no row.
		padding := []string{strings.Repeat("x", 1<<19)}
		for range 200 {
			c.submit(&wire.Command{Kind: &wire.Command_ForgetGarbage{ForgetGarbage: &wire.ForgetGarbage{Objects: padding}}})
		}
		c.create(nil, 1)
		time.Sleep(4 * aRound)
		to.hook.Store(nil)
		time.Sleep(aRound)
		require.EqualValues(t, 1, requireWhole(t, backup.Snapshot()))
		c.create(make([]time.Time, 1), 1)
		time.Sleep(aRound)
		require.EqualValues(t, 2, requireWhole(t, backup.Snapshot()))
		require.EqualValues(t, 1, follower.wholeBackups.Load())
	})
}

// checkpointOfFiles gives shard 0 a checkpoint of many objects.
func checkpointOfFiles(c *cluster, n int) (parts []string) {
	begin := c.begin(admin, 0)
	files := make([]*wire.CheckpointFile, n)
	for i := range files {
		files[i] = c.storeFileAt(begin, fmt.Sprint("file", i), fmt.Sprint("text", i))
		parts = append(parts, files[i].ID())
	}
	c.checkpointShard("", files...)
	return parts
}

// copyCounter is a destination as one machine reaches it. Each copy takes a second.
type copyCounter struct {
	objstore.Store
	copies atomic.Int32
	// failsAfter is the number of copies after which the machine is cut off, or 0.
	failsAfter int32
}

func (s *copyCounter) isCutOff() bool { return s.failsAfter != 0 && s.copies.Load() > s.failsAfter }

func (s *copyCounter) PutAs(ctx context.Context, name string, data []byte) error {
	s.copies.Add(1)
	time.Sleep(time.Second)
	if s.isCutOff() {
		return syscall.ECONNRESET
	}
	return s.Store.PutAs(ctx, name, data)
}

func (s *copyCounter) Put(ctx context.Context, cluster, kind string, begun uint64, data []byte) (string, error) {
	if s.isCutOff() {
		return "", syscall.ECONNRESET
	}
	return s.Store.Put(ctx, cluster, kind, begun, data)
}

func (c *cluster) assist(from, to objstore.Store) *background {
	return inBackground(c, func(ctx context.Context, _ *background) error {
		return recovery.Assist(ctx, recovery.BackupConfig{From: from, To: to})
	})
}

func TestEightMachinesShareABackup(t *testing.T) {
	tier.Integration(t)
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		const machines, files = 8, 8 * 2 * 256
		parts, backup := checkpointOfFiles(c, files), memstore.New()
		require.NoError(t, c.members[0].stop())
		counters := make([]copyCounter, machines)
		for i := range counters {
			counters[i].Store = backup
			if i > 0 {
				c.assist(c.store, &counters[i])
			}
		}
		// The assistants come as soon as the destination is claimed, and the copying of this stopped cluster would begin at once.
		slow := hookedStore{c.store, func(kind string) error {
			if strings.Contains(kind, "_pin_") {
				time.Sleep(time.Second)
			}
			return nil
		}}
		result, err := recovery.Backup(t.Context(), recovery.BackupConfig{From: slow, To: &counters[0], Work: t.TempDir(), StoppedLog: c.entries()})
		require.NoError(t, err)
		require.Equal(t, machines-1, result.Assistants)
		var copies int64
		for i := range counters {
			require.InDelta(t, files/machines, counters[i].copies.Load(), 256, "machine %d", i)
			copies += int64(counters[i].copies.Load())
		}
		require.Equal(t, result.Copied, copies, "nothing is copied twice")
		require.Empty(t, slices.DeleteFunc(parts, func(name string) bool { return archive.Find(t.Context(), backup, name) == nil }))
		require.Empty(t, slices.Concat(namesWith(backup, "_job_"), namesWith(backup, "_result_"), namesWith(backup, "_writing")))
	})
}

func TestABackupDoesWhatItsAssistantsFailTo(t *testing.T) {
	tier.Integration(t)
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		parts, backup := checkpointOfFiles(c, 6*256), memstore.New()
		cutOff := &copyCounter{Store: backup, failsAfter: 40}
		c.assist(c.store, cutOff)
		spoilt := c.copyOfStore()
		for _, name := range parts {
			spoilt.Plant(name, []byte(strings.ToUpper(string(readAll(t, spoilt, name)))))
		}
		// Its batch may have other objects too, which are sound.
		var spoiltReads, spoiltWrites atomic.Int32
		counting := func(store objstore.Store, count *atomic.Int32) objstore.Store {
			return hookedStore{store, func(name string) error {
				if slices.Contains(parts, name) {
					count.Add(1)
				}
				return nil
			}}
		}
		c.assist(counting(spoilt, &spoiltReads), counting(backup, &spoiltWrites))
		_, err := c.backUp(&copyCounter{Store: backup})
		require.NoError(t, err)
		require.True(t, cutOff.isCutOff())
		require.Positive(t, spoiltReads.Load())
		require.Zero(t, spoiltWrites.Load())
		require.NotEmpty(t, namesWith(backup, ".for-"), "the writes of the one that went silent may yet land")
		requireWhole(t, backup)
	})
}

func TestAnAssistantLeavesAStoreThatIsNoBackup(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.create(nil, 5)
		backup := memstore.New()
		onOwn, onBackup := c.assist(c.store, c.store), c.assist(c.store, backup)
		_, err := c.backUp(backup)
		require.NoError(t, err)
		require.ErrorContains(t, onOwn.stop(), "a cluster's own store")
		require.False(t, onBackup.ended.Load())
		c.recoverFrom(backup)
		time.Sleep(aRound)
		require.ErrorContains(t, onBackup.stop(), "a cluster's own store")
		require.Empty(t, namesWith(backup, "_assistant_"))
	})
}
