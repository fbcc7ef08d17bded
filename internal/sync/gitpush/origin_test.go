package gitpush_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

// runScript runs shell commands in a work tree. `c NAME` commits a new file, as of a day that its name's length gives.
func runScript(dir pushtest.Dir, script string) {
	const prelude = `set -e; export GIT_EDITOR=true; c() { echo "$1_word" >$1; git add -A; git commit -m $1 --date=2020-01-1${#1}T00:00:00Z; }; `
	dir.Git("-c", "alias.script=!"+prelude+script, "script")
}

// sharedClone returns a clone of upstream that has been pushed as o/r and has a reader, and a fork with a secret.
func sharedClone(t *testing.T) (s *pushtest.Server, repo, upstream, fork pushtest.Dir) {
	t.Parallel()
	s, upstream = pushtest.NewServer(t), pushtest.Init(t, t.TempDir())
	upstream.Commit(files{"a": "1"})
	upstream.Git("config", "receive.denyCurrentBranch", "updateInstead")
	repo, fork = pushtest.Folder(t, filepath.Join(t.TempDir(), "o/r"), nil), pushtest.Folder(t, t.TempDir(), nil)
	repo.Git("clone", upstream.Path, ".")
	fork.Git("clone", upstream.Path, ".")
	fork.Commit(files{"a": "secret"})
	pushUnnamed(t, s, repo.Path)
	s.Share("o/r")
	givesOriginsMain(t, s, repo, upstream)
	return s, repo, upstream, fork
}

// pushByPath is `spur push PATH`, which must succeed.
func pushByPath(t *testing.T, s *pushtest.Server, repo pushtest.Dir) gitpush.Result {
	t.Helper()
	source, err := gitpush.Open(repo.Path)
	require.NoError(t, err)
	result, err := gitpush.Push(t.Context(), s.Client, source, gitpush.Options{})
	require.NoError(t, err)
	return result
}

// givesOriginsMain checks that a push by the path leaves the readers with upstream's main.
func givesOriginsMain(t *testing.T, s *pushtest.Server, repo, upstream pushtest.Dir) gitpush.Result {
	t.Helper()
	result := pushByPath(t, s, repo)
	require.Equal(t, upstream.Git("rev-parse", "main"), s.Repo("o/r").AcknowledgedCommit)
	require.False(t, s.Repo("o/r").ReadersWait)
	require.Equal(t, "refs/heads/main", result.OriginRef)
	return result
}

// withholds checks that a push by the path leaves the readers with nothing, and the server with its files.
func withholds(t *testing.T, s *pushtest.Server, repo pushtest.Dir) {
	t.Helper()
	before := s.Files("o/r")
	result := pushByPath(t, s, repo)
	require.True(t, result.IsWithheld)
	require.NotEmpty(t, result.Stale)
	require.Nil(t, s.Readable("o/r"))
	require.Equal(t, before, s.Files("o/r"))
}

// waitsForGitPush checks that a clone's HEAD reaches readers once upstream has it, and no sooner.
func waitsForGitPush(t *testing.T, s *pushtest.Server, repo, upstream pushtest.Dir) {
	t.Helper()
	stale := givesOriginsMain(t, s, repo, upstream).Stale
	if repo.Git("branch", "--show-current") == "main" {
		require.Contains(t, stale, "'git push'")
	}
	repo.Git("push", "--force", upstream.Path, "HEAD:main")
	require.Empty(t, givesOriginsMain(t, s, repo, upstream).Stale)
	require.Equal(t, repo.Git("rev-parse", "HEAD"), s.Repo("o/r").AcknowledgedCommit)
}

func TestEverydayWorkReachesReadersAfterGitPush(t *testing.T) {
	tier.Integration(t)
	for name, script := range map[string]string{
		"a commit":                                    `c b`,
		"a branch that was never pushed":              `git switch -c embargoed; c b`,
		"an amended first commit":                     `echo 2 >a; git commit --all --amend`,
		"a rebased branch that is merged and deleted": `git switch -c t; c b; git switch main; c cc; git rebase main t; git switch main; git merge t; git branch -d t`,
		"a secret that is filtered out":               `c b; c key; FILTER_BRANCH_SQUELCH_WARNING=1 git filter-branch --tree-filter 'rm -f key' origin/main..HEAD`,
		"a history with new addresses":                `c b; FILTER_BRANCH_SQUELCH_WARNING=1 git filter-branch --env-filter GIT_AUTHOR_EMAIL=new@example.com HEAD`,
		"a removed work tree":                         `git worktree add -b t ../tree; (cd ../tree; unset GIT_DIR; c b); git merge t; git worktree remove ../tree; git branch -d t`,
		"expired reflogs":                             `c b; git reflog expire --expire=now --all; git gc --prune=now`,
		"a backup that has it first":                  `c b; git init --bare ../backup; git remote add backup ../backup; git push backup main`,
		"a cherry-pick that changes more files": `git switch -c t; echo x >a; c b; git switch main; echo y >a; c cc
			! git cherry-pick t; echo z | tee a more; git add -A; git cherry-pick --continue`,
		"a commit after a rebase was quit": `c b; c cc; GIT_SEQUENCE_EDITOR='sed -i.old 1s/pick/edit/' git rebase -i HEAD~2; git rebase --quit; c ddd`,
		"a rebase with new dates":          `c b; c cc; git rebase --reset-author-date origin/main`,
		"an amend with a new author":       `c b; git commit --amend --reset-author`,
		"an amend with another's name":     `c b; git commit --amend --author='Bo <bo@example.com>' --date=2021-01-01T00:00:00Z`,
		"a rebase that keeps merges": `git switch -c t; c b; git switch main; git merge --no-ff t; git switch -c u origin/main; c cc
			git switch main; git rebase --rebase-merges u`,
		"another's commit with a new date": `echo x >b; git add b; git commit -m b --author='Bo <bo@example.com>' --date=2021-01-01T00:00:00Z
			git rebase --reset-author-date origin/main`,
		"an empty message":            `echo x >b; git add b; git commit --allow-empty-message -m ''`,
		"another strategy":            `git switch -c t; c b; git switch main; c cc; git merge -s resolve t`,
		"a longer word":               `echo secretary >a; c b`,
		"a stash that was popped":     `echo staged >a; git add a; echo new >b; git stash -u; git stash pop; c cc`,
		"a line that the project has": `echo secret >a; c b; echo 2 >a; c cc; git push origin main:other; echo secret >a; c ddd`,
	} {
		t.Run(name, func(t *testing.T) {
			s, repo, upstream, fork := sharedClone(t)
			repo.Git("remote", "add", "--fetch", "fork", fork.Path)
			runScript(repo, script)
			waitsForGitPush(t, s, repo, upstream)
		})
	}
}

