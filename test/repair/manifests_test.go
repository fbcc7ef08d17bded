//go:build linux && stress

package repair

import (
	"context"
	"fmt"
	"testing"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestAPushThatWasPendingAtLostManifestsIsReadAgain(t *testing.T) {
	c := start(t, 1, 1, often)
	c.kill(harness.Shard)
	w := world{"o/pending": files("pending", 5, 0)}
	mend := c.failFor(c.made("bundle", func() {
		c.push(contract.Push{Repo: "o/pending", Commit: "1", Full: true, Files: w["o/pending"]})
	})...)
	c.restart(harness.Gateway)
	c.StartAll()

	// The first may have been begun before the push.
	seen := map[string]bool{}
	for _, path := range c.firstShardManifests() {
		seen[path] = true
	}
	wanted := len(seen) + 3
	c.Await("two checkpoints that haven't staged the push", func(context.Context) error {
		for _, path := range c.firstShardManifests() {
			seen[path] = true
		}
		if len(seen) < wanted {
			return fmt.Errorf("%d are to come", wanted-len(seen))
		}
		return nil
	})
	c.kill(harness.Shard)
	c.remove(c.firstShardManifests()...)
	mend()
	c.remove(c.Members(harness.Shard)[0].Dir)
	c.StartAll()
	c.requireHealed(w)
}
