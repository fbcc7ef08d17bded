//go:build linux && stress

package repair

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// Some of the lost pushes had chosen a shard that has never had the content, and whose bytes no shard can give.
func TestLostPushesOfASpreadBlobAreMadeAgainFromAnotherShard(t *testing.T) {
	c := start(t, 1, 2)
	file := contract.File{Path: "copy.txt", Content: "needle caf\xe9\n"}
	w := world{"o/first": {file}}
	c.pushFull("o/first", "1", w["o/first"])
	require.NoError(t, c.admin.Spread(t.Context(), "seed/copies", file.Content))
	c.kill(harness.Shard)
	c.remove(c.made("bundle", func() {
		for n := range 8 {
			repo := fmt.Sprint("o/copy", n)
			w[repo] = []contract.File{file}
			c.pushFull(repo, "1", []contract.File{file, {Path: "empty.txt"}})
		}
	})...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.awaitLog("going on without a push that is lost", c.Members(harness.Shard)...)
	c.awaitFiles(w)
	c.requireAll(w)
	require.Zero(t, c.spur("verify").ExitCode)
	c.wipe(c.Members(harness.Shard)...)
	c.requireAll(w)
}