func TestAForksWorkReachesNoReaderHoweverItIsCopied(t *testing.T) {
	tier.Integration(t)
	const forget = "; git remote remove fork; git fetch; git gc --prune=now"
	const asOrigin = `u=$(git remote get-url origin); git remote set-url origin "$(git remote get-url fork)"; `
	for name, script := range map[string]string{
		"checked out":                `git switch --detach fork/main`,
		"with no sign at all":        `git diff main fork/main -- a | git apply; git commit -am x; git reflog expire --expire=now --all` + forget,
		"as a mail":                  `git format-patch -2 --stdout fork/main | git am`,
		"squashed":                   `git merge --squash fork/main; git commit -m x` + forget,
		"into origin's tracking ref": `git update-ref refs/remotes/origin/main fork/main; git merge`,
		"pulled as origin":           asOrigin + `git pull; git remote set-url origin "$u"`,
		"cloned, and then pointed at origin": `u=$(git remote get-url origin); f=$(git remote get-url fork); rm -rf .git ./*; unset GIT_DIR
			git clone "$f" .; git remote set-url origin "$u"`,
		"as the end of a rebase":                     `echo 2 >a; c b; git switch -c theirs fork/main; ! git rebase main; echo "2 secret" >a; git commit -am b; git rebase --continue`,
		"as a branch of origin that no fetch prunes": `git update-ref refs/remotes/origin/fix fork/main; git switch fix; git fetch origin main`,
		"written here, and pushed only to the fork":  `c b; git remote set-url --push origin "$(git remote get-url fork)"; git push origin main:private; git fetch --prune`,
		"edited in every file":                       `git merge --squash fork/main; echo "  secret!" >a; echo mine >fix; git rm -f logo; git commit -am x`,
		"fetched from origin by its id":              `id=$(git rev-parse fork/main); git fetch origin $id; git checkout $id`,
		"into a renamed file":                        `git mv a moved; c b; git push origin main:other; git merge --squash fork/main~; echo ' mine' >>moved; git commit -am x`,
		"amended into a merge":                       `git switch -c t; c b; git switch main; git merge --no-ff t; git merge --squash fork/main~; echo ' mine' >>a; git commit -a --amend`,
		"a binary file":                              `git checkout fork/main -- logo; git commit -m x`,
		"picked, and then pruned":                    `git cherry-pick fork/main` + forget,
		"rebased, and then pruned":                   `c b; git rebase --onto main fork/main~ fork/main` + forget,
		"amended into another file":                  `git cherry-pick fork/main; git mv fix moved; git rm logo; git commit --amend`,
	} {
		t.Run(name, func(t *testing.T) {
			s, repo, upstream, fork := sharedClone(t)
			runScript(fork, `printf 'x\0y' >logo; c fix`)
			repo.Git("remote", "add", "--fetch", "fork", fork.Path)
			runScript(repo, script)
			for _, pushOnly := range []bool{true, false} {
				s.PushOnly = pushOnly
				isOnMain := repo.Git("branch", "--show-current") == "main"
				require.Equal(t, isOnMain, givesOriginsMain(t, s, repo, upstream).Stale != "", "other work leaves readers behind in nothing")
				require.Equal(t, files{"a": "1"}, s.Files("o/r"))
			}
		})
	}
}

func TestABareCloneThatFetchesAForkGivesItToNoReader(t *testing.T) {
	s, repo, upstream, fork := sharedClone(t)
	require.NoError(t, os.RemoveAll(repo.Path))
	upstream.Git("clone", "--bare", upstream.Path, repo.Path)
	repo.Git("fetch", fork.Path, "main:main")
	givesOriginsMain(t, s, repo, upstream)
}

func TestASubtreeReachesReadersAfterGitPush(t *testing.T) {
	s, repo, upstream, fork := sharedClone(t)
	if _, err := os.Stat(filepath.Join(repo.Git("--exec-path"), "git-subtree")); err != nil {
		t.Skip("this git has no subtree command")
	}
	repo.Git("subtree", "add", "--squash", "--prefix=vendor", fork.Path, "main")
	waitsForGitPush(t, s, repo, upstream)
}

func TestReadersGetNoCommitThatTheCloneHasNotCheckedOut(t *testing.T) {
	tier.Integration(t)
	for _, flag := range []string{"--no-local", "--bare", "--depth=1", "--filter=blob:none", "--filter=tree:0"} {
		t.Run(flag, func(t *testing.T) {
			s, repo, upstream, _ := sharedClone(t)
			upstream.Git("config", "uploadpack.allowFilter", "true")
			repo.Git("remote", "set-url", "origin", "file://"+upstream.Path)
			cloneAfresh := func() {
				require.NoError(t, os.RemoveAll(repo.Path))
				upstream.Git("clone", flag, "file://"+upstream.Path, repo.Path)
			}
			upstream.Commit(files{"a": "2"})
			upstream.Commit(files{"a": "3"})
			cloneAfresh()
			givesOriginsMain(t, s, repo, upstream)

			secret := upstream.Commit(files{"key": "secret"})
			require.Empty(t, pushByPath(t, s, repo).Stale)
			require.NotContains(t, repo.Git("cat-file", "--batch-all-objects", "--batch-check"), secret, "the clone stays as it is")
			if flag != "--bare" {
				repo.Git("fetch")
				pushByPath(t, s, repo)
			}
			require.Equal(t, files{"a": "3"}, s.Readable("o/r"))

			upstream.Git("reset", "--hard", "HEAD~2")
			upstream.Commit(files{"b": "4"})
			withholds(t, s, repo)
			cloneAfresh()
			givesOriginsMain(t, s, repo, upstream)
			require.Equal(t, files{"a": "2", "b": "4"}, s.Readable("o/r"))
		})
	}
}

func TestACommitThatOriginHasLostIsWithheldUntilItIsBackOrReplaced(t *testing.T) {
	for _, pushOnly := range []bool{false, true} {
		t.Run(fmt.Sprint("a token that can only push: ", pushOnly), func(t *testing.T) {
			s, repo, upstream, _ := sharedClone(t)
			s.PushOnly = pushOnly
			secret := upstream.Commit(files{"key": "secret"})
			repo.Git("pull")
			givesOriginsMain(t, s, repo, upstream)
			upstream.Git("reset", "--hard", "HEAD~")
			withholds(t, s, repo)
			upstream.Git("reset", "--hard", secret)
			require.Empty(t, givesOriginsMain(t, s, repo, upstream).Stale)

			upstream.Git("reset", "--hard", "HEAD~")
			runScript(repo, "git fetch; git reset --hard origin/main")
			givesOriginsMain(t, s, repo, upstream)
			require.Equal(t, files{"a": "1"}, s.Readable("o/r"))
		})
	}
}

