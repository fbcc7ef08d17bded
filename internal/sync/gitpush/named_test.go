package gitpush_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

func TestOriginWithdrawsANamedCommitHoweverItWasCheckedOut(t *testing.T) {
	const (
		pull, follow = "git pull; ", "git fetch origin main; git reset --hard FETCH_HEAD"
		afresh       = `u=$(git remote get-url origin); rm -rf .git ./*; unset GIT_DIR; `
	)
	for name, scene := range map[string]struct{ checkOut, follow string }{
		"detached, with no default branch": {pull + "git remote set-head origin --delete; git switch --detach; git branch -D main", follow},
		"a branch of another name":         {pull + "git switch -c build", follow},
		"a mirror":                         {afresh + `git clone --mirror "$u" .`, "git fetch"},
		"a bare clone":                     {afresh + `git clone --bare "$u" .`, "git fetch origin +main:main"},
		"fetched with no branch":           {afresh + `git init; git remote add origin "$u"; git fetch "$u" main; git checkout FETCH_HEAD`, follow},
	} {
		for when, isPrivate := range map[string]bool{", with readers": false, ", before it had any": true} {
			t.Run(name+when, func(t *testing.T) {
				s, repo, upstream, _ := sharedClone(t)
				if isPrivate {
					s.Patch("o/r", api.RepoPatch{Readers: &[]string{}})
				}
				upstream.Commit(files{"key": "secret"})
				runScript(repo, scene.checkOut)
				push(t, s, "o/r", repo.Path)
				s.Share("o/r")
				require.Contains(t, s.Readable("o/r"), "key")

				runScript(upstream, "git reset --hard HEAD~; c clean")
				for _, script := range []string{"true", scene.follow} {
					runScript(repo, script)
					pushByPath(t, s, repo)
					require.NotContains(t, s.Readable("o/r"), "key", "the origin has purged it")
				}
				require.True(t, isPrivate || s.Readable("o/r")["clean"] != "", "readers follow the origin again")
			})
		}
	}
}

func TestACleanedCommitOnAnotherOfOriginsBranchesNeverGivesWayToMain(t *testing.T) {
	for name, isPrivate := range map[string]bool{"with readers": false, "before it had any": true} {
		t.Run(name, func(t *testing.T) {
			s, repo, _, _ := sharedClone(t)
			if isPrivate {
				s.Patch("o/r", api.RepoPatch{Readers: &[]string{}})
			}
			runScript(repo, "git switch --detach; git rm a; c clean; git push origin HEAD:refs/heads/cleaned")
			push(t, s, "o/r", repo.Path)
			s.Share("o/r")
			repo.Git("switch", "main")
			require.Contains(t, pushByPath(t, s, repo).Stale, "or lack it")
			require.NotContains(t, s.Readable("o/r"), "a")
			require.True(t, isPrivate || s.Readable("o/r") != nil, "its origin's main never had it, and so can't withdraw it")
		})
	}
}

func TestAnOriginThatClosesAfterANamedPushPublishesNothingMore(t *testing.T) {
	for name, options := range map[string]gitpush.Options{"that publishes": {Public: new(true)}, "and a grant": {}} {
		t.Run(name, func(t *testing.T) {
			h := newHostedClone(t)
			_, err := tryPush(t, h.server, "o/r", h.Path, options)
			require.NoError(t, err)
			h.server.Patch("o/r", api.RepoPatch{Public: new(true)})

			h.isClosed.Store(true)
			require.True(t, h.pull(files{"key": "secret"}).TurnedPrivate)
			require.False(t, h.server.Repo("o/r").Public)
		})
	}
}

func TestANamedPushPublishesACloneWhoseOriginIsClosedForGood(t *testing.T) {
	h := newHostedClone(t)
	h.isClosed.Store(true)
	for _, text := range []string{"the first time", "once it was private again"} {
		_, err := tryPush(t, h.server, "o/r", h.Path, gitpush.Options{Public: new(true)})
		require.NoError(t, err)
		h.pull(files{"a": text})
		require.True(t, h.server.Repo("o/r").Public)
		require.Equal(t, text, h.server.Readable("o/r")["a"])
		h.server.Patch("o/r", api.RepoPatch{Public: new(false)})
	}
}

