package gitpush_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

func TestAShallowCloneInAnOldFolderGetsNoReaders(t *testing.T) {
	other := pushtest.Init(t, t.TempDir())
	other.Commit(files{"secret": "1"})
	other.Commit(files{"secret": "2"})
	for name, open := range audiences {
		s, repo := pushed(t)
		open(s)
		before := s.Repo("o/r")
		require.NoError(t, os.RemoveAll(repo.Path))
		other.Git("clone", "--depth=1", "file://"+other.Path, repo.Path)
		require.Equal(t, refused, pushUnnamed(t, s, repo.Path), name)
		before.Stale, before.SyncError = true, string(api.AwaitsNamedPush)
		require.Equal(t, before, s.Repo("o/r"), name)
	}
}

func TestACommitInASharedCacheProvesNothing(t *testing.T) {
	tier.Integration(t)
	other := pushtest.Init(t, t.TempDir())
	other.Commit(files{"secret": "1"})
	for name, open := range audiences {
		s, repo := pushed(t)
		cache := filepath.Join(t.TempDir(), "cache.git")
		other.Git("clone", "--bare", repo.Path, cache)
		repo.Git("remote", "add", "origin", cache)
		push(t, s, "o/r", repo.Path)
		open(s)
		cloneInItsPlace := func(from string) {
			require.NoError(t, os.RemoveAll(repo.Path))
			other.Git("clone", "--reference", cache, "file://"+from, repo.Path)
		}
		cloneInItsPlace(other.Path)
		require.Equal(t, refused, pushUnnamed(t, s, repo.Path), name)
		require.Equal(t, files{"a": "1"}, s.Files("o/r"), name)

		cloneInItsPlace(cache)
		repo.Commit(files{"a": "2"})
		repo.Git("push", cache, "main")
		require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path), name)
		require.Equal(t, files{"a": "2"}, s.Files("o/r"), name)
	}
}

func TestAWorkspaceThatChecksOutAnotherProjectGetsNoReaders(t *testing.T) {
	other := pushtest.Init(t, t.TempDir())
	other.Commit(files{"secret": "1"})
	for name, open := range audiences {
		s, repo := pushed(t)
		open(s)
		repo.CheckOut(other)
		require.Equal(t, refused, pushUnnamed(t, s, repo.Path), name)
		repo.Git("commit", "--amend", "--message=Amended")
		require.Equal(t, refused, pushUnnamed(t, s, repo.Path), name)
		require.Equal(t, files{"a": "1"}, s.Files("o/r"), name)
	}
}

func TestAPrivateWorkspaceIsFollowedToAnotherProject(t *testing.T) {
	s, repo, other := pushtest.NewServer(t), pushtest.Init(t, t.TempDir()), pushtest.Init(t, t.TempDir())
	repo.Commit(files{"a": "1"})
	other.Commit(files{"b": "2"})
	push(t, s, "ci/job", repo.Path)
	repo.CheckOut(other)
	require.Equal(t, []string{"ci/job"}, pushUnnamed(t, s, repo.Path))
	require.Equal(t, files{"b": "2"}, s.Files("ci/job"))
}

func TestASharedRepositoryWithNoRemoteIsFollowedThroughRewrites(t *testing.T) {
	s, repo := pushed(t)
	s.Share("o/r")
	follows := func(args ...string) {
		repo.Git(args...)
		require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path), args)
		require.Equal(t, repo.Git("rev-parse", "HEAD"), s.Repo("o/r").AcknowledgedCommit, args)
	}
	repo.Git("commit", "--amend", "--message=The first commit, amended")
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path), "nothing tells that from another project")
	push(t, s, "o/r", repo.Path)
	repo.Git("branch", "topic")
	repo.Commit(files{"b": "2"})
	follows("switch", "main")
	follows("commit", "--amend", "--message=A later commit, amended")
	follows("switch", "topic")
	repo.Commit(files{"c": "3"})
	follows("switch", "topic")
	follows("rebase", "main")
	follows("reset", "--hard", "HEAD~2")
}

