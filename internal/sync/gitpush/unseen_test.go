package gitpush_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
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

func TestABareRepositorysDeletedRefsGoOnceItsRemoteLacksThemToo(t *testing.T) {
	tier.Integration(t)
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
				w.Git("push", "--mirror", "origin")
			}
			w.pushes(refs)
			w.Git("branch", "-D", "release")
			w.Git("tag", "--delete", "v1")
			require.Len(t, w.pushes(refs).LeftOut, 2)
			remote := pushtest.Folder(t, strings.TrimPrefix(w.Git("remote", "get-url", "origin"), "file://"), nil)
			remote.Git("branch", "-D", "release")
			remote.Git("tag", "--delete", "v1")
			w.pushes(commits{})
		})
	}
}

func TestAHookDeletesARefThatItsBackupStillHas(t *testing.T) {
	w := newWithRefs(t)
	upstream, url, refs := releasedProject(t)
	require.NoError(t, os.RemoveAll(w.Path))
	upstream.Git("clone", "--mirror", url, w.Path)
	w.pushes(refs)
	w.Git("branch", "-D", "release")
	source, err := gitpush.Open(w.Path)
	require.NoError(t, err)
	source.IsHook = true
	result, err := gitpush.Push(t.Context(), w.server.Client, source, w.options)
	require.NoError(t, err)
	require.Equal(t, []string{"refs/heads/release"}, result.DeletedRefs)
}

