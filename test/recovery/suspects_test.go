//go:build stress

package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

func TestDamageThatABackupMeetsIsRepairedBeforeTheScrubComes(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, append([]string{"--scrub-every", "10000h"}, small...)...)
	store := filepath.Join(c.Dir, "objects")
	run := []string{"backup", "--data", c.Dir, "--to", filepath.Join(t.TempDir(), "backup")}
	// The scrub's first pass may read one object at once, but not all of them.
	for i := range 3 {
		push(t, c.Admin, fmt.Sprint("o/", i), "one")
	}
	for _, tree := range glob(t, store, "??", "*.tree.*") {
		flip(t, tree)
	}
	require.Contains(t, fail(t, run...), "The cluster has been told")
	harness.Eventually(t, "the cluster to take the note", func(context.Context) error {
		notes, err := filepath.Glob(filepath.Join(store, "_log", "*_suspects.*"))
		if err == nil && len(notes) > 0 {
			err = errors.New("it is still there")
		}
		return err
	})
	awaitBackup(t, run)
	verify(t, c.Admin)
}

func TestCheckpointsThatABackupFindsDamagedAreTakenAnew(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, slices.Concat(small, churning)...)
	store := filepath.Join(c.Dir, "objects")
	run := []string{"backup", "--data", c.Dir, "--to", filepath.Join(t.TempDir(), "backup")}
	push(t, c.Admin, "o/a", "one")
	// From then on only the shards' checkpoints hold the push.
	awaitCollected(t, glob(t, store, "??", "*.bundle.*")[0])
	require.NoError(t, c.Stop(syscall.SIGTERM))
	for _, part := range glob(t, store, "??", "*.part1.*") {
		flip(t, part)
	}
	require.Contains(t, fail(t, run...), "The cluster has been told")
	c.Start("--scrub-every", "10000h", "--checkpoint-every", "1s")
	awaitBackup(t, run)
}

func awaitBackup(t *testing.T, run []string) {
	t.Helper()
	harness.Eventually(t, "a backup to succeed", func(context.Context) error {
		output := harness.Run(t, "", run...)
		if output.ExitCode != 0 {
			return errors.New(output.Stderr)
		}
		return nil
	})
}
