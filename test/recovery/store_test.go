//go:build stress

package recovery_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

// copied returns a stopped cluster with a store of its own, and a copy of its folder.
func copied(t *testing.T) (original, duplicate *harness.Cluster, store string) {
	store = filepath.Join(t.TempDir(), "store")
	original = harness.Up(t, slices.Concat(small, []string{"--store", store})...)
	push(t, original.Admin, "o/shared", "before")
	require.NoError(t, original.Stop(syscall.SIGTERM))
	duplicate = harness.NewCluster(t)
	harness.ReplaceDir(t, duplicate.Dir, original.Dir)
	return original, duplicate, store
}

func TestACopyOfTheFolderCannotTakeOverTheStore(t *testing.T) {
	t.Parallel()
	original, duplicate, store := copied(t)
	original.Start(churning...)
	push(t, original.Admin, "o/own", "one")
	require.Contains(t, refusal(t, duplicate.Dir, churning...), "a copy of the cluster uses this store")

	// The copy has left no trace, so the original goes on collecting.
	awaitCollected(t, archived(t, store)[0])
	requireRebuilds(t, original, "o/shared@before", "o/own@one")
}

// The copy's log names the original's addresses, and both have the same secret.
func TestACopyWithAStoreOfItsOwnKeepsApartFromTheOriginal(t *testing.T) {
	t.Parallel()
	original, duplicate := harness.Up(t, small...), harness.NewCluster(t)
	push(t, original.Admin, "o/shared", "before")
	require.NoError(t, original.Stop(syscall.SIGTERM))
	harness.ReplaceDir(t, duplicate.Dir, original.Dir)
	original.Start()
	duplicate.Start()
	push(t, original.Admin, "o/own", "original")
	push(t, duplicate.Admin, "o/own", "duplicate")
	for word, c := range map[string]*harness.Cluster{"original": original, "duplicate": duplicate} {
		requireSees(t, c.Admin, "o/shared@before", "o/own@"+word)
		status := harness.Run(t, c.AdminToken, "status", "--server", c.URL)
		require.Regexp(t, `(?m)^catalogs +[^,\s]+$`, status.Stdout, "the %s must know of one catalog", word)
	}
}

func TestTwoCopiesThatStartTogetherDeleteNothing(t *testing.T) {
	t.Parallel()
	original, duplicate, store := copied(t)
	// With the archive hidden from the second as it starts, neither knows of the other.
	before := glob(t, store, "_log", "*")
	original.Start()
	push(t, original.Admin, "o/shared", "original")
	require.NoError(t, original.Stop(syscall.SIGTERM))
	hidden := t.TempDir()
	move(t, without(glob(t, store, "_log", "*"), before), hidden)
	duplicate.Start()
	push(t, duplicate.Admin, "o/own", "duplicate")
	require.NoError(t, duplicate.Stop(syscall.SIGTERM))
	move(t, glob(t, hidden, "*"), filepath.Join(store, "_log"))

	objects := glob(t, store, "??", "*")
	for _, c := range []*harness.Cluster{original, duplicate} {
		c.Start(churning...)
	}
	for _, c := range []*harness.Cluster{original, duplicate} {
		harness.Eventually(t, "the collector to hold back for longer than objects are kept", func(context.Context) error {
			log, err := os.ReadFile(filepath.Join(c.Dir, "logs", "catalog-0.log"))
			if strings.Count(string(log), "nothing is deleted") < 8 {
				return errors.Join(err, errors.New("it hasn't said so often enough"))
			}
			return nil
		})
	}
	require.Subset(t, glob(t, store, "??", "*"), objects)
	requireRebuilds(t, duplicate, "o/shared@before", "o/own@duplicate")
	requireRebuilds(t, original, "o/shared@original")

	// A recovery of the one to keep ends the other, and collection goes on.
	require.NoError(t, original.Stop(syscall.SIGTERM))
	archived(t, store) // The other now has the newer log.
	require.NoError(t, duplicate.Stop(syscall.SIGTERM))
	require.Regexp(t, "(?s)two copies.*--keep localhost", fail(t, "recover", "--data", original.Dir, "--accept-loss"))
	succeed(t, "recover", "--data", original.Dir, "--accept-loss", "--keep", "localhost")
	original.Start(churning...)
	awaitCollected(t, before[0])
	requireSees(t, original.Admin, "o/shared@original")
}

func move(t *testing.T, paths []string, dir string) {
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, os.Rename(path, filepath.Join(dir, filepath.Base(path))))
	}
}

// requireRebuilds shows that the store has all that a cluster needs.
func requireRebuilds(t *testing.T, c *harness.Cluster, want ...string) {
	t.Helper()
	c.Crash()
	lose(t, c.Dir, "catalog-0", "shard-*")
	c.Start()
	requireSees(t, c.Admin, want...)
	verify(t, c.Admin)
}

func TestAStoreThatIsNotMountedIsNotMadeAnew(t *testing.T) {
	t.Parallel()
	mountPoint, disk := t.TempDir(), filepath.Join(t.TempDir(), "disk")
	c := harness.Up(t, slices.Concat(small, []string{"--store", mountPoint})...)
	push(t, c.Admin, "o/a", "one")
	require.NoError(t, c.Stop(syscall.SIGTERM))
	require.NoError(t, os.Rename(mountPoint, disk))
	require.NoError(t, os.Mkdir(mountPoint, 0o700))

	require.Contains(t, refusal(t, c.Dir), "is its disk mounted?")
	require.NoError(t, os.Remove(mountPoint), "it must still be empty")
	require.NoError(t, os.Rename(disk, mountPoint))
	c.Start()
	push(t, c.Admin, "o/a", "two")
}

