//go:build integration

package supervise_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// noise returns a megabyte that no compression shrinks much, and whose index is large.
func noise(path string) contract.File {
	var text strings.Builder
	for text.Len() < 1<<20 {
		text.WriteString(rand.Text() + rand.Text() + "\n")
	}
	return contract.File{Path: path, Content: text.String()}
}

func TestAnOwnerIsStoppedBeforeTheDiskIsFullAndDeletingMakesRoom(t *testing.T) {
	t.Parallel()
	disk := smallDisk(t, "48m")
	if disk == "" {
		return
	}
	f := harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 1, harness.Shard: 1}, Shards: 2, Replicas: 1,
		Flags: map[string][]string{harness.Catalog: {"--snapshot-age", "2s"}, harness.Shard: {"--data", filepath.Join(disk, "shard"), "--checkpoint-every", "2s"}},
	})
	admin := f.Members(harness.Gateway)[0].Admin
	pushOf := func(n int) contract.Push {
		return contract.Push{Repo: fmt.Sprint("hog/r", n), Commit: "1", Full: true, Files: []contract.File{noise("a.txt"), {Path: "b.txt", Content: fmt.Sprint(n)}}, Wait: true}
	}
	taken := 0
	var refusal *contract.Refusal
	for refusal == nil || refusal.Code != "too_large" {
		require.Less(t, taken, 24, "the disk would be full")
		f.Await("the push to be taken or refused", func(ctx context.Context) error {
			_, err := admin.Push(ctx, pushOf(taken))
			refusal, _ = errors.AsType[*contract.Refusal](err)
			if err == nil {
				taken++
			} else if refusal != nil && refusal.Code == "too_large" {
				return nil
			}
			return err
		})
	}
	require.GreaterOrEqual(t, taken, 4)
	require.Contains(t, refusal.Message, "the shards' disks")
	require.NotEmpty(t, refusal.RetryAfter)

	harness.PushSearchable(t, admin, contract.Push{Repo: "other/r", Commit: "1", Full: true, Files: []contract.File{{Path: "a.txt", Content: "needle\n"}}})
	tidying := []contract.File{{Path: "a.txt", Delete: true}, {Path: "b.txt", Delete: true}, {Path: ".gitignore", Content: "*.txt\n"}}
	harness.PushSearchable(t, admin, contract.Push{Repo: "hog/r0", Commit: "2", Base: new("1"), Files: tidying})
	for n := range taken {
		require.NoError(t, admin.DeleteRepo(t.Context(), fmt.Sprint("hog/r", n)))
	}
	// How much fits depends on which merges have run, by a push or two.
	for n := range taken * 2 / 3 {
		push := pushOf(100 + n)
		f.Await("the room to return", func(ctx context.Context) error {
			_, err := admin.Push(ctx, push)
			return err
		})
	}
}
