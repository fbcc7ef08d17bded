package mirror_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

// withCloneInFolder mirrors a folder with the clone o/r, whose origin is a bare repository elsewhere. author is another clone of that.
func withCloneInFolder(t *testing.T) (w *world, clone, author pushtest.Dir) {
	w = newWorld(t)
	author = pushtest.Init(t, w.home.Join("author"))
	author.Commit(files{"a": "1"})
	author.Git("remote", "add", "origin", pushtest.Init(t, w.home.Join("origin.git"), "--bare").Path)
	author.Git("push", "origin", "main")
	w.host.Git("clone", w.home.Join("origin.git"), "o/r")
	require.NoError(t, w.config.Refs.AddBranches("*"))
	w.config.Sources = []string{w.host.Path}
	return w, pushtest.Folder(t, w.host.Join("o/r"), nil), author
}

func (w *world) requireStale(why string) {
	w.t.Helper()
	repo := w.spur.Repo("o/r")
	require.Contains(w.t, repo.SyncError, why)
	require.GreaterOrEqual(w.t, time.Since(repo.LastChecked), api.DefaultStaleAfter)
}

func TestASharedCloneInAFolderShowsWhatItsOriginHasToo(t *testing.T) {
	tier.Integration(t)
	w, clone, author := withCloneInFolder(t)
	w.pass()
	w.spur.Share("o/r")

	commitOn(clone, "embargoed", files{"a": "secret"})
	clone.Commit(files{"a": "2"})
	w.syncsTo("o/r", files{"a": "1"})
	require.Empty(t, w.spur.Refs("o/r"))
	w.requireStale("git push")

	clone.Git("push", "origin", "main")
	w.syncsTo("o/r", files{"a": "2"})
	require.Empty(t, w.spur.Repo("o/r").SyncError)

	author.Git("pull", "origin", "main")
	author.Commit(files{"a": "only the origin has this"})
	author.Git("push", "origin", "main")
	w.syncsTo("o/r", files{"a": "2"})

	clone.Git("switch", "--orphan", "notes")
	clone.Commit(files{"a": "secret"})
	w.syncsTo("o/r", files{"a": "2"})
	clone.Git("push", "origin", "embargoed")
	w.pass()
	require.Equal(t, commits{"refs/heads/embargoed": clone.Git("rev-parse", "embargoed")}, w.spur.Refs("o/r"))

	author.Git("push", "--force", "origin", "main~2:main", ":embargoed")
	w.pass()
	require.Nil(t, w.spur.Readable("o/r"))
	author.Git("push", "origin", "main")
	w.pass()
	require.Equal(t, files{"a": "2"}, w.spur.Readable("o/r"))
	require.Nil(t, w.spur.Readable("o/r:refs/heads/embargoed"))
}

func TestPublicPublishesNoUnpushedCommitOfACloneInAFolder(t *testing.T) {
	w, clone, _ := withCloneInFolder(t)
	w.config.Public = true
	clone.Commit(files{"a": "secret"})
	require.Error(t, w.once())
	require.Nil(t, w.spur.Files("o/r"))
	clone.Git("reset", "--hard", "origin/main")
	w.syncsTo("o/r", files{"a": "1"})
	require.True(t, w.isPublic("o/r"))
}

func TestASharedCloneInAFolderWaitsForItsOriginUntilItIsTrusted(t *testing.T) {
	w, clone, _ := withCloneInFolder(t)
	clone.Git("branch", "dev")
	w.pass()
	w.spur.Share("o/r")
	require.NoError(t, os.RemoveAll(w.home.Join("origin.git")))
	clone.Git("branch", "-D", "dev")
	clone.Commit(files{"a": "2"})
	require.Error(t, w.once())
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
	require.Len(t, w.spur.Refs("o/r"), 1)
	w.requireStale("--trust-source")

	clone.Git("branch", "dev")
	w.config.TrustSources = true
	w.syncsTo("o/r", files{"a": "2"})
}

func TestACloneAtAListedPathNeedsTrustThoughItsRemoteIsRemoved(t *testing.T) {
	w, clone, _ := withCloneInFolder(t)
	w.config.Sources = []string{w.home.Join("urls")}
	w.home.Write(files{"urls": "file://" + clone.Path})
	w.pass()
	w.spur.Share("o/r")
	w.requireWaits(clone, "needs your trust")
	require.Nil(t, w.spur.Readable("o/r"), "it may have commits that were never pushed")
	clone.Git("remote", "remove", "origin")
	w.requireWaits(clone, "--once --repo")
}

func TestASyncLeavesWhatAHookHasPushed(t *testing.T) {
	w, clone, _ := withCloneInFolder(t)
	w.pass()
	w.spur.Share("o/r")
	w.pass()
	clone.Commit(files{"a": "only the host has this"})
	clone.Git("branch", "dev")
	hook, err := gitpush.Open(clone.Path)
	require.NoError(t, err)
	hook.IsHook = true
	_, err = gitpush.Push(t.Context(), w.spur.Client, hook, gitpush.Options{Refs: w.config.Refs})
	require.NoError(t, err)

	w.pass()
	require.Equal(t, files{"a": "only the host has this"}, w.spur.Readable("o/r"))
	require.NotNil(t, w.spur.Readable("o/r:refs/heads/dev"))
	require.Empty(t, w.spur.Repo("o/r").SyncError)
}
