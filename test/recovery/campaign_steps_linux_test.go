//go:build stress

package recovery_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/test/harness"
)

// recovering holds the load's writes while it runs steps that end in a recovery, and then starts the cluster.
func (c *campaign) recovering(steps func()) {
	resume := c.load.HoldWrites()
	defer resume()
	end := c.load.BeginRecovery()
	steps()
	c.StartAll()
	c.Await("new tokens", end)
	requireNeverSees(c.T, c.admin, "lost_secret", c.mayLoseData)
}

// stopLog kills etcd and the catalogs. Of the others, most are left running.
func (c *campaign) stopLog() {
	for _, m := range c.Members(harness.Catalog, harness.Etcd) {
		if m.Running() {
			m.Kill()
		}
	}
	for _, m := range c.Members(harness.Shard, harness.Gateway) {
		if c.random.OneIn(4) && m.Running() {
			c.note("  killing %s too", m.Name)
			m.Kill()
		}
	}
}

func (c *campaign) emptyDisks(members ...*harness.Member) {
	for _, m := range members {
		require.NoError(c, os.RemoveAll(m.Dir))
	}
}

// putBack replaces a stopped member's disk with one of its old copies, if it has any.
func (c *campaign) putBack(m *harness.Member) {
	if len(c.copies[m]) > 0 {
		i := c.random.IntN(len(c.copies[m]))
		c.note("  %s gets its copy %d of %d", m.Name, i+1, len(c.copies[m]))
		harness.ReplaceDir(c, m.Dir, c.copies[m][i])
	}
}

func (c *campaign) recover(args ...string) {
	c.emptyDisks(c.Members(harness.Etcd)...)
	succeed(c.T, slices.Concat([]string{"recover", "--data", c.TempDir(), "--store", c.store}, args)...)
}

// catalogDisks returns the flags that name every catalog's disk.
func (c *campaign) catalogDisks() (args []string) {
	for _, m := range c.Members(harness.Catalog) {
		if len(glob(c.T, m.Dir, "db")) > 0 {
			args = append(args, "--catalog-disk", m.Dir)
		}
	}
	return args
}

func (c *campaign) recoverAfterAStop() {
	c.note("a clean stop, and the loss of etcd")
	c.recovering(func() {
		leader := c.Leader(harness.Catalog)
		for _, m := range c.Members(harness.Catalog) {
			if m != leader {
				m.Stop()
			}
		}
		leader.Stop()
		c.stopLog()
		c.emptyDisks(c.some(harness.Catalog)...)
		c.damage(c.store)
		c.recover("--accept-loss")
	})
}

func (c *campaign) recoverAfterACrash() {
	c.note("a crash, and a recovery from the catalogs' disks")
	c.recovering(func() {
		// The last pushes may be anywhere between their answer and their publication.
		time.Sleep(time.Duration(c.random.IntN(150)) * time.Millisecond)
		c.stopLog()
		c.recover(append(c.catalogDisks(), "--accept-loss")...)
	})
}

func (c *campaign) recoverFromTheStore() {
	c.note("a crash, and a recovery from the store alone, which the archive's last object reaches only afterwards")
	c.recovering(func() {
		archived(c.T, c.store)
		archived(c.T, c.store) // Now two objects have each write.
		archived(c.T, c.store) // And still do without the last.
		c.stopLog()
		late := c.TempDir()
		move(c.T, []string{newestArchived(glob(c.T, c.store, "_log", "*")).Name}, late)
		c.damage(c.store)
		c.recover("--accept-loss")
		move(c.T, glob(c.T, late, "*"), filepath.Join(c.store, "_log"))
		// The catalogs' disks are found again only now, and are ahead of what was recovered.
		c.emptyDisks(c.some(harness.Catalog)...)
	})
}

