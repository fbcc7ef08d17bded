//go:build linux && stress

package repair

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// splitFirst has shard 0 become shards 2 and 3, and returns once searches ask those. They then have 12 seconds until it is retired.
func (c *cluster) splitFirst() {
	c.Await("the resize to be taken", func(ctx context.Context) error { return c.admin.Resize(ctx, shards+1) })
	harness.AwaitShards(c.t, c.admin, shards+1)
}

// halvesFiles returns the files of shards 2 and 3 that have this ending, on any process.
func (c *cluster) halvesFiles(ending string) []string {
	paths, err := filepath.Glob(filepath.Join(c.Dir(), "shard?", "shard-[23]", "*"+ending))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths)
	return paths
}

// awaitSomeDamage doesn't mind a shard that is missing.
func (c *cluster) awaitSomeDamage() {
	harness.AwaitSplit(c.t, c.admin, "a repository to be damaged", func(s *contract.Status) bool { return s.DamagedRepos > 0 })
}

// requireRestorable requires that the store alone has all files.
func (c *cluster) requireRestorable(w world) {
	c.restart(harness.Gateway)
	c.wipe(c.Members(harness.Shard)...)
	c.requireAll(w)
}

func TestHalvesGetPastABundleThatOnlyTheirParentHasRead(t *testing.T) {
	c := start(t, 1, 1, often)
	w := c.fill()
	c.settleCheckpoints()
	w["o/read"] = files("read", 8, 0)
	c.remove(c.made("bundle", func() { c.pushFull("o/read", "1", w["o/read"]) })...)
	c.restart(harness.Gateway)
	c.splitFirst()
	c.requireAll(w)
	harness.AwaitGrown(t, c.admin)
	c.requireRestorable(w)
}

func TestHalvesAreCutThoughEverySeedIsBad(t *testing.T) {
	c := start(t, 1, 2, often)
	w := c.fill()
	c.settleCheckpoints()
	c.flip(c.firstShardManifests()...)
	c.splitFirst()
	c.requireAll(w)
	harness.AwaitGrown(t, c.admin)
	c.requireRestorable(w)
}

func TestAParentThatHasLostEveryCopyCostsNothingThatItsHalvesHave(t *testing.T) {
	c := start(t, 1, 1, often)
	w := c.fill()
	c.settleCheckpoints()
	c.splitFirst()
	holder := c.Members(harness.Shard)[0]
	holder.Kill()
	c.flip(c.firstShardManifests()...)
	c.remove(filepath.Join(holder.Dir, "shard-0"))
	holder.Start()
	harness.AwaitGrown(t, c.admin)
	c.requireRestorable(w)
}

