package shard

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/disk/disktest"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

const longPathCount, longPathLen = 300, 4000

func longPath(n int) string { return fmt.Sprintf("%s/f%04d.go", strings.Repeat("d", longPathLen-9), n) }

// withLongPaths returns a world whose one run has them beside ordinary paths.
func withLongPaths(t *testing.T) *world {
	w, files := newWorld(t, 1), numbered(50, "beta")
	for n := range longPathCount {
		files[longPath(n)] = "alpha\n"
	}
	w.push(1, files)
	w.settle(w.shards[0])
	return w
}

func fileOf(t *testing.T, dir, pattern string) string {
	names, err := filepath.Glob(filepath.Join(dir, pattern))
	require.NoError(t, err)
	require.Len(t, names, 1)
	return names[0]
}

func TestLongPathsLastThroughChangesOfAccessAndMerges(t *testing.T) {
	t.Parallel()
	w := withLongPaths(t)
	w.setWord(1, access.Private(1))
	w.push(1, map[string]string{longPath(7): deleted})
	w.expire()
	w.settle(w.shards[0])
	w.shards[0] = w.open(w.checkpoint(w.shards[0]))
	require.Len(t, w.find("alpha", member(1)), longPathCount-1)
	require.Equal(t, []string{"1:" + longPath(8)}, w.find("path:/f000[78]/", member(1)))
}

// Paths that a search must read from the disk again are in no memory, on the heap or off it.
func TestAtMostATenthOfARunsLongPathsStayInMemory(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	const count, cachePages = 4000, 64
	w, fs, files := newWorld(t, 1), disktest.New(), map[string]string{}
	var read atomic.Int64
	fs.AfterRead = func(data []byte) error {
		read.Add(int64(len(data)))
		return nil
	}
	reopen := func() {
		s, err := OpenAt(fs.Disk(cachePages).Path("/shard"), w.table)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, s.Close()) })
		s.clock.now = func() time.Time { return time.Unix(0, w.clock.Load()) }
		w.shards[0] = s
		w.catchUp(s, 0)
	}
	requireOnDisk := func(when string) {
		for range 2 { // The first search may leave what it derives.
			read.Store(0)
			require.Empty(t, w.find(`path:/\d\.[^g]/`, admin))
		}
		require.Greater(t, read.Load(), int64(count*longPathLen*9/10), when)
	}
	reopen()
	for n := range count {
		files[longPath(n)] = "alpha\n"
	}
	w.push(1, files)
	requireOnDisk("after a push")
	w.setWord(1, access.Private(1))
	require.Zero(t, w.shards[0].state.current.runsInMemory, "after a change of access")
	w.expire()
	w.settle(w.shards[0])
	requireOnDisk("after a merge")
	require.NoError(t, errors.Join(w.shards[0].Folder.saveNow(), w.shards[0].Close()))
	reopen()
	requireOnDisk("after a restart")
}

func TestABadLongPathIsDamage(t *testing.T) {
	t.Parallel()
	uses := map[string]func(w *world) error{
		"a search": func(w *world) error {
			_, err := scan.Search(t.Context(), w.shards, all(w.now(`path:/\d\.x/`)), admin)
			return err
		},
		"a scrub": func(w *world) error { return w.shards[0].Folder.Scrub(t.Context(), nil) },
		"a push that names that file again": func(w *world) error {
			p := w.newPush(2, map[string]string{longPath(longPathCount / 2): "alpha\n"})
			w.shards[0].Staging.NamedBytes(p.ops)
			return w.shards[0].Staging.Stage(t.Context(), p.Push, p.ops, nil)
		},
		"a push to that path": func(w *world) error {
			p := w.newPush(1, map[string]string{longPath(longPathCount / 2): deleted})
			w.stage(p, p.ops)
			u := &wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}}
			w.append(u)
			return w.shards[0].Apply(stepOf(u, 0))
		},
	}
	for name, use := range uses {
		t.Run(name, func(t *testing.T) {
			w := withLongPaths(t)
			dir := w.checkpoint(w.shards[0])
			// Opening reads every path, so the cache must be too small to keep them.
			uncached := &disk.Disk{FS: disk.Local().FS, Cache: disk.NewCache(disk.PageSize), TableLimit: 1}
			s, err := OpenAt(uncached.Path(dir), w.table)
			require.NoError(t, err)
			defer s.Close()
			w.shards[0] = s
			file := fileOf(t, dir, "*.loc")
			stored, err := os.ReadFile(file)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(file, bytes.ReplaceAll(stored, []byte("dddd"), []byte("dddc")), 0o600))
			require.ErrorIs(t, use(w), ErrDamaged)
		})
	}
}

func TestARunThatHasLostOnlyItsPathIndexKeepsItsLongPaths(t *testing.T) {
	t.Parallel()
	w := withLongPaths(t)
	salvaged, loss := w.salvageWithout(w.checkpoint(w.shards[0]), ".paths", nil)
	require.False(t, loss.Locations)
	w.shards[0] = salvaged
	require.Equal(t, []string{"1:" + longPath(8)}, w.find("path:f0008", admin))
}