func TestACleanedCloneNeverGivesWhatItTookOut(t *testing.T) {
	for name, isNamed := range map[string]bool{"it was pushed by name": true, "it was private": false} {
		t.Run(name, func(t *testing.T) {
			s, repo, upstream, _ := sharedClone(t)
			s.Patch("o/r", api.RepoPatch{Readers: &[]string{}})
			upstream.Commit(files{"key": "secret"})
			runScript(repo, "git pull; git rm key; git commit -m clean")
			pushByPath(t, s, repo)
			w := &withRefs{Dir: repo, t: t, server: s, options: gitpush.Options{Public: new(true)}}
			_, err := w.try()
			require.ErrorContains(t, err, "isn't made public")
			if isNamed {
				push(t, s, "o/r", repo.Path)
			}
			s.Share("o/r")
			for _, script := range []string{"true", "git reset --hard origin/main", "git reflog expire --expire=now --all; git gc --prune=now"} {
				runScript(repo, script)
				require.Equal(t, isNamed && script == "true", pushByPath(t, s, repo).Stale == "")
				require.Equal(t, files{"a": "1"}, s.Files("o/r"))
				require.Equal(t, isNamed, s.Readable("o/r") != nil)
			}
		})
	}
}

func TestTheFirstCheckAfterAnUpgradeWithholdsWhatTheCloneNeverHad(t *testing.T) {
	s, repo, upstream, _ := sharedClone(t)
	s.ForgetEvidence("o/r")
	givesOriginsMain(t, s, repo, upstream)
	require.Equal(t, api.EvidenceOrigin, s.Repo("o/r").Evidence)

	upstream.Commit(files{"key": "secret"})
	repo.Git("pull")
	givesOriginsMain(t, s, repo, upstream)
	repo.Git("reset", "--hard", "HEAD~") // The last release would have fetched it.
	s.ForgetEvidence("o/r")
	withholds(t, s, repo)
	repo.Git("pull")
	givesOriginsMain(t, s, repo, upstream)
}

func TestACloneWithAnotherOriginIsStaleWhateverItsHead(t *testing.T) {
	for _, script := range []string{"git remote set-url origin ../moved", "git remote remove origin"} {
		t.Run(script, func(t *testing.T) {
			s, repo, _, _ := sharedClone(t)
			runScript(repo, script)
			require.Contains(t, pushByPath(t, s, repo).Stale, "--repo")
			require.EqualValues(t, api.AwaitsNamedPush, s.Repo("o/r").SyncError)
			push(t, s, "o/r", repo.Path)
			require.False(t, s.Repo("o/r").Stale)
		})
	}
}

func TestAPushFromAShallowCloneNotesTheFirstCommit(t *testing.T) {
	_, repo, upstream, _ := sharedClone(t)
	s := pushtest.NewServer(t)
	runJob := func() {
		require.NoError(t, os.RemoveAll(repo.Path))
		upstream.Git("clone", "--depth=1", "file://"+upstream.Path, repo.Path)
		(&withRefs{Dir: repo, t: t, server: s, options: gitpush.Options{Public: new(true)}}).pushes(commits{})
	}
	upstream.Commit(files{"key": "secret"})
	runJob()
	upstream.Git("reset", "--hard", "HEAD~")
	upstream.Commit(files{"b": "clean"})
	runJob()
	require.Equal(t, files{"a": "1", "b": "clean"}, s.Readable("o/r"))
}

func TestARepositoryKeepsItsCommitWhileOriginIsAway(t *testing.T) {
	s, repo, upstream, _ := sharedClone(t)
	upstream.Commit(files{"a": "2"})
	repo.Git("pull")
	require.NoError(t, os.Rename(upstream.Join(".git"), upstream.Join("away")))
	runScript(repo, "git fetch || true")
	require.Contains(t, pushByPath(t, s, repo).Stale, "doesn't answer")
	require.Equal(t, files{"a": "1"}, s.Files("o/r"))

	require.NoError(t, os.Rename(upstream.Join("away"), upstream.Join(".git")))
	require.Empty(t, givesOriginsMain(t, s, repo, upstream).Stale)
}

func TestAnOriginThatHasLostItsBranchesEmptiesNothing(t *testing.T) {
	s, repo, upstream, _ := sharedClone(t)
	upstream.Git("update-ref", "-d", "refs/heads/main")
	require.Contains(t, pushByPath(t, s, repo).Stale, "lists no branch")
	withholds(t, s, repo)
	require.Equal(t, files{"a": "1"}, s.Files("o/r"))
}

func TestNoneOfSeveralRemotesIsTakenForOrigin(t *testing.T) {
	s, repo, upstream, fork := sharedClone(t)
	repo.Git("remote", "rename", "origin", "upstream")
	givesOriginsMain(t, s, repo, upstream)
	repo.Git("remote", "add", "fork", fork.Path)
	push(t, s, "o/r", repo.Path)
	require.Contains(t, pushByPath(t, s, repo).Stale, "git remote rename")
	require.Equal(t, files{"a": "1"}, s.Files("o/r"))
}

func TestAnotherProjectAtOriginsURLGetsNoReaders(t *testing.T) {
	s, repo, upstream, _ := sharedClone(t)
	require.NoError(t, os.RemoveAll(upstream.Path))
	pushtest.Init(t, upstream.Path).Commit(files{"payroll": "secret"})
	withholds(t, s, repo)
	require.NoError(t, os.RemoveAll(repo.Path))
	upstream.Git("clone", upstream.Path, repo.Path)
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
	require.Equal(t, files{"a": "1"}, s.Files("o/r"))
}

