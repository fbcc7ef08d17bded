//go:build stress

package recovery_test

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func epochOf(t *testing.T, snapshot string) uint64 {
	epoch, err := strconv.ParseUint(strings.Split(snapshot, "-")[1], 10, 64)
	require.NoError(t, err)
	return epoch
}

func TestAfterACleanStopLosingEtcdLosesNothing(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, small...)
	require.NoError(t, c.Admin.PutRepo(t.Context(), "o/a", contract.Settings{Readers: []string{"user:ada", "user:bob"}}))
	push(t, c.Admin, "o/a", "one")
	search := contract.Search{Query: "needle", Limit: 1, TimeoutMS: 10_000}
	old, err := c.Admin.Search(t.Context(), search)
	require.NoError(t, err)
	require.NoError(t, c.Admin.PutRepo(t.Context(), "o/a", contract.Settings{Readers: []string{"user:ada"}}))
	require.NoError(t, c.Stop(syscall.SIGTERM))

	lose(t, c.Dir, "etcd-0")
	require.Contains(t, refusal(t, c.Dir), "spur recover")
	lose(t, c.Dir, "catalog-0")
	succeed(t, "recover", "--data", c.Dir, "--accept-loss")
	c.Start()
	requireSees(t, c.Admin, "o/a@one")
	ada, bob := as(t, c.Admin, "ada"), as(t, c.Admin, "bob")
	requireSees(t, ada, "o/a@one")
	requireSees(t, bob)
	require.Empty(t, glob(t, c.Dir, "shard-*", "set-aside"), "replicas that weren't ahead are kept")

	_, err = c.Admin.Repo(t.Context(), "o/a", old.Snapshot)
	require.Equal(t, http.StatusGone, contract.StatusOf(err), err)
	search.Cursor = old.Cursor
	_, err = c.Admin.Search(t.Context(), search)
	require.Equal(t, http.StatusGone, contract.StatusOf(err), err)

	push(t, c.Admin, "o/a", "two")
	c.Crash()
	lose(t, c.Dir, "etcd-0")
	require.Contains(t, fail(t, "recover", "--data", c.Dir), "--accept-loss")
	succeed(t, "recover", "--data", c.Dir, "--accept-loss")
	c.Start()
	requireSees(t, as(t, c.Admin, "ada"), "o/a@two")
	// Its revocation might have been among the writes that were lost.
	_, err = ada.Search(t.Context(), contract.Search{Query: "needle"})
	require.Equal(t, http.StatusUnauthorized, contract.StatusOf(err), err)
}

func TestACatalogsDiskKeepsWhatTheStoreNeverGot(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, small...)
	store := filepath.Join(c.Dir, "objects")
	require.NoError(t, c.Admin.PutRepo(t.Context(), "o/a", contract.Settings{Public: true}))
	push(t, c.Admin, "o/a", "one")
	stored := archived(t, store)
	push(t, c.Admin, "o/a", "two")
	require.NoError(t, c.Admin.PutRepo(t.Context(), "o/a", contract.Settings{Readers: []string{"user:ada"}}))
	c.Crash()
	rewindArchive(t, store, stored)
	lose(t, c.Dir, "etcd-0", "shard-1")

	objects := harness.Files(store)
	question := fail(t, "recover", "--data", c.Dir)
	require.Contains(t, question, "revocations")
	require.Contains(t, question, "--accept-loss")
	require.Equal(t, objects, harness.Files(store), "without consent nothing changes")
	succeed(t, "recover", "--data", c.Dir, "--accept-loss")
	c.Start()
	requireSees(t, c.Admin, "o/a@two")
	requireSees(t, as(t, c.Admin, "bob"))
	verify(t, c.Admin)
}

func TestFromTheStoreAloneCachesThatAreAheadAreSetAside(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, small...)
	store := filepath.Join(c.Dir, "objects")
	push(t, c.Admin, "o/a", "kept")
	stored := archived(t, store)
	push(t, c.Admin, "o/a", "lost")
	push(t, c.Admin, "o/b", "lost")
	last, err := c.Admin.Search(t.Context(), contract.Search{Query: "needle"})
	require.NoError(t, err)
	require.NoError(t, c.Stop(syscall.SIGTERM)) // The replicas save what they have.
	rewindArchive(t, store, stored)
	late := filepath.Join(t.TempDir(), "catalog-0")
	require.NoError(t, os.Rename(filepath.Join(c.Dir, "catalog-0"), late))
	lose(t, c.Dir, "etcd-0")

	require.Contains(t, fail(t, "recover", "--data", c.Dir), "last 5 seconds")
	succeed(t, "recover", "--data", c.Dir, "--accept-loss")
	require.NoError(t, os.Rename(late, filepath.Join(c.Dir, "catalog-0")))
	c.Start(churning...)
	requireSees(t, c.Admin, "o/a@kept")
	require.NotEmpty(t, glob(t, c.Dir, "catalog-0", "set-aside", "*", "MANIFEST-*"))
	require.NotEmpty(t, glob(t, c.Dir, "shard-*", "set-aside", "*", "manifest-*"))
	first, err := c.Admin.Search(t.Context(), contract.Search{Query: "needle"})
	require.NoError(t, err)
	require.Greater(t, epochOf(t, first.Snapshot), epochOf(t, last.Snapshot))

	// The new generation collects what the old one left, and stands on its own checkpoints.
	push(t, c.Admin, "o/c", "later")
	awaitCollected(t, stored[0])
	c.Crash()
	lose(t, c.Dir, "catalog-0", "shard-*")
	c.Start()
	requireSees(t, c.Admin, "o/a@kept", "o/c@later")
	verify(t, c.Admin)
}