func (c *campaign) restoreABackup() {
	c.note("a backup, a history that goes on, and a restore")
	succeed(c.T, "backup", "--store", c.store, "--to", c.backup)
	c.recovering(func() {
		c.backUpAllWrites()
		for range c.random.IntN(3) {
			c.note("  a recovery that the backup lacks")
			c.stopLog()
			c.recover("--accept-loss")
			c.StartAll()
			c.pushSecret()
		}
		c.pushSecret()
		c.copyDisks()
		c.stopLog()
		require.NoError(c, os.RemoveAll(c.store))
		c.damage(c.backup)
		c.recover(append(c.catalogDisks(), "--from", c.backup, "--accept-loss")...)
		c.emptyDisks(c.some(harness.Catalog)...)
	})
	// It may be damaged, and the restored cluster's epochs may be lower than those of a later one's backup.
	require.NoError(c, os.RemoveAll(c.backup))
}

// backUpAllWrites believes the first backup that succeeds. The catalogs may be stalled during the first try.
func (c *campaign) backUpAllWrites() {
	run := []string{"backup", "--store", c.store, "--to", c.backup}
	if c.random.OneIn(2) {
		succeed(c.T, run...)
		return
	}
	c.note("  the catalogs stall during the backup")
	for _, m := range c.Members(harness.Catalog) {
		m.Pause()
	}
	output := harness.Run(c, "", run...)
	for _, m := range c.Members(harness.Catalog) {
		m.Resume()
	}
	if output.ExitCode != 0 {
		require.Contains(c, output.Stderr, "may lack writes")
		succeed(c.T, run...)
	}
}

// pushSecret takes a repository's id that the restored cluster will give to another.
func (c *campaign) pushSecret() {
	c.secrets++
	repo := fmt.Sprint("lost/r", c.secrets)
	c.Await("a public repository", func(ctx context.Context) error { return c.admin.PutRepo(ctx, repo, contract.Settings{Public: true}) })
	push(c.T, c.admin, repo, "lost_secret")
}

func (c *campaign) putBackAnOldLog() {
	c.note("an old copy of etcd, while the store is away at first")
	c.recovering(func() {
		archived(c.T, c.store)
		archived(c.T, c.store)
		c.stopLog()
		for _, m := range c.Members(harness.Etcd, harness.Catalog) {
			if m.Role == harness.Catalog {
				c.emptyDisks(m)
			}
			c.putBack(m)
		}
		// Shard processes that find the store gone wait for it, and lose nothing.
		require.NoError(c, os.Rename(c.store, c.store+".away"))
		c.StartAll()
		time.Sleep(4 * time.Second) // The load's searches would meet an old log that answers.
		require.NoError(c, os.Rename(c.store+".away", c.store))
		c.awaitRefusal()
		c.stopLog()
		c.recover(append(c.catalogDisks(), "--accept-loss")...)
	})
}

// awaitRefusal waits until each catalog has ended, or has said that it can't start. Meanwhile none may answer.
func (c *campaign) awaitRefusal() {
	for _, m := range c.Members(harness.Catalog) {
		said := len(m.Log())
		harness.Eventually(c, m.Name+" to refuse", func(context.Context) error {
			if m.Running() && !strings.Contains(m.Log()[said:], "can't start yet") {
				return errors.New("it hasn't")
			}
			return nil
		})
		m.Kill()
	}
}

func (c *campaign) putBackOldCaches() {
	c.note("old copies of caches")
	for _, m := range c.some(harness.Catalog, harness.Shard) {
		m.Kill()
		c.putBack(m)
	}
	c.StartAll()
}

