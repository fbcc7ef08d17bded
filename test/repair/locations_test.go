//go:build linux && stress

package repair

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestLongPathsComeBackFromACheckpointOrElseFromTrees(t *testing.T) {
	c := start(t, 1, 1, often)
	w := world{"o/deep": files("deep", 300, 0)}
	for i := range w["o/deep"] {
		w["o/deep"][i].Path = strings.Repeat("folder/", 550) + w["o/deep"][i].Path
	}
	c.pushFull("o/deep", "1", w["o/deep"])
	c.settleCheckpoints()
	c.wipe(c.Members(harness.Shard)...)
	c.requireAll(w)

	c.flip(c.copies(c.firstShardFiles(".loc")...)...)
	c.wipe(c.Members(harness.Shard)...)
	c.requireAll(w)
}

func TestLostLocationsAreRebuiltFromTreesThatHaveMovedOn(t *testing.T) {
	c := start(t, 1, 2, often)
	w := c.fill()
	w["o/deleted"], w["o/opened"] = files("deleted", 3), files("opened", 3)
	c.pushFull("o/deleted", "1", w["o/deleted"])
	c.pushFull("o/opened", "1", w["o/opened"])
	require.NoError(t, c.admin.PutRepo(t.Context(), "o/both", contract.Settings{Public: true}))
	c.settleCheckpoints()
	c.flip(c.copies(c.firstShardFiles(".loc")...)...)

	// The file that is moved by its id, and then removed, is in no tree. Replaying the move still needs it.
	moved := contract.File{Path: "moved.txt", Blob: contract.BlobID(w["o/first"][0].Content)}
	c.pushFull("o/first", "2", append(slices.Clone(w["o/first"][1:]), moved))
	w["o/first"] = append(w["o/first"][1:], files("added", 2)...)
	c.pushFull("o/first", "3", w["o/first"])
	require.NoError(t, c.admin.DeleteRepo(t.Context(), "o/deleted"))
	require.NoError(t, c.admin.PutRepo(t.Context(), "o/opened", contract.Settings{Public: true}))
	require.NoError(t, c.admin.PutRepo(t.Context(), "o/both", contract.Settings{}))
	w = w.without("o/deleted")

	for range 2 {
		c.wipe(c.Members(harness.Shard)...)
		c.requireAll(w)
		require.Equal(t, world{"o/opened": w["o/opened"]}.locations(), locationsIn(c.search(c.admin.As(""), "content:needle")))
		c.AwaitHealthy()
		verified := c.spur("verify")
		require.Zero(t, verified.ExitCode, "%+v", verified)
	}
}

func TestLostLocationsCostOnlyTheRepositoriesThatHaveLostMore(t *testing.T) {
	t.Parallel()
	t.Run("a tree", func(t *testing.T) {
		c := start(t, 1, 1, often)
		w := c.fill()
		w["o/unlucky"] = files("unlucky", 3)
		trees := c.made("tree", func() { c.pushFull("o/unlucky", "1", w["o/unlucky"]) })
		c.settleCheckpoints()
		c.kill(harness.Shard)
		c.flip(append(trees, c.copies(c.firstShardFiles(".loc")...)...)...)
		c.remove(c.Members(harness.Shard)[0].Dir)
		c.StartAll()
		c.requireAll(w, "o/unlucky")
	})
	t.Run("a tree with no file on that shard", func(t *testing.T) {
		c := start(t, 1, 1, often)
		w := c.fill()
		w["o/elsewhere"] = files("elsewhere", 3, 1)
		trees := c.made("tree", func() { c.pushFull("o/elsewhere", "1", w["o/elsewhere"]) })
		c.settleCheckpoints()
		c.flip(append(trees, c.copies(c.firstShardFiles(".loc")...)...)...)
		c.wipe(c.Members(harness.Shard)...)
		c.requireAll(w)
	})
	t.Run("their content", func(t *testing.T) {
		c := start(t, 1, 1, often)
		w := c.fill()
		c.settleCheckpoints()
		c.flip(c.copies(slices.Concat(c.firstShardFiles(".loc"), c.firstShardFiles(".seg"))...)...)
		c.wipe(c.Members(harness.Shard)...)
		c.requireAll(w, "o/both", "o/first")
	})
}
