//go:build integration

package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// The earlier release put all of a blob's locations on the shard of its hash.
func TestLocationsFromBeforeTheirBlobWasSpreadAreFoundAndRemoved(t *testing.T) {
	const repos = 12
	name := func(n int) string { return fmt.Sprint("acme/r", n) }
	tree := []contract.File{{Path: "kept.py"}, {Path: "gone.py"}, {Path: "filled.py"}, {Path: "kept.go", Content: shared}, {Path: "gone.go", Content: shared}}
	var c *harness.Cluster
	earlier(t, func() {
		c = harness.Up(t, "--shards", "4", "--nodes", "1", "--checkpoint-every", "1s")
		for n := range repos {
			push(t, c, name(n), "", "old", tree...)
		}
		require.NoError(t, c.Stop(syscall.SIGTERM))
	})
	c.Start("--checkpoint-every", "1s")
	harness.Eventually(t, "the empty file to be spread", func(ctx context.Context) error {
		harness.Run(t, c.Admin.Token, "upgrade", "finish", "--server", c.Admin.URL)
		status, err := c.Admin.Status(ctx)
		if err == nil && status.SpreadBlobs == 0 {
			return errors.New("the upgrade isn't finished")
		}
		return err
	})
	require.NoError(t, c.Admin.Spread(t.Context(), "seed/copies", shared))

	added := []contract.File{{Path: "filled.py", Content: "filled\n"}, {Path: "new.py"}, {Path: "new.go", Blob: contract.BlobID(shared)}}
	for n := range repos {
		if n%2 == 0 {
			harness.PushSearchable(t, c.Admin, contract.Push{Repo: name(n), Commit: "new", Full: true, Files: append(added, tree[0], tree[3])})
		} else {
			push(t, c, name(n), "old", "new", append(added, contract.File{Path: "gone.py", Delete: true}, contract.File{Path: "gone.go", Delete: true})...)
		}
	}
	page, err := c.Admin.Search(t.Context(), contract.Search{Query: "org:acme", MaxLocations: 100, TimeoutMS: 10_000})
	require.NoError(t, err)
	require.Len(t, page.Results, 3)
	got := map[string]int{}
	for _, result := range page.Results {
		for _, at := range result.Locations {
			got[at.Path+" "+result.Blob]++
		}
	}
	empty, common := contract.BlobID(""), contract.BlobID(shared)
	require.Equal(t, map[string]int{
		"kept.py " + empty: repos, "new.py " + empty: repos, "kept.go " + common: repos, "new.go " + common: repos, "filled.py " + contract.BlobID("filled\n"): repos,
	}, got)
	require.Zero(t, harness.Run(t, c.Admin.Token, "verify", "--server", c.Admin.URL).ExitCode)
}
