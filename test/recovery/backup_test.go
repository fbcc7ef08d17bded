//go:build stress

package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/test/harness"
)

func restore(t *testing.T, backup string) *harness.Cluster {
	t.Helper()
	c := harness.NewCluster(t)
	succeed(t, "recover", "--data", c.Dir, "--from", backup, "--accept-loss")
	c.Start("--nodes", "2")
	return c
}

// rewriter pushes round after round to three repositories in turn, so that the commits of one moment are known.
type rewriter struct {
	admin    *contract.Client
	answered atomic.Int64
}

const rewritten = 3

func nameOf(step int64) (repo, word string) {
	return fmt.Sprint("o/r", step%rewritten), fmt.Sprint("step", step)
}

func (w *rewriter) run(ctx context.Context) error {
	step := w.answered.Load() + 1
	for ctx.Err() == nil {
		if _, err := w.admin.Push(ctx, commitOf(nameOf(step))); err == nil {
			w.answered.Store(step)
			step++
		}
	}
	return nil
}

// requireOneMoment requires that a cluster has exactly the pushes up to some step in [least, most].
func requireOneMoment(t *testing.T, c *harness.Cluster, least, most int64) {
	t.Helper()
	var last int64
	for i := range int64(rewritten) {
		name, _ := nameOf(i)
		repo, err := c.Admin.Repo(t.Context(), name, "")
		require.NoError(t, err)
		var step int64
		_, err = fmt.Sscanf(repo.Acknowledged, "step%d", &step)
		require.NoError(t, err)
		last = max(last, step)
	}
	require.GreaterOrEqual(t, last, least)
	require.LessOrEqual(t, last, most)
	want := []string{"o/steady@steady"}
	for step := last; step > last-rewritten; step-- {
		repo, word := nameOf(step)
		want = append(want, repo+"@"+word)
	}
	requireSees(t, c.Admin, want...)
	verify(t, c.Admin)
}

func TestBackupsUnderPushesAndCollectionEachRestoreOneMoment(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, slices.Concat(small, churning)...)
	store, backup := filepath.Join(c.Dir, "objects"), filepath.Join(t.TempDir(), "backup")
	push(t, c.Admin, "o/steady", "steady")
	w := &rewriter{admin: c.Admin}
	ctx, stop := context.WithCancel(t.Context())
	var load errgroup.Group
	load.Go(func() error { return w.run(ctx) })
	defer func() { stop(); _ = load.Wait() }()

	for range 3 {
		awaitCollected(t, archived(t, store)[0])
		least := w.answered.Load()
		require.Greater(t, least, int64(rewritten))
		before := glob(t, backup, "??", "*")
		succeed(t, "backup", "--data", c.Dir, "--to", backup)
		most := w.answered.Load() + 1
		if len(before) > 0 {
			require.NotEmpty(t, without(before, glob(t, backup, "??", "*")), "what is no longer needed is removed")
		}
		restored := restore(t, backup)
		requireOneMoment(t, restored, least, most)
		restored.Crash()
	}
}

