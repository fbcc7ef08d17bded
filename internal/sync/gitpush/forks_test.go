package gitpush_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
)

// pushedClone returns a work tree with an origin that has been pushed as o/r, and a fork of it.
func pushedClone(t *testing.T) (s *pushtest.Server, repo, fork pushtest.Dir) {
	s, repo = pushed(t)
	repo.Git("remote", "add", "origin", "https://ci:first@example.com/o/r.git")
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
			repo.Git("remote", "set-url", "origin", "https://example.com/secret/r.git")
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
	s, repo, fork := pushedClone(t)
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
	repo.Git("update-ref", "refs/remotes/origin/main", "HEAD")
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path), "its own remote has the merge")
}
