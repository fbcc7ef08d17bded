package gitpush_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/knownbug"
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

func TestAForksCommitStaysAGuessWithoutItsTraces(t *testing.T) {
	s, repo, fork := pushedClone(t)
	s.Share("o/r")
	secret := fork.Commit(files{"secret": "2"})
	repo.Git("fetch", "--no-write-fetch-head", fork.Path, "main:theirs")
	repo.Git("switch", "--detach", secret)
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
	repo.Git("commit", "--amend", "--message=Amended")
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
	require.Equal(t, files{"a": "1"}, s.Files("o/r"))
}

func TestACopyOfAForksWorkIsAGuess(t *testing.T) {
	for _, command := range []string{"cherry-pick", "cherry-pick --no-commit", "merge --squash"} {
		s, repo, fork := pushedClone(t)
		s.Share("o/r")
		fork.Commit(files{"secret": "2"})
		repo.Git("fetch", fork.Path)
		repo.Git(append(strings.Fields(command), "FETCH_HEAD")...)
		repo.Commit(nil)
		require.Equal(t, refused, pushUnnamed(t, s, repo.Path), command)
	}
}

func TestStashedWorkIsTheProjectsOwn(t *testing.T) {
	s, repo, _ := pushedClone(t)
	s.Share("o/r")
	repo.Write(files{"a": "2"})
	repo.Git("add", "a")
	repo.Git("stash")
	repo.Git("stash", "apply")
	repo.Commit(nil)
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
}

// Neither can be told from work for a private fork.
func TestACommitWithoutEvidenceWaitsOnlyForItsOwnRemote(t *testing.T) {
	for name, loseEvidence := range map[string]func(pushtest.Dir){
		"a backup has it first": func(repo pushtest.Dir) {
			repo.Git("remote", "add", "backup", pushtest.Init(t, t.TempDir(), "--bare").Path)
			repo.Git("push", "backup", "main")
		},
		"it has no reflog": pushtest.Dir.Prune,
	} {
		s, repo := pushed(t)
		repo.Git("remote", "add", "origin", pushtest.Init(t, t.TempDir(), "--bare").Path)
		push(t, s, "o/r", repo.Path)
		s.Share("o/r")
		repo.Commit(files{"a": "2"})
		loseEvidence(repo)
		require.Equal(t, refused, pushUnnamed(t, s, repo.Path), name)
		repo.Git("push", "origin", "main")
		require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path), name)
	}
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

func TestAHooksNamePublishesNoForksBranch(t *testing.T) {
	s, repo, fork := pushedClone(t)
	s.Share("o/r")
	fork.Commit(files{"secret": "2"})
	repo.Git("fetch", fork.Path, "main:theirs")
	source, err := gitpush.Open(repo.Path)
	require.NoError(t, err)
	source.NameAsHook("o/r")
	result, err := gitpush.Push(t.Context(), s.Client, source, gitpush.Options{Refs: gitpush.Selecting(t, "*", "*")})
	require.NoError(t, err)
	require.Empty(t, s.Refs("o/r"))
	require.Len(t, result.LeftOut, 1)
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

// sharedClone returns a clone of upstream that has been pushed as o/r and has a reader, and a fork with a secret.
func sharedClone(t *testing.T) (s *pushtest.Server, repo, upstream, fork pushtest.Dir) {
	t.Parallel()
	s, upstream = pushtest.NewServer(t), pushtest.Init(t, t.TempDir())
	upstream.Commit(files{"a": "1"})
	repo, fork = pushtest.Folder(t, filepath.Join(t.TempDir(), "o/r"), nil), pushtest.Folder(t, t.TempDir(), nil)
	repo.Git("clone", upstream.Path, ".")
	fork.Git("clone", upstream.Path, ".")
	fork.Commit(files{"a": "secret"})
	pushUnnamed(t, s, repo.Path)
	s.Share("o/r")
	return s, repo, upstream, fork
}

func TestWhatOriginHadUnderAForksURLIsAGuess(t *testing.T) {
	for _, way := range []string{"cloned", "cloned and fetched", "pulled", "pulled and fetched"} {
		t.Run(way, func(t *testing.T) {
			s, repo, upstream, fork := sharedClone(t)
			if strings.HasPrefix(way, "cloned") {
				require.NoError(t, os.RemoveAll(repo.Path))
				fork.Git("clone", fork.Path, repo.Path)
			} else {
				repo.Git("remote", "set-url", "origin", fork.Path)
				repo.Git("pull")
			}
			repo.Git("remote", "set-url", "origin", upstream.Path)
			if strings.HasSuffix(way, "fetched") {
				repo.Git("fetch")
			}
			require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
		})
	}
}

func TestACommitThatConcludesARebaseOfAForkIsAGuess(t *testing.T) {
	s, repo, _, fork := sharedClone(t)
	repo.Git("fetch", fork.Path, "main:theirs")
	// The conclusion has the very author, time and paths of the project's own commit.
	commit := func(text string) {
		repo.Write(files{"a": text})
		repo.Git("commit", "--all", "--message=Change", "--date=2020-01-01T00:00:00Z")
	}
	commit("2")
	repo.Git("switch", "theirs")
	repo.Git("-c", "alias.conflict=!! git rebase main", "conflict")
	commit("2 secret")
	repo.Git("rebase", "--continue")
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
}

func TestRewrittenOwnWorkIsFollowed(t *testing.T) {
	for name, commands := range map[string][]string{
		"a rebased branch is merged and deleted": {"rebase main side", "switch main", "merge side", "branch -d side"},
		"a secret is filtered out":               {"merge side", "scrub"},
	} {
		t.Run(name, func(t *testing.T) {
			s, repo, _, _ := sharedClone(t)
			repo.Git("config", "alias.scrub", "!FILTER_BRANCH_SQUELCH_WARNING=1 git filter-branch --tree-filter 'rm -f key' origin/main..HEAD")
			repo.Git("switch", "--create", "side")
			repo.Commit(files{"b": "2", "key": "secret"})
			repo.Git("switch", "main")
			repo.Commit(files{"c": "3"})
			for _, command := range commands {
				repo.Git(strings.Fields(command)...)
			}
			require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
		})
	}
}

func TestAFreshCloneDeletesNoRefThatItNeverHad(t *testing.T) {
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
			require.NotEmpty(t, w.pushes(want).LeftOut)

			w.commitOn(nil, "-c", "own")
			_, err := w.try()
			require.NoError(t, err)
			w.Git("branch", "-D", "own")
			require.Equal(t, []string{"refs/heads/own"}, w.pushes(want).DeletedRefs)
		})
	}
}

