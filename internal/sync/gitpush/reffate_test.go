package gitpush_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

func TestEverydayGitDeletesNoRef(t *testing.T) {
	w := newWithRefs(t)
	w.Git("branch", "dev")
	w.pushes(commits{"refs/heads/dev": w.first})
	w.server.Share("o/r")
	tip := w.commitOn(files{"c": "3"}, "dev")
	w.Git("fetch", ".", "dev:release")
	want := commits{"refs/heads/dev": tip, "refs/heads/release": tip}
	w.pushes(want)

	w.Commit(files{"a": "2"})
	w.pushes(want)
	w.Git("commit", "--amend", "--message=Amended")
	w.Prune()
	w.Git("remote", "add", "origin", t.TempDir())
	_, err := tryPush(t, w.server, "o/r", w.Path, gitpush.Options{})
	require.NoError(t, err)
	require.Equal(t, want, w.server.Refs("o/r"))
}

func TestABareCopyIsTheSameOnlyIfTheUserSaysSo(t *testing.T) {
	s, work := pushtest.NewServer(t), pushtest.Init(t, t.TempDir())
	path := filepath.Join(t.TempDir(), "o/r.git")
	copyAfresh := func() {
		next := pushtest.Init(t, path+".next", "--bare")
		work.Git("push", next.Path, "main")
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Rename(next.Path, path))
	}
	work.Commit(files{"a": "1"})
	copyAfresh()
	require.NoError(t, pushByHook(t, s, path))
	s.Share("o/r")

	copyAfresh()
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, path))
	work.Commit(files{"a": "2"})
	work.Git("push", path, "main")
	require.Error(t, pushByHook(t, s, path), "a fork arrives at the indexed commit too")

	source, err := gitpush.Open(path)
	require.NoError(t, err)
	_, err = gitpush.Push(t.Context(), s.Client, source, gitpush.Options{RefFate: api.RefFate{KeepRefs: true}})
	require.NoError(t, err)
	work.Commit(nil)
	work.Git("push", path, "main")
	require.NoError(t, pushByHook(t, s, path))

	work.Commit(files{"a": "secret"})
	copyAfresh()
	require.Error(t, pushByHook(t, s, path))
	require.Equal(t, files{"a": "2"}, s.Files("o/r"))
}

func TestPublicOpensNothingThatHasTakenAPrivateFoldersPlace(t *testing.T) {
	s, dir := pushedFolder(t)
	require.NoError(t, os.Rename(dir.Path, dir.Path+".old"))
	pushtest.Folder(t, dir.Path, files{"secret": "2"})
	source, err := gitpush.Open(dir.Path)
	require.NoError(t, err)
	_, err = gitpush.Push(t.Context(), s.Client, source, gitpush.Options{Public: new(true)})
	require.ErrorContains(t, err, "stays private")
	require.False(t, s.Repo("o/r").Public)
}

func TestPublicOpensNoRefThatCameAsAGuess(t *testing.T) {
	w := newWithRefs(t)
	other := pushtest.Init(t, t.TempDir())
	secret := other.Commit(files{"secret": "2"})
	w.Git("fetch", other.Path, "main:theirs")
	w.pushes(commits{"refs/heads/theirs": secret})
	w.options.Public = new(true)
	_, err := w.try()
	require.ErrorContains(t, err, "stays private")
	require.False(t, w.server.Repo("o/r").Public)
}

func TestAForkWithNoRemoteGetsNoReaders(t *testing.T) {
	s, repo := pushed(t)
	s.Share("o/r")
	require.NoError(t, os.Rename(repo.Path, repo.Path+".old"))
	require.NoError(t, os.CopyFS(repo.Path, os.DirFS(repo.Path+".old")))
	repo.Commit(files{"secret": "2"})
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
}

func TestAForkGetsNoReadersOfARepositoryWithoutANote(t *testing.T) {
	s, repo, fork := pushedClone(t)
	s.Patch("o/r", api.RepoPatch{Origin: &api.Origin{Place: s.Repo("o/r").Source}})
	s.Share("o/r")
	fork.Commit(files{"secret": "2"})
	require.NoError(t, os.RemoveAll(repo.Path))
	fork.Git("clone", fork.Path, repo.Path)
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
}

