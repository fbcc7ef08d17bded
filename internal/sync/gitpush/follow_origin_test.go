package gitpush

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

// followedClone returns a clone of upstream at o/r, and its follower. It has just been shared.
func followedClone(t *testing.T) (_ *follower, _ *pushtest.Server, repo, upstream pushtest.Dir) {
	t.Parallel()
	s, upstream := pushtest.NewServer(t), pushtest.Init(t, t.TempDir())
	upstream.Commit(pushtest.Files{"a": "1"})
	upstream.Git("config", "receive.denyCurrentBranch", "updateInstead")
	repo = pushtest.Folder(t, filepath.Join(t.TempDir(), "o/r"), nil)
	repo.Git("clone", upstream.Path, ".")
	f := runFollower(t, s, repo.Path)
	s.Share("o/r")
	f.advance(compareEvery)
	f.lookAndWait(t)
	require.NotNil(t, s.Readable("o/r"))
	return f, s, repo, upstream
}

// advance stops a follower's clock, some time on.
func (f *follower) advance(by time.Duration) {
	later := f.now().Add(by)
	f.now = func() time.Time { return later }
}

func TestASharedCloneIsStaleUntilGitPush(t *testing.T) {
	f, s, repo, _ := followedClone(t)
	f.advance(0)
	repo.Commit(pushtest.Files{"a": "2"})
	f.lookAndWait(t)
	require.Equal(t, pushtest.Files{"a": "1"}, s.Files("o/r"))
	require.Contains(t, s.Repo("o/r").SyncError, "'git push'")
	require.Empty(t, f.changed(t.Context()), "origin isn't asked again for nothing")

	repo.Git("push")
	f.lookAndWait(t)
	require.Equal(t, pushtest.Files{"a": "2"}, s.Files("o/r"))
	require.Empty(t, s.Repo("o/r").Sync)
}

func TestAFollowerAsksTheOriginThoughNothingChangesInTheClone(t *testing.T) {
	f, s, repo, upstream := followedClone(t)
	secret := upstream.Commit(pushtest.Files{"key": "secret"})
	f.advance(askOriginEvery)
	f.lookAndWait(t)
	require.Equal(t, pushtest.Files{"a": "1"}, s.Readable("o/r"))
	repo.Git("pull")
	f.lookAndWait(t)
	for _, commit := range []string{secret + "~", secret} {
		upstream.Git("reset", "--hard", commit)
		f.advance(askOriginEvery)
		f.lookAndWait(t)
		require.Equal(t, commit == secret, s.Readable("o/r") != nil)
	}

	require.NoError(t, os.Rename(upstream.Join(".git"), upstream.Join("away")))
	f.advance(askOriginEvery)
	f.lookAndWait(t)
	require.Contains(t, s.Repo("o/r").SyncError, "spur push --repo o/r")
	require.NoError(t, os.Rename(upstream.Join("away"), upstream.Join(".git")))
	f.advance(retryEvery)
	f.lookAndWait(t)
	require.Empty(t, s.Repo("o/r").Sync)
}

func TestAChangeOfReadersOrOfTrustIsFollowed(t *testing.T) {
	f, s, repo, _ := followedClone(t)
	repo.Commit(pushtest.Files{"a": "local"})
	trusted := s.Repo("o/r").Origin
	trusted.Trusted = true
	for _, step := range []struct {
		patch api.RepoPatch
		want  string
	}{
		{api.RepoPatch{Public: new(false)}, "1"},
		{api.RepoPatch{Readers: &[]string{}}, "local"},
		{api.RepoPatch{Public: new(true)}, "local"},
		{api.RepoPatch{Origin: &trusted}, "local"},
	} {
		s.Patch("o/r", step.patch)
		f.advance(compareEvery)
		f.lookAndWait(t)
		require.Equal(t, pushtest.Files{"a": step.want}, s.Files("o/r"))
		isPublished := step.patch.Public != nil && *step.patch.Public
		require.Equal(t, isPublished, s.Repo("o/r").ReadersWait)
		require.Equal(t, step.want == "1" || isPublished, s.Repo("o/r").Sync == followerSync)
	}
}

func TestAFollowerKeepsACommitThatWasPushedByName(t *testing.T) {
	_, s, repo, _ := followedClone(t)
	repo.Commit(pushtest.Files{"a": "named"})
	pushAs(t, s, "o/r", repo.Path)
	f := runFollower(t, s, repo.Path)
	for range 2 {
		f.advance(askOriginEvery)
		f.lookAndWait(t)
		require.Equal(t, pushtest.Files{"a": "named"}, s.Files("o/r"))
		require.Empty(t, s.Repo("o/r").Sync)
	}
	repo.Commit(pushtest.Files{"a": "later"})
	f.lookAndWait(t)
	require.Equal(t, pushtest.Files{"a": "named"}, s.Files("o/r"))
	require.NotEmpty(t, s.Repo("o/r").Sync)

	repo.Git("reset", "--hard", "origin/main")
	f.lookAndWait(t)
	require.Equal(t, pushtest.Files{"a": "named"}, s.Files("o/r"), "the origin's may have what that took out")
	require.Contains(t, s.Repo("o/r").SyncError, "--repo")
}

// recordUntil records outcomes, while other jobs may hang.
func (f *follower) recordUntil(isDone func() bool) {
	for !isDone() {
		(<-f.outcomes)()
	}
}