func flip(t *testing.T, path string) {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestABackupTakesAndGivesOnlyCheckedBytes(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, small...)
	store, backup := filepath.Join(c.Dir, "objects"), filepath.Join(t.TempDir(), "backup")
	run := []string{"backup", "--data", c.Dir, "--to", backup}
	push(t, c.Admin, "o/a", "one")
	succeed(t, run...)
	first := glob(t, store, "??", "*.bundle.*")
	push(t, c.Admin, "o/b", "two")
	require.NoError(t, c.Stop(syscall.SIGTERM))

	// Damage in the store fails the run, and leaves the last backup as it was.
	second := without(glob(t, store, "??", "*.bundle.*"), first)[0]
	flip(t, second)
	require.Contains(t, fail(t, run...), filepath.Base(second))
	requireSees(t, restore(t, backup).Admin, "o/a@one")
	flip(t, second)
	require.Contains(t, succeed(t, run...), "Copied 1 objects", "the failed run had copied the tree")
	require.Contains(t, succeed(t, run...), "Copied 0 objects")

	// --verify mends each kind of damage in the backup.
	for _, kind := range []string{"bundle", "tree", "part1*"} {
		for _, path := range glob(t, backup, "??", "*."+kind+".*") {
			flip(t, path)
		}
		output := harness.Run(t, "", "recover", "--data", t.TempDir(), "--from", backup, "--accept-loss")
		require.Regexp(t, "THE BACKUP IS DAMAGED|no checkpoint of the catalog in the store is whole", output.Stdout+output.Stderr)
		succeed(t, append(run, "--verify")...)
		require.NotContains(t, succeed(t, "recover", "--data", t.TempDir(), "--from", backup, "--accept-loss"), "DAMAGED")
	}
	flip(t, glob(t, backup, "_log", "*")[0])
	require.Contains(t, fail(t, "recover", "--data", t.TempDir(), "--from", backup), "This is a backup")
	requireSees(t, restore(t, backup).Admin, "o/a@one", "o/b@two")

	require.Contains(t, fail(t, "backup", "--store", backup, "--to", store), "a cluster's own store")
	require.Contains(t, fail(t, "backup", "--data", c.Dir, "--to", filepath.Join(backup, "not", "mounted")), "a folder that exists")
	require.Contains(t, fail(t, "backup", "--data", c.Dir, "--to", c.Dir), "give an empty folder")
}

func TestDamageToABackupCostsOnlyWhatItHeld(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, small...)
	store, backup := filepath.Join(c.Dir, "objects"), filepath.Join(t.TempDir(), "backup")
	push(t, c.Admin, "o/hit", "one")
	hit := filepath.Base(glob(t, store, "??", "*.bundle.*")[0])
	push(t, c.Admin, "o/spared", "two")
	succeed(t, "backup", "--data", c.Dir, "--to", backup)
	c.Crash()
	flip(t, glob(t, backup, "??", hit)[0])

	// Any one object of the catalog has a spare.
	for _, part := range glob(t, backup, "??", "*.part1*.*") {
		flip(t, part)
		require.Contains(t, succeed(t, "recover", "--data", t.TempDir(), "--from", backup, "--accept-loss"), "Recovered 2 repositories")
		flip(t, part)
	}
	restored := restore(t, backup)
	harness.Eventually(t, "the loss to be named", func(ctx context.Context) error {
		page, err := restored.Admin.Search(ctx, contract.Search{Query: "needle", TimeoutMS: 10_000})
		if err == nil && (!slices.Equal(page.Damaged, []string{"o/hit"}) || len(page.Results) != files) {
			err = fmt.Errorf("there are %d results, with %+v", len(page.Results), page.Coverage)
		}
		return err
	})
	push(t, restored.Admin, "o/hit", "one")
	requireSees(t, restored.Admin, "o/hit@one", "o/spared@two")
}

func TestTheStatusTellsOfAStaleBackup(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, slices.Concat(small, []string{"--checkpoint-every", "1s"})...)
	backup := filepath.Join(t.TempDir(), "backup")
	awaitStatus := func(row string) {
		harness.Eventually(t, "the status to match "+row, func(context.Context) error {
			status := harness.Run(t, c.AdminToken, "status", "--server", c.URL).Stdout
			if !regexp.MustCompile(row).MatchString(status) {
				return errors.New(status)
			}
			return nil
		})
	}
	succeed(t, "backup", "--data", c.Dir, "--to", backup)
	awaitStatus(`backup +from `)

	receipt := glob(t, c.Dir, "objects", "_log", "*_receipt.*")[0]
	cluster, label, _, _ := objstore.ParseName(filepath.Base(receipt))
	earlier := objstore.NewName(cluster, label, uint64(time.Now().Add(-50*time.Hour).Unix()))
	require.NoError(t, os.Rename(receipt, filepath.Join(filepath.Dir(receipt), earlier)))
	awaitStatus(`backup +stale: the newest is from 2 days ago`)

	// A restored cluster counts the backup that it came from, so that can grow stale too.
	c.Crash()
	c = restore(t, backup)
	awaitStatus(`backup +from `)
}
