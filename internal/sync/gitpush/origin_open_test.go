package gitpush_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/knownbug"
)

func TestOriginWithdrawsANamedCommitHoweverItWasCheckedOut(t *testing.T) {
	const pull, follow = "git pull; ", "git fetch; git reset --hard origin/main"
	for name, scene := range map[string]struct{ checkOut, follow string }{
		"detached, with no default branch": {pull + "git remote set-head origin --delete; git switch --detach; git branch -D main", follow},
		"a branch of another name":         {pull + "git switch -c build", follow},
		"a mirror": {
			`u=$(git remote get-url origin); rm -rf .git ./*; unset GIT_DIR; git clone --mirror "$u" .`, "git fetch",
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "a commit that was pushed by name outlasts its purge", "the origin has purged it")
			_, repo, upstream, _ := sharedClone(t)
			s := pushtest.NewServer(t)
			upstream.Commit(files{"key": "secret"})
			runScript(repo, scene.checkOut)
			_, err := tryPush(t, s, "o/r", repo.Path, gitpush.Options{Public: new(true)})
			require.NoError(t, err)
			require.Contains(t, s.Readable("o/r"), "key")

			runScript(upstream, "git reset --hard HEAD~; c clean")
			for _, script := range []string{"true", scene.follow} {
				runScript(repo, script)
				pushByPath(t, s, repo)
				require.NotContains(t, s.Readable("o/r"), "key", "the origin has purged it")
			}
		})
	}
}

func TestAnOriginThatClosesAfterANamedPushPublishesNothingMore(t *testing.T) {
	knownbug.Expect(t, "an origin that closes after --public --repo counts as closed from the start", "a private commit is public")
	h := newHostedClone(t)
	_, err := tryPush(t, h.server, "o/r", h.Path, gitpush.Options{Public: new(true)})
	require.NoError(t, err)
	require.True(t, h.server.Repo("o/r").Public)

	h.isClosed.Store(true)
	h.pull(files{"key": "secret"})
	require.False(t, h.server.Repo("o/r").Public && h.server.Readable("o/r")["key"] != "", "a private commit is public")
}

func TestATrustedCloneOfOneBranchWithdrawsWhatItHasPurged(t *testing.T) {
	knownbug.Expect(t, "a trusted clone of one branch keeps a purged secret", "the clone has purged it")
	s, repo, upstream, _ := sharedClone(t)
	upstream.Commit(files{"key": "secret"})
	require.NoError(t, os.RemoveAll(repo.Path))
	upstream.Git("clone", "--single-branch", upstream.Path, repo.Path)
	givesOriginsMain(t, s, repo, upstream)
	origin := s.Repo("o/r").Origin
	origin.Trusted = true
	s.Patch("o/r", api.RepoPatch{Origin: &origin})
	require.Contains(t, s.Readable("o/r"), "key")

	runScript(repo, "git switch --orphan clean; c b; git branch -M main; git push --force origin main")
	repo.Prune()
	pushUnnamed(t, s, repo.Path)
	require.NotContains(t, s.Readable("o/r"), "key", "the clone has purged it")
}
