//go:build linux && stress

package repair

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

const (
	// inEveryRef is the search of requireAll, in a cluster with refs.
	inEveryRef = "content:needle ref:*"
	dev, v1    = "o/r:refs/heads/dev", "o/r:refs/tags/v1"
)

func TestALostShardCostsOnlyTheRefsThatItHeld(t *testing.T) {
	t.Parallel()
	for ending, damaged := range map[string][]string{".seg": {dev}, ".loc": nil, "": {dev}} {
		t.Run("*"+ending, func(t *testing.T) {
			c := start(t, 1, 1, often)
			w := world{"o/r": files("default", 5, 1), dev: files("dev", 5), v1: files("v1", 5, 1)}
			for _, name := range []string{"o/r", dev, v1} {
				c.pushFull(name, "1", w[name])
			}
			c.settleCheckpoints()
			bad := c.copies(c.firstShardFiles(ending)...)
			if ending == "" {
				bad = append(bad, c.firstShardManifests()...)
			}
			c.flip(bad...)
			// The log has all of these. The first comes between the checkpoint's repositories and its refs.
			for i, name := range []string{"o/late", "o/r:refs/tags/late"} {
				w[name] = files(fmt.Sprint("late", i), 5)
				c.pushFull(name, "1", w[name])
			}
			c.wipe(c.Members(harness.Shard)...)
			c.requireFound(inEveryRef, w, damaged...)
			c.requireAll(world{"o/r": w["o/r"], "o/late": w["o/late"]})
			c.AwaitHealthy()

			for _, name := range damaged {
				c.pushFull(name, "1", w[name])
			}
			c.requireFound(inEveryRef, w)
			verified := c.spur("verify")
			require.Zero(t, verified.ExitCode, "%+v", verified)
		})
	}
}

func TestALostPushToARefIsMadeAgainFromItsDefaultBranchsContent(t *testing.T) {
	c := start(t, 1, 1)
	w := world{"o/r": files("shared", 10), dev: files("shared", 5)}
	c.pushFull("o/r", "1", w["o/r"])
	c.kill(harness.Shard)
	c.remove(c.made("bundle", func() { c.pushFull(dev, "1", w[dev]) })...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.awaitLog("pushed a damaged repository again", c.Members(harness.Gateway)...)
	c.Await("the ref to be healed", func(context.Context) error { return none(c.search(c.admin, inEveryRef).Damaged) })
	c.requireFound(inEveryRef, w)
}

func TestARefsBadTreeIsRebuiltFromTheShards(t *testing.T) {
	c := start(t, 1, 1)
	c.pushFull("o/r", "1", files("default", 3))
	own := files("dev", 3)
	c.flip(c.made("tree", func() { c.pushFull(dev, "1", own) })...)
	c.restart(harness.Gateway)
	c.AwaitHealthy()
	text, err := c.admin.File(t.Context(), dev, own[0].Path, "")
	require.NoError(t, err)
	require.Equal(t, own[0].Content, text)
}