func TestATrustedCloneOfAPartWithdrawsWhatItHasPurged(t *testing.T) {
	for _, part := range []string{"--single-branch", "--depth=1"} {
		t.Run(part, func(t *testing.T) {
			s, repo, upstream, _ := sharedClone(t)
			cloneAfresh := func() {
				require.NoError(t, os.RemoveAll(repo.Path))
				upstream.Git("clone", part, "file://"+upstream.Path, repo.Path)
			}
			upstream.Commit(files{"key": "secret"})
			cloneAfresh()
			givesOriginsMain(t, s, repo, upstream)
			origin := s.Repo("o/r").Origin
			origin.Trusted = true
			s.Patch("o/r", api.RepoPatch{Origin: &origin})

			runScript(upstream, "git switch --orphan other; c b")
			cloneAfresh()
			require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
			require.Contains(t, s.Readable("o/r"), "key", "a clone of another branch shows no loss")

			upstream.Git("switch", "main")
			cloneAfresh()
			runScript(repo, "git switch --orphan clean; c b; git branch -M main; git push --force origin main")
			repo.Prune()
			require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
			require.Nil(t, s.Readable("o/r"), "the clone has purged it")
		})
	}
}

func TestANamedRefStaysWhileItsOriginHasItThoughTheCloneDoesNot(t *testing.T) {
	s, repo, _, _ := sharedClone(t)
	s.Patch("o/r", api.RepoPatch{Readers: &[]string{}})
	runScript(repo, "git switch -c rel; c b; git push origin rel; git switch main")
	_, err := tryPush(t, s, "o/r", repo.Path, gitpush.Options{Refs: gitpush.Selecting(t, "rel", "")})
	require.NoError(t, err)
	repo.Git("branch", "-D", "rel")
	s.Share("o/r")
	pushByPath(t, s, repo)
	require.Contains(t, s.Readable("o/r:refs/heads/rel"), "b")
}

func TestAHookBringsBackNoPurgedRefThatItDoesNotPush(t *testing.T) {
	s, repo, upstream, _ := sharedClone(t)
	runScript(repo, "git switch -c rel; c key; git push origin rel; git switch main")
	w := &withRefs{Dir: repo, t: t, server: s, options: gitpush.Options{Refs: gitpush.Selecting(t, "rel", "")}}
	indexed := commits{"refs/heads/rel": repo.Git("rev-parse", "rel")}
	w.pushes(indexed)
	upstream.Git("branch", "-D", "rel")
	w.pushes(indexed)

	repo.Commit(files{"a": "2"})
	source, err := gitpush.Open(repo.Path)
	require.NoError(t, err)
	source.IsHook = true
	_, err = gitpush.Push(t.Context(), s.Client, source, gitpush.Options{Refs: gitpush.Selecting(t, "", "*")})
	require.NoError(t, err)
	require.Equal(t, files{"a": "2"}, s.Readable("o/r"))
	require.Nil(t, s.Readable("o/r:refs/heads/rel"))
}

func TestAPushByNameGivesReadersNoRefThatItsCloneHasOnlyFetched(t *testing.T) {
	for name, isPrivate := range map[string]bool{"with readers": false, "before it had any": true} {
		t.Run(name, func(t *testing.T) {
			s, repo, upstream, _ := sharedClone(t)
			if isPrivate {
				s.Patch("o/r", api.RepoPatch{Readers: &[]string{}})
			}
			options := gitpush.Options{Refs: gitpush.Selecting(t, "rel", "")}
			repo.Git("branch", "rel")
			_, err := tryPush(t, s, "o/r", repo.Path, options)
			require.NoError(t, err)

			runScript(upstream, "git switch -c rel; c key; git switch main")
			runScript(repo, "git branch -D rel; git fetch")
			_, err = tryPush(t, s, "o/r", repo.Path, options)
			require.Equal(t, isPrivate, err == nil, err)
			require.Equal(t, isPrivate, s.Files("o/r:refs/heads/rel")["key"] != "")
			s.Share("o/r")
			pushByPath(t, s, repo)
			require.NotContains(t, s.Readable("o/r:refs/heads/rel"), "key")
		})
	}
}
