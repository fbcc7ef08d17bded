//go:build integration

package cli_test

import (
	"flag"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

const usualRounds = 20

var kindsOfStep = []string{
	"commit", "force-push", "close", "open", "move", "replace", "remove", "racing hooks",
	"admin's rename", "admin's deletion", "cleared cache", "killed pass", "restore",
}

var (
	mirrorSeed   = flag.Uint64("mirror-seed", 1, "the seed of TestAPassPutsEverythingRight")
	mirrorRounds = flag.Int("mirror-rounds", usualRounds, "its number of rounds")
)

// campaign changes the sources, the settings and the cluster at random, and checks the server after each pass.
type campaign struct {
	*hosts
	// deletions has a source of its own, so that a seed gives the same other steps with and without them.
	random, deletions *rand.Rand
	args              []string
	// hookToken can only push.
	hookToken string
	backup    string
	// taken counts the steps, by kind.
	taken map[string]int
}

// Each round has the admin act, then the hosts change, then a fault, and then one pass.
func TestAPassPutsEverythingRight(t *testing.T) {
	t.Parallel()
	t.Logf("seed %d", *mirrorSeed)
	c := campaign{hosts: startHosts(t), random: rand.New(rand.NewPCG(*mirrorSeed, 0)), deletions: rand.New(rand.NewPCG(*mirrorSeed, 1)), taken: map[string]int{}}
	c.makeHookToken()
	c.args = slices.Concat([]string{"sync", "--once", "--max-delete=100", "--trust-sources", c.home.Join("urls"), c.folder}, c.org.args)
	for _, at := range []hostKind{byURL, inFolder, onGitea} {
		c.create(at, c.fresh("first"), false)
		c.create(at, c.fresh("first"), false)
	}
	c.pass()
	c.backUp()
	for round := range *mirrorRounds {
		t.Log("round", round)
		c.administer()
		c.deleteOne()
		c.changeHosts()
		c.disturb()
		c.pass()
	}
	t.Log("steps:", c.taken)
	if *mirrorSeed == 1 && *mirrorRounds >= usualRounds {
		require.ElementsMatch(t, kindsOfStep, slices.Collect(maps.Keys(c.taken)))
	}
}

func (c *campaign) oneIn(n int) bool { return c.random.IntN(n) == 0 }

// some returns up to n different repositories.
func (c *campaign) some(n int) []*mirrored {
	repos := slices.Clone(c.live)
	c.random.Shuffle(len(repos), func(i, j int) { repos[i], repos[j] = repos[j], repos[i] })
	return repos[:min(n, len(repos))]
}

func (c *campaign) administer() {
	for _, r := range c.some(2) {
		var patch api.RepoPatch
		switch c.random.IntN(5) {
		case 0, 1:
			patch.Public, r.chosen, r.deleted = new(true), true, false
		case 2:
			patch.Public = new(false)
		case 3:
			patch.Readers = &[]string{"user:" + r.id}
		case 4:
			c.taken["admin's rename"]++
			patch.Name = new("admin/" + c.fresh("named"))
		}
		require.NoError(c.t, c.admin.PatchRepo(c.t.Context(), r.indexedAs, patch))
		c.t.Logf("the admin changes %s: %s", r.indexedAs, describePatch(patch))
	}
}

// deleteOne sometimes has the admin delete a repository that is still on its host.
func (c *campaign) deleteOne() {
	if c.deletions.IntN(3) != 0 {
		return
	}
	r := c.live[c.deletions.IntN(len(c.live))]
	err := c.admin.DeleteRepo(c.t.Context(), r.indexedAs)
	if api.HasCode(err, api.CodeNotFound) {
		return // It has just been renamed.
	}
	require.NoError(c.t, err)
	c.t.Logf("the admin deletes %s", r.indexedAs)
	c.taken["admin's deletion"]++
	r.deleted, r.everDeleted = true, true
}

func describePatch(patch api.RepoPatch) string {
	var text strings.Builder
	_ = api.Encode(&text, patch) // It is only for the log.
	return strings.TrimSpace(text.String())
}

// changeHosts changes a repository at most once, since a remote that opens and closes between two passes is seen by neither.
func (c *campaign) changeHosts() {
	for _, r := range c.some(3) {
		switch c.random.IntN(8) {
		case 0:
			c.taken["commit"]++
			c.commit(r)
		case 1:
			c.taken["force-push"]++
			c.forcePush(r)
		case 2, 3, 4:
			if r.at == inFolder {
				c.taken["racing hooks"]++
				c.raceHooks(r)
				continue
			}
			if r.closed {
				c.taken["open"]++
			} else {
				c.taken["close"]++
			}
			c.setClosed(r, !r.closed)
			c.commit(r)
		case 5:
			c.taken["move"]++
			c.move(r, c.fresh("moved"))
			c.commit(r)
		case 6:
			c.taken["replace"]++
			c.remove(r)
			c.create(r.at, r.name, c.oneIn(2))
		case 7:
			c.taken["remove"]++
			c.remove(r)
			c.create(r.at, c.fresh("new"), c.oneIn(2))
		}
	}
}

// raceHooks pushes a commit and undoes it, each with its hook, beside a pass.
func (c *campaign) raceHooks(r *mirrored) {
	c.commit(r)
	first, pass := c.hook(r), c.command(c.args...)
	require.NoError(c.t, first.Start())
	require.NoError(c.t, pass.Start())
	time.Sleep(time.Duration(c.random.IntN(60)) * time.Millisecond)
	r.work.Git("reset", "--hard", "HEAD~")
	c.publish(r)
	said, err := c.hook(r).CombinedOutput()
	require.NoError(c.t, err, "%s", said)
	require.NoError(c.t, first.Wait())
	_ = pass.Wait() // It may refuse a repository that was replaced earlier in this round.
}

func (c *campaign) makeHookToken() {
	c.hookToken = strings.TrimSpace(c.must("token", "create", "hook", "--push", string(inFolder), "--push", "admin"))
}

// hook is the push that a repository's hook makes.
func (c *campaign) hook(r *mirrored) *exec.Cmd {
	cmd := c.command("push", c.remoteOf(r))
	cmd.Env = append(cmd.Environ(), "SPUR_TOKEN="+c.hookToken)
	return cmd
}

func (c *campaign) disturb() {
	if c.oneIn(4) {
		c.taken["cleared cache"]++
		c.t.Log("the cache is cleared")
		require.NoError(c.t, os.RemoveAll(c.home.Join("data")))
	}
	if c.oneIn(3) {
		c.taken["killed pass"]++
		c.t.Log("a pass is killed")
		pass := c.command(c.args...)
		require.NoError(c.t, pass.Start())
		time.Sleep(time.Duration(c.random.IntN(600)) * time.Millisecond)
		require.NoError(c.t, pass.Process.Signal(syscall.SIGKILL))
		_ = pass.Wait() // It was killed.
	}
	switch c.random.IntN(8) {
	case 0:
		c.backUp()
	case 1, 2:
		c.restore()
	}
}

func (c *campaign) backUp() {
	c.t.Log("the cluster is backed up")
	c.backup = filepath.Join(c.t.TempDir(), "backup")
	c.must("backup", "--data", c.Dir, "--to", c.backup)
	for _, r := range c.live {
		r.deletedAtBackup = r.deleted
	}
}

func (c *campaign) restore() {
	c.taken["restore"]++
	c.t.Log("the cluster is restored")
	require.NoError(c.t, c.Stop(syscall.SIGTERM))
	require.NoError(c.t, os.RemoveAll(filepath.Join(c.Dir, "objects")))
	c.must("recover", "--data", c.Dir, "--from", c.backup, "--accept-loss")
	c.Start("--nodes=2")
	c.makeHookToken() // A recovery with a loss ends all tokens.
	for _, r := range c.live {
		r.deleted = r.deletedAtBackup
	}
}

// pass makes one pass. Where that refuses a new repository at an old path, the admin deletes the old one, as it asks.
func (c *campaign) pass() {
	out := c.run(c.args...)
	c.t.Log(out.Stderr)
	blockers := c.check()
	if out.ExitCode != 0 {
		require.NotEmpty(c.t, blockers, "the pass has failed")
		for _, name := range blockers {
			c.must("repo", "delete", name)
		}
		c.must(c.args...)
		c.check()
	}
	for _, r := range c.live {
		require.NotEmpty(c.t, r.indexedAs, "%s isn't indexed", r.id)
	}
}

// check judges every repository of the server, and returns those that hold no live repository.
func (c *campaign) check() (dead []string) {
	for _, r := range c.live {
		r.indexedAs = ""
	}
	for repo, err := range c.admin.Repos(c.t.Context()) {
		require.NoError(c.t, err)
		if strings.Trim(repo.AcknowledgedCommit, "0") == "" {
			dead = append(dead, repo.Name)
			continue
		}
		r := c.byCommit[repo.AcknowledgedCommit]
		for _, reader := range repo.Readers {
			require.Equal(c.t, "user:"+r.id, reader, "%s has another's readers", repo.Name)
		}
		// After the admin's deletion a hook may have made it again, and a sync deletes only what it has pushed.
		if !slices.Contains(c.live, r) && r.everDeleted && repo.Origin.Sync == "" {
			require.NoError(c.t, c.admin.DeleteRepo(c.t.Context(), repo.Name))
			continue
		}
		if !slices.Contains(c.live, r) {
			require.False(c.t, repo.Public, "%s is gone from its host", repo.Name)
			require.True(c.t, c.isPathTaken(r), "%s has left", repo.Name)
			dead = append(dead, repo.Name)
			continue
		}
		require.Equal(c.t, r.head, repo.AcknowledgedCommit, "%s isn't at its HEAD", repo.Name)
		require.False(c.t, repo.Public && r.closed && !r.chosen, "%s is public, and its remote is closed", repo.Name)
		require.False(c.t, repo.Public && r.deleted, "%s is public, though the admin had deleted it", repo.Name)
		require.Empty(c.t, r.indexedAs, "%s is a second copy", repo.Name)
		r.indexedAs = repo.Name
	}
	return dead
}
