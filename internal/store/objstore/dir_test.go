package objstore_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/objstore"
)

func TestOpenDirKeepsObjectsAndRemovesOnlyAbandonedWrites(t *testing.T) {
	root := t.TempDir()
	kept := put(t, openDir(t, root), "c", []byte("x"))
	begin := func() string {
		file, err := renameio.TempFile(filepath.Join(root, "tmp"), objstore.NewName("c", "test", 7))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		return file.Name()
	}
	abandoned, underWay, someones := begin(), begin(), filepath.Join(root, "tmp", "notes.txt")
	require.NoError(t, os.WriteFile(someones, nil, 0o600))
	for _, old := range []string{abandoned, someones} {
		require.NoError(t, os.Chtimes(old, time.Time{}, time.Now().Add(-time.Hour)))
	}

	var names []string
	require.NoError(t, openDir(t, root).List(t.Context(), func(name string) error {
		names = append(names, name)
		return nil
	}))
	require.Equal(t, []string{kept}, names)
	require.NoFileExists(t, abandoned)
	require.FileExists(t, underWay)
	require.FileExists(t, someones)
}

func TestFolderThatIsNotMountedIsNeitherCreatedNorTakenForEmpty(t *testing.T) {
	mountPoint := t.TempDir()
	store := objstore.AttachDir(mountPoint)
	_, err := store.Put(t.Context(), "c", "test", 1, nil)
	require.ErrorIs(t, err, objstore.ErrNoStore)
	_, err = store.Get(t.Context(), "object", 0, -1)
	require.ErrorIs(t, err, objstore.ErrNoStore)
	require.NotErrorIs(t, err, objstore.ErrNotFound)
	require.ErrorIs(t, store.List(t.Context(), func(string) error { return nil }), objstore.ErrNoStore)
	entries, err := os.ReadDir(mountPoint)
	require.NoError(t, err)
	require.Empty(t, entries)

	name := put(t, openDir(t, mountPoint), "c", []byte("x"))
	require.NoError(t, os.Remove(filepath.Join(mountPoint, "tmp")), "some ways to copy a store drop empty folders")
	_, err = store.Get(t.Context(), name, 0, -1)
	require.NoError(t, err)
	put(t, store, "c", []byte("y"))
}

// A restore replaces the folder under the processes that were left running.
func TestAFolderStoreTakesObjectsAfterItWasReplaced(t *testing.T) {
	root := filepath.Join(t.TempDir(), "store")
	store, err := objstore.OpenDir(root)
	require.NoError(t, err)
	name, err := store.Put(t.Context(), "example", "bundle", 1, []byte("before"))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(root))
	_, err = objstore.OpenDir(root)
	require.NoError(t, err)
	require.NoError(t, store.PutAs(t.Context(), name, []byte("after")))
}

func TestWhatRootStoresBelongsToTheStoresOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	const nobody = 65534
	root := t.TempDir()
	store, err := objstore.OpenDir(root)
	require.NoError(t, err)
	require.NoError(t, os.Chown(root, nobody, nobody))
	name, err := store.Put(t.Context(), objstore.Archive, "note", 0, []byte("a backup's"))
	require.NoError(t, err)
	for _, path := range []string{filepath.Join(root, objstore.Archive), filepath.Join(root, objstore.Archive, name)} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, nobody, info.Sys().(*syscall.Stat_t).Uid, path)
	}
}
