//go:build linux && stress

package repair

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func (c *cluster) fail(paths ...string) {
	require.NotEmpty(c.t, paths)
	for _, path := range paths {
		if err := harness.MakeUnreadable(path); !errors.Is(err, os.ErrNotExist) { // It may have been collected.
			require.NoError(c.t, err)
		}
	}
}

func TestWhoeverCannotReadATreeHasItRebuilt(t *testing.T) {
	c := start(t, 1, 1)
	w := world{}
	c.fail(c.made("tree", func() {
		for _, name := range []string{"viewed", "changed", "replaced"} {
			w["o/"+name] = files(name, 3)
			c.pushFull("o/"+name, "1", w["o/"+name])
		}
	})...)
	c.restart(harness.Gateway)
	c.AwaitHealthy()

	w["o/replaced"] = files("replacement", 3)
	c.pushFull("o/replaced", "2", w["o/replaced"])
	removal := contract.File{Path: w["o/changed"][0].Path, Delete: true}
	w["o/changed"] = w["o/changed"][1:]
	c.push(contract.Push{Repo: "o/changed", Commit: "2", Base: new("1"), Files: []contract.File{removal}, Wait: true})
	c.Await("a file to be viewed", func(ctx context.Context) error {
		_, err := c.admin.File(ctx, "o/viewed", w["o/viewed"][0].Path, "")
		return err
	})
	c.requireAll(w)
}

func TestWipedReplicaIsRebuiltBesideItsTwinThoughNoCheckpointCanBeRead(t *testing.T) {
	c := start(t, 1, 2, often)
	w := c.fill()
	c.settleCheckpoints()
	c.fail(c.objects("part1")...)
	wiped, twin := c.Members(harness.Shard)[0], c.Members(harness.Shard)[1]
	c.wipe(wiped)
	c.awaitLog("didn't give it", wiped)
	c.AwaitHealthy()
	twin.Kill()
	c.requireAll(w)
}

func TestABundleThatCannotBeReadIsPassedBesideATwin(t *testing.T) {
	c := start(t, 1, 2)
	w := c.fill()
	w["o/missed"] = files("missed", 5)
	c.Members(harness.Shard)[0].Kill()
	c.fail(c.made("bundle", func() { c.pushFull("o/missed", "1", w["o/missed"]) })...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.AwaitHealthy()
	c.requireAll(w)
}

func TestADeletedRepositorysBundleThatCannotBeReadKeepsNoShardMissing(t *testing.T) {
	c := start(t, 1, 2)
	w := c.fill()
	c.kill(harness.Shard)
	only := c.made("bundle", func() { c.pushFull("o/waiting", "1", files("waiting", 5)) })[0]
	c.fail(only)
	c.restart(harness.Gateway)
	c.StartAll()
	c.awaitLog(filepath.Base(only), c.Members(harness.Shard)...)
	require.NoError(t, c.admin.DeleteRepo(t.Context(), "o/waiting"))
	c.requireAll(w)
}

func TestARestoreGoesOnPastATreeThatCannotBeRead(t *testing.T) {
	c := start(t, 1, 1)
	c.fill()
	backup := filepath.Join(t.TempDir(), "backup")
	require.Zero(t, harness.Run(t, "", "backup", "--store", c.store, "--to", backup).ExitCode)
	trees, err := filepath.Glob(filepath.Join(backup, "??", "*.tree.*"))
	require.NoError(t, err)
	c.fail(trees[0])
	restored := harness.Run(t, "", "recover", "--data", t.TempDir(), "--from", backup, "--accept-loss")
	require.Zero(t, restored.ExitCode, restored.Stderr)
	require.Contains(t, restored.Stdout, filepath.Base(trees[0]))
}

func TestARepositoryThatHasLostItsTreeTooStopsNoBackup(t *testing.T) {
	c := start(t, 1, 1, often)
	w := c.fill()
	w["o/unlucky"] = files("unlucky", 3)
	c.kill(harness.Shard)
	c.remove(c.made("tree", func() {
		c.remove(c.made("bundle", func() { c.pushFull("o/unlucky", "1", w["o/unlucky"]) })...)
	})...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireAll(w, "o/unlucky")

	c.Await("a backup", func(context.Context) error {
		output := harness.Run(t, "", "backup", "--store", c.store, "--to", filepath.Join(c.Dir(), "backup"))
		if output.ExitCode != 0 {
			return errors.New(output.Stderr)
		}
		require.Contains(t, output.Stdout, "o/unlucky")
		return nil
	})
}

func TestABundleThatFailsOnlyBrieflyIsNotGivenUp(t *testing.T) {
	// It is over the time after which an absent bundle is given up, and half of that for one that only fails.
	const briefly = 15 * time.Second
	c := start(t, 1, 1)
	w := c.fill()
	w["o/waiting"] = files("waiting", 5)
	c.kill(harness.Shard)
	mend := c.failFor(c.made("bundle", func() { c.pushFull("o/waiting", "1", w["o/waiting"]) })...)
	c.restart(harness.Gateway)
	c.StartAll()
	process := c.Members(harness.Shard)[0]
	c.awaitLog("found damage in the object store", process)
	time.Sleep(briefly)
	mend()
	c.requireAll(w)
	require.NotContains(t, process.Log(), "going on without a push")
}