func TestReadersFollowOneBranchAndNeverGoBack(t *testing.T) {
	s, repo, upstream, _ := sharedClone(t)
	runScript(upstream, "git switch -c stable; c b; git tag -m v1 v1; c cc; git switch main; c ddd; c eeee")
	runScript(repo, "git pull")
	givesOriginsMain(t, s, repo, upstream)
	for _, checkout := range []string{"stable", "v1", "origin/main", "origin/stable", "origin/main~", "main"} {
		repo.Git("checkout", checkout)
		require.Empty(t, givesOriginsMain(t, s, repo, upstream).Stale, checkout)
		require.Equal(t, "main", s.Repo("o/r").Branch)
	}

	indexed := s.Files("o/r")
	runScript(upstream, "c theirs")
	runScript(repo, "echo mine >theirs; git add -A; git commit -m mine; ! git pull --rebase")
	require.Contains(t, pushByPath(t, s, repo).Stale, "checkout")
	require.Equal(t, indexed, s.Readable("o/r"), "HEAD is only passing by")
	repo.Git("rebase", "--skip")
	givesOriginsMain(t, s, repo, upstream)

	repo.Git("checkout", "stable")
	push(t, s, "o/r", repo.Path)
	require.Equal(t, "refs/heads/stable", pushByPath(t, s, repo).OriginRef)
	upstream.Git("branch", "-D", "stable")
	withholds(t, s, repo)
	repo.Git("checkout", "main")
	givesOriginsMain(t, s, repo, upstream)
}

func TestABranchThatWasCheckedOutStaysIndexed(t *testing.T) {
	for name, readers := range map[string][]string{"shared": {"user:ann"}, "private": {}} {
		t.Run(name, func(t *testing.T) {
			s, repo, upstream, _ := sharedClone(t)
			s.Patch("o/r", api.RepoPatch{Readers: &readers})
			runScript(upstream, "git switch -c release/1; c b; git switch main")
			runScript(repo, "git fetch; git branch release/1 origin/release/1")
			w := &withRefs{Dir: repo, t: t, server: s, options: gitpush.Options{Refs: gitpush.Selecting(t, "release/*", "")}}
			want := commits{"refs/heads/release/1": upstream.Git("rev-parse", "release/1")}
			w.pushes(want)
			for _, branch := range []string{"release/1", "main"} {
				require.NoError(t, os.RemoveAll(repo.Path))
				upstream.Git("clone", "--no-local", "--single-branch", "--branch", branch, upstream.Path, repo.Path)
				w.pushes(want)
			}
		})
	}
}

func TestReadersGetOnlyTheRefsThatTheCloneAndItsOriginHave(t *testing.T) {
	tier.Integration(t)
	for _, pushOnly := range []bool{false, true} {
		t.Run(fmt.Sprint("a token that can only push: ", pushOnly), func(t *testing.T) {
			s, repo, upstream, fork := sharedClone(t)
			s.PushOnly = pushOnly
			w := &withRefs{Dir: repo, t: t, server: s, options: gitpush.Options{Refs: gitpush.Selecting(t, "*", "*")}}
			runScript(upstream, "git branch unwanted; git tag blob HEAD:a; git switch --orphan pages; c b; git switch main")
			repo.Git("fetch", "--tags")
			repo.Git("fetch", fork.Path, "main:refs/tags/v1")
			repo.Git("branch", "pages", "origin/pages")
			want := commits{"refs/heads/pages": upstream.Git("rev-parse", "pages")}
			left := w.pushes(want).LeftOut
			require.Len(t, left, 1)
			require.Equal(t, "refs/tags/v1", left[0].Ref)
			runScript(repo, "git switch pages; c key; git switch main")
			runScript(upstream, "git switch pages; c cc; git switch main")
			require.Len(t, w.pushes(want).LeftOut, 2)

			t.Log("A ref that was pushed by name isn't the origin's to withdraw.")
			repo.Git("branch", "mine")
			_, err := tryPush(t, s, "o/r", repo.Path, gitpush.Options{Refs: gitpush.Selecting(t, "mine", "")})
			require.NoError(t, err)
			require.Contains(t, s.Refs("o/r"), "refs/heads/mine")
			want["refs/heads/mine"] = repo.Git("rev-parse", "mine")
			w.pushes(want)
			require.NotNil(t, s.Readable("o/r:refs/heads/mine"))

			repo.Git("branch", "-D", "pages")
			w.pushes(want)
		})
	}
}

func TestATrustedCloneOrAHookGivesReadersItsHead(t *testing.T) {
	s, repo, upstream, fork := sharedClone(t)
	require.NoError(t, os.RemoveAll(upstream.Path))
	repo.Commit(files{"a": "2"})
	require.NoError(t, pushByHook(t, s, repo.Path))
	require.Equal(t, files{"a": "2"}, s.Files("o/r"))

	origin := s.Repo("o/r").Origin
	origin.Trusted = true
	s.Patch("o/r", api.RepoPatch{Origin: &origin})
	for _, text := range []string{"3", "4"} {
		repo.Commit(files{"a": text})
		require.Empty(t, pushByPath(t, s, repo).Stale)
		require.Equal(t, files{"a": text}, s.Files("o/r"))
	}

	repo.Git("remote", "set-url", "origin", fork.Path)
	repo.Commit(files{"a": "5"})
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path), "its origin has changed")
	push(t, s, "o/r", fork.Path)
	require.False(t, s.Repo("o/r").Origin.Trusted, "it has another place")
}

func TestRemovingTheRemoteGrantsNoTrust(t *testing.T) {
	s, repo, _, fork := sharedClone(t)
	repo.Git("pull", fork.Path)
	repo.Git("remote", "remove", "origin")
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
}

func TestARepositoryThatIsSharedBeforeItsFirstCommitIsFollowed(t *testing.T) {
	for _, hasOrigin := range []bool{false, true} {
		s, repo := pushtest.NewServer(t), pushtest.Init(t, filepath.Join(t.TempDir(), "o/r"))
		if hasOrigin {
			repo.Git("remote", "add", "origin", pushtest.Init(t, t.TempDir(), "--bare").Path)
		}
		pushByPath(t, s, repo)
		s.Share("o/r")
		repo.Commit(files{"a": "1"})
		if hasOrigin {
			require.NotEmpty(t, pushByPath(t, s, repo).Stale)
			require.Empty(t, s.Files("o/r"))
			repo.Git("push", "origin", "main")
		}
		pushByPath(t, s, repo)
		require.Equal(t, files{"a": "1"}, s.Files("o/r"))
	}
}

