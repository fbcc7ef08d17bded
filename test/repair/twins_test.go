//go:build linux

package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/knownbug"
)

func TestTwinsThatEachLackAnotherLostBundleDoNotWaitForEachOther(t *testing.T) {
	knownbug.Expect(t, "twins that each alone took a push whose bundle is lost wait for each other, and their shards stay missing")
	c := start(t, 1, 2)
	c.fill()
	first, second := c.Members(harness.Shard)[0], c.Members(harness.Shard)[1]
	// pushAndLose gives whichever twin is running a push, and then leaves no other copy of it.
	pushAndLose := func(repo string) {
		push := contract.Push{Repo: repo, Commit: "1", Full: true, Files: files(repo, 1)}
		bundles := c.made("bundle", func() { c.push(push) })
		harness.AwaitIndexed(t, c.admin, push)
		time.Sleep(3 * time.Second) // A twin that is behind stages it too, and nothing says when.
		c.restart(harness.Gateway)
		c.remove(bundles...)
	}

	second.Kill()
	pushAndLose("o/one")
	first.Stop()
	c.BlockCalls(second.Name, harness.StoreName) // Or it would give the first push up.
	second.Start()
	pushAndLose("o/two")
	first.Start()
	time.Sleep(5 * time.Second) // Each asks for the other's checkpoint.
	c.Heal()

	require.Eventually(t, func() bool {
		page, err := c.admin.Search(t.Context(), contract.Search{Query: "content:needle"})
		return err == nil && page.Shards.Missing == 0
	}, 45*time.Second, time.Second, "the shards are still missing")
}
