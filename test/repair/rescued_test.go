//go:build linux && stress

package repair

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/test/harness"
)

// countSetAside counts those of some files whose content is in any folder that a process has set aside.
func (c *cluster) countSetAside(process *harness.Member, list []contract.File) int {
	folders, err := filepath.Glob(filepath.Join(process.Dir, aside.Folder, "*"))
	require.NoError(c.t, err)
	return c.countIn(folders, list)
}

func (c *cluster) countIn(folders []string, list []contract.File) int {
	var ids []blob.ID
	for _, file := range list {
		id, _ := blob.Hash([]byte(file.Content))
		ids = append(ids, id)
	}
	found, err := shard.FindInDonors(c.t.Context(), folders, ids)
	require.NoError(c.t, err)
	return len(found)
}

func (c *cluster) awaitSetAside(process *harness.Member, needed, needless []contract.File) {
	c.Await("only what is needed to be set aside", func(context.Context) error {
		left, kept := c.countSetAside(process, needless), c.countSetAside(process, needed)
		if left > 0 || kept < len(needed) {
			return fmt.Errorf("it has %d needless files, and %d of the %d that are needed", left, kept, len(needed))
		}
		return nil
	})
}

func TestWhatWasRescuedStaysUntilItHasHealedARepository(t *testing.T) {
	c := start(t, 1, 1, "--checkpoint-every=1h")
	deleted, old, fresh := files("deleted", 3, 0), files("old", 3, 0), files("fresh", 1, 0)
	w := world{"o/damaged": slices.Concat(old, fresh)}
	process := c.Members(harness.Shard)[0]
	bundles := c.made("bundle", func() {
		c.pushFull("o/damaged", "1", slices.Concat(deleted, old))
		process.Stop()
		c.pushFull("o/damaged", "2", w["o/damaged"])
	})
	runs, err := filepath.Glob(filepath.Join(process.Dir, "shard-0", "*.loc"))
	require.NoError(t, err)
	c.flip(runs...)
	c.remove(bundles...)
	c.setFlags(often)
	c.restart(harness.Gateway)
	process.Start()

	c.requireAll(w, "o/damaged")
	c.passFloor()
	c.Await("the replica to hold what was rescued in its own folder", func(context.Context) error {
		if kept := c.countIn([]string{filepath.Join(process.Dir, "shard-0")}, old); kept < len(old) {
			return fmt.Errorf("it has %d files", kept)
		}
		return nil
	})
	c.awaitSetAside(process, nil, deleted)

	w["o/other"] = fresh
	c.pushFull("o/other", "1", fresh)
	c.restart(harness.Gateway) // By now it tries only rarely.
	c.requireHealed(w)
}

func TestAMovedReplicaLeavesItsContentUntilItsShardIsHealed(t *testing.T) {
	t.Parallel()
	c := launchOn(t, 1, 2, 1, often)
	w := world{"o/sound": files("sound", 3), "o/damaged": files("old", 3)}
	for repo, list := range w {
		c.pushFull(repo, "1", list)
	}
	c.kill(harness.Shard)
	c.remove(c.made("bundle", func() { c.pushFull("o/damaged", "2", slices.Concat(w["o/damaged"], files("fresh", 1))) })...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireAll(w, "o/damaged")
	c.awaitRepaired()

	drained := c.Members(harness.Shard)[0]
	folders, err := filepath.Glob(filepath.Join(drained.Dir, "shard-?"))
	require.NoError(t, err)
	require.Len(t, folders, 1)
	moved := uint32(0)
	if filepath.Base(folders[0]) == "shard-1" {
		moved = 1
	}
	require.Zero(t, c.spur("drain", "--wait", drained.Name).ExitCode)
	c.passFloor()
	c.awaitSetAside(drained, files("old", 3, moved), nil)

	c.pushFull("o/damaged", "3", w["o/damaged"])
	c.awaitSetAside(drained, nil, slices.Concat(w["o/damaged"], w["o/sound"]))
	c.requireAll(w)
}

func TestALastCopyHealsFromAProcessThatNoLongerHoldsItsShard(t *testing.T) {
	t.Parallel()
	c := launchOn(t, 1, 2, 1, often)
	w := c.fill()
	c.settleCheckpoints()
	segments := c.firstShardFiles(".seg")
	holder, former := c.Members(harness.Shard)[0], c.Members(harness.Shard)[1]
	if !strings.HasPrefix(segments[0], holder.Dir) {
		holder, former = former, holder
	}
	former.Kill()
	require.NoError(t, os.CopyFS(aside.Rescued(filepath.Join(former.Dir, "shard-0")), os.DirFS(filepath.Join(holder.Dir, "shard-0"))))
	c.flip(c.copies(segments...)...)
	holder.Kill()
	require.NoError(t, os.RemoveAll(holder.Dir))
	holder.Start()
	damaged := func() int {
		page, err := c.admin.Search(t.Context(), contract.Search{Query: "content:needle"})
		if err != nil {
			return -1
		}
		return len(page.Damaged)
	}
	require.Eventually(t, func() bool { return damaged() > 0 }, harness.Patience, time.Second, "nothing is damaged")
	former.Start()

	require.Eventually(t, func() bool { return damaged() == 0 }, 20*time.Second, time.Second, "repositories are still damaged")
	c.requireAll(w)
}

// holding returns the shard processes that have a replica's folder, and then the others.
func (c *cluster) holding(folder string) (holders, others []*harness.Member) {
	for _, process := range c.Members(harness.Shard) {
		if found, _ := filepath.Glob(filepath.Join(process.Dir, folder)); len(found) > 0 {
			holders = append(holders, process)
		} else {
			others = append(others, process)
		}
	}
	return holders, others
}

func TestContentHealsFromFormerHoldersThatComeBackInTurnBesideOneThatIsPaused(t *testing.T) {
	t.Parallel()
	c := launchOn(t, 1, 5, 1, often)
	w := c.fill()
	holders, _ := c.holding("shard-0")
	_, idle := c.holding("shard-?")
	holder, first, second, paused := holders[0], idle[0], idle[1], idle[2]
	split, needless := files("split", 2, 0), files("needless", 1, 0)
	w["o/split"] = split
	c.kill(harness.Shard)
	c.remove(c.made("bundle", func() { c.pushFull("o/split", "1", split) })...)
	c.setAsideWith(first, split[0])
	c.setAsideWith(second, split[1])
	c.setAsideWith(paused, needless[0])
	// Once the damage is older than a snapshot, the holder takes what is handed over into its own folder at once.
	c.flags[harness.Catalog] = append(c.flags[harness.Catalog], "--snapshot-age=1h")
	c.restart(harness.Catalog, harness.Gateway)
	for _, process := range c.Members(harness.Shard) {
		if process != second {
			process.Start()
		}
	}
	c.requireAll(w, "o/split")
	paused.Pause()
	c.awaitSetAside(holder, split[:1], needless)

	// What was handed over is lost in turn.
	holder.Kill()
	c.remove(holder.Dir)
	holder.Start()
	c.awaitSetAside(holder, split[:1], needless)
	first.Kill()
	c.setFlags(often)
	c.restart(harness.Catalog)

	home := filepath.Join(second.Dir, "shard-0")
	require.NoError(t, os.Rename(aside.Places(home)[0], aside.Rescued(home)))
	second.Start()
	c.awaitFiles(w)
	c.awaitSetAside(holder, nil, split)
	c.awaitSetAside(second, nil, split)
}
