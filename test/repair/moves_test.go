//go:build linux && stress

package repair

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// stall makes reads of an object hang until the function that it returns is called. The object is then gone.
func (c *cluster) stall(path string) (end func()) {
	c.remove(path)
	require.NoError(c.t, unix.Mkfifo(path, 0o600))
	return func() {
		pipe, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(c.t, err)
		c.remove(path)
		require.NoError(c.t, pipe.Close())
	}
}

func TestAPendingPushOutlivesItsBundleThoughItsReplicaMovesBeforeTheNextHasTriedIt(t *testing.T) {
	t.Parallel()
	c := launchOn(t, 1, 2, 1, "--checkpoint-every=1h")
	w := c.fill()
	holders, others := c.holding("shard-0")
	drained, keeper := holders[0], others[0]

	// The repository's pushes stay pending behind one that the other shard can't read. It is too large to come with the log.
	earlier, later := files("earlier", 1, 1), files("later", 3, 0)
	earlier[0].Content += strings.Repeat("padding\n", 100_000)
	for shardOf(earlier[0]) != 1 {
		earlier[0].Content += "\n"
	}
	w["o/pending"] = slices.Concat(earlier, later)
	keeper.Pause()
	mend := c.failFor(c.made("bundle", func() { c.push(contract.Push{Repo: "o/pending", Commit: "1", Full: true, Files: earlier}) })...)
	c.restart(harness.Gateway)
	keeper.Resume()

	bundle := c.made("bundle", func() { c.push(contract.Push{Repo: "o/pending", Commit: "2", Base: new("1"), Files: later}) })[0]
	// The shard has staged that by the time it serves a push which came after it.
	w["o/after"] = files("after", 1, 0)
	c.pushFull("o/after", "1", w["o/after"])
	lose := c.stall(bundle)
	c.restart(harness.Gateway)
	c.Await("the drain to begin", func(context.Context) error {
		if output := c.spur("drain", drained.Name); output.ExitCode != 0 {
			return errors.New(output.Stderr)
		}
		return nil
	})
	c.awaitLog("shard=0", keeper) // Its first try at the bundle has timed out.
	lose()
	mend()
	c.awaitFiles(w)
	c.Await("the folder to be dropped", func(context.Context) error {
		left, err := filepath.Glob(filepath.Join(drained.Dir, "shard-?"))
		return errors.Join(err, none(left))
	})
}

func shardOf(file contract.File) uint32 {
	id, _ := blob.Hash([]byte(file.Content))
	return id.Shard(shards)
}
