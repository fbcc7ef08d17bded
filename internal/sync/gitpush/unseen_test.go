package gitpush_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
)

// releasedProject returns the URL of a project with a branch and a tag outside main's history, and those refs.
func releasedProject(t *testing.T) (upstream pushtest.Dir, url string, refs commits) {
	upstream = pushtest.Init(t, t.TempDir())
	upstream.Commit(files{"a": "1"})
	upstream.Commit(files{"a": "2"})
	upstream.Git("switch", "--create", "release")
	tip := upstream.Commit(files{"a": "3"})
	upstream.Git("tag", "v1")
	upstream.Git("switch", "main")
	return upstream, "file://" + upstream.Path, commits{"refs/heads/release": tip, "refs/tags/v1": tip}
}

func TestABareRepositorysDeletedRefsGo(t *testing.T) {
	for name, flags := range map[string][]string{
		"backed up": {"--bare"},
		"no tags":   {"--mirror", "--no-tags"},
		"shallow":   {"--mirror", "--depth=1", "--no-single-branch"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWithRefs(t)
			upstream, url, refs := releasedProject(t)
			require.NoError(t, os.RemoveAll(w.Path))
			upstream.Git(append([]string{"clone", url, w.Path}, flags...)...)
			if name == "backed up" {
				w.Git("remote", "remove", "origin")
				w.Git("remote", "add", "origin", pushtest.Init(t, t.TempDir(), "--bare").Path)
				w.Git("push", "--all", "origin")
			}
			w.pushes(refs)
			w.Git("branch", "-D", "release")
			w.Git("tag", "--delete", "v1")
			w.pushes(commits{})
		})
	}
}

func TestNoKindOfCloneDeletesRefsThatItWasNotGiven(t *testing.T) {
	for _, kind := range []string{"another name", "pulled", "second remote", "mirror of one branch"} {
		t.Run(kind, func(t *testing.T) {
			w := newWithRefs(t)
			upstream, url, refs := releasedProject(t)
			require.NoError(t, os.RemoveAll(w.Path))
			upstream.Git("clone", url, w.Path)
			w.Git("branch", "release", "origin/release")
			w.pushes(refs)
			require.NoError(t, os.RemoveAll(w.Path))
			switch kind {
			case "another name":
				upstream.Git("clone", "--origin=upstream", url, w.Path)
			case "pulled":
				pushtest.Init(t, w.Path).Git("remote", "add", "origin", url)
				w.Git("pull", "origin", "main")
			case "second remote":
				upstream.Git("clone", "--single-branch", url, w.Path)
				w.Git("remote", "add", "deploy", t.TempDir())
			default:
				upstream.Git("clone", "--mirror", "--depth=1", url, w.Path)
			}
			require.NotEmpty(t, w.pushes(refs).LeftOut)
		})
	}
}

func TestACheckoutOfOriginsTipKeepsTheBranchsName(t *testing.T) {
	for _, flag := range []string{"--quiet", "--depth=1"} {
		t.Run(flag, func(t *testing.T) {
			s, repo, upstream, _ := sharedClone(t)
			tip := upstream.Commit(files{"a": "2"})
			repo.Git("fetch", flag)
			repo.Git("checkout", tip)
			push(t, s, "o/r", repo.Path)
			require.Equal(t, "main", s.Repo("o/r").Branch)
		})
	}
}

func TestARefThatACloneLacksIsStaleOnceItsRemoteChangesIt(t *testing.T) {
	for change, flag := range map[string]string{"branch -f release main": "--quiet", "branch -D release": "--depth=1", "tag -f v1 main": "--no-tags"} {
		t.Run(change, func(t *testing.T) {
			w := newWithRefs(t)
			upstream, url, refs := releasedProject(t)
			upstream.Git("tag", "--force", "--message=Annotated", "v1", "release")
			cloneAfresh := func(flag string) {
				require.NoError(t, os.RemoveAll(w.Path))
				upstream.Git("clone", flag, url, w.Path)
			}
			cloneAfresh("--quiet")
			w.Git("branch", "release", "origin/release")
			w.pushes(refs)
			cloneAfresh(flag)
			w.pushes(refs)

			upstream.Git(strings.Fields(change)...)
			cloneAfresh(flag)
			_, err := w.try()
			require.ErrorContains(t, err, "keeps an older commit")
			require.Equal(t, refs, w.server.Refs("o/r"))
		})
	}
}
