//go:build integration

package api_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestASplitRefusesNoPushThatWouldFitWithoutIt(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "2", "--nodes", "1", "--replicas", "1", "--table-mib", "1")
	large := contract.Push{Repo: "o/large", Commit: "1", Full: true}
	for i := range 2500 {
		large.Files = append(large.Files, contract.File{Path: fmt.Sprint("kept/", i), Content: fmt.Sprintln("kept", i)})
	}
	// A push counts twice for some seconds, and others get 503 meanwhile. That must be over before the split.
	large.Wait = true
	before := contract.Push{Repo: "o/before", Commit: "1", Full: true, Files: []contract.File{{Path: "a", Content: "old"}}}
	for _, push := range []contract.Push{large, before} {
		harness.Eventually(t, "room for "+push.Repo, func(ctx context.Context) error {
			_, err := c.Admin.Push(ctx, push)
			return err
		})
	}
	require.NoError(t, c.Admin.Resize(t.Context(), 4))
	harness.AwaitShards(t, c.Admin, 4)
	_, err := c.Admin.Push(t.Context(), contract.Push{Repo: "o/small", Commit: "1", Full: true, Files: []contract.File{{Path: "a", Content: "new"}}})
	require.NoError(t, err)
}
