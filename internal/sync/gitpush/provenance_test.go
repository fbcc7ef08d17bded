package gitpush_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/test/knownbug"
)

func TestAForksBranchThatNoFetchHasPrunedIsAGuess(t *testing.T) {
	for _, way := range []string{"cloned", "fetched as origin", "fetched by a refspec"} {
		t.Run(way, func(t *testing.T) {
			s, repo, upstream, fork := sharedClone(t)
			fork.Git("branch", "fix")
			fork.Git("reset", "--hard", "HEAD~")
			switch way {
			case "cloned":
				require.NoError(t, os.RemoveAll(repo.Path))
				fork.Git("clone", fork.Path, repo.Path)
			case "fetched as origin":
				repo.Git("remote", "set-url", "origin", fork.Path)
				repo.Git("fetch")
			default:
				repo.Git("fetch", fork.Path, "fix:refs/remotes/origin/fix")
			}
			repo.Git("switch", "fix")
			repo.Git("remote", "set-url", "origin", upstream.Path)
			repo.Git("fetch")
			require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
			repo.Git("fetch", "origin", "main")
			require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
		})
	}
}

func TestAForksBranchStaysAGuessAfterAFetchOfOneBranch(t *testing.T) {
	s, repo, upstream, fork := sharedClone(t)
	fork.Git("branch", "fix")
	repo.Git("remote", "set-url", "origin", fork.Path)
	repo.Git("fetch")
	repo.Git("switch", "fix")
	repo.Git("remote", "set-url", "origin", upstream.Path)
	repo.Git("fetch", "origin", "main")
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
}

func TestOriginsBranchIsFollowedAfterAFetchOfAnother(t *testing.T) {
	s, repo, upstream, _ := sharedClone(t)
	const all = "+refs/heads/*:refs/remotes/origin/*"
	for branch, fetch := range map[string][]string{"plain": {"fetch"}, "by-name": {"fetch", "origin", all}, "by-url": {"fetch", upstream.Path, all}} {
		upstream.Git("switch", "--create", branch)
		upstream.Commit(files{branch: "2"})
		repo.Git(fetch...)
		repo.Git("fetch", "origin", "main")
		repo.Git("switch", branch)
		require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path), branch)
	}
}

func TestAForksChangeToAFileThatHasMovedOnIsAGuess(t *testing.T) {
	for _, command := range []string{"merge --squash", "cherry-pick --no-commit", "mail"} {
		t.Run(command, func(t *testing.T) {
			s, repo, upstream, fork := sharedClone(t)
			const text = "1\n2\n3\n4\n5\n6\n7\n8\n"
			upstream.Commit(files{"f": text})
			repo.Git("pull")
			fork.Git("fetch")
			fork.Git("reset", "--hard", "origin/main")
			fork.Commit(files{"f": text + "secret\n}\n"})
			repo.Git("remote", "add", "--fetch", "fork", fork.Path)
			repo.Commit(files{"f": "own\n}\n" + text})
			require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))

			repo.Git("config", "alias.mail", "!git format-patch -1 --stdout fork/main | git am #")
			repo.Git(append(strings.Fields(command), "fork/main")...)
			repo.Commit(nil)
			require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
		})
	}
}

func TestPublicOpensNoChangedFileOfAPrivateFolderOnAGuess(t *testing.T) {
	s, dir := pushedFolder(t)
	dir.Write(files{"secret": "2"})
	source, err := gitpush.Open(dir.Path)
	require.NoError(t, err)
	_, err = gitpush.Push(t.Context(), s.Client, source, gitpush.Options{Public: new(true)})
	require.False(t, s.Repo("o/r").Public)
	require.ErrorContains(t, err, "stays private")
}

func TestPublicOpensNoForksCommitOfAPrivateClone(t *testing.T) {
	s, repo, fork := pushedClone(t)
	fork.Commit(files{"secret": "2"})
	w := &withRefs{Dir: repo, t: t, server: s, options: gitpush.Options{Public: new(true)}}
	w.CheckOut(fork)
	_, err := w.try()
	require.ErrorContains(t, err, "stays private")

	w.Git("switch", "main")
	w.Commit(files{"a": "2"})
	_, err = w.try()
	require.NoError(t, err)
	require.True(t, s.Repo("o/r").Public)
}

func TestARevertIsFollowedThoughAPrunedBranchHadItsFile(t *testing.T) {
	s, repo, upstream, _ := sharedClone(t)
	upstream.Git("switch", "--create", "proposal")
	upstream.Commit(files{"a": "2"})
	repo.Git("fetch")
	repo.Git("switch", "--detach", "origin/proposal")
	repo.Git("switch", "main")
	upstream.Git("switch", "main")
	upstream.Commit(files{"a": "2", "b": "3"})
	upstream.Git("branch", "-D", "proposal")
	repo.Git("pull", "--prune")
	repo.Commit(files{"a": "password"})
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
	repo.Git("revert", "--no-edit", "HEAD")
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
}

func TestWorkWithNoForkAnywhereIsFollowed(t *testing.T) {
	knownbug.Expect(t, "some of a project's own work needs --repo, such as a commit that origin has replaced")
	s, repo, upstream, _ := sharedClone(t)
	upstream.Commit(files{"a": "2"})
	repo.Git("pull")
	upstream.Git("commit", "--amend", "--message=Amended")
	repo.Git("fetch")
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
}

func TestAPulledCommitIsFollowedAfterAFetchHasFailed(t *testing.T) {
	knownbug.Expect(t, "a failed fetch takes a pulled commit's proof, until origin can be reached")
	s, repo, upstream, _ := sharedClone(t)
	upstream.Commit(files{"a": "2"})
	repo.Git("pull")
	require.NoError(t, os.RemoveAll(upstream.Path))
	runScript(repo, "git fetch || true")
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
}
