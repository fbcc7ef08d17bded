package shard

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/disk/disktest"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/test/tier"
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

func checkPrivatePaths(w *world) {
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
	checkPrivatePaths(w)

	require.NoError(t, maintainNow(t.Context(), w.shards[0]))
	require.False(t, w.needsIndex())
	checkPrivatePaths(w)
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
	checkPrivatePaths(w)
}

func TestNoMergeOfContentOutgrowsItsBound(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	const pushes, filesInEach, mostDocs = 12, 300, 1000
	w := newWorldOn(t, smallCache(), 1)
	s := w.shards[0]
	s.policy.largestMerge = 130 * mostDocs
	for repo := range uint32(pushes) {
		w.setWord(1+repo, access.Private(1+repo%2))
		w.push(1+repo, numbered(filesInEach, fmt.Sprint("alpha", repo)))
		w.settle(s)
	}
	require.False(t, s.Stats().Merging)
	require.LessOrEqual(t, s.Stats().Segments, 2*pushes*filesInEach/mostDocs+1)
	for _, c := range s.state.current.contents {
		require.LessOrEqual(t, int(c.Len()), mostDocs)
	}
	w.check(all(w.now("alpha1")), member(2))

	for repo := range uint32(pushes - 1) {
		w.setWord(1+repo, 0)
	}
	w.expire()
	w.settle(s)
	require.EqualValues(t, filesInEach, s.Stats().Blobs, "a full segment is still swept")
}

func TestAFullDiskStopsNoShardFromOpeningWithItsTablesPaged(t *testing.T) {
	t.Parallel()
	fs := disktest.New()
	w := newWorldOn(t, smallCache(), 1)
	s, err := w.openOn(fs)
	require.NoError(t, err)
	w.shards[0] = s
	w.setWord(1, access.Private(1))
	w.push(1, numbered(4000, "alpha"))
	w.settle(s)
	require.NoError(t, errors.Join(s.Folder.saveNow(), s.Close()))

	fs.BeforeChange = func() error { return syscall.ENOSPC }
	w.shards[0], err = OpenAt((&disk.Disk{FS: existingFolder{fs}, Cache: smallCache().Cache, TableLimit: 1}).Path(s.Folder.dir.Name), w.table)
	require.NoError(t, err)
	defer w.shards[0].Close()
	w.check(all(w.now("alpha path:f14")), member(1))
}

// existingFolder makes no change for a folder that is there already, as the machine's file system doesn't.
type existingFolder struct{ *disktest.FS }

func (existingFolder) MkdirAll(string) error { return nil }
