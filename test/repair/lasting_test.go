//go:build linux && stress

package repair

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestACheckpointThatCannotBeReadKeepsNoShardMissing(t *testing.T) {
	c := start(t, 1, 1, often)
	w := c.fill()
	c.settleCheckpoints()
	mends := map[string]func(){}
	for _, path := range c.copies(c.firstShardFiles(".seg")...) {
		if mends[path] == nil {
			mends[path] = c.failFor(path)
		}
	}
	c.wipe(c.Members(harness.Shard)...)
	c.requireAll(w, "o/both", "o/first")
	for _, path := range c.objects("part1") { // An earlier checkpoint's equal copy has been collected.
		if mend := mends[path]; mend != nil {
			mend()
		}
	}
	c.requireHealed(w)
}

func TestALossInMidSplitStopsNoBackup(t *testing.T) {
	c := start(t, 1, 1, "--checkpoint-every=1h")
	w := world{"o/old": files("old", 8, 0), "o/new": files("new", 8, 0)}
	c.pushFull("o/old", "1", w["o/old"])
	c.splitFirst()
	c.Await("two checkpoints of each half", func(context.Context) error {
		if fewest := min(c.manifestsOf(2), c.manifestsOf(3)); fewest < 2 {
			return fmt.Errorf("one has %d", fewest)
		}
		return nil
	})
	c.AwaitHealthy()
	c.kill(harness.Shard)
	c.pushFull("o/new", "1", w["o/new"])
	c.remove(c.objects("bundle")...)
	c.remove(c.Members(harness.Shard)[0].Dir)
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireAll(w, "o/new")
	c.Await("a backup of the damaged cluster", func(context.Context) error {
		if run := harness.Run(t, "", "backup", "--store", c.store, "--to", filepath.Join(c.Dir(), "backup")); run.ExitCode != 0 {
			return errors.New(run.Stderr)
		}
		return nil
	})
}

