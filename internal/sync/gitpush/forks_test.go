package gitpush_test

import (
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
	repo.Git("push", "origin", "main")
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
		"first seen at the indexed commit": func(s *pushtest.Server, repo, fork pushtest.Dir) {
			repo.Git("remote", "set-url", "origin", fork.Path)
			require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
			s.Damage("o/r")
			require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
			repo.Commit(files{"secret": "2"})
		},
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
		fork.Git("pull", "--rebase", repo.Path)
		fork.Commit(files{"b": "3"})
		repo.Git("pull", "--rebase", "origin", "main")
		pushByPath(t, s, repo)
		require.Equal(t, "3", s.Files("o/r")["b"], "%s, once it has been named", way)
	}
}

func TestAPrivateCloneIsFollowedToAFork(t *testing.T) {
	s, repo, fork := pushedClone(t)
	repo.Git("remote", "set-url", "origin", fork.Path)
	repo.Commit(files{"b": "2"})
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
	s.Share("o/r")
	fork.Git("pull", repo.Path)
	fork.Commit(files{"b": "3"})
	repo.Git("pull", "origin", "main")
	pushByPath(t, s, repo)
	require.Equal(t, "3", s.Readable("o/r")["b"], "the fork is what was shared")
}

func TestACloneOfTheSameRemoteIsFollowed(t *testing.T) {
	// The remote is this test's own folder, by whatever name ssh is given.
	host := t.TempDir()
	upstream := pushtest.Init(t, filepath.Join(host, "o/r"), "--bare")
	t.Setenv("GIT_SSH_COMMAND", "f() { cd '"+host+"' && git upload-pack o/r; }; f")
	t.Setenv("GIT_SSH_VARIANT", "simple")

	s, repo, _ := pushedClone(t)
	repo.Git("remote", "set-url", "origin", "https://ci:first@git.invalid/o/r.git")
	push(t, s, "o/r", repo.Path)
	s.Share("o/r")
	for _, remote := range []string{"git@git.invalid:o/r.git", "ssh://git@GIT.invalid/o/r/", "git.invalid:o/r"} {
		repo.Git("remote", "set-url", "origin", remote)
		repo.Commit(files{"a": remote})
		repo.Git("push", upstream.Path, "main")
		pushByPath(t, s, repo)
		require.Equal(t, files{"a": remote}, s.Files("o/r"))
	}
}
