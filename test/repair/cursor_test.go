//go:build linux

package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestACursorRepeatsNoFileAfterItsBestRepositoryIsDamaged(t *testing.T) {
	c := start(t, 1, 1)
	c.flags[harness.Catalog] = nil // The cursor must outlast the loss, so snapshots get their usual age.
	c.restart(harness.Catalog)
	c.AwaitHealthy()
	shared := files("shared", 5)
	for repo, settings := range map[string]contract.Settings{"o/best": {Public: true, Stars: 5000}, "o/copy": {Public: true}} {
		require.NoError(t, c.admin.PutRepo(t.Context(), repo, settings))
		c.pushFull(repo, "1", shared)
	}
	search := contract.Search{Query: "content:needle", Limit: 4, TimeoutMS: 10_000}
	page, err := c.admin.Search(t.Context(), search)
	require.NoError(t, err)

	c.kill(harness.Shard)
	c.remove(c.made("bundle", func() { c.pushFull("o/best", "2", files("lost", 2)) })...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireAll(world{"o/copy": shared}, "o/best")

	results := page.Results
	for page.Cursor != "" {
		search.Cursor = page.Cursor
		page, err = c.admin.Search(t.Context(), search)
		require.NoError(t, err)
		require.Equal(t, []string{"o/best"}, page.Damaged)
		for _, result := range page.Results {
			require.Len(t, result.Locations, 1)
		}
		results = append(results, page.Results...)
	}
	var want, got []string
	for _, file := range shared {
		want = append(want, contract.BlobID(file.Content))
	}
	for _, result := range results {
		got = append(got, result.Blob)
	}
	require.ElementsMatch(t, want, got)
}