func TestNoKindOfCloneDeletesRefsThatItWasNotGiven(t *testing.T) {
	tier.Integration(t)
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

func TestARefThatItsRemoteListsOutlastsAnyCloneThatLacksIt(t *testing.T) {
	tier.Integration(t)
	for name, script := range map[string]string{
		"an older clone":       `mv "$w.old" "$w"`,
		"a narrow refspec":     `git init -b main "$w"; cd "$w"; git remote add -t 'ma*' origin $url; git fetch; git checkout main`,
		"a fetch by its URL":   `git init -b main "$w"; cd "$w"; git remote add origin $url; git pull $url main`,
		"a fetch of no tags":   `git init -b main "$w"; cd "$w"; git remote add origin $url; git fetch --no-tags; git checkout main`,
		"an unshallowed clone": `git clone --depth=1 $url "$w"; cd "$w"; git fetch --unshallow; git remote set-branches origin '*'`,
	} {
		t.Run(name, func(t *testing.T) {
			w := newWithRefs(t)
			upstream := pushtest.Init(t, t.TempDir())
			names := "unset GIT_DIR; url=file://" + upstream.Path + " w=" + w.Path + `; rm -rf "$w"; `
			runScript(upstream, names+`c a; git clone $url "$w.old"; git switch -c release; c b; git tag v1; git switch main
				git clone $url "$w"; git -C "$w" branch release origin/release`)
			tip := upstream.Git("rev-parse", "v1")
			refs := commits{"refs/heads/release": tip, "refs/tags/v1": tip}
			w.pushes(refs)
			runScript(upstream, names+script)
			require.Len(t, w.pushes(refs).LeftOut, 2)
		})
	}
}

func TestARefStaysAndIsStaleWhileNothingShowsThatItIsLost(t *testing.T) {
	w := newWithRefs(t)
	upstream, url, refs := releasedProject(t)
	require.NoError(t, os.RemoveAll(w.Path))
	upstream.Git("clone", url, w.Path)
	delete(refs, "refs/heads/release")
	w.pushes(refs)
	w.Git("tag", "--delete", "v1")
	upstream.Git("tag", "--delete", "v1")

	require.NoError(t, os.Rename(upstream.Join(".git"), upstream.Join("away")))
	_, err := w.try()
	require.ErrorContains(t, err, "keeps an older commit")
	require.Equal(t, refs, w.server.Refs("o/r"))

	require.NoError(t, os.Rename(upstream.Join("away"), upstream.Join(".git")))
	w.pushes(commits{})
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

func TestARefThatACloneLacksIsStaleUntilItFetchesItsRemotesChange(t *testing.T) {
	tier.Integration(t)
	for flag, change := range map[string]string{"--quiet": "refs/heads/release", "--depth=1": "refs/heads/release", "--no-tags": "refs/tags/v1"} {
		t.Run(flag, func(t *testing.T) {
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

			next := upstream.Git("commit-tree", "-m", "Next", "-p", "main", "main^{tree}")
			upstream.Git("update-ref", change, next)
			w.Git("update-ref", "-d", "refs/remotes/origin/release")
			_, err := w.try()
			require.ErrorContains(t, err, "keeps an older commit")
			require.Equal(t, refs, w.server.Refs("o/r"))

			w.Git("fetch", "origin", change)
			refs[change] = next
			w.pushes(refs)
		})
	}
}

func TestARefGoesOnceNeitherAShallowCloneNorItsRemoteHasIt(t *testing.T) {
	w := newWithRefs(t)
	upstream, url, refs := releasedProject(t)
	require.NoError(t, os.RemoveAll(w.Path))
	upstream.Git("clone", url, w.Path)
	w.Git("branch", "release", "origin/release")
	w.pushes(refs)
	upstream.Git("branch", "-D", "release")
	require.NoError(t, os.RemoveAll(w.Path))
	upstream.Git("clone", "--depth=1", url, w.Path)
	delete(refs, "refs/heads/release")
	w.pushes(refs)
}

func TestACloneThatIsOlderThanAllThatIsIndexedDropsNoRefs(t *testing.T) {
	w := newWithRefs(t)
	upstream := pushtest.Init(t, t.TempDir())
	names := "unset GIT_DIR; url=file://" + upstream.Path + " w=" + w.Path + `; rm -rf "$w"; `
	runScript(upstream, names+`c a; git clone $url "$w.old"; c b; git tag v1; git clone $url "$w"`)
	refs := commits{"refs/tags/v1": upstream.Git("rev-parse", "v1")}
	w.pushes(refs)
	runScript(upstream, names+`mv "$w.old" "$w"; mv .git away`)
	_, err := w.try()
	require.ErrorContains(t, err, "nothing shows whether")
	require.NoError(t, os.Rename(upstream.Join("away"), upstream.Join(".git")))
	w.pushes(refs)
}

func TestABranchThatItsRemoteHasLostGoesWithNoPruning(t *testing.T) {
	w := newWithRefs(t)
	upstream, url, refs := releasedProject(t)
	require.NoError(t, os.RemoveAll(w.Path))
	upstream.Git("clone", url, w.Path)
	w.Git("branch", "release", "origin/release")
	w.pushes(refs)
	upstream.Git("branch", "-D", "release")
	w.Git("branch", "-D", "release")
	delete(refs, "refs/heads/release")
	w.pushes(refs)
}

func TestACommitThatABareCloneOnlyHoldsProvesNoTag(t *testing.T) {
	w := newWithRefs(t)
	upstream, url, refs := releasedProject(t)
	for _, flags := range [][]string{nil, {"--no-tags", "--single-branch", "--reference", upstream.Path}} {
		require.NoError(t, os.RemoveAll(w.Path))
		upstream.Git(append([]string{"clone", "--bare", url, w.Path}, flags...)...)
		w.pushes(refs)
	}
}

func TestAnEmptyRemoteProvesALossAndABare200DoesNot(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(proxy.Close)
	for name, url := range map[string]string{"empty": pushtest.Init(t, t.TempDir(), "--bare").Path, "proxy": proxy.URL + "/o/r"} {
		t.Run(name, func(t *testing.T) {
			w := newWithRefs(t)
			w.Git("remote", "add", "origin", url)
			w.Git("tag", "v1")
			w.pushes(commits{"refs/tags/v1": w.first})
			w.Git("tag", "--delete", "v1")
			w.Prune()
			_, err := w.try()
			require.Equal(t, name == "proxy", err != nil, err)
			require.Equal(t, name == "proxy", len(w.server.Refs("o/r")) > 0)
		})
	}
}

func TestABareCloneOfOneBranchDeletesNoOther(t *testing.T) {
	w := newWithRefs(t)
	upstream, url, refs := releasedProject(t)
	for _, flag := range []string{"--no-single-branch", "--single-branch"} {
		require.NoError(t, os.RemoveAll(w.Path))
		upstream.Git("clone", "--bare", flag, url, w.Path)
		w.pushes(refs)
	}
}