func TestDeletedContentLeavesThoughAnotherRepositoryStaysDamaged(t *testing.T) {
	c := start(t, 1, 1, often)
	w := world{"o/lost": files("lost", 5, 0)}
	c.kill(harness.Shard)
	c.remove(c.made("bundle", func() { c.pushFull("o/lost", "1", w["o/lost"]) })...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireAll(w, "o/lost")
	c.requireASecretLeaves(func() {})
}

// requireASecretLeaves pushes a file, calls meanwhile once checkpoints have it, and deletes it.
func (c *cluster) requireASecretLeaves(meanwhile func(), beside ...contract.File) {
	secret := files("secret", 1, 0)
	id, _ := blob.Hash([]byte(secret[0].Content))
	holders := func() []string {
		paths := slices.AppendSeq(c.objects("part1"), maps.Keys(harness.Files(c.Members(harness.Shard)[0].Dir)))
		return slices.DeleteFunc(paths, func(path string) bool {
			data, _ := os.ReadFile(path) // It may have been collected.
			return !bytes.Contains(data, id[:])
		})
	}
	c.pushFull("o/secret", "1", slices.Concat(secret, beside))
	c.passFloor()
	require.NotEmpty(c.t, holders())
	meanwhile()
	require.NoError(c.t, c.admin.DeleteRepo(c.t.Context(), "o/secret"))
	c.Await("the deleted file to leave the disk and the checkpoints", func(context.Context) error { return none(holders()) })
}

// The only copy of the damaged repository's shared files is one that no location names. A restart has the store keep the earlier segments.
func TestWhatADamagedRepositoryNeedsStaysWhileOtherContentLeaves(t *testing.T) {
	c := start(t, 1, 1, often)
	shared, own := files("shared", 5, 0), files("own", 1, 0)
	c.pushFull("o/upstream", "1", shared)
	w := world{"o/lost": slices.Concat(shared, own)}
	c.kill(harness.Shard)
	c.remove(c.made("bundle", func() { c.pushFull("o/lost", "1", w["o/lost"]) })...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.awaitSomeDamage()
	require.NoError(t, c.admin.DeleteRepo(t.Context(), "o/upstream"))
	c.requireASecretLeaves(func() { c.restart(harness.Shard) })

	w["o/other"] = own
	c.pushFull("o/other", "1", own)
	c.restart(harness.Gateway) // So it tries to heal at once.
	c.requireHealed(w)
}

func TestDeletedContentLeavesASegmentThatHasADamagedRepositorysLastCopy(t *testing.T) {
	c := start(t, 1, 1, often)
	shared, own := files("shared", 5, 0), files("own", 1, 0)
	w := world{"o/lost": slices.Concat(shared, own)}
	c.requireASecretLeaves(func() {
		c.Await("the bundles to be collected", func(context.Context) error { return none(c.objects("bundle")) })
		c.kill(harness.Shard)
		c.remove(c.made("bundle", func() { c.pushFull("o/lost", "1", w["o/lost"]) })...)
		bringBack := c.hide(c.copies(c.firstShardFiles(".seg")...)...)
		c.remove(c.Members(harness.Shard)[0].Dir)
		c.restart(harness.Gateway)
		c.StartAll()
		c.requireAll(w, "o/lost", "o/secret")
		require.NoError(t, c.admin.DeleteRepo(t.Context(), "o/secret"))
		bringBack()
		c.awaitLog("fetched a segment that may have lost content", c.Members(harness.Shard)...)
		c.pushFull("o/secret", "2", nil) // For the caller to delete.
	}, shared...)

	c.wipe(c.Members(harness.Shard)...)
	w["o/other"] = own
	c.pushFull("o/other", "1", own)
	c.restart(harness.Gateway) // So it tries to heal at once.
	c.requireHealed(w)
}

func TestADeletedRepositorysUnreadBundleLeavesThoughAnotherStaysDamaged(t *testing.T) {
	c := start(t, 1, 1, often)
	w := world{"o/lost": files("lost", 5, 0), "o/secret": files("secret", 1, 0)}
	c.kill(harness.Shard)
	c.remove(c.made("bundle", func() { c.pushFull("o/lost", "1", w["o/lost"]) })...)
	bundles := c.made("bundle", func() { c.pushFull("o/secret", "1", w["o/secret"]) })
	bringBack := c.hide(bundles...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireAll(w, "o/lost", "o/secret")
	require.NoError(t, c.admin.DeleteRepo(t.Context(), "o/secret"))
	bringBack()
	c.awaitCollected(bundles)
}

func TestDeletedContentLeavesABundleThatHasADamagedRepositorysLastCopy(t *testing.T) {
	c := start(t, 1, 1, often)
	shared, own := files("shared", 5, 0), files("own", 1, 0)
	w := world{"o/lost": slices.Concat(shared, own), "o/secret": slices.Concat(shared, files("secret", 1, 0))}
	c.kill(harness.Shard)
	c.remove(c.made("bundle", func() { c.pushFull("o/lost", "1", w["o/lost"]) })...)
	bundles := c.made("bundle", func() { c.pushFull("o/secret", "1", w["o/secret"]) })
	bringBack := c.hide(bundles...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireAll(w, "o/lost", "o/secret")
	require.NoError(t, c.admin.DeleteRepo(t.Context(), "o/secret"))
	delete(w, "o/secret")
	bringBack()
	c.awaitCollected(bundles)

	w["o/other"] = own
	c.pushFull("o/other", "1", own)
	c.restart(harness.Gateway) // So it tries to heal at once.
	c.requireHealed(w)
}

func TestAnIndexedPushOutlastsACrashThatLosesTheStore(t *testing.T) {
	c := start(t, 1, 1, "--checkpoint-every=1h")
	w := world{"o/recent": files("recent", 3, 0)}
	bundles := c.made("bundle", func() { c.pushFull("o/recent", "1", w["o/recent"]) })
	c.requireAll(w)
	c.kill(harness.Shard)
	c.remove(bundles...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireAll(w)
}