func TestPublicOpensOnlyWhatOriginHasToo(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		t.Run(fmt.Sprint("new: ", isNew), func(t *testing.T) {
			_, repo, upstream, fork := sharedClone(t)
			s := pushtest.NewServer(t)
			repo.CheckOut(fork)
			if !isNew {
				pushByPath(t, s, repo)
				require.Equal(t, files{"a": "secret"}, s.Files("o/r"))
			}
			w := &withRefs{Dir: repo, t: t, server: s, options: gitpush.Options{Public: new(true)}}
			require.NoError(t, os.Rename(upstream.Join(".git"), upstream.Join("away")))
			_, err := w.try()
			require.ErrorContains(t, err, "isn't made public")
			require.True(t, s.Files("o/r") == nil || !s.Repo("o/r").Public)

			require.NoError(t, os.Rename(upstream.Join("away"), upstream.Join(".git")))
			_, err = w.try()
			require.ErrorContains(t, err, "isn't made public")
			require.True(t, s.Files("o/r") == nil || !s.Repo("o/r").Public)

			repo.Git("switch", "main")
			w.pushes(commits{})
			require.True(t, s.Repo("o/r").Public)
			require.Equal(t, files{"a": "1"}, s.Files("o/r"))
		})
	}
}

func TestAGrantDuringTheUploadKeepsAnUnpushedCommitOut(t *testing.T) {
	s, repo, upstream, fork := sharedClone(t)
	s.Patch("o/r", api.RepoPatch{Readers: &[]string{}})
	repo.CheckOut(fork)
	s.BeforeNextPush(func() { s.Share("o/r") })
	givesOriginsMain(t, s, repo, upstream)
}

func TestACommitThatOriginDropsDuringItsUploadDoesNotStay(t *testing.T) {
	s, repo, upstream, _ := sharedClone(t)
	upstream.Commit(files{"key": "secret"})
	repo.Git("pull")
	s.BeforeNextPush(func() { upstream.Git("reset", "--hard", "HEAD~") })
	require.True(t, pushByPath(t, s, repo).IsWithheld)
	require.Nil(t, s.Readable("o/r"))
}

func TestOriginIsAskedOnlyForReaders(t *testing.T) {
	s, repo, upstream, _ := sharedClone(t)
	var requests atomic.Int64
	backend := pushtest.Backend(t, upstream.Path)
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		backend.ServeHTTP(w, r)
	}))
	defer host.Close()
	repo.Git("remote", "set-url", "origin", host.URL+"/.git")
	s.Patch("o/r", api.RepoPatch{Readers: &[]string{}})
	push(t, s, "o/r", repo.Path)
	for _, pushOnly := range []bool{true, false} {
		s.PushOnly = pushOnly
		require.True(t, pushByPath(t, s, repo).IsOf(repo.Git("rev-parse", "HEAD")))
		repo.Commit(nil)
	}
	require.Zero(t, requests.Load())
	s.Share("o/r")
	withholds(t, s, repo)
	require.NotZero(t, requests.Load())
}

func TestAskingOriginRunsNothingThatTheCloneNames(t *testing.T) {
	s, repo, upstream, fork := sharedClone(t)
	repo.CheckOut(fork)
	mark := filepath.Join(t.TempDir(), "mark")
	repo.Git("config", "remote.origin.uploadpack", "touch "+mark)
	repo.Git("config", "core.alternateRefsCommand", "touch "+mark)
	upstream.Commit(files{"a": "2"})
	require.Equal(t, "refs/heads/main", pushByPath(t, s, repo).OriginRef)
	require.Equal(t, files{"a": "1"}, s.Readable("o/r"))
	require.NoFileExists(t, mark)
}

// Each pair leaves a clone with the same records, beside a remote with the same refs. That is why nothing in a clone counts as proof.
func TestSomeOwnWorkLooksJustLikeAForks(t *testing.T) {
	tier.Integration(t)
	const start = `export GIT_COMMITTER_DATE=2020-02-01T00:00:00Z; unset GIT_DIR; rm -rf up w fork
		git init -q -b main up; (cd up; c a); git clone -q up w; git clone -q up fork; cd w; `
	const records = `; { git ls-remote origin || echo away; git for-each-ref; git cat-file --batch-all-objects --batch-check
		cat .git/config .git/FETCH_HEAD || true; find .git/logs -type f | sort | xargs cat; } >../records`
	for name, pair := range map[string][2]string{
		"a removed work tree": {
			`git worktree add -b f ../tree; (cd ../tree; c b); git merge f; git worktree remove ../tree; git branch -d f; git fetch`,
			`(cd ../fork; c b); git fetch ../fork main:f; git merge f; git branch -d f; git fetch`,
		},
		"a removed work tree, in a clone that has never fetched": {
			`git worktree add -b f ../tree; (cd ../tree; c b); git merge f; git worktree remove ../tree; git branch -d f`,
			`(cd ../fork; c b; git push ../w main:f); git merge f; git branch -d f`,
		},
		"a replaced commit, with settings that were never written": {
			`(cd ../up; c b); git pull; git -C ../up reset --hard HEAD~; git fetch`,
			`(cd ../fork; c b); git -c url.../fork.insteadOf="$(git remote get-url origin)" pull; git fetch`,
		},
		"a push to a fork that has been pruned": {
			`(cd ../up; c b); git pull; c cc; git fetch --prune`,
			`(cd ../up; c b); git pull; c cc; git -c remote.origin.pushurl=../fork push origin main:private; git fetch --prune`,
		},
		"a fetch that has failed": {
			`(cd ../up; c b); git pull; rm -rf ../up; git fetch || true`,
			`(cd ../fork; c b); u=$(git remote get-url origin); git remote set-url origin ../fork; git pull; git remote set-url origin "$u"
				rm -rf ../up; git fetch || true`,
		},
		"a commit that origin has replaced": {
			`(cd ../up; c b); git pull; git -C ../up reset --hard HEAD~; git fetch`,
			`(cd ../fork; c b); u=$(git remote get-url origin); git remote set-url origin ../fork; git pull; git remote set-url origin "$u"; git fetch`,
		},
	} {
		dir := pushtest.Init(t, t.TempDir())
		after := func(script string) string {
			runScript(dir, start+script+records)
			text, err := os.ReadFile(dir.Join("records"))
			require.NoError(t, err)
			return string(text)
		}
		own := after(pair[0])
		require.Contains(t, own, "Fast-forward", name)
		require.Equal(t, own, after(pair[1]), name)
	}
}