func (c *campaign) putBackAllButTheShards() {
	c.note("old copies of etcd, the store and the catalogs' disks, which nobody announces")
	c.recovering(func() {
		harness.AwaitSettled(c, c.admin)
		logKeepers := c.Members(harness.Catalog, harness.Etcd)
		each(logKeepers, (*harness.Member).Kill)
		old := map[string]string{c.store: c.TempDir()}
		for _, m := range logKeepers {
			old[m.Dir] = c.TempDir()
		}
		c.whileShardsArePaused(func() {
			for dir, copied := range old {
				harness.ReplaceDir(c, copied, dir)
			}
		})
		c.StartAll()
		c.pushSecret()
		each(logKeepers, (*harness.Member).Kill)
		c.whileShardsArePaused(func() {
			for dir, copied := range old {
				harness.ReplaceDir(c, dir, copied)
			}
		})
		c.StartAll()
		for _, m := range c.Members(harness.Catalog) {
			awaitRollbackRefusal(c.T, m, c.lostObjects...)
		}
		c.stopLog()
		c.recover(append(c.catalogDisks(), "--accept-loss")...)
	})
}

// whileShardsArePaused keeps them from writing to the store.
func (c *campaign) whileShardsArePaused(do func()) {
	each(c.Members(harness.Shard), (*harness.Member).Pause)
	defer each(c.Members(harness.Shard), (*harness.Member).Resume)
	do()
}

func (c *campaign) mistypeTheGatewaysStore() {
	c.note("a gateway on another store, and then on a fresh copy of its own")
	gateway, usual := c.Members(harness.Gateway)[0], c.flags[harness.Gateway]
	for _, store := range []func() string{func() string { return emptyStore(c.T) }, func() string { return harness.CopyOfStore(c, c.store) }} {
		gateway.Kill()
		c.flags[harness.Gateway] = slices.Concat(usual, []string{"--store", store()})
		gateway.Start()
		requireRefusesPushes(c.T, c.admin)
	}
	gateway.Kill()
	c.flags[harness.Gateway] = usual
	c.StartAll()
}

// damage flips a bit in one object of a store or a backup, or makes one of the archive unreadable, two times in three. Unless data may be lost,
// that is one of the archive or of a catalog's checkpoint, each of which has another that stands in for it.
func (c *campaign) damage(store string) {
	kind := c.random.IntN(3)
	if kind == 0 {
		return
	}
	objects := glob(c.T, store, "_log", "*")
	if kind == 1 {
		objects = slices.DeleteFunc(glob(c.T, store, "??", "*"), func(path string) bool { return !c.mayLoseData && !isOfTheCatalog(path) })
	}
	objects = slices.DeleteFunc(objects, func(path string) bool {
		_, unreadable := os.Stat(path)
		return unreadable != nil
	})
	if len(objects) == 0 {
		return
	}
	path := objects[int(c.random.Float64()*float64(len(objects)))]
	// A recovery doesn't pass an unreadable object that may have writes of its own, and the newest may.
	if o, inLog := archive.Parse(filepath.Base(path)); inLog && o.Kind == archive.Open && o.Last < newestArchived(objects).Last && c.random.OneIn(2) {
		c.note("  reads of %s fail", filepath.Base(path))
		require.NoError(c, harness.MakeUnreadable(path))
		return
	}
	c.note("  damaging %s", filepath.Base(path))
	if kind == 1 && !isOfTheCatalog(path) {
		c.lostObjects = append(c.lostObjects, filepath.Base(path))
	}
	flip(c.T, path)
}

// newestArchived returns the archive's last object among these files, with its path as its name.
func newestArchived(paths []string) (newest archive.Object) {
	for _, path := range paths {
		if o, ok := archive.Parse(filepath.Base(path)); ok && o.Last > newest.Last {
			newest = o
			newest.Name = path
		}
	}
	return newest
}

// isOfTheCatalog knows a checkpoint's listing, Pebble's options and its manifest.
func isOfTheCatalog(path string) bool {
	data, _ := os.ReadFile(path) // One that can't be read isn't damaged.
	if strings.Contains(filepath.Base(path), ".part1i.") {
		for i := range data {
			data[i] = ^data[i]
		}
	}
	return slices.ContainsFunc([]string{"MANIFEST-", "pebble_version", "leveldb.BytewiseComparator"}, func(mark string) bool {
		return bytes.Contains(data, []byte(mark))
	})
}
