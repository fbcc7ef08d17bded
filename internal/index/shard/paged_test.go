package shard

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
)

// privatePathsWorld has one run, with public files, those of two reader lists, and some long paths.
func privatePathsWorld(t *testing.T) *world {
	w := newWorldOn(t, smallCache(), 1)
	w.push(1, numbered(40, "alpha"))
	for list := uint32(1); list <= 2; list++ {
		files := numbered(70, fmt.Sprint("beta", list))
		files[longPath(int(list))] = "gamma\n"
		w.setWord(1+list, access.Private(list))
		w.push(1+list, files)
	}
	w.settle(w.shards[0])
	return w
}

func (w *world) checkPrivatePaths() {
	for _, source := range []string{"alpha", "beta1", "path:f14", "f0002", "lang:go path:f6"} {
		for _, caller := range []scan.Run{admin, member(1), member(1, 2), {}} {
			w.check(all(w.now(source)), caller)
		}
	}
}

func (w *world) needsIndex() bool {
	return slices.ContainsFunc(w.shards[0].state.current.runs, func(r run) bool { return r.Paths.NeedsIndex() })
}

func TestAStoredRunOfVersion5IsSearchedFromDiskAndThenGetsItsSieve(t *testing.T) {
	t.Parallel()
	const stored = "testdata/locations-v5"
	w := privatePathsWorld(t)
	fileOf(t, stored, "*.long")
	w.openStored(stored)
	require.False(t, w.shards[0].state.current.runs[0].Files.InMemory())
	require.True(t, w.needsIndex())
	w.checkPrivatePaths()

	require.NoError(t, maintainNow(t.Context(), w.shards[0]))
	require.False(t, w.needsIndex())
	w.checkPrivatePaths()
	require.NotContains(t, fmt.Sprint(listDir(t, w.checkpoint(w.shards[0]))), ".long")
}

func TestARunOfVersion5ThatHasLostItsLongPathsIsLost(t *testing.T) {
	t.Parallel()
	w, dir := privatePathsWorld(t), t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS("testdata/locations-v5")))
	require.NoError(t, os.Truncate(fileOf(t, dir, "*.long"), longPathLen))
	_, err := Open(dir, w.table)
	require.ErrorIs(t, err, ErrDamaged)
	_, loss := w.salvageWithout(dir, ".long", nil)
	require.True(t, loss.Locations)
}

func TestAStoredRunOfVersion6Opens(t *testing.T) {
	t.Parallel()
	stored := filepath.Join("testdata", "locations-v6")
	w := privatePathsWorld(t)
	if *writeFixture {
		require.NoError(t, os.CopyFS(stored, os.DirFS(w.checkpoint(w.shards[0]))))
	}
	w.openStored(stored)
	require.False(t, w.needsIndex())
	w.checkPrivatePaths()
}
