//go:build linux && stress

package repair

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/test/harness"
)

// pushAndLose gives the one twin that is running a push, and then leaves no other copy of it.
func (c *cluster) pushAndLose(w world, repo string, awaitStaged func()) {
	w[repo] = files(repo, 1)
	push := contract.Push{Repo: repo, Commit: "1", Full: true, Files: w[repo]}
	bundles := c.made("bundle", func() { c.push(push) })
	harness.AwaitIndexed(c.t, c.admin, push)
	awaitStaged() // The push is published without a twin that is stuck, and nothing but its disk says that it has staged it.
	c.restart(harness.Gateway)
	c.remove(bundles...)
}

// findOnDisk fails unless each of some files is in a segment that a process has saved.
func findOnDisk(ctx context.Context, process *harness.Member, list []contract.File) error {
	folders, err := filepath.Glob(filepath.Join(process.Dir, "shard-*"))
	if err != nil {
		return err
	}
	var ids []blob.ID
	for _, file := range list {
		id, _ := blob.Hash([]byte(file.Content))
		ids = append(ids, id)
	}
	found, err := shard.FindInDonors(ctx, folders, ids)
	if err == nil && len(found) < len(ids) {
		return fmt.Errorf("it has %d of %d files", len(found), len(ids))
	}
	return err
}

func TestTwinsThatEachLackAnotherLostBundleDoNotWaitForEachOther(t *testing.T) {
	c := start(t, 1, 2)
	w := c.fill()
	ahead, behind := c.Members(harness.Shard)[0], c.Members(harness.Shard)[1]
	behind.Kill()
	c.pushAndLose(w, "o/one", ahead.Stop)
	c.setFlags(often)
	behind.Start()
	c.pushAndLose(w, "o/two", func() {
		c.Await("the push to be saved", func(ctx context.Context) error { return findOnDisk(ctx, behind, w["o/two"]) })
	})
	ahead.Start()
	c.awaitLog("going on without a push that is lost", ahead, behind)
	c.requireHealed(w)
}

// The first twin is stuck at the second push when it stages the third. So it is not restored, and goes on without both.
func TestAPushThatWasOnlyStagedBeforeARestartOutlivesItsBundle(t *testing.T) {
	c := start(t, 1, 2)
	w := c.fill()
	twins := c.Members(harness.Shard)
	twins[1].Kill()
	c.pushAndLose(w, "o/one", twins[0].Stop)
	c.setFlags(often)
	for i, repo := range []string{"o/two", "o/three"} {
		twin := twins[1-i]
		twin.Start()
		c.pushAndLose(w, repo, func() {
			c.Await("the push to be saved", func(ctx context.Context) error { return findOnDisk(ctx, twin, w[repo]) })
			twin.Stop()
		})
	}
	c.StartAll()
	c.requireHealed(w)
}

// requireHealed requires every shard back, and then every file, first from the replicas and then from the store alone.
func (c *cluster) requireHealed(w world) {
	require.Eventually(c.t, func() bool {
		page, err := c.admin.Search(c.t.Context(), contract.Search{Query: "content:needle"})
		return err == nil && page.Shards.Missing == 0
	}, 45*time.Second, time.Second, "the shards are still missing")
	c.awaitFiles(w)
	c.AwaitHealthy()
	c.awaitRepaired()
	for _, twin := range c.Members(harness.Shard) {
		c.Await("what was rescued to be removed", func(context.Context) error {
			left, err := filepath.Glob(aside.Rescued(filepath.Join(twin.Dir, "shard-*")))
			return errors.Join(err, none(left))
		})
	}
	c.wipe(c.Members(harness.Shard)...)
	c.requireAll(w)
}
