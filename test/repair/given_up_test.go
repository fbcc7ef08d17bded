//go:build linux

package repair

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/knownbug"
)

// awaitFiles waits for an answer from every shard with exactly these files.
func (c *cluster) awaitFiles(w world) {
	c.t.Helper()
	c.Await("every file to be found", func(ctx context.Context) error {
		page, err := c.admin.Search(ctx, contract.Search{Query: "content:needle", Limit: 1000, MaxLocations: 100, TimeoutMS: 10_000})
		if err == nil && (page.Shards.Missing > 0 || !slices.Equal(w.locations(), locationsIn(page))) {
			err = fmt.Errorf("there are %d of %d, with %+v", len(locationsIn(page)), len(w.locations()), page.Coverage)
		}
		return err
	})
}

func TestAReplicaThatReturnsHealsWhatWasGivenUp(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a repository stays damaged though a whole replica has come back")
	c := launch(t, 1, 2, often)
	w := c.fill()
	c.settleCheckpoints()
	c.flags[harness.Catalog] = append(c.flags[harness.Catalog], "--rebuild-after=5s")
	c.restart(harness.Catalog)
	c.AwaitHealthy()

	away, twin := c.Members(harness.Shard)[0], c.Members(harness.Shard)[1]
	away.Pause()
	c.flip(c.copies(c.firstShardFiles(".seg")...)...)
	c.wipe(twin)
	c.requireAll(w, "o/both", "o/first")
	away.Resume()
	c.awaitFiles(w)
}

func TestABundleThatCannotBeReadKeepsNoShardMissing(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "one bundle for which the store answers 5xx keeps its shards missing for every repository")
	c := launch(t, 1, 2)
	w := c.fill()
	c.kill(harness.Shard)
	c.fail(c.made("bundle", func() { c.pushFull("o/waiting", "1", files("waiting", 5)) })...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.awaitFiles(w)
}