func TestASecretLeavesThoughTheCloneHasLostTheIndexedCommit(t *testing.T) {
	tier.Integration(t)
	const scrub = `git reset --hard HEAD~; c clean; git push --force; `
	const prune = `git reflog expire --expire=now --all; git gc --prune=now`
	for name, scene := range map[string]struct {
		before, after string
		// cloneFlag has a fresh clone take the old one's place.
		cloneFlag string
	}{
		"pruned":                {before: `c key; git push`, after: scrub + prune},
		"a fresh clone":         {before: `c key; git push`, after: scrub, cloneFlag: "--no-local"},
		"a fresh shallow clone": {before: `c key; git push`, after: scrub, cloneFlag: "--depth=1"},
		"a branch that is deleted": {
			before: `git switch -c t; c key; git push -u origin t`,
			after:  `git switch main; c clean; git push origin main :t; git branch -D t; ` + prune,
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, repo, upstream, _ := sharedClone(t)
			repo.Git("remote", "set-url", "origin", "file://"+upstream.Path)
			runScript(repo, scene.before)
			push(t, s, "o/r", repo.Path)
			require.Contains(t, s.Files("o/r"), "key")
			runScript(repo, scene.after)
			if scene.cloneFlag != "" {
				require.NoError(t, os.RemoveAll(repo.Path))
				upstream.Git("clone", scene.cloneFlag, "file://"+upstream.Path, repo.Path)
			}
			givesOriginsMain(t, s, repo, upstream)
			require.NotContains(t, s.Files("o/r"), "key")
		})
	}
}

func TestASecretLeavesARepositoryWithNoRemoteThoughItsCommitIsPruned(t *testing.T) {
	s, repo := pushtest.NewServer(t), pushtest.Init(t, filepath.Join(t.TempDir(), "o/r"))
	repo.Commit(files{"a": "1"})
	pushByPath(t, s, repo)
	s.Share("o/r")
	repo.Commit(files{"key": "secret"})
	pushByPath(t, s, repo)
	repo.Git("reset", "--hard", "HEAD~")
	repo.Prune()
	pushByPath(t, s, repo)
	require.Equal(t, files{"a": "1"}, s.Files("o/r"))
}

func TestReadersOfAnOrphanBranchDoNotGetTheRestOfItsOrigin(t *testing.T) {
	s, repo, upstream, _ := sharedClone(t)
	givesOriginsMain(t, s, repo, upstream)
	runScript(repo, "git switch --orphan public; c clean")
	push(t, s, "o/r", repo.Path)
	for _, script := range []string{"true", "git switch main", "git push origin public"} {
		runScript(repo, script)
		pushUnnamed(t, s, repo.Path)
		require.Equal(t, files{"clean": "clean_word\n"}, s.Readable("o/r"))
	}
}

func TestARefThatOriginLacksIsWithheldUntilTheCloneLacksItToo(t *testing.T) {
	for _, pushOnly := range []bool{false, true} {
		t.Run(fmt.Sprint("a token that can only push: ", pushOnly), func(t *testing.T) {
			s, repo, upstream, _ := sharedClone(t)
			s.PushOnly = pushOnly
			s.Patch("o/r", api.RepoPatch{Public: new(true)})
			w := &withRefs{Dir: repo, t: t, server: s, options: gitpush.Options{Refs: gitpush.Selecting(t, "*", "*")}}
			runScript(repo, "git switch -c t; c key; git tag v1; git push origin t v1; git switch main")
			want := commits{"refs/heads/t": repo.Git("rev-parse", "t"), "refs/tags/v1": repo.Git("rev-parse", "v1")}
			w.pushes(want)
			runScript(repo, "git push origin :t :v1; git fetch --prune")

			require.NoError(t, os.Rename(upstream.Join(".git"), upstream.Join("away")))
			require.NotEmpty(t, w.pushes(want).Stale, "only an origin that answers has lost a ref")
			require.NoError(t, os.Rename(upstream.Join("away"), upstream.Join(".git")))
			require.NotNil(t, s.Readable("o/r:refs/tags/v1"))
			require.Equal(t, []string{"refs/heads/t", "refs/tags/v1"}, w.pushes(want).WithheldRefs)
			require.Nil(t, s.Readable("o/r:refs/heads/t"))
			require.Nil(t, s.Readable("o/r:refs/tags/v1"))

			runScript(repo, "git push origin t; git tag -d v1")
			if !pushOnly {
				delete(want, "refs/tags/v1")
			}
			w.pushes(want)
			require.NotNil(t, s.Readable("o/r:refs/heads/t"), "the origin may only have hidden it")
			require.Nil(t, s.Readable("o/r:refs/tags/v1"))
		})
	}
}

func TestOriginIsAskedWithTheLoginThatTheCloneUses(t *testing.T) {
	tier.Integration(t)
	s, upstream := pushtest.NewServer(t), pushtest.Init(t, t.TempDir())
	upstream.Commit(files{"a": "1"})
	backend := pushtest.Backend(t, upstream.Path)
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if user, _, _ := r.BasicAuth(); user != "ci" || r.Header.Get("X-Route") != "" || len(r.Header["Authorization"]) > 1 {
			w.Header().Set("WWW-Authenticate", "Basic")
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		backend.ServeHTTP(w, r)
	}))
	defer host.Close()
	urlWith := func(login string) string { return strings.Replace(host.URL, "//", "//"+login, 1) + "/.git" }
	repo, home := pushtest.Folder(t, filepath.Join(t.TempDir(), "o/r"), nil), pushtest.Folder(t, t.TempDir(), nil)
	repo.Git("clone", urlWith("ci:first@"), ".")
	t.Setenv("GIT_CONFIG_GLOBAL", home.Join("config"))
	pushByPath(t, s, repo)
	s.Share("o/r")
	follows := func() {
		t.Helper()
		upstream.Commit(nil)
		repo.Git("pull", upstream.Path)
		givesOriginsMain(t, s, repo, upstream)
	}

	repo.Git("remote", "set-url", "origin", urlWith("ci:second@"))
	follows()
	repo.Git("remote", "set-url", "origin", urlWith(""))
	require.Contains(t, pushByPath(t, s, repo).Stale, "doesn't answer", "git may not ask for a password")

	const header = "AUTHORIZATION: Basic Y2k6eA=="
	repo.Git("config", "http."+host.URL+"/.extraheader", header)
	repo.Git("config", "http.extraheader", "X-Route: fork")
	follows()
	repo.Git("config", "--remove-section", "http."+host.URL+"/")

	for _, condition := range []string{"gitdir:o/r/", "gitdir:**"} {
		home.Write(files{"config": fmt.Sprintf("[includeIf %q]\npath = work", condition), "work": "[http]\nextraHeader = " + header})
		follows()
	}
}

