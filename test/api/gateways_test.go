//go:build integration

package api_test

import (
	"context"
	"errors"
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestGatewaysAgree(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--shards", "8", "--nodes", "2", "--gateways", "2", "--catalogs", "2", "--stop-notice", "1h")
	second := cluster.Processes("gateway")[1]
	other := &contract.Client{URL: second.URL, Token: cluster.AdminToken}
	harness.Eventually(t, "the second gateway", other.Ready)
	newWorld(t, cluster).push("r", numbered(60, "ranked"))

	t.Run("a token begins and ends on both at once", func(t *testing.T) {
		for range 20 {
			token, err := cluster.Admin.NewToken(t.Context(), "leaver", 3600)
			require.NoError(t, err)
			_, err = other.As(token).Search(t.Context(), contract.Search{Query: "ranked"})
			require.NoError(t, err)
			_, err = cluster.Admin.JSON(t.Context(), http.MethodDelete, "/api/v1/tokens", map[string]string{"user": "leaver"})
			require.NoError(t, err)
			_, err = other.As(token).Search(t.Context(), contract.Search{Query: "ranked"})
			require.Equal(t, http.StatusUnauthorized, contract.StatusOf(err))
		}
	})

	t.Run("either replica gives the same order", func(t *testing.T) {
		want := rankedBlobs(t, cluster.Admin)
		require.Len(t, want, 60)
		for _, node := range cluster.Processes("shard") {
			harness.AwaitReplicated(t, cluster.Admin)
			node.Pause(t)
			require.Equal(t, want, rankedBlobs(t, other))
			node.Resume(t)
			harness.AwaitSettled(t, cluster.Admin)
		}
	})

	t.Run("one that was told to stop is not ready, and still answers", func(t *testing.T) {
		require.NoError(t, syscall.Kill(second.PID, syscall.SIGTERM))
		harness.Eventually(t, "/readyz to fail", func(ctx context.Context) error {
			if contract.StatusOf(other.Ready(ctx)) != http.StatusServiceUnavailable {
				return errors.New("it doesn't answer 503")
			}
			return nil
		})
		require.Len(t, rankedBlobs(t, other), 60)
	})
}

// rankedBlobs returns the order of a walk in small pages, none of which may lack a shard.
func rankedBlobs(t *testing.T, caller *contract.Client) (blobs []string) {
	search := contract.Search{Query: "ranked", Limit: 7, TimeoutMS: 10_000}
	for {
		page, err := caller.Search(t.Context(), search)
		require.NoError(t, err)
		require.Zero(t, page.Shards.Missing)
		for _, result := range page.Results {
			blobs = append(blobs, result.Blob)
		}
		if page.Cursor == "" {
			return blobs
		}
		search.Cursor = page.Cursor
	}
}
