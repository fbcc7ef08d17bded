//go:build linux && stress

package repair

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

func (c *cluster) succeed(args ...string) string {
	c.t.Helper()
	output := harness.Run(c.t, "", append(args, "--store", c.store)...)
	require.Zero(c.t, output.ExitCode, "%+v", output)
	return output.Stdout
}

// lose kills the members of these roles, and removes their disks.
func (c *cluster) lose(roles ...string) {
	for _, m := range c.Members(roles...) {
		m.Kill()
		c.remove(m.Dir)
	}
}

func (c *cluster) restore(backup string, flags ...string) string {
	c.lose(harness.Etcd, harness.Catalog, harness.Shard)
	c.remove(c.store)
	said := c.succeed(append([]string{"recover", "--data", c.t.TempDir(), "--from", backup, "--accept-loss"}, flags...)...)
	c.StartAll()
	return said
}

func TestABadSegmentInABackupCostsOnlyTheRepositoriesThatItHeld(t *testing.T) {
	c := start(t, 1, 2, often)
	w := c.fill()
	c.settleCheckpoints()
	backup := filepath.Join(t.TempDir(), "backup")
	c.succeed("backup", "--to", backup)
	var bad []string
	for _, part := range c.copies(c.firstShardFiles(".seg")...) {
		inBackup, err := filepath.Glob(filepath.Join(backup, "??", filepath.Base(part)))
		require.NoError(t, err)
		bad = append(bad, inBackup...)
	}
	c.flip(bad...)
	require.Contains(t, c.restore(backup), "DAMAGED")
	c.requireAll(w, "o/both", "o/first")
	for _, repo := range []string{"o/both", "o/first"} {
		c.pushFull(repo, "1", w[repo])
	}
	c.requireAll(w)
}

func TestABackupAfterALossStillRestoresTheStateBeforeIt(t *testing.T) {
	c := start(t, 1, 1, often)
	w := c.fill()
	c.settleCheckpoints()
	backup := filepath.Join(t.TempDir(), "backup")
	c.succeed("backup", "--to", backup)
	bad := c.copies(c.firstShardFiles(".seg")...)
	c.flip(bad...)
	c.wipe(c.Members(harness.Shard)...)
	c.requireAll(w, "o/both", "o/first")
	c.awaitRepaired()
	c.remove(bad...) // The cluster keeps them, in case they can be read again.

	var said string
	c.Await("a backup", func(context.Context) error {
		output := harness.Run(t, "", "backup", "--store", c.store, "--to", backup)
		if output.ExitCode != 0 {
			return errors.New(output.Stderr)
		}
		said = output.Stdout
		return nil
	})
	flag := regexp.MustCompile(`--from-epoch \d+`).FindString(said)
	require.NotEmpty(t, flag, said)
	asked := []string{"recover", "--data", t.TempDir(), "--from", backup}
	require.Contains(t, harness.Run(t, "", asked...).Stdout, flag)
	require.Contains(t, harness.Run(t, "", append(asked, "--from-epoch", "1")...).Stderr, "no state of epoch 1")
	require.NotContains(t, c.restore(backup, strings.Fields(flag)...), "DAMAGED")
	c.requireAll(w)
}

func TestReplicasThatARecoveryEndsStillMendABadCheckpoint(t *testing.T) {
	t.Parallel()
	for name, lossOfUploader := range map[string]bool{"by its own files": false, "by its twin's content": true} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, 2, often)
			w := c.fill()
			c.settleCheckpoints()
			c.flip(c.copies(c.firstShardFiles(".seg")...)...)
			uploader := c.uploaderOfFirstShard()
			c.loseTheEndOfTheLog()
			if lossOfUploader {
				uploader.Kill()
				c.remove(uploader.Dir)
			}
			c.succeed("recover", "--data", t.TempDir(), "--accept-loss")
			c.StartAll()
			c.requireAll(w)
			c.AwaitHealthy()
			c.awaitRepaired()
			c.wipe(c.Members(harness.Shard)...)
			c.requireAll(w)
		})
	}
}

// uploaderOfFirstShard returns the process whose files shard 0's checkpoints have.
func (c *cluster) uploaderOfFirstShard() *harness.Member {
	members := c.Members(harness.Shard)
	i := slices.IndexFunc(members, func(m *harness.Member) bool {
		runs, err := filepath.Glob(filepath.Join(m.Dir, "shard-0", "*.paths"))
		require.NoError(c.t, err)
		manifests := c.firstShardManifests()
		return slices.ContainsFunc(runs, func(run string) bool { return c.names(manifests, run) })
	})
	require.GreaterOrEqual(c.t, i, 0)
	return members[i]
}

// names reports whether one of these manifests names the part that a file belongs to.
func (c *cluster) names(manifests []string, file string) bool {
	part := strings.TrimSuffix(filepath.Base(file), filepath.Ext(file))
	return slices.ContainsFunc(manifests, func(path string) bool {
		data, _ := os.ReadFile(path) // It may have been collected.
		return strings.Contains(string(data), part)
	})
}

// loseTheEndOfTheLog loses etcd and the catalog, with a push that the replicas have applied and the store hasn't heard of.
func (c *cluster) loseTheEndOfTheLog() {
	archive := func() []string {
		paths, err := filepath.Glob(filepath.Join(c.store, "_log", "*"))
		require.NoError(c.t, err)
		return paths
	}
	kept := archive()
	c.pushFull("o/lost", "1", files("lost", 2))
	c.lose(harness.Etcd, harness.Catalog)
	c.remove(slices.DeleteFunc(archive(), func(path string) bool { return slices.Contains(kept, path) })...)
}

func TestABackupGoesPastABadBundleOnceItIsRepaired(t *testing.T) {
	c := start(t, 1, 2, "--checkpoint-every=1h", "--scrub-every=1s")
	c.flags[harness.Catalog] = []string{"--scrub-every=1s"} // By default the bundle stays held for hours.
	c.restart(harness.Catalog)
	w := world{"o/a": files("a", 20)}
	bundles := c.made("bundle", func() { c.pushFull("o/a", "1", w["o/a"]) })
	c.AwaitHealthy()
	c.flip(bundles...)
	c.Await("a checkpoint past the bundle", func(context.Context) error {
		if len(c.objects("part1")) == 0 {
			return errors.New("there is none yet")
		}
		return nil
	})
	c.awaitRepaired()

	backup := filepath.Join(t.TempDir(), "backup")
	c.succeed("backup", "--to", backup)
	require.FileExists(t, bundles[0])
	require.NotContains(t, c.restore(backup), "DAMAGED")
	c.requireAll(w)
}
