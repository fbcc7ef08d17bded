//go:build linux && stress

package damage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
	"github.com/spur-search/spur/test/harness"
)

const (
	// objectsAtOnce is about as many as there are damages to caches in a volley.
	objectsAtOnce = 16
	// failingAtOnce of those at most give no verdict when they are read.
	failingAtOnce = 3
	// exposure lets searches, merges and scrubs meet damage that nothing has read yet.
	exposure = 3 * time.Second
)

// plan says what a round may damage.
type plan struct {
	caches []*harness.Member
	// survivor is the shard process that is spared. The store is damaged only if there is one.
	survivor *harness.Member
}

// state is what the processes do while they are damaged.
type state string

const (
	running    state = "all run"
	stopped    state = "the damaged processes are down"
	allStopped state = "all are down"
)

var states = []state{running, stopped, allStopped}

// volley damages one file in each replica and catalog of the plan, and some objects, and waits until
// the cluster has recovered. More in one cache would only hide behind the first.
func (c *campaign) volley(p plan, during state) (damages []*damage) {
	objects, sleeping := c.objectsOfIndexedPushes()
	if p.survivor != nil {
		c.awaitCopy(p.survivor, during == allStopped)
	}
	c.note("damage while %s", during)
	if during == allStopped {
		c.KillAll()
	}
	for _, m := range p.caches {
		switch during {
		case running:
			m.Pause() // so that its files hold still to be chosen from
			damages = append(damages, c.damageCaches(m, false)...)
			m.Resume()
		case stopped:
			m.Kill()
			fallthrough
		case allStopped:
			damages = append(damages, c.damageCaches(m, true)...)
		}
	}
	if p.survivor != nil {
		damages = append(damages, c.damageObjects(objects, sleeping, during == allStopped)...)
	}
	c.StartAll()
	if c.random.OneIn(3) {
		c.interrupt(p.caches)
	}
	c.awaitWhole()
	time.Sleep(exposure)
	c.awaitWhole()
	noteComplaints(damages, inReplica, inTable, inCatalog)
	return damages
}

// interrupt crashes the damaged processes while they may be discarding or restoring their caches.
func (c *campaign) interrupt(members []*harness.Member) {
	const longestGap = 200 // milliseconds
	for _, m := range members {
		time.Sleep(time.Duration(c.random.IntN(longestGap)) * time.Millisecond)
		c.note("crash %s", m.Name)
		m.Kill()
		m.Start()
	}
}

// objectsOfIndexedPushes returns the objects that aren't the only copy of anything, and those of them
// that hold the sleepers' trees. Only its bundle and its tree hold a push that no shard has taken yet,
// so these are the objects of a moment at which no push was pending.
func (c *campaign) objectsOfIndexedPushes() (objects folder, sleeping []string) {
	if c.load != nil {
		resume := c.load.HoldWrites()
		defer resume()
	}
	before := harness.Files(c.store)
	for _, s := range c.sleepers {
		c.wake(s)
	}
	objects = readFolder(c.store)
	c.awaitStatus("every push to be indexed", func(status *contract.Status) bool { return status.PendingPushes == 0 })
	sleeping = slices.DeleteFunc(objects.byKind()["tree"], func(path string) bool { return before[path] > 0 })
	return objects, sleeping
}

// awaitCopy waits until the survivor has caught up. If it is to be killed, it must also have saved since.
func (c *campaign) awaitCopy(survivor *harness.Member, onDisk bool) {
	c.AwaitHealthy()
	if onDisk {
		// The first save may have begun too early.
		c.awaitSave(survivor)
		c.awaitSave(survivor)
	}
}

func (c *campaign) awaitSave(m *harness.Member) {
	before := harness.Files(m.Dir)
	saved := map[string]bool{}
	c.Await(m.Name+" to save every replica", func(context.Context) error {
		for path := range harness.Files(m.Dir) {
			if _, old := before[path]; !old && kindOf(path) == "manifest" {
				saved[filepath.Dir(path)] = true
			}
		}
		if len(saved) < shards {
			return fmt.Errorf("it has saved only %v", saved)
		}
		return nil
	})
}

