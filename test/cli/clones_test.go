//go:build integration

package cli_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

// newClone returns a clone at acme/api, and its origin.
func newClone(t *testing.T) (clone, origin pushtest.Dir) {
	origin, clone = pushtest.Init(t, t.TempDir(), "--bare"), pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api"))
	clone.Git("remote", "add", "origin", origin.Path)
	clone.Commit(files{"a": "needle 1\n"})
	clone.Git("push", "--set-upstream", "origin", "main")
	return clone, origin
}

func TestAWeekOfGitInASharedCloneMeetsNoRefusal(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	clone, origin := newClone(t)
	u.must("push", "--public", "--wait", clone.Path)
	push := func() harness.Output {
		out := u.run("push", "--wait", "--branch=*", "--tag=*", clone.Path)
		require.Zero(t, out.ExitCode, out.Stderr)
		return out
	}
	givesOriginsMain := func() harness.Output {
		out := push()
		require.Contains(t, out.Stdout, "acme/api "+origin.Git("rev-parse", "--short=14", "main"))
		require.Contains(t, out.Stdout, "its readers follow its origin's main")
		return out
	}
	second := pushtest.Folder(t, t.TempDir(), nil)
	for _, work := range []func(){
		func() { clone.Commit(files{"a": "needle 2\n"}) },
		func() { clone.Git("commit", "--amend", "--message=Amended") },
		func() {
			clone.Git("worktree", "add", "-b", "side", second.Path, "HEAD~")
			second.Commit(files{"b": "needle 3\n"})
			clone.Git("worktree", "remove", second.Path)
			clone.Git("rebase", "side")
			clone.Git("branch", "-D", "side")
		},
	} {
		work()
		require.Contains(t, givesOriginsMain().Stderr, "waits for 'git push'")
		clone.Git("push", "--force")
		require.NotContains(t, givesOriginsMain().Stderr, "stale")
	}

	colleague := pushtest.Folder(t, t.TempDir(), nil)
	colleague.Git("clone", origin.Path, ".")
	colleague.Git("reset", "--hard", "HEAD~")
	colleague.Commit(files{"a": "needle 4\n"})
	colleague.Git("push", "--force")
	require.Contains(t, push().Stderr, "acme/api is withheld from its readers")
	require.Contains(t, u.must("repo", "list"), "withheld")
	explained := u.run("access", "explain", "ann", "acme/api")
	require.Contains(t, explained.Stdout, "ann can't read acme/api")
	search := u.command("search", "needle")
	search.Env = append(search.Env, "SPUR_TOKEN="+strings.TrimSpace(u.must("token", "create", "ann")))
	out, err := search.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(out), "partial answer: code of acme/api is withheld")
	require.NotContains(t, string(out), "needle 2")
	clone.Git("fetch")
	clone.Git("reset", "--hard", "origin/main")
	givesOriginsMain()

	require.NoError(t, os.Rename(origin.Path, origin.Path+"-away"))
	clone.Commit(files{"a": "needle 5\n"})
	offline := push()
	require.Contains(t, offline.Stderr, "acme/api is stale, since its origin doesn't answer")
	require.NotContains(t, offline.Stdout, "up to date")
	u.awaitLines("needle", "acme/api/a:1:needle 4", "acme/api/b:1:needle 3")
	u.must("push", "--repo=acme/api", clone.Path)
	u.awaitLines("needle", "acme/api/a:1:needle 5", "acme/api/b:1:needle 3")
}

func TestUpGivesReadersACommitAfterGitPush(t *testing.T) {
	t.Parallel()
	clone, _ := newClone(t)
	u := newUser(t, clone.Path)
	u.awaitLines("needle", "acme/api/a:1:needle 1")
	u.must("repo", "set", "acme/api", "--public")
	clone.Commit(files{"a": "needle 2\n"})
	harness.Eventually(t, "the status to name the command", func(context.Context) error {
		if status := u.run("status").Stdout; !strings.Contains(status, "'git push'") {
			return errors.New(status)
		}
		return nil
	})
	u.awaitLines("needle", "acme/api/a:1:needle 1")
	clone.Git("push")
	u.awaitLines("needle", "acme/api/a:1:needle 2")
}

func TestAWebServerThatIsSilentNeitherClosesAnSSHCloneNorEndsItsChecks(t *testing.T) {
	t.Parallel()
	s := newUser(t).site(t)
	proxy := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	t.Cleanup(proxy.Close)
	clone, origin := newClone(t)
	clone.Git("remote", "set-url", "origin", "git@git.invalid:acme/api.git")
	for name, value := range map[string]string{
		"HTTPS_PROXY": proxy.URL, "https_proxy": proxy.URL, "NO_PROXY": "", "no_proxy": "",
		"GIT_SSH_VARIANT": "simple", "GIT_SSH_COMMAND": "git upload-pack '" + origin.Path + "' #",
	} {
		s.setenv(name, value)
	}
	s.must("push", "--wait", "--public", clone.Path)
	repo, err := s.admin.Repo(t.Context(), "acme/api")
	require.NoError(t, err)
	require.Equal(t, api.CloneOrigin{Unasked: true}, repo.CloneOrigin)

	wasOpen := api.SourceCheck{CloneOrigin: &api.CloneOrigin{}}
	require.NoError(t, s.admin.PatchRepo(t.Context(), "acme/api", api.RepoPatch{Check: &wasOpen}))
	require.Contains(t, s.run("push", clone.Path).Stderr, "doesn't answer")
	s.finds("", "needle", "acme/api")
}