func TestOriginsThatHangHoldUpNoOtherSource(t *testing.T) {
	s, upstream := pushtest.NewServer(t), pushtest.Init(t, t.TempDir())
	upstream.Commit(pushtest.Files{"a": "1"})
	var silence sync.RWMutex
	backend := pushtest.Backend(t, upstream.Path)
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		silence.RLock()
		defer silence.RUnlock()
		backend.ServeHTTP(w, r)
	}))
	defer host.Close()
	src := pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
	src.Git("clone", host.URL+"/.git", "hung")
	tool := pushtest.Init(t, src.Join("tool"))
	f := runFollower(t, s, src.Path)
	f.turns.pushes = make(chan struct{}, 1)
	s.Share("src/hung")
	upstream.Commit(pushtest.Files{"a": "2"})
	src.Git("-C", "hung", "pull")

	silence.Lock()
	answer := sync.OnceFunc(silence.Unlock)
	defer answer()
	for _, text := range []string{"1", "2"} {
		tool.Commit(pushtest.Files{"b": text})
		f.advance(compareEvery)
		f.look(t.Context())
		f.recordUntil(func() bool { return !f.known[tool.Path].isPushing() })
		require.Equal(t, pushtest.Files{"b": text}, s.Files("src/tool"))
	}
	f.reportStopped(t.Context())
	require.Equal(t, whyBehind, s.Repo("src/hung").SyncError)

	answer()
	f.awaitJobs()
	f.reportStopped(t.Context())
	require.Equal(t, pushtest.Files{"a": "2"}, s.Files("src/hung"))
	require.Empty(t, s.Repo("src/hung").Sync)
}

func TestARepositoryInWhichGitHangsIsStaleAndHoldsUpNoOther(t *testing.T) {
	s, src := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
	hung, tool := pushtest.Init(t, src.Join("hung")), pushtest.Init(t, src.Join("tool"))
	hung.Commit(pushtest.Files{"a": "1"})
	f := runFollower(t, s, src.Path)
	f.lookWithin = time.Millisecond
	require.NoError(t, os.Remove(hung.Join(".git/config")))
	require.NoError(t, unix.Mkfifo(hung.Join(".git/config"), 0o600))
	for _, text := range []string{"1", "2"} {
		tool.Commit(pushtest.Files{"b": text})
		f.advance(compareEvery)
		f.look(t.Context())
		f.recordUntil(func() bool { return !f.known[tool.Path].isPushing() })
		require.Equal(t, pushtest.Files{"b": text}, s.Files("src/tool"))
	}
	f.reportStopped(t.Context())
	require.Equal(t, whyBehind, s.Repo("src/hung").SyncError)
}

func TestAWorkTreeInWhichGitHangsHidesNoOtherRepository(t *testing.T) {
	s, src := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
	hung := pushtest.Init(t, src.Join("hung"))
	hung.Commit(pushtest.Files{"a": "1"})
	pushtest.Init(t, src.Join("old")).Commit(pushtest.Files{"b": "1"})
	require.NoError(t, os.Remove(hung.Join(".git/index")))
	require.NoError(t, unix.Mkfifo(hung.Join(".git/index"), 0o600))
	f := idleFollower(t, s, src.Path)
	f.nested.patience = time.Millisecond
	require.NoError(t, f.start(t.Context()))
	f.awaitJobs()
	require.Equal(t, pushtest.Files{"b": "1"}, s.Files("src/old"))

	pushtest.Init(t, src.Join("new")).Commit(pushtest.Files{"c": "1"})
	f.advance(compareEvery)
	f.lookAndWait(t)
	require.Equal(t, pushtest.Files{"c": "1"}, s.Files("src/new"))
}

func TestOneSearchGivesUpOnAWorkTreeInWhichGitHangs(t *testing.T) {
	hung := pushtest.Init(t, filepath.Join(t.TempDir(), "src/hung"))
	hung.Commit(pushtest.Files{"a": "1"})
	require.NoError(t, os.Remove(hung.Join(".git/index")))
	require.NoError(t, unix.Mkfifo(hung.Join(".git/index"), 0o600))
	found, err := discoverWithin(t.Context(), []string{hung.Path}, time.Millisecond)
	require.NoError(t, err)
	require.Equal(t, []string{hung.Path}, found.Hung)
	require.Empty(t, found.Notice(t.Context()))

	s := pushtest.NewServer(t)
	_, err = Push(t.Context(), s.Client, found.Sources[0], Options{})
	require.NoError(t, err)
	require.Equal(t, pushtest.Files{"a": "1"}, s.Files("src/hung"))
}

func TestACommitWhosePushHasFailedLaterDoesNotPassForANamedOne(t *testing.T) {
	f, s, repo, upstream := followedClone(t)
	f.Refs = Selecting(t, "", "*")
	repo.Commit(pushtest.Files{"key": "secret"})
	repo.Git("push")
	s.BeforeNextPush(func() { require.NoError(t, os.Rename(upstream.Join(".git"), upstream.Join("away"))) })
	f.lookAndWait(t)
	require.Contains(t, s.Files("o/r"), "key")

	require.NoError(t, os.Rename(upstream.Join("away"), upstream.Join(".git")))
	upstream.Git("reset", "--hard", "HEAD~")
	f.advance(askOriginEvery)
	f.lookAndWait(t)
	require.Nil(t, s.Readable("o/r"))
}

func TestAFollowerVouchesForWhatAnUpgradeLeavesWithNoEvidence(t *testing.T) {
	s, repo := pushtest.NewServer(t), pushtest.Init(t, filepath.Join(t.TempDir(), "o/r"))
	repo.Commit(pushtest.Files{"a": "1"})
	f := runFollower(t, s, repo.Path)
	s.ForgetEvidence("o/r")
	f.advance(compareEvery)
	f.lookAndWait(t)
	require.NotNil(t, s.Readable("o/r"))

	f.advance(compareEvery)
	f.compare(t.Context())
	require.Empty(t, f.changed(t.Context()), "it isn't pushed again for nothing")
}
