package cli_test

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

var (
	mirrorSeed   = flag.Uint64("mirror-seed", 1, "the seed of TestAPassPutsEverythingRight")
	mirrorRounds = flag.Int("mirror-rounds", 20, "its number of rounds")
)

// campaign changes the sources, the settings and the cluster at random, and checks the server after each pass.
type campaign struct {
	*hosts
	random *rand.Rand
	args   []string

	backup string
	// chosenAtBackup are the repositories that the admin had opened by then. cacheLost is since then.
	chosenAtBackup []*mirrored
	cacheLost      bool
}

// Each round has the admin act, then the hosts change, then a fault, and then one pass.
func TestAPassPutsEverythingRight(t *testing.T) {
	t.Logf("seed %d", *mirrorSeed)
	c := campaign{hosts: startHosts(t), random: rand.New(rand.NewPCG(*mirrorSeed, 0))}
	c.args = slices.Concat([]string{"sync", "--once", "--max-delete=100", c.home.Join("urls"), c.folder}, c.org.args)
	for _, at := range []hostKind{byURL, inFolder, onGitea} {
		c.create(at, c.fresh("first"), false)
		c.create(at, c.fresh("first"), false)
	}
	c.pass()
	c.backUp()
	for round := range *mirrorRounds {
		t.Log("round", round)
		c.administer()
		c.changeHosts()
		c.disturb()
		c.pass()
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
			patch.Public, r.chosen = new(true), true
		case 2:
			patch.Public = new(false)
		case 3:
			patch.Readers = &[]string{"user:" + r.id}
		case 4:
			patch.Name = new("admin/" + c.fresh("named"))
		}
		require.NoError(c.t, c.admin.PatchRepo(c.t.Context(), r.indexedAs, patch))
		c.t.Logf("the admin changes %s: %s", r.indexedAs, describePatch(patch))
	}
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
			c.commit(r)
		case 1:
			c.forcePush(r)
		case 2, 3, 4:
			if r.at == inFolder {
				c.raceHooks(r)
				continue
			}
			c.setClosed(r, !r.closed)
			c.commit(r)
		case 5:
			c.move(r, c.fresh("moved"))
			c.commit(r)
		case 6:
			c.remove(r)
			c.create(r.at, r.name, c.oneIn(2))
		case 7:
			c.remove(r)
			c.create(r.at, c.fresh("new"), c.oneIn(2))
		}
	}
}

// raceHooks pushes a commit and undoes it, each with its hook, beside a pass.
func (c *campaign) raceHooks(r *mirrored) {
	c.commit(r)
	first, pass := c.command("push", c.remoteOf(r)), c.command(c.args...)
	require.NoError(c.t, first.Start())
	require.NoError(c.t, pass.Start())
	time.Sleep(time.Duration(c.random.IntN(60)) * time.Millisecond)
	r.work.Git("reset", "--hard", "HEAD~")
	c.publish(r)
	c.must("push", c.remoteOf(r))
	require.NoError(c.t, first.Wait())
	_ = pass.Wait() // It may refuse a repository that was replaced earlier in this round.
}

func (c *campaign) disturb() {
	if c.oneIn(4) {
		c.t.Log("the cache is cleared")
		require.NoError(c.t, os.RemoveAll(c.home.Join("data")))
		c.cacheLost = true
	}
	if c.oneIn(3) {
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
	c.backup, c.cacheLost = filepath.Join(c.t.TempDir(), "backup"), false
	c.must("backup", "--data", c.Dir, "--to", c.backup)
	c.chosenAtBackup = slices.DeleteFunc(slices.Clone(c.live), func(r *mirrored) bool { return !r.everChosen })
}

func (c *campaign) restore() {
	c.t.Log("the cluster is restored")
	require.NoError(c.t, c.Stop(syscall.SIGTERM))
	require.NoError(c.t, os.RemoveAll(filepath.Join(c.Dir, "objects")))
	c.must("recover", "--data", c.Dir, "--from", c.backup, "--accept-loss")
	c.Start("--nodes=2")
	// Nothing is left that could know that the remote has closed again since the admin's choice.
	if c.cacheLost {
		for _, r := range c.chosenAtBackup {
			r.chosen = true
		}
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
		r.everChosen = r.everChosen || r.chosen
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
		if !slices.Contains(c.live, r) {
			require.False(c.t, repo.Public, "%s is gone from its host", repo.Name)
			require.True(c.t, c.isPathTaken(r), "%s has left", repo.Name)
			dead = append(dead, repo.Name)
			continue
		}
		require.Equal(c.t, r.head, repo.AcknowledgedCommit, "%s isn't at its HEAD", repo.Name)
		require.False(c.t, repo.Public && r.closed && !r.chosen, "%s is public, and its remote is closed", repo.Name)
		r.indexedAs = repo.Name
	}
	return dead
}