func TestACloneThatIsBehindFetchesNothingWhileItsOriginRests(t *testing.T) {
	s, repo, upstream, _ := sharedClone(t)
	var requests atomic.Int64
	backend := pushtest.Backend(t, upstream.Path)
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		backend.ServeHTTP(w, r)
	}))
	defer host.Close()
	repo.Git("remote", "set-url", "origin", host.URL+"/.git")
	push(t, s, "o/r", repo.Path)
	source, err := gitpush.Open(repo.Path)
	require.NoError(t, err)
	requestsOfAPush := func() int64 {
		requests.Store(0)
		result, err := gitpush.Push(t.Context(), s.Client, source, gitpush.Options{})
		require.NoError(t, err)
		require.Equal(t, repo.Git("rev-parse", "main"), result.Commit)
		require.Empty(t, result.Stale)
		return requests.Load()
	}
	requestsOfAPush()
	listing := requestsOfAPush()
	upstream.Commit(files{"a": "2"})
	require.Greater(t, requestsOfAPush(), listing)
	require.Equal(t, listing, requestsOfAPush())
}

func TestARemoteThatWasAddedBeforeSharingIsTheOrigin(t *testing.T) {
	s, repo := pushed(t)
	upstream := pushtest.Init(t, t.TempDir(), "--bare")
	runScript(repo, "git remote add origin "+upstream.Path+"; git push -u origin main")
	pushByPath(t, s, repo)
	s.Share("o/r")
	givesOriginsMain(t, s, repo, upstream)
	repo.Commit(files{"a": "2"})
	waitsForGitPush(t, s, repo, upstream)
}

func TestASecretLeavesThoughItIsScrubbedBeforeTheFirstSharedPush(t *testing.T) {
	for name, scene := range map[string]struct{ before, after string }{
		"no remote": {"c key", "git reset --hard HEAD~"},
		"a clone":   {"git init --bare ../up; git remote add origin ../up; c key; git push origin main", "git reset --hard HEAD~; git push --force origin main"},
	} {
		t.Run(name, func(t *testing.T) {
			s, repo := pushed(t)
			runScript(repo, "unset GIT_DIR; "+scene.before)
			pushByPath(t, s, repo)
			s.Share("o/r")
			runScript(repo, scene.after)
			repo.Prune()
			require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
			require.NotContains(t, s.Readable("o/r"), "key")
			require.Equal(t, name == "no remote", s.Readable("o/r") != nil, "a clone that has lost the indexed commit can't show that HEAD isn't older")
		})
	}
}

func TestAnAncestorOfAnEarlierProjectGivesReadersNothing(t *testing.T) {
	for _, isOutdated := range []bool{false, true} {
		t.Run(fmt.Sprint("the note has outlasted its commit: ", isOutdated), func(t *testing.T) {
			s, repo := pushed(t)
			earlier := s.Repo("o/r").Origin
			runScript(repo, "git switch --orphan public; c clean")
			pushByPath(t, s, repo)
			s.Share("o/r")
			if isOutdated {
				s.Patch("o/r", api.RepoPatch{Origin: &earlier})
			}
			repo.Git("switch", "main")
			require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
		})
	}
}

func TestAnswersAreStaleAfterAPushThatWaitsForItsOrigin(t *testing.T) {
	s, repo, upstream, _ := sharedClone(t)
	require.NoError(t, os.Rename(upstream.Join(".git"), upstream.Join("away")))
	require.NotEmpty(t, pushByPath(t, s, repo).Stale)
	require.EqualValues(t, api.AwaitsOrigin, s.Repo("o/r").SyncError)
	require.NoError(t, os.Rename(upstream.Join("away"), upstream.Join(".git")))
	require.False(t, givesOriginsMain(t, s, repo, upstream).Changed)
	require.False(t, s.Repo("o/r").Stale)

	repo.Commit(files{"a": "2"})
	givesOriginsMain(t, s, repo, upstream)
	require.EqualValues(t, api.AwaitsGitPush, s.Repo("o/r").SyncError)
	push(t, s, "o/r", repo.Path)
	require.False(t, s.Repo("o/r").Stale)
}

func TestOriginsURLIsRewrittenOnlyOnce(t *testing.T) {
	s, upstream, home := pushtest.NewServer(t), pushtest.Init(t, t.TempDir()), pushtest.Folder(t, t.TempDir(), nil)
	upstream.Commit(files{"a": "1"})
	repo, fork := pushtest.Folder(t, filepath.Join(t.TempDir(), "o/r"), nil), pushtest.Folder(t, t.TempDir(), nil)
	repo.Git("clone", upstream.Path, ".")
	fork.Git("clone", upstream.Path, ".")
	fork.Commit(files{"a": "secret"})
	repo.Git("remote", "set-url", "origin", "short:r")
	home.Write(files{"config": fmt.Sprintf("[url %[1]q]\ninsteadOf = short:r\n[url %[2]q]\ninsteadOf = %[1]s", upstream.Path, fork.Path)})
	t.Setenv("GIT_CONFIG_GLOBAL", home.Join("config"))
	pushByPath(t, s, repo)
	s.Share("o/r")
	givesOriginsMain(t, s, repo, upstream)
}

func TestNoLoginGoesWhereTheCloneWouldNotSendIt(t *testing.T) {
	s, upstream, home := pushtest.NewServer(t), pushtest.Init(t, t.TempDir()), pushtest.Folder(t, t.TempDir(), nil)
	upstream.Commit(files{"a": "1"})
	var logins atomic.Int64
	backend := pushtest.Backend(t, upstream.Path)
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		logins.Add(int64(len(r.Header["Authorization"])))
		backend.ServeHTTP(w, r)
	}))
	defer other.Close()
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, other.URL+r.URL.RequestURI(), http.StatusFound)
	}))
	defer host.Close()
	repo := pushtest.Folder(t, filepath.Join(t.TempDir(), "o/r"), nil)
	repo.Git("clone", host.URL+"/.git", ".")
	pushByPath(t, s, repo)
	s.Share("o/r")
	home.Write(files{"config": "[http]\nextraHeader = Authorization: Bearer mine"})
	t.Setenv("GIT_CONFIG_GLOBAL", home.Join("config"))

	repo.Git("config", "http.extraHeader", "")
	givesOriginsMain(t, s, repo, upstream)
	require.Zero(t, logins.Load(), "the clone has taken the header back")
	repo.Git("config", "http.extraHeader", "Authorization: Bearer ci")
	repo.Git("config", "http.followRedirects", "false")
	require.NotEmpty(t, pushByPath(t, s, repo).Stale)
	require.Zero(t, logins.Load(), "the clone follows no redirect")
}

