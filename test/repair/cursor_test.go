//go:build linux && stress

package repair

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// withSharedFiles gives a popular repository and another the same files, which it returns.
func (c *cluster) withSharedFiles() []contract.File {
	shared := files("shared", 5)
	for repo, settings := range map[string]contract.Settings{"o/best": {Public: true, Stars: 5000}, "o/copy": {Public: true}} {
		require.NoError(c.t, c.admin.PutRepo(c.t.Context(), repo, settings))
		c.pushFull(repo, "1", shared)
	}
	return shared
}

// keepSnapshots gives snapshots their usual age, so that a cursor outlasts a loss.
func (c *cluster) keepSnapshots() {
	c.flags[harness.Catalog] = nil
	c.restart(harness.Catalog)
	c.AwaitHealthy()
}

// losePushTo damages a repository, and leaves its earlier files on the shards.
func (c *cluster) losePushTo(repo string) {
	c.kill(harness.Shard)
	c.remove(c.made("bundle", func() { c.pushFull(repo, "2", files("lost", 2)) })...)
	c.restart(harness.Gateway)
	c.StartAll()
}

func TestACursorEndsOnceASalvageHasDroppedARepositoryThatRankedIt(t *testing.T) {
	c := start(t, 1, 1, often)
	shared := c.withSharedFiles()
	// A large segment isn't merged with a small one, so the shared files outlive the loss of the later one.
	var padding []contract.File
	for i := range 80 {
		noise := make([]byte, 32<<10)
		rand.Read(noise)
		padding = append(padding, contract.File{Path: fmt.Sprint("padding", i), Content: hex.EncodeToString(noise)})
	}
	c.pushFull("o/padding", "1", padding)
	c.settleCheckpoints()
	c.setFlags(often)
	c.restart(harness.Catalog, harness.Shard)
	c.AwaitHealthy()
	earlier := c.firstShardFiles(".seg")
	c.pushFull("o/best", "2", append(files("own", 1, 0), shared...))
	c.settleCheckpoints()
	c.keepSnapshots()
	later := slices.DeleteFunc(c.firstShardFiles(".seg"), func(path string) bool { return slices.Contains(earlier, path) })

	cursors := map[string]string{}
	for _, query := range []string{"content:shared", "content:shared repo:o/copy"} {
		page, err := c.admin.Search(t.Context(), contract.Search{Query: query, Limit: 8, TimeoutMS: 10_000})
		require.NoError(t, err)
		cursors[query] = page.Cursor
	}
	c.flip(c.copies(later...)...)
	c.wipe(c.Members(harness.Shard)...)
	require.Equal(t, []string{"o/best"}, c.search(c.admin, "content:shared").Damaged)
	require.Len(t, c.search(c.admin, "content:shared").Results, len(shared))

	rest := func(query string) (*contract.Page, error) {
		return c.admin.Search(t.Context(), contract.Search{Query: query, Cursor: cursors[query], Limit: 100, TimeoutMS: 10_000})
	}
	page, err := rest("content:shared repo:o/copy")
	require.NoError(t, err)
	require.Len(t, page.Results, 2)
	page, err = rest("content:shared")
	require.Equal(t, http.StatusGone, contract.StatusOf(err), "two files were left, and the page is %+v", page)
}

func TestACursorRepeatsNoFileAfterItsBestRepositoryIsDamaged(t *testing.T) {
	c := start(t, 1, 1)
	c.keepSnapshots()
	shared := c.withSharedFiles()
	search := contract.Search{Query: "content:needle", Limit: 4, TimeoutMS: 10_000}
	page, err := c.admin.Search(t.Context(), search)
	require.NoError(t, err)

	c.losePushTo("o/best")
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

// A damaged repository ranks nothing on the first page. If it ranked its files on a later one, they would lie before the cursor.
func TestACursorSkipsNoFileAfterItsCallerLosesADamagedRepository(t *testing.T) {
	for name, lose := range map[string]func(c *cluster) error{
		"made private": func(c *cluster) error {
			return c.admin.PatchRepo(c.t.Context(), "o/best", contract.Patch{"public": false})
		},
		"deleted": func(c *cluster) error { return c.admin.DeleteRepo(c.t.Context(), "o/best") },
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, 1)
			c.keepSnapshots()
			shared := c.withSharedFiles()
			c.losePushTo("o/best")
			c.requireAll(world{"o/copy": shared}, "o/best")
			token, err := c.admin.NewToken(t.Context(), "reader", 3600)
			require.NoError(t, err)
			reader, search := c.admin.As(token), contract.Search{Query: "org:o", Limit: 4, TimeoutMS: 10_000}
			first, err := reader.Search(t.Context(), search)
			require.NoError(t, err)
			require.Equal(t, []string{"o/best"}, first.Damaged)

			require.NoError(t, lose(c))
			search.Cursor, search.Limit = first.Cursor, 100
			last, err := reader.Search(t.Context(), search)
			require.NoError(t, err)
			require.Empty(t, last.Reasons)
			require.ElementsMatch(t, world{"o/copy": shared}.locations(), slices.Concat(locationsIn(first), locationsIn(last)))
		})
	}
}