func TestASharedPlainFolderChangesOnlyByItsName(t *testing.T) {
	for name, open := range audiences {
		s, dir := pushedFolder(t)
		open(s)
		pushtest.Init(t, dir.Join("deps/x")).Commit(files{"key": "secret"})
		require.Equal(t, []string{"o/r", "deps/x"}, pushUnnamed(t, s, dir.Path), "%s: its own files are the same", name)

		require.NoError(t, os.Rename(dir.Join("deps/x"), dir.Join("deps/y")))
		require.NoError(t, os.RemoveAll(dir.Join("deps/y/.git")))
		require.Equal(t, refused, pushUnnamed(t, s, dir.Path), name)
		require.Equal(t, files{"a": "1"}, s.Files("o/r"), name)

		require.NoError(t, os.RemoveAll(dir.Join("deps")))
		dir.Write(files{"a": "2"})
		push(t, s, "o/r", dir.Path)
		require.Equal(t, files{"a": "2"}, s.Files("o/r"), name)
	}
}

func TestAGrantDuringTheUploadStopsAGuess(t *testing.T) {
	s, dir := pushedFolder(t)
	dir.Write(files{"secret": "2"})
	s.BeforeNextPush(func() { s.Share("o/r") })
	require.Equal(t, refused, pushUnnamed(t, s, dir.Path))
	require.Equal(t, files{"a": "1"}, s.Files("o/r"))
}

func TestAnEmptyRepositoryWithReadersTakesNoGuess(t *testing.T) {
	for _, isMadeDuringUpload := range []bool{false, true} {
		s, repo := pushtest.NewServer(t), pushtest.Init(t, filepath.Join(t.TempDir(), "o/r"))
		repo.Commit(files{"secret": "1"})
		create := func() {
			_, err := s.Client.CreateRepo(t.Context(), "o/r", api.RepoSettings{Readers: []string{"user:ann"}})
			require.NoError(t, err)
		}
		if isMadeDuringUpload {
			s.BeforeNextPush(create)
		} else {
			create()
		}
		require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
		require.Empty(t, s.Files("o/r"))
	}
}

func TestAPrivateCloneIsFollowedThroughAnyRewrite(t *testing.T) {
	s, repo := pushed(t)
	s.PushOnly = true
	repo.Git("switch", "--orphan", "fresh")
	repo.Commit(files{"b": "2"})
	repo.Git("branch", "--delete", "--force", "main")
	repo.Prune()
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
	require.Equal(t, files{"b": "2"}, s.Files("o/r"))
}

func TestAnUnchangedSharedFolderNeedsNoName(t *testing.T) {
	s, dir := pushedFolder(t)
	commit := s.Repo("o/r").AcknowledgedCommit
	asAnEarlierReleaseWrote := api.PushHeader{Repo: "o/r", Base: &commit, Commit: commit + "+whole"}
	_, err := s.Client.Push(t.Context(), client.Push{Header: asAnEarlierReleaseWrote})
	require.NoError(t, err)
	s.Share("o/r")
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, dir.Path))

	s.Damage("o/r")
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, dir.Path))
	require.Equal(t, files{"a": "1"}, s.Files("o/r"))
}

func TestAnIgnoredCloneFreezesNoFolder(t *testing.T) {
	s, dir := pushedFolder(t)
	dir.Write(files{".gitignore": "build/", "b": "2"})
	pushtest.Init(t, dir.Join("build/dep"))
	require.NoError(t, os.Remove(dir.Join("a")))
	require.Equal(t, []string{"o/r", "build/dep"}, pushUnnamed(t, s, dir.Path))
	require.Equal(t, files{".gitignore": "build/", "b": "2"}, s.Files("o/r"))
}

func TestOverlappingPlainPathsAreRefused(t *testing.T) {
	top := pushtest.Folder(t, t.TempDir(), files{".gitignore": "dist/", "dist/js/a": "", ".conf/sub/b": "", "tool/docs/c": ""})
	pushtest.Init(t, top.Join("tool"))
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(top.Join("dist"), link))
	for _, inner := range []string{top.Join("dist"), top.Join("dist/js"), link} {
		_, err := gitpush.Discover(t.Context(), []string{inner, top.Path})
		require.ErrorContains(t, err, "indexed twice", inner)
	}
	for _, apart := range []string{".", ".conf", ".conf/sub", "tool", "tool/docs"} {
		discover(t, top.Join(apart), top.Path)
	}
}

func TestPublicOpensNoChangedFileOfAPrivateFolderOnAGuess(t *testing.T) {
	s, dir := pushedFolder(t)
	dir.Write(files{"secret": "2"})
	source, err := gitpush.Open(dir.Path)
	require.NoError(t, err)
	_, err = gitpush.Push(t.Context(), s.Client, source, gitpush.Options{Public: new(true)})
	require.False(t, s.Repo("o/r").Public)
	require.ErrorContains(t, err, "stays private")
}
