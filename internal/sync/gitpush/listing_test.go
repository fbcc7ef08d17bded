package gitpush_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/knownbug"
)

// runScript runs shell commands in a work tree. `c NAME` commits a new file, as of a day that its name's length gives.
func runScript(dir pushtest.Dir, script string) {
	const prelude = `set -e; export GIT_EDITOR=true; c() { echo "$1_word" >$1; git add -A; git commit -m $1 --date=2020-01-1${#1}T00:00:00Z; }; `
	dir.Git("-c", "alias.script=!"+prelude+script, "script")
}

func TestWorkThatWasWrittenHereIsFollowedBesideAFork(t *testing.T) {
	for name, script := range map[string]string{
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
		"an empty message": `echo x >b; git add b; git commit --allow-empty-message -m ''`,
		"another strategy": `git switch -c t; c b; git switch main; c cc; git merge -s resolve t`,
		"a push by another protocol": `u=$(git remote get-url origin); c b; git push origin main:other; git commit --amend -m x; git push -f origin main:other
			git remote set-url --push origin "ssh://git@localhost:2222$u"`,
		"a longer word":               `echo secretary >a; c b`,
		"a stash that was popped":     `echo staged >a; git add a; echo new >b; git stash -u; git stash pop; c cc`,
		"a line that the project has": `echo secret >a; c b; echo 2 >a; c cc; git push origin main:other; echo secret >a; c ddd`,
	} {
		t.Run(name, func(t *testing.T) {
			s, repo, _, fork := sharedClone(t)
			repo.Git("remote", "add", "--fetch", "fork", fork.Path)
			runScript(repo, script)
			require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
		})
	}
}

func TestAForksWorkIsAGuessHoweverItIsCopied(t *testing.T) {
	const forget = "; git remote remove fork; git fetch; git gc --prune=now"
	for name, script := range map[string]string{
		"edited in every file":          `git merge --squash fork/main; echo "  secret!" >a; echo mine >fix; git rm -f logo; git commit -am x`,
		"fetched from origin by its id": `id=$(git rev-parse fork/main); git fetch origin $id; git checkout $id`,
		"into a renamed file":           `git mv a moved; c b; git push origin main:other; git merge --squash fork/main~; echo ' mine' >>moved; git commit -am x`,
		"amended into a merge":          `git switch -c t; c b; git switch main; git merge --no-ff t; git merge --squash fork/main~; echo ' mine' >>a; git commit -a --amend`,
		"a binary file":                 `git checkout fork/main -- logo; git commit -m x`,
		"picked, and then pruned":       `git cherry-pick fork/main` + forget,
		"rebased, and then pruned":      `c b; git rebase --onto main fork/main~ fork/main` + forget,
		"amended into another file":     `git cherry-pick fork/main; git mv fix moved; git rm logo; git commit --amend`,
	} {
		t.Run(name, func(t *testing.T) {
			s, repo, _, fork := sharedClone(t)
			runScript(fork, `printf 'x\0y' >logo; c fix`)
			repo.Git("remote", "add", "--fetch", "fork", fork.Path)
			runScript(repo, script)
			require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
		})
	}
}

func TestAForksTextIsAGuessWhereverGitCarriesIt(t *testing.T) {
	const squash = "; git merge --squash fork/side || git add -A; git commit -m x"
	for name, scripts := range map[string]struct{ before, fork, clone string }{
		"into a renamed folder": {`mkdir lib; seq 50 >lib/f; c b`, `echo hidden >lib/new; c cc; git rm cc; git commit --amend`, `git mv lib src; c ddd` + squash},
		"a file with no diffs":  {`echo 'f -diff' >.gitattributes; seq 50 >f; c b`, `echo hidden >>f; git commit -am s`, `(echo top; seq 50) >f; c ddd` + squash},
		"from a merge": {
			`c b`, `git switch -c t; c cc; git switch side; git merge --no-ff --no-commit t; echo hidden >>b; git commit -am s`,
			`git checkout fork/side -- b; git commit -m x`,
		},
		"a file that was put back": {
			`seq 50 >f; c b`, `git rm f; git commit -m d; git revert HEAD; echo hidden >>f; git commit -am s`, `git mv f g; c ddd; git push origin main:other; git fetch` + squash,
		},
		"from a merge that is titled like a stash": {
			`c b`, `git switch -c t; c cc; git switch side; git merge --no-ff --no-commit t; echo hidden >>b; git commit -am 'On call: merge'`,
			`git checkout fork/side -- b; git commit -m x`,
		},
		"onto a file in a renamed folder": {
			`mkdir lib; seq 50 >lib/f; c b`, `echo hidden >lib/new; git add -A; git commit -m s`,
			`git mv lib src; echo mine >src/new; c ddd; git push origin main:other; git fetch` + squash,
		},
		"with a new date, by an author who has written here": {
			`c b`, `echo hidden >>b; git commit -am s --author='Bo <bo@example.com>'`,
			`echo x >x; git add x; git commit -m x --author='Bo <bo@example.com>' --date=2020-01-01T00:00:00Z
			git rebase --committer-date-is-author-date main fork/side; git switch -C main; git remote remove fork; git fetch; git gc --prune=now`,
		},
		"pushed to the fork by a second remote": {
			`c b`, `true`, `c cc; git remote add mine "$(git remote get-url origin)"; git remote set-url --push mine "$(git remote get-url fork)"
			git push mine main:private`,
		},
		"pushed only to the fork": {`c b`, `true`, `c cc; git remote set-url --push origin "$(git remote get-url fork)"; git push origin main:private`},
	} {
		t.Run(name, func(t *testing.T) {
			s, repo, upstream, fork := sharedClone(t)
			runScript(upstream, scripts.before)
			runScript(fork, "git fetch; git switch -c side origin/main; "+scripts.fork)
			repo.Git("pull")
			require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
			repo.Git("remote", "add", "--fetch", "fork", fork.Path)
			runScript(repo, scripts.clone)
			require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
		})
	}
}

