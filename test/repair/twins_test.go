//go:build linux

package repair

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/test/harness"
)

func TestTwinsThatEachLackAnotherLostBundleDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	t.Run("with the later push in memory", func(t *testing.T) { testTwinsLackAnotherBundle(t, func(*harness.Member) {}) })
	t.Run("with it only on the disk", func(t *testing.T) {
		testTwinsLackAnotherBundle(t, func(behind *harness.Member) {
			behind.Stop()
			behind.Start()
		})
	})
}

func testTwinsLackAnotherBundle(t *testing.T, afterItsPush func(behind *harness.Member)) {
	c := start(t, 1, 2)
	w := c.fill()
	ahead, behind := c.Members(harness.Shard)[0], c.Members(harness.Shard)[1]
	// pushAndLose gives whichever twin is running a push, and then leaves no other copy of it.
	pushAndLose := func(repo string) {
		w[repo] = files(repo, 1)
		push := contract.Push{Repo: repo, Commit: "1", Full: true, Files: w[repo]}
		bundles := c.made("bundle", func() { c.push(push) })
		harness.AwaitIndexed(t, c.admin, push)
		time.Sleep(3 * time.Second) // A twin that is behind stages it too, and nothing says when.
		c.restart(harness.Gateway)
		c.remove(bundles...)
	}

	behind.Kill()
	pushAndLose("o/one")
	ahead.Stop()
	c.BlockCalls(behind.Name, harness.StoreName) // Or it would give the first push up.
	behind.Start()
	pushAndLose("o/two")
	afterItsPush(behind)
	ahead.Start()
	time.Sleep(5 * time.Second) // Each asks for the other's checkpoint.
	c.Heal()

	c.search(c.admin, "content:needle")
	c.awaitFiles(w)
	c.awaitRepaired()
	c.Await("what was rescued to be removed", func(context.Context) error {
		left, err := filepath.Glob(aside.Rescued(filepath.Join(behind.Dir, "shard-*")))
		return errors.Join(err, none(left))
	})
	c.wipe(ahead, behind)
	c.requireAll(w)
}