func TestASecondWorkTreeKeepsTheRefsAndIsNotPublished(t *testing.T) {
	w := newWithRefs(t)
	w.Git("tag", "v1")
	want := commits{"refs/tags/v1": w.first}
	w.pushes(want)
	second := w.Path + "-second"
	w.Git("worktree", "add", second)
	require.Equal(t, []string{"r"}, opened(t, filepath.Dir(w.Path)))
	push(t, w.server, "o/r", second)
	require.Equal(t, want, w.server.Refs("o/r"))
}

func TestAFreshCloneOfARewrittenProjectDropsNoRefUnasked(t *testing.T) {
	w := newWithRefs(t)
	upstream := pushtest.Init(t, t.TempDir())
	upstream.Commit(files{"a": "1"})
	cloneAfresh := func() {
		upstream.Git("tag", "--force", "nightly")
		require.NoError(t, os.RemoveAll(w.Path))
		upstream.Git("clone", "--no-local", ".", w.Path)
	}
	want := commits{"refs/tags/nightly": upstream.Commit(files{"a": "2"})}
	cloneAfresh()
	w.pushes(want)
	upstream.Git("commit", "--amend", "--message=Amended")
	cloneAfresh()
	w.options.Refs = gitpush.Selection{}
	_, err := w.try()
	require.True(t, api.HasCode(err, api.CodeOtherSource), err)
	require.Equal(t, want, w.server.Refs("o/r"))
}

func TestARepositoryGetsItsBranchesNameWithNoNewCommit(t *testing.T) {
	w := newWithRefs(t)
	w.options.Refs = gitpush.Selection{}
	w.Git("switch", "--detach")
	w.pushes(commits{})
	require.Empty(t, w.server.Repo("o/r").Branch)
	w.Git("switch", "main")
	w.pushes(commits{})
	require.Equal(t, "main", w.server.Repo("o/r").Branch)
}

func TestAFreshCloneDeletesNoRefThatItNeverHad(t *testing.T) {
	tier.Integration(t)
	for _, flag := range []string{"--no-tags", "--single-branch", "--depth=1", "--quiet"} {
		t.Run(flag, func(t *testing.T) {
			s, repo, upstream, _ := sharedClone(t)
			w := &withRefs{Dir: repo, t: t, server: s, options: gitpush.Options{Refs: gitpush.Selecting(t, "*", "*")}}
			first := upstream.Git("rev-parse", "HEAD")
			upstream.Git("tag", "v1")
			upstream.Git("branch", "release")
			w.Git("fetch", "origin", "release:release")
			want := commits{"refs/tags/v1": first, "refs/heads/release": first}
			w.pushes(want)
			require.NoError(t, os.RemoveAll(w.Path))
			upstream.Git("clone", flag, "file://"+upstream.Path, w.Path)
			w.pushes(want)
			s.Patch("o/r", api.RepoPatch{Readers: &[]string{}})
			require.NotEmpty(t, w.pushes(want).LeftOut)

			w.commitOn(nil, "-c", "own")
			_, err := w.try()
			require.NoError(t, err)
			w.Git("branch", "-D", "own")
			require.Equal(t, []string{"refs/heads/own"}, w.pushes(want).DeletedRefs)
		})
	}
}

func TestAForksTagInAFreshCloneIsAGuess(t *testing.T) {
	s, repo, _, fork := sharedClone(t)
	repo.Git("fetch", "--no-write-fetch-head", fork.Path, "main:refs/tags/v1")
	w := &withRefs{Dir: repo, t: t, server: s, options: gitpush.Options{Refs: gitpush.Selecting(t, "*", "*")}}
	require.Len(t, w.pushes(commits{}).LeftOut, 1)
}

func TestAMoveThatKeepsRefsIsOneWrite(t *testing.T) {
	w := newWithRefs(t)
	w.Git("tag", "v1")
	w.pushes(commits{"refs/tags/v1": w.first})
	before := w.server.Repo("o/r").Source
	w.Commit(files{"a": "2"})
	require.NoError(t, os.Rename(w.Path, w.Path+"-moved"))
	var wasHalfDone atomic.Bool
	look := func() {
		repo := w.server.Repo("o/r")
		if (repo.AcknowledgedCommit == w.first) != (repo.Source == before) {
			wasHalfDone.Store(true)
		}
	}
	w.server.BeforeNextPush(look)
	w.server.LoseNext("POST /api/v1/push", look)
	push(t, w.server, "o/r", w.Path+"-moved")
	require.Equal(t, commits{"refs/tags/v1": w.first}, w.server.Refs("o/r"))
	require.False(t, wasHalfDone.Load(), "the files and the source changed apart")
}
