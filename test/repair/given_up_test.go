//go:build linux

package repair

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/store/aside"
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
	for name, comeBack := range map[string]func(*cluster, *harness.Member){
		"as it was": func(_ *cluster, away *harness.Member) { away.Resume() },
		// That is where a process puts a shard that had been taken from it meanwhile.
		"with its folder set aside": func(c *cluster, away *harness.Member) {
			away.Kill()
			require.NoError(c.t, aside.Move(filepath.Join(away.Dir, "shard-0")))
			away.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, 2, often)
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
			comeBack(c, away)
			c.awaitFiles(w)

			c.AwaitHealthy()
			away.Kill()
			c.requireAll(w)
		})
	}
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
	// A bundle with bad bytes is given up within 20 seconds.
	require.Eventually(t, func() bool {
		page, err := c.admin.Search(t.Context(), contract.Search{Query: "content:needle"})
		return err == nil && page.Shards.Missing == 0
	}, time.Minute, time.Second)
	c.awaitFiles(w)
}

func TestALostPushIsMadeAgainIfOtherRepositoriesHaveItsContent(t *testing.T) {
	c := start(t, 1, 2)
	w := c.fill()
	c.kill(harness.Shard)
	w["o/copy"] = w["o/both"]
	c.remove(c.made("bundle", func() { c.pushFull("o/copy", "1", w["o/copy"]) })...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.awaitLog("going on without a push that is lost", c.Members(harness.Shard)...)
	c.awaitFiles(w)
	c.requireAll(w)
	require.Zero(t, c.spur("verify").ExitCode)
}