func TestAnAbandonedBranchHoldsUpNoWorkInOtherFiles(t *testing.T) {
	const add = `add() { mkdir -p $(dirname $1); printf "$2" >>$1; git add -A; git commit -m add; }; `
	for name, scripts := range map[string]struct{ theirs, ours string }{
		"the same base name":      {`add one/README 'Usage\n1'`, `add two/README 'Usage\n2'`},
		"they renamed their file": {`add x 'import json\n1'; git mv x y; git commit -m mv`, `add other 'import json\n2'`},
		"their file began empty":  {`add x ''; add x 'import json\n1'`, `add other 'import json\n2'`},
		"two images":              {`add logo 'PNG\n\0theirs'`, `add logo 'PNG\n\0ours'`},
	} {
		t.Run(name, func(t *testing.T) {
			s, repo, upstream, _ := sharedClone(t)
			runScript(upstream, add+"git switch -c idea; "+scripts.theirs+"; git switch main")
			repo.Git("fetch")
			upstream.Git("branch", "-D", "idea")
			runScript(repo, add+"git fetch --prune; "+scripts.ours)
			require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
		})
	}
}

func TestWhatOriginListsIsFollowed(t *testing.T) {
	s, repo, upstream, fork := sharedClone(t)
	upstream.Commit(files{"a": "2"})
	repo.Git("pull")
	fork.Git("fetch")
	repo.Git("fetch", fork.Path, "origin/main")
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path), "another URL has given it too")

	runScript(upstream, "git switch -c topic; c b")
	runScript(repo, "git fetch; git fetch origin main; git cherry-pick origin/topic")
	later := upstream.Commit(files{"b": "4"})
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path), "origin has built on its original")
	require.NotContains(t, repo.Git("cat-file", "--batch-all-objects", "--batch-check"), later, "the clone stays as it is")
}

func TestAPartialCloneIsJudgedByWhatItHas(t *testing.T) {
	for _, filter := range []string{"blob:none", "tree:0"} {
		t.Run(filter, func(t *testing.T) {
			s, repo, upstream, fork := sharedClone(t)
			upstream.Git("config", "uploadpack.allowFilter", "true")
			require.NoError(t, os.RemoveAll(repo.Path))
			upstream.Git("clone", "--filter="+filter, "file://"+upstream.Path, repo.Path)
			runScript(upstream, "git switch -c topic; seq 100 >a; c b; git switch main")
			repo.Git("fetch")
			upstream.Git("branch", "-D", "topic")
			runScript(repo, "git fetch --prune; echo mine >a; c cc; git revert HEAD")
			require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))

			runScript(fork, "git config uploadpack.allowFilter true; echo more >>a; git commit -am more")
			runScript(repo, "git -c url.file://"+fork.Path+".insteadOf=file://"+upstream.Path+" pull --no-rebase --squash; echo ' mine' >>a; git commit -am x; git fetch")
			require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
		})
	}
}

func TestACommitThatWasFetchedByItsIDIsFollowedThoughOriginHasMovedOn(t *testing.T) {
	s, repo, upstream, _ := sharedClone(t)
	wanted := upstream.Commit(files{"a": "2"})
	upstream.Commit(files{"a": "3"})
	runScript(repo, "git fetch origin "+wanted+"; git checkout FETCH_HEAD")
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
}

func TestOriginIsAskedOnlyInPlaceOfARefusal(t *testing.T) {
	s, repo, upstream, fork := sharedClone(t)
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
	asks := func() bool {
		requests.Store(0)
		_, _ = gitpush.Push(t.Context(), s.Client, source, gitpush.Options{})
		return requests.Load() > 0
	}
	upstream.Commit(files{"b": "2"})
	repo.Git("pull")
	repo.Commit(files{"c": "3"})
	require.False(t, asks(), "the clone's records settle it")
	require.Len(t, s.Files("o/r"), 3)

	repo.CheckOut(fork)
	require.True(t, asks())
	require.False(t, asks(), "nothing has changed")

	repo.Git("remote", "add", "--fetch", "fork", fork.Path)
	s.Patch("o/r", api.RepoPatch{Readers: &[]string{}})
	require.False(t, asks(), "it has no readers")
	require.Equal(t, files{"a": "secret"}, s.Files("o/r"))
}

func TestAskingOriginRunsNothingThatTheCloneNames(t *testing.T) {
	s, repo, _, fork := sharedClone(t)
	repo.CheckOut(fork)
	mark := filepath.Join(t.TempDir(), "mark")
	repo.Git("config", "remote.origin.uploadpack", "touch "+mark)
	repo.Git("config", "core.alternateRefsCommand", "touch "+mark)
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
	require.NoFileExists(t, mark)
}

// Each pair leaves a clone with the same records, beside a remote with the same refs. So to follow the first would publish the second.
func TestSomeOwnWorkLooksJustLikeAForks(t *testing.T) {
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

func TestACommitThatWentOnlyToAForkStaysAGuessAfterPruning(t *testing.T) {
	knownbug.Expect(t, "work for a fork passes for the project's once git has dropped the record of its push")
	s, repo, _, fork := sharedClone(t)
	runScript(repo, "c b; git remote set-url --push origin "+fork.Path+"; git push origin main:private; git fetch --prune")
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
}
