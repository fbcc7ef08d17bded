//go:build integration

package api_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
	"github.com/stretchr/testify/require"
)

func TestOneOwnerLeavesRoomForTheFilesOfOthers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, harness.Up(t, "--table-mib", "1", "--shards", "1", "--nodes", "1", "--replicas", "1"))
	push := func(repo string, count int) error {
		return errorOf(w.admin.Push(t.Context(), contract.Push{Repo: repo, Commit: "c", Full: true, Files: numbered(count, repo).list()}))
	}
	for _, count := range []int{1000, 100} {
		harness.Eventually(t, "the first owner is refused", func(context.Context) error {
			err := push(unique("greedy/r"), count)
			if err != nil && strings.Contains(err.Error(), "the shards lack the memory") {
				return nil
			}
			return fmt.Errorf("the last push gave %v", err) //nolint:errorlint // It may be nil.
		})
	}
	harness.Eventually(t, "another owner's larger push is taken", func(context.Context) error { return push("other/r", 200) })
}

func TestAnOwnersDeletionsLeaveRoomForTheFilesOfOthers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, harness.Up(t, "--table-mib", "1", "--shards", "1", "--nodes", "1", "--replicas", "1"))
	push := func(repo, commit string, count int) error {
		return errorOf(w.admin.Push(t.Context(), contract.Push{Repo: repo, Commit: commit, Full: true, Wait: true, Files: numbered(count, repo).list()}))
	}
	awaitRefusal := func(count int) (filled []string) {
		harness.Eventually(t, "the first owner is refused", func(context.Context) error {
			repo := unique("greedy/r")
			err := push(repo, "c1", count)
			if err == nil {
				filled = append(filled, repo)
			} else if strings.Contains(err.Error(), "the shards lack the memory") {
				return nil
			}
			return fmt.Errorf("the last push gave %v", err) //nolint:errorlint // It may be nil.
		})
		return filled
	}
	for _, repo := range append(awaitRefusal(1500), awaitRefusal(200)...) {
		require.NoError(t, push(repo, "c2", 0))
	}
	awaitRefusal(1)
	harness.Eventually(t, "another owner's push is taken", func(context.Context) error { return push("other/r", "c1", 200) })
}

func TestChangesOfSettingsLeaveRoomForTheFilesOfOthers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, harness.Up(t, "--table-mib", "1", "--shards", "1", "--nodes", "1", "--replicas", "1"))
	w.put("r", contract.Settings{})
	w.push("r", numbered(1000, "text"))
	for i := range 30 {
		w.patch("r", contract.Patch{"readers": []string{fmt.Sprint("user:u", i)}})
	}
	require.NoError(t, errorOf(w.admin.Push(t.Context(), contract.Push{Repo: "other/r", Commit: "c", Full: true, Files: numbered(1, "other").list()})))
}

func TestAStreamOfChangesOfReadersTakesBoundedRoomAndEachRemovalHolds(t *testing.T) {
	t.Parallel()
	const limit = 1 << 20
	w := newWorld(t, harness.Up(t, "--table-mib", "1", "--shards", "1", "--nodes", "1", "--replicas", "1", "--snapshot-age", "5s"))
	w.create("r")
	w.push("r", numbered(1000, "text"))
	w.pushWord()
	for i := range 30 {
		w.patch("r", contract.Patch{"readers": []string{"user:" + w.owner, fmt.Sprint("user:u", i)}})
	}
	w.reads(true)
	w.patch("r", contract.Patch{"readers": []string{"user:last"}})
	w.reads(false)

	last := w.signIn("last")
	harness.Eventually(t, "the new reader is let in", func(ctx context.Context) error {
		used, err := w.cluster.Processes("shard")[0].Metric(ctx, "spur_shard_table_bytes")
		require.NoError(t, err)
		require.Less(t, used, 2.0*limit)
		return errorOf(last.File(ctx, w.name("r"), "f", ""))
	})
}
