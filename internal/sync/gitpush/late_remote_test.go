package gitpush_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

// sharedWithLateRemote returns a repository that was shared with no remote, and has since pushed a new commit to its first.
func sharedWithLateRemote(t *testing.T) (s *pushtest.Server, repo, upstream pushtest.Dir) {
	s, repo = pushed(t)
	s.Share("o/r")
	upstream = pushtest.Init(t, t.TempDir())
	upstream.Git("config", "receive.denyCurrentBranch", "updateInstead")
	runScript(repo, "c b; git remote add origin "+upstream.Path+"; git push -u origin main")
	return s, repo, upstream
}

func TestASharedRepositoryThatGainsItsFirstRemoteIsFollowed(t *testing.T) {
	tier.Integration(t)
	for _, pushOnly := range []bool{false, true} {
		t.Run(fmt.Sprint("a token that can only push: ", pushOnly), func(t *testing.T) {
			s, repo, upstream := sharedWithLateRemote(t)
			s.PushOnly = pushOnly
			waitsFor := func(script string) {
				t.Helper()
				before := s.Files("o/r")
				require.Contains(t, pushByPath(t, s, repo).Stale, "'git push'")
				require.Equal(t, before, s.Files("o/r"))
				runScript(repo, script)
				require.Empty(t, givesOriginsMain(t, s, repo, upstream).Stale)
			}
			require.Empty(t, givesOriginsMain(t, s, repo, upstream).Stale)
			runScript(repo, "c embargoed")
			waitsFor("git push")
			runScript(upstream, "c private")
			runScript(repo, "c cc; git fetch")
			waitsFor("git rebase; git push")

			s.PushOnly = false
			runScript(upstream, "c theirs")
			require.Empty(t, pushByPath(t, s, repo).Stale)
			require.NotContains(t, s.Files("o/r"), "theirs")
			runScript(repo, "git pull")
			givesOriginsMain(t, s, repo, upstream)
		})
	}
}

func TestALateRemoteMayNotChange(t *testing.T) {
	tier.Integration(t)
	for name, script := range map[string]string{
		"another remote": `git init --bare ../fork; git remote set-url origin ../fork; git push origin main`,
		"no remote":      `git remote remove origin`,
		"a copy":         `git push; cp -R .git ../copy; rm -rf .git; mv ../copy .git`,
	} {
		t.Run(name, func(t *testing.T) {
			s, repo, upstream := sharedWithLateRemote(t)
			givesOriginsMain(t, s, repo, upstream)
			runScript(repo, "unset GIT_DIR; c key; "+script)
			require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
		})
	}
}

func TestRefsMoveOnlyWhereACloneAndItsLateRemoteAgree(t *testing.T) {
	s, repo, upstream := sharedWithLateRemote(t)
	w := &withRefs{Dir: repo, t: t, server: s, options: gitpush.Options{Refs: gitpush.Selecting(t, "", "*")}}
	runScript(repo, "git tag v1; git tag v2; git tag mine; git switch --orphan pages; c key; git tag orphan; git switch main; git push origin v1 v2 orphan")
	head := repo.Git("rev-parse", "HEAD")
	want := commits{"refs/tags/v1": head, "refs/tags/v2": head}
	require.Empty(t, w.pushes(want).Stale)

	runScript(upstream, "git switch -c private; c key; git tag --force v1; git tag --delete v2; git switch main")
	require.Len(t, w.pushes(want).WithheldRefs, 2)
	runScript(repo, "git tag --delete v2; git fetch --force --tags")
	require.Empty(t, w.pushes(commits{"refs/tags/v1": upstream.Git("rev-parse", "v1")}).Stale)
}

func TestAHookIsFollowedThoughItsRepositoryGainsARemote(t *testing.T) {
	s, repo, upstream := sharedWithLateRemote(t)
	require.NoError(t, os.RemoveAll(upstream.Path))
	require.NoError(t, pushByHook(t, s, repo.Path))
	require.Contains(t, s.Files("o/r"), "b")
}

func TestAFirstRemoteOfAnotherNameMayBeAFork(t *testing.T) {
	s, repo, _ := sharedWithLateRemote(t)
	repo.Git("remote", "rename", "origin", "fork")
	require.Contains(t, pushByPath(t, s, repo).Stale, "git remote rename")
	require.NotContains(t, s.Files("o/r"), "b")
}
