//go:build linux && stress

package repair

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/knownbug"
)

func TestACheckpointThatCannotBeReadKeepsNoShardMissing(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a shard whose only checkpoint gets 5xx stays missing")
	c := launch(t, 1, 1, often)
	w := c.fill()
	c.settleCheckpoints()
	c.fail(c.copies(c.firstShardFiles(".seg")...)...)
	c.wipe(c.Members(harness.Shard)...)
	c.requireAll(w, "o/both", "o/first")
}

func TestALossInMidSplitStopsNoBackup(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a parent that is stuck on a lost bundle makes every backup fail")
	c := launch(t, 1, 1, "--checkpoint-every=1h")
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
	t.Parallel()
	knownbug.Expect(t, "one damaged repository keeps all deleted content on its shards")
	c := launch(t, 1, 1, often)
	w := world{"o/lost": files("lost", 5, 0)}
	c.kill(harness.Shard)
	c.remove(c.made("bundle", func() { c.pushFull("o/lost", "1", w["o/lost"]) })...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireAll(w, "o/lost")

	secret := files("secret", 1, 0)
	id, _ := blob.Hash([]byte(secret[0].Content))
	holders := func() []string {
		return slices.DeleteFunc(c.objects("part1"), func(path string) bool {
			data, _ := os.ReadFile(path) // It may have been collected.
			return !bytes.Contains(data, id[:])
		})
	}
	c.pushFull("o/secret", "1", secret)
	c.passFloor()
	require.NotEmpty(t, holders())
	require.NoError(t, c.admin.DeleteRepo(t.Context(), "o/secret"))
	c.Await("the deleted file to leave the checkpoints", func(context.Context) error { return none(holders()) })
}