func TestWorkFromARemovedWorkTreeIsFollowed(t *testing.T) {
	knownbug.Expect(t, "a commit from a removed work tree and branch needs --repo until origin has it")
	s, repo, _, _ := sharedClone(t)
	second := pushtest.Folder(t, t.TempDir(), nil)
	repo.Git("worktree", "add", "-b", "side", second.Path)
	second.Commit(files{"b": "2"})
	repo.Git("merge", "side")
	repo.Git("worktree", "remove", second.Path)
	repo.Git("branch", "--delete", "side")
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
}

func TestASquashOfAForkThatHasLeftNoTraceIsAGuess(t *testing.T) {
	s, repo, _, fork := sharedClone(t)
	repo.Git("pull", "--squash", fork.Path)
	repo.Git("commit", "--message=Squashed") // With the fork's message, it could be the fork's very commit.
	repo.Git("fetch")
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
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

func TestAHistoryWithItsAuthorsAddressRewrittenIsFollowed(t *testing.T) {
	s, repo, _, _ := sharedClone(t)
	rewriteAddresses(repo)
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))

	repo.Commit(files{"a": "2"})
	rewriteAddresses(repo)
	repo.Commit(files{"a": "3"})
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
}

func rewriteAddresses(repo pushtest.Dir) {
	const rewrite = "!FILTER_BRANCH_SQUELCH_WARNING=1 git filter-branch --force --env-filter 'GIT_AUTHOR_EMAIL=new@example.com GIT_COMMITTER_EMAIL=new@example.com' HEAD"
	repo.Git("-c", "alias.rewrite="+rewrite, "rewrite")
}

func TestARewriteOfAddressesVouchesForNoForksCommit(t *testing.T) {
	s, repo, _, fork := sharedClone(t)
	// Its files are the indexed ones again, but its history would pass for the project's.
	fork.Commit(files{"a": "1"})
	repo.Git("pull", fork.Path, "main")
	repo.Git("fetch")
	rewriteAddresses(repo)
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
	repo.Git("reset", "--hard", "HEAD~")
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
}

func TestASquashedSubtreeIsFollowed(t *testing.T) {
	knownbug.Expect(t, "a subtree needs --repo until origin has it")
	s, repo, _, _ := sharedClone(t)
	library := pushtest.Init(t, t.TempDir())
	library.Commit(files{"lib": "2"})
	addSubtree(t, repo, library)
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
}

func TestAForkAsASubtreeIsAGuessUntilOriginHasIt(t *testing.T) {
	s, repo, _, fork := sharedClone(t)
	addSubtree(t, repo, fork)
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
	repo.Git("push", "origin", "main:vendored")
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
}

func addSubtree(t *testing.T, repo, from pushtest.Dir) {
	if _, err := os.Stat(filepath.Join(strings.TrimSpace(repo.Git("--exec-path")), "git-subtree")); err != nil {
		t.Skip("this git has no subtree command")
	}
	repo.Git("subtree", "add", "--squash", "--prefix=vendor", from.Path, "main")
}