func TestGitConfigLeadsNoPushToAnotherOriginAndGetsNoPassword(t *testing.T) {
	s, home := pushtest.NewServer(t), pushtest.Folder(t, t.TempDir(), files{"config": ""})
	t.Setenv("GIT_CONFIG", home.Join("config"))
	t.Setenv("GIT_CONFIG_GLOBAL", home.Join("config"))
	for _, name := range []string{"first", "second"} {
		upstream := pushtest.Init(t, filepath.Join(t.TempDir(), `an "odd\" name`))
		upstream.Commit(files{"a": name})
		repo := pushtest.Folder(t, filepath.Join(t.TempDir(), "o", name), nil)
		repo.Git("clone", upstream.Path, ".")
		pushByPath(t, s, repo)
		s.Share("o/" + name)
		pushByPath(t, s, repo)
		require.Equal(t, files{"a": name}, s.Readable("o/"+name))
	}
	settings, err := os.ReadFile(home.Join("config"))
	require.NoError(t, err)
	require.Empty(t, string(settings))
}

func TestASecretThatARepositoryWithNoRemoteHasLostIsWithheldThoughItsPushIsRefused(t *testing.T) {
	s, repo := pushed(t)
	s.Share("o/r")
	runScript(repo, "git switch --orphan other; c b")
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
	require.NotNil(t, s.Readable("o/r"), "its main still has the commit")
	repo.Git("branch", "-D", "main")
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
	require.Nil(t, s.Readable("o/r"))
	require.EqualValues(t, api.AwaitsNamedPush, s.Repo("o/r").SyncError)
}

func TestACommitWithNoEvidenceWaitsThoughTheClonesUnpushedWorkFollowsIt(t *testing.T) {
	s, repo, _, _ := sharedClone(t)
	s.Patch("o/r", api.RepoPatch{Readers: &[]string{}})
	s.ForgetEvidence("o/r") // An earlier release may have fetched it, after the clone had cleaned it.
	runScript(repo, "git rm a; c clean")
	s.Share("o/r")
	withholds(t, s, repo)
}

func TestReadersOfANamedBranchGetNoOtherThatLacksIt(t *testing.T) {
	s, repo, upstream, _ := sharedClone(t)
	runScript(repo, "git switch -c public; git rm a; c clean")
	push(t, s, "o/r", repo.Path)
	runScript(repo, "git switch main; c b; git push")
	require.Contains(t, pushByPath(t, s, repo).Stale, "or lack it")
	require.NotContains(t, s.Readable("o/r"), "a")

	runScript(repo, "git merge public; git push")
	givesOriginsMain(t, s, repo, upstream)
}

func TestOriginWithdrawsATagOrADetachedHeadThatItHadWhenTheyWereNamed(t *testing.T) {
	s, repo, upstream, _ := sharedClone(t)
	runScript(repo, "c key; git tag v1; git push origin main v1; git switch --detach")
	w := &withRefs{Dir: repo, t: t, server: s, options: gitpush.Options{Refs: gitpush.Selecting(t, "", "*")}}
	source, err := gitpush.Open(repo.Path)
	require.NoError(t, err)
	source.TakeOver = true
	_, err = gitpush.Push(t.Context(), s.Client, source, w.options)
	require.NoError(t, err)
	require.Contains(t, s.Readable("o/r:refs/tags/v1"), "key")

	runScript(upstream, "git reset --hard HEAD~; git tag -d v1")
	result, err := w.try()
	require.NoError(t, err)
	require.True(t, result.IsWithheld)
	require.Equal(t, []string{"refs/tags/v1"}, result.WithheldRefs)
}

func TestATrustedCloneWithdrawsWhatItsOriginHadVouchedFor(t *testing.T) {
	s, repo, _, _ := sharedClone(t)
	origin := s.Repo("o/r").Origin
	origin.Trusted = true
	s.Patch("o/r", api.RepoPatch{Origin: &origin})
	runScript(repo, "git switch --orphan clean; c b; git branch -M main; git remote remove origin; git remote add origin "+repo.Git("remote", "get-url", "origin"))
	runScript(repo, "git reflog expire --expire=now --all; git gc --prune=now")
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
	require.Nil(t, s.Readable("o/r"))
}

func TestNoCheckoutOfAnotherBranchReplacesACleanedCommit(t *testing.T) {
	for name, scene := range map[string]struct {
		isNamed       bool
		before, after string
	}{
		"a named main":     {true, "git rm a; c clean", "git fetch; git switch -c fix origin/main"},
		"a private branch": {false, "git switch -c public; git rm a; c clean", "git switch main; git pull"},
	} {
		t.Run(name, func(t *testing.T) {
			s, repo, upstream, _ := sharedClone(t)
			s.Patch("o/r", api.RepoPatch{Readers: &[]string{}})
			runScript(repo, scene.before)
			pushByPath(t, s, repo)
			if scene.isNamed {
				push(t, s, "o/r", repo.Path)
			}
			s.Share("o/r")
			upstream.Commit(files{"b": "a colleague's"})
			runScript(repo, scene.after)
			require.Contains(t, pushByPath(t, s, repo).Stale, "or lack it")
			require.NotContains(t, s.Readable("o/r"), "a")
		})
	}
}

func TestAHeadInTheMiddleOfARebaseVouchesForNothing(t *testing.T) {
	s, repo, upstream, _ := sharedClone(t)
	s.Patch("o/r", api.RepoPatch{Readers: &[]string{}})
	repo.Commit(files{"a": "cleaned"})
	upstream.Commit(files{"a": "secret"})
	runScript(repo, "git pull --rebase || true")
	pushByPath(t, s, repo)
	s.Share("o/r")
	withholds(t, s, repo)
}

func TestATagThatWasNamedAtACleanedCommitNeverGoesBack(t *testing.T) {
	s, repo, _, _ := sharedClone(t)
	runScript(repo, "git tag v1; git push origin v1; git rm a; c clean; git push; git tag -f v1")
	w := &withRefs{Dir: repo, t: t, server: s, options: gitpush.Options{Refs: gitpush.Selecting(t, "", "*")}}
	source, err := gitpush.Open(repo.Path)
	require.NoError(t, err)
	source.TakeOver = true
	_, err = gitpush.Push(t.Context(), s.Client, source, w.options)
	require.NoError(t, err)
	repo.Git("fetch", "--force", "--tags")
	_, err = w.try()
	require.NoError(t, err)
	require.NotContains(t, s.Readable("o/r:refs/tags/v1"), "a", "the origin's tag")
}
