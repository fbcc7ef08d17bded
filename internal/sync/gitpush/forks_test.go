package gitpush_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
)

// pushedClone returns a work tree with an origin that has been pushed as o/r, and a fork of it.
func pushedClone(t *testing.T) (s *pushtest.Server, repo, fork pushtest.Dir) {
	s, repo = pushed(t)
	repo.Git("remote", "add", "origin", pushtest.Init(t, t.TempDir(), "--bare").Path)
	push(t, s, "o/r", repo.Path)
	fork = pushtest.Folder(t, t.TempDir(), nil)
	fork.Git("clone", repo.Path, ".")
	return s, repo, fork
}

func TestAForkGetsNoReaders(t *testing.T) {
	ways := map[string]func(s *pushtest.Server, repo, fork pushtest.Dir){
		"cloned in its place": func(_ *pushtest.Server, repo, fork pushtest.Dir) {
			require.NoError(t, os.RemoveAll(repo.Path))
			fork.Git("clone", fork.Path, repo.Path)
		},
		"first seen at the indexed commit": func(s *pushtest.Server, repo, _ pushtest.Dir) {
			repo.Git("remote", "set-url", "origin", t.TempDir())
			require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
			s.Damage("o/r")
			require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
			repo.Commit(files{"secret": "2"})
		},
		"as a second remote": func(_ *pushtest.Server, repo, fork pushtest.Dir) {
			repo.Git("remote", "add", "fork", fork.Path)
			repo.Git("fetch", "--no-write-fetch-head", "fork")
			repo.Git("reset", "--hard", "fork/main")
			repo.Commit(nil)
		},
		"fetched by its URL": func(_ *pushtest.Server, repo, fork pushtest.Dir) { repo.CheckOut(fork) },
	}
	for way, bring := range ways {
		s, repo, fork := pushedClone(t)
		s.Share("o/r")
		before := s.Repo("o/r")
		fork.Commit(files{"secret": "2"})
		bring(s, repo, fork)
		for _, pushOnly := range []bool{true, false} {
			s.PushOnly = pushOnly
			require.Equal(t, refused, pushUnnamed(t, s, repo.Path), way)
		}
		require.Equal(t, files{"a": "1"}, s.Files("o/r"), way)
		require.Equal(t, before.WebURL, s.Repo("o/r").WebURL, way)

		push(t, s, "o/r", repo.Path)
		repo.Commit(files{"b": "3"})
		require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path), "%s, once it has been named", way)
	}
}

func TestAPrivateCloneIsFollowedToAFork(t *testing.T) {
	s, repo, fork := pushedClone(t)
	repo.Git("remote", "set-url", "origin", fork.Path)
	repo.Commit(files{"b": "2"})
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
	s.Share("o/r")
	repo.Commit(files{"b": "3"})
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path), "the fork is what was shared")
}

func TestACloneOfTheSameRemoteIsFollowed(t *testing.T) {
	// The remote is this test's own folder, by whatever name ssh is given.
	host := t.TempDir()
	upstream := pushtest.Init(t, filepath.Join(host, "o/r"), "--bare")
	t.Setenv("GIT_SSH_COMMAND", "f() { cd '"+host+"' && git upload-pack o/r; }; f")
	t.Setenv("GIT_SSH_VARIANT", "simple")
	proxy := httptest.NewServer(http.NotFoundHandler())
	defer proxy.Close()
	t.Setenv("https_proxy", proxy.URL)

	s, repo, fork := pushedClone(t)
	repo.Git("remote", "set-url", "origin", "https://ci:first@example.com/o/r.git")
	push(t, s, "o/r", repo.Path)
	s.Share("o/r")
	fork.Commit(files{"secret": "2"})
	repo.Git("remote", "add", "--fetch", "fork", fork.Path)
	for _, remote := range []string{"https://ci:second@EXAMPLE.com/o/r/", "git@example.com:o/r.git", "ssh://git@example.com/o/r", "example.com:o/r"} {
		repo.Git("remote", "set-url", "origin", remote)
		repo.Commit(files{"a": remote})
		require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path), remote)
	}

	repo.Git("merge", "--no-edit", "fork/main")
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
	repo.Git("push", upstream.Path, "main")
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path), "its own remote has the merge")
}