func TestAnOldCopyOfEtcdIsRefused(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, small...)
	push(t, c.Admin, "o/a", "one")
	old := c.Processes("etcd")[0].Backup(t)
	push(t, c.Admin, "o/a", "two")
	require.NoError(t, c.Stop(syscall.SIGTERM))
	harness.ReplaceDir(t, filepath.Join(c.Dir, "etcd-0"), old)
	lose(t, c.Dir, "catalog-0", "shard-*")

	require.Contains(t, refusal(t, c.Dir), "spur recover")
	succeed(t, "recover", "--data", c.Dir, "--accept-loss")
	require.NotEmpty(t, glob(t, c.Dir, "set-aside", "etcd-0.1", "member"))
	c.Start()
	requireSees(t, c.Admin, "o/a@two")
}

func TestAStoreOfTheFirstReleaseIsNotTakenForEmpty(t *testing.T) {
	t.Parallel()
	folders := glob(t, "..", "upgrade", "testdata", "*.zip")
	folder, err := zip.OpenReader(slices.Min(folders))
	require.NoError(t, err)
	defer folder.Close()
	c := harness.NewCluster(t)
	require.NoError(t, os.CopyFS(c.Dir, folder))
	require.NoDirExists(t, filepath.Join(c.Dir, "objects", "_log"))
	lose(t, c.Dir, "etcd-0")

	require.Contains(t, refusal(t, c.Dir), "spur recover")
	require.Contains(t, fail(t, "recover", "--data", c.Dir), "no copy of the log")
	succeed(t, "recover", "--data", c.Dir, "--accept-loss")
	c.Start()
	page, err := c.Admin.Search(t.Context(), contract.Search{Query: "NeedleShared repo:acme/closed", TimeoutMS: 10_000})
	require.NoError(t, err)
	require.Len(t, page.Results, 1)
	verify(t, c.Admin)
}

func TestRecoverSaysToEmptyAnExistingEtcd(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, small...)
	push(t, c.Admin, "o/a", "one")
	require.NoError(t, c.Stop(syscall.SIGTERM))
	out := harness.Run(t, "", "recover", "--data", c.Dir, "--accept-loss")
	require.Zero(t, out.ExitCode, out.Stderr)
	require.Contains(t, out.Stdout, "delete every key under /spur/")
}

func TestARecoveryLeavesEtcdOnItsOwnDisk(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, small...)
	push(t, c.Admin, "o/a", "one")
	require.NoError(t, c.Stop(syscall.SIGTERM))
	folder, ownDisk := filepath.Join(c.Dir, "etcd-0"), filepath.Join(c.Dir, "quick-disk")
	require.NoError(t, errors.Join(os.Rename(folder, ownDisk), os.Symlink(ownDisk, folder)))

	succeed(t, "recover", "--data", c.Dir, "--accept-loss")
	require.DirExists(t, filepath.Join(ownDisk, "set-aside", "member.1"))
	c.Start()
	requireSees(t, c.Admin, "o/a@one")
	require.DirExists(t, filepath.Join(ownDisk, "member"))
}

func TestRecoverLeavesARunningClusterAlone(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, small...)
	store := filepath.Join(c.Dir, "objects")
	push(t, c.Admin, "o/a", "one")
	archived(t, store)
	require.Contains(t, fail(t, "recover", "--data", c.Dir, "--accept-loss"), "in use")
	require.Contains(t, fail(t, "recover", "--data", t.TempDir(), "--store", store, "--accept-loss"), "a cluster is running")
	require.Contains(t, fail(t, "recover", "--data", t.TempDir(), "--accept-loss"), "no object store is there")
	require.Empty(t, glob(t, store, "_log", "*seed*"))
	require.Contains(t, refusal(t, t.TempDir(), "--store", store), "a new cluster needs an empty store")
}

// Nothing on the machine can know of the lost writes. But clients hold cursors and snapshots, whose epochs the log gives anew.
func TestCursorsAndSnapshotsEndWithARollbackOfEverything(t *testing.T) {
	t.Parallel()
	c, old := harness.Up(t, small...), filepath.Join(t.TempDir(), "old")
	push(t, c.Admin, "o/a", "old")
	require.NoError(t, c.Stop(syscall.SIGTERM))
	harness.ReplaceDir(t, old, c.Dir)
	c.Start()
	push(t, c.Admin, "o/a", "lost")
	first, err := c.Admin.Search(t.Context(), contract.Search{Query: "needle", Limit: files / 2})
	require.NoError(t, err)
	c.Crash()

	harness.ReplaceDir(t, c.Dir, old)
	c.Start()
	harness.Eventually(t, "the log to give that epoch anew", func(ctx context.Context) error {
		page, err := c.Admin.Search(ctx, contract.Search{Query: "needle"})
		if err == nil && epochOf(t, page.Snapshot) < epochOf(t, first.Snapshot) {
			err = fmt.Errorf("it is at %s", page.Snapshot)
		}
		return err
	})
	_, err = c.Admin.Search(t.Context(), contract.Search{Query: "needle", Cursor: first.Cursor})
	require.Equal(t, http.StatusGone, contract.StatusOf(err), err)
	_, err = c.Admin.File(t.Context(), "o/a", "f0.txt", first.Snapshot)
	require.Equal(t, http.StatusGone, contract.StatusOf(err), err)
	_, err = c.Admin.Do(t.Context(), http.MethodGet, "/api/v1/count?q=needle&snapshot="+first.Snapshot, nil, nil)
	require.Equal(t, http.StatusGone, contract.StatusOf(err), err)
}