// damageCaches damages a catalog's folder, or a shard process's access table and each of its replicas.
func (c *campaign) damageCaches(m *harness.Member, down bool) (damages []*damage) {
	if m.Role == harness.Catalog {
		return c.damageCache(m, m.Dir, damage{place: inCatalog, stopped: down}, "disk")
	}
	damages = c.damageTable(m, down)
	for shard := range shards {
		dir := filepath.Join(m.Dir, fmt.Sprint("shard-", shard))
		damages = append(damages, c.damageCache(m, dir, damage{place: inReplica, stopped: down}, fmt.Sprintf("shard=%d ", shard))...)
	}
	return damages
}

// damageTable returns no damage if the process has saved no access table yet.
func (c *campaign) damageTable(m *harness.Member, down bool) []*damage {
	path := filepath.Join(m.Dir, "access")
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	require.NoError(c, err)
	complaint := warnsOf(m, "access table")
	way, detail, err := spoil(c.random, path, content, c.earlier[path])
	require.NoError(c, err)
	c.earlier[path] = folder{path: content}
	c.note("%s %s %s", way, path, detail)
	return []*damage{{place: inTable, kind: "access", way: way, stopped: down, needed: true, complaint: complaint}}
}

// warnsOf returns a function that reports whether the process has logged a warning with this word since now.
func warnsOf(m *harness.Member, word string) func() bool {
	logged := len(m.Log())
	return func() bool {
		return slices.ContainsFunc(strings.Split(m.Log()[logged:], "\n"), func(line string) bool {
			return strings.Contains(line, "WARN") && strings.Contains(line, word) && !strings.Contains(line, "retry")
		})
	}
}

// damageCache returns no damage if the folder is empty. The process's complaints hold the given word.
func (c *campaign) damageCache(m *harness.Member, dir string, d damage, word string) []*damage {
	files, earlier := readFolder(dir), c.earlier[dir]
	if len(files) == 0 {
		return nil
	}
	c.earlier[dir] = files
	d.complaint = warnsOf(m, word)
	if d.stopped && earlier != nil && c.random.OneIn(10) {
		d.kind, d.way, d.needed = "all files", rollBack, true
		c.note("roll back %s", dir)
		require.NoError(c, earlier.restore(dir))
		return []*damage{&d}
	}
	path := files.pickCached(c.random)
	way, detail, err := spoil(c.random, path, files[path], earlier)
	require.NoError(c, err)
	d.kind, d.way, d.needed = kindOf(path), way, files.needs(path)
	c.note("%s %s %s", way, path, detail)
	return []*damage{&d}
}

func (c *campaign) damageObjects(objects folder, sleeping []string, down bool) (damages []*damage) {
	earlier := c.earlier[c.store]
	c.earlier[c.store] = objects
	left := maps.Clone(objects)
	for len(damages) < objectsAtOnce && len(left) > 0 {
		path := left.pickObject(c.random)
		if len(sleeping) > 0 && c.random.OneIn(4) {
			path = oracle.Pick(c.random, sleeping...)
		}
		sleeping = slices.DeleteFunc(sleeping, func(other string) bool { return other == path })
		delete(left, path)
		way, detail, err := spoil(c.random, path, objects[path], earlier)
		// The scrub takes seconds to be sure of such an object, so a volley has few.
		if err == nil && way != remove && len(damages) < failingAtOnce {
			way, detail, err = fail, "", harness.MakeUnreadable(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			continue // It has been collected.
		}
		require.NoError(c, err)
		name := filepath.Base(path)
		c.note("%s object %s %s", way, name, detail)
		complaint := func() bool {
			return slices.ContainsFunc(c.Members(), func(m *harness.Member) bool { return strings.Contains(m.Log(), name) })
		}
		damages = append(damages, &damage{place: inStore, kind: objects.kind(path), way: way, stopped: down, complaint: complaint})
	}
	return damages
}
