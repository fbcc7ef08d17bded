//go:build integration

package api_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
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