func TestAPushThatIsLostInMidSplitPausesItUntilAFullPush(t *testing.T) {
	c := start(t, 1, 1, often)
	w := c.fill()
	c.splitFirst()
	w["o/lost"] = files("lost", 8, 0)
	c.kill(harness.Shard)
	c.remove(c.made("bundle", func() { c.pushFull("o/lost", "1", w["o/lost"]) })...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireAll(w, "o/lost")
	c.awaitRepaired()
	harness.AwaitSplit(t, c.admin, "the split to wait", func(s *contract.Status) bool {
		require.NotNil(t, s.Shards.Split, "the split has ended beside the damage")
		return s.Shards.Split.WaitsFor == "repair"
	})
	require.Contains(t, c.spur("status").Stdout, "it waits until no repository is damaged")

	c.pushFull("o/lost", "2", w["o/lost"])
	harness.AwaitGrown(t, c.admin)
	c.requireRestorable(w)
}

func TestABundleFromBeforeASplitHealsWhatTheHalvesWentOnWithout(t *testing.T) {
	c := start(t, 1, 1, "--checkpoint-every=1h")
	w := c.fill()
	c.splitFirst()
	c.Await("both halves to have two checkpoints", func(context.Context) error {
		if manifests := c.manifestsOf(2) + c.manifestsOf(3); manifests < 4 {
			return fmt.Errorf("they have %d", manifests)
		}
		return nil
	})
	w["o/late"] = files("late", 8, 0)
	bundle := c.made("bundle", func() { c.pushFull("o/late", "1", w["o/late"]) })[0]
	harness.AwaitGrown(t, c.admin)

	away := filepath.Join(t.TempDir(), "away")
	require.NoError(t, os.Rename(bundle, away))
	c.restart(harness.Gateway)
	c.wipe(c.Members(harness.Shard)...)
	c.requireAll(w, "o/late")
	require.NoError(t, os.Rename(away, bundle))
	c.awaitFiles(w)
}

// manifestsOf counts the objects that hold a manifest of a shard.
func (c *cluster) manifestsOf(shard int) (count int) {
	for _, path := range c.objects("part1") {
		data, _ := os.ReadFile(path) // It may have been collected.
		if bytes.HasPrefix(data, []byte("spur-shard ")) && bytes.Contains(data, fmt.Appendf(nil, `"Shard":%d,`, shard)) {
			count++
		}
	}
	return count
}

func TestAnOldDiskWithARetiredShardHealsItsHalves(t *testing.T) {
	t.Parallel()
	c := launchOn(t, 1, 3, 1, often)
	w := c.fill()
	c.settleCheckpoints()
	holders, _ := c.holding("shard-0")
	_, idle := c.holding("shard-?")
	former := idle[0]
	former.Kill()
	require.NoError(t, os.CopyFS(filepath.Join(former.Dir, "shard-0"), os.DirFS(filepath.Join(holders[0].Dir, "shard-0"))))
	c.splitFirst()
	harness.AwaitGrown(t, c.admin)

	holders[0].Kill()
	c.flip(c.copies(c.halvesFiles(".seg")...)...)
	c.remove(holders[0].Dir)
	holders[0].Start()
	c.awaitSomeDamage()
	former.Start()
	c.awaitFiles(w)
}

func TestAHalfsLostLocationsAreRebuiltFromTrees(t *testing.T) {
	c := start(t, 1, 1, often)
	w := c.fill()
	c.settleCheckpoints()
	c.splitFirst()
	harness.AwaitGrown(t, c.admin)
	c.flip(c.copies(c.halvesFiles(".loc")...)...)
	c.requireRestorable(w)
	c.awaitLog("rebuilding a shard's lost locations", c.Members(harness.Shard)...)
	c.AwaitHealthy()
	verified := c.spur("verify")
	require.Zero(t, verified.ExitCode, "%+v", verified)
}

func TestASplitEndsThoughOneReplicaCanUploadNoCheckpoint(t *testing.T) {
	t.Parallel()
	c := launch(t, 1, 2, "--checkpoint-every=1h")
	c.fill()
	cutOff := c.Members(harness.Shard)[0]
	cutOff.Kill()
	c.flags[harness.Shard] = []string{"--checkpoint-every=1h", "--store", filepath.Join(t.TempDir(), "unmounted")}
	cutOff.Start()
	c.AwaitHealthy()
	c.splitFirst()
	harness.AwaitGrown(t, c.admin)
}

func TestASplitSaysThatItsOnlyReplicaCanUploadNoCheckpoint(t *testing.T) {
	c := start(t, 1, 1, "--checkpoint-every=1h")
	c.fill()
	c.flags[harness.Shard] = []string{"--checkpoint-every=1h", "--store", filepath.Join(t.TempDir(), "unmounted")}
	c.restart(harness.Shard)
	c.AwaitHealthy()
	c.splitFirst()
	c.Await("the status to name the wait", func(context.Context) error {
		if said := c.spur("status").Stdout; !strings.Contains(said, "a checkpoint that can't be stored") {
			return fmt.Errorf("it says %s", said)
		}
		return nil
	})
	c.setFlags("--checkpoint-every=1h")
	c.restart(harness.Shard)
	harness.AwaitGrown(t, c.admin)
}
