//go:build linux && stress

package repair

import (
	"strings"
	"testing"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestAPushThatWasPendingAtLostManifestsIsReadAgain(t *testing.T) {
	c := start(t, 1, 1, often)
	// A small slice would travel with the log. And a process that restarted would find the push published, and take no checkpoint.
	large := contract.File{Path: "large.txt", Content: "needle\n" + strings.Repeat("filler\n", 100_000)}
	w := world{"o/pending": append(files("pending", 5, 0), large)}
	process := c.Members(harness.Shard)[0]
	process.Pause()
	mend := c.failFor(c.made("bundle", func() {
		c.push(contract.Push{Repo: "o/pending", Commit: "1", Full: true, Files: w["o/pending"]})
	})...)
	c.kill(harness.Gateway)
	process.Resume()
	c.StartAll()
	c.passFloor() // Both checkpoints then have the push as pending, and no replay of the log finds it.
	c.kill(harness.Shard)
	c.remove(c.firstShardManifests()...)
	mend()
	c.remove(c.Members(harness.Shard)[0].Dir)
	c.StartAll()
	c.requireHealed(w)
}