func TestALostStoreIsWrittenAgainFromTheCaches(t *testing.T) {
	t.Parallel()
	flags := slices.Concat(small, churning, []string{"--scrub-every", "2s"})
	c := harness.Up(t, flags...)
	store := filepath.Join(c.Dir, "objects")
	push(t, c.Admin, "o/a", "one")
	awaitCollected(t, archived(t, store)[0])
	require.NoError(t, c.Stop(syscall.SIGTERM))
	require.NoError(t, os.RemoveAll(store))
	require.NoError(t, os.MkdirAll(filepath.Join(store, "tmp"), 0o700))
	require.Contains(t, refusal(t, c.Dir, flags...), "spur adopt-store")
	succeed(t, "adopt-store", "--data", c.Dir, "--accept-loss")

	c.Start(flags...)
	backup := filepath.Join(t.TempDir(), "backup")
	harness.Eventually(t, "the store to be whole enough for a backup", func(context.Context) error {
		if output := harness.Run(t, "", "backup", "--data", c.Dir, "--to", backup); output.ExitCode != 0 {
			return errors.New(output.Stderr)
		}
		return nil
	})
	restored := restore(t, backup)
	requireSees(t, restored.Admin, "o/a@one")
	verify(t, restored.Admin)
}

func TestUpGoesOnWithTheStoreThatWasAdopted(t *testing.T) {
	t.Parallel()
	adopted := filepath.Join(t.TempDir(), "store") // It is made first, so that it is removed once the cluster has stopped.
	c := harness.Up(t, small...)
	push(t, c.Admin, "o/a", "one")
	require.NoError(t, c.Stop(syscall.SIGTERM))
	lose(t, c.Dir, "objects")
	require.Contains(t, fail(t, "adopt-store", "--data", c.Dir, "--store", adopted), "--accept-loss")
	require.Contains(t, fail(t, "adopt-store", "--store", adopted), "Only a catalog's disk can tell")
	require.NoDirExists(t, adopted)
	succeed(t, "adopt-store", "--data", c.Dir, "--store", adopted, "--accept-loss")
	c.Start()
	push(t, c.Admin, "o/b", "two")
	require.NotEmpty(t, glob(t, adopted, "??", "*.bundle.*"))
}

func TestAClusterThatRunsAdoptsNoStore(t *testing.T) {
	t.Parallel()
	c, other := harness.Up(t, small...), filepath.Join(t.TempDir(), "store")
	output := harness.Run(t, "", "adopt-store", "--data", c.Dir, "--store", other)
	require.NotZero(t, output.ExitCode)
	require.Contains(t, output.Stderr, "in use by another spur process")
	require.NoDirExists(t, other)
}

func TestACopyWithAFileThatIsCutShortIsRefusedAndTheOriginalStillServes(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, slices.Concat(small, churning)...)
	store, original := filepath.Join(c.Dir, "objects"), filepath.Join(t.TempDir(), "original")
	push(t, c.Admin, "o/checkpointed", "one")
	awaitCollected(t, archived(t, store)[0])
	require.NoError(t, c.Stop(syscall.SIGTERM))
	c.Start()
	push(t, c.Admin, "o/a", "one")
	require.NoError(t, c.Stop(syscall.SIGTERM))
	require.NoError(t, os.Rename(store, original))
	for _, kind := range []string{"part*", "tree", "bundle"} {
		harness.ReplaceDir(t, store, original)
		succeed(t, "adopt-store", "--data", c.Dir)
		require.NotContains(t, fail(t, "recover", "--data", c.Dir), "It lacks")
		for _, path := range glob(t, store, "??", "*."+kind+".*") {
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.NoError(t, os.Truncate(path, info.Size()-1))
		}
		require.Contains(t, fail(t, "adopt-store", "--data", c.Dir), "lacks the end of", kind)
		require.Regexp(t, "It lacks (the end of|checkpoint)", fail(t, "recover", "--data", c.Dir), kind)
	}
	c.Launch() // It may answer searches until it has listed the copy.
	harness.Eventually(t, "the catalog to refuse the copy", func(context.Context) error {
		_, err := c.Admin.Push(t.Context(), commitOf("o/late", "one"))
		require.Error(t, err, "a push was acknowledged into the copy")
		log, err := os.ReadFile(filepath.Join(c.Dir, "logs", "catalog-0.log"))
		if !regexp.MustCompile("refusing to start.*lacks the end of").Match(log) {
			return errors.Join(err, errors.New("it hasn't said so"))
		}
		return nil
	})
	harness.Eventually(t, "the catalog to stop", func(ctx context.Context) error {
		if c.Admin.Ready(ctx) == nil {
			return errors.New("it goes on after its refusal")
		}
		return nil
	})
	c.Crash()

	require.NoError(t, os.RemoveAll(store))
	require.NoError(t, os.Rename(original, store))
	c.Start()
	push(t, c.Admin, "o/a", "two")
}
