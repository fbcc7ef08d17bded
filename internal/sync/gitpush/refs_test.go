package gitpush_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

type commits = map[string]string

// withRefs is the clone o/r, whose first commit is on main, and a server to push all its refs to.
type withRefs struct {
	pushtest.Dir
	t       *testing.T
	server  *pushtest.Server
	options gitpush.Options
	first   string
}

func newWithRefs(t *testing.T, flags ...string) *withRefs {
	t.Parallel()
	w := &withRefs{Dir: pushtest.Init(t, filepath.Join(t.TempDir(), "o/r"), flags...), t: t, server: pushtest.NewServer(t)}
	w.options.Refs = gitpush.Selecting(t, "*", "*")
	w.first = w.Commit(files{"a": "1", "b": "2"})
	return w
}

// try pushes by the path alone.
func (w *withRefs) try() (gitpush.Result, error) {
	source, err := gitpush.Open(w.Path)
	require.NoError(w.t, err)
	return gitpush.Push(w.t.Context(), w.server.Client, source, w.options)
}

func (w *withRefs) pushes(want commits) gitpush.Result {
	w.t.Helper()
	result, err := w.try()
	require.NoError(w.t, err)
	require.Equal(w.t, want, w.server.Refs("o/r"))
	return result
}

// commitOn makes a branch with git switch and these arguments, commits there, and goes back to main.
func (w *withRefs) commitOn(content files, switchArgs ...string) string {
	w.Git(append([]string{"switch"}, switchArgs...)...)
	commit := w.Commit(content)
	w.Git("switch", "main")
	return commit
}

func TestABranchThroughItsLife(t *testing.T) {
	w := newWithRefs(t)
	fix := w.commitOn(files{"b": "fixed", ".gitattributes": "b linguist-generated"}, "-c", "fix")
	pushed := w.pushes(commits{"refs/heads/fix": fix}).PushedRefs
	require.Equal(t, 2, pushed[0].Uploaded, "the server has the rest")
	require.Contains(t, w.server.Attributes("o/r:refs/heads/fix"), "b")
	require.Empty(t, w.pushes(commits{"refs/heads/fix": fix}).PushedRefs)

	fix = w.commitOn(files{"c": "3"}, "fix")
	require.Equal(t, 1, w.pushes(commits{"refs/heads/fix": fix}).PushedRefs[0].Files)

	fix = w.commitOn(files{"a": "forced"}, "-C", "fix")
	w.pushes(commits{"refs/heads/fix": fix})
	w.server.Damage("o/r:refs/heads/fix")
	w.pushes(commits{"refs/heads/fix": fix})
	require.Equal(t, files{"a": "forced", "b": "2"}, w.server.Files("o/r:refs/heads/fix"))

	w.Git("branch", "-m", "fix", "fix/a")
	require.Equal(t, []string{"refs/heads/fix"}, w.pushes(commits{"refs/heads/fix/a": fix}).DeletedRefs)
	require.Equal(t, files{"a": "1", "b": "2"}, w.server.Files("o/r"))
}

func TestTagsStandForTheirCommits(t *testing.T) {
	tier.Integration(t)
	for _, format := range []string{"sha1", "sha256"} {
		t.Run(format, func(t *testing.T) {
			w := newWithRefs(t, "--object-format="+format)
			w.pushes(w.MakeAwkwardRefs())
		})
	}
}

func TestTheDefaultBranchIsNamedAndPushedOnce(t *testing.T) {
	w := newWithRefs(t)
	dev := w.commitOn(files{"a": "dev"}, "-c", "dev")
	w.pushes(commits{"refs/heads/dev": dev})
	require.Equal(t, "main", w.server.Repo("o/r").Branch)

	w.Git("switch", "dev")
	w.pushes(commits{"refs/heads/main": w.first})
	require.Equal(t, "dev", w.server.Repo("o/r").Branch)

	w.Git("branch", "-m", "trunk")
	w.pushes(commits{"refs/heads/main": w.first})
	require.Equal(t, "trunk", w.server.Repo("o/r").Branch)

	w.Git("switch", "--detach", "main")
	w.pushes(commits{"refs/heads/main": w.first, "refs/heads/trunk": dev})
	require.Equal(t, "HEAD", w.server.Repo("o/r").Branch)
}

func TestRefsThatAreNotSelectedStay(t *testing.T) {
	w := newWithRefs(t)
	w.Git("tag", "v1")
	want := commits{"refs/tags/v1": w.first}
	w.pushes(want)
	w.Git("tag", "-d", "v1")
	w.Commit(files{"a": "new"})
	w.options.Refs = gitpush.Selecting(t, "*", "rc*")
	require.Equal(t, []string{`--tag "rc*"`}, w.pushes(want).Unmatched)
	w.Commit(files{"a": "newer"})
	push(t, w.server, "o/r", w.Path)
	require.Equal(t, want, w.server.Refs("o/r"), "naming its own repository is no take-over")
}

func TestADamagedListOfRefsDeletesNone(t *testing.T) {
	for name, damage := range map[string]files{
		"an empty tag":      {".git/refs/tags/v1": ""},
		"an empty pack":     {".git/packed-refs": ""},
		"an object is lost": {".git/refs/tags/v1": strings.Repeat("1", 40)},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWithRefs(t)
			w.Git("tag", "v1")
			w.Git("pack-refs")
			want := commits{"refs/tags/v1": w.first}
			w.pushes(want)
			second := w.Commit(files{"a": "new"})
			w.Write(damage)
			_, err := w.try()
			require.ErrorContains(t, err, "stay as they are")
			require.Equal(t, want, w.server.Refs("o/r"))
			require.Equal(t, second, w.server.Repo("o/r").AcknowledgedCommit)
		})
	}
}

func TestARefThatCannotBeReadStopsNoOther(t *testing.T) {
	w := newWithRefs(t)
	w.commitOn(files{"lost": "content"}, "-c", "broken")
	w.Git("tag", "v1")
	object := w.Git("rev-parse", "broken:lost")
	require.NoError(t, os.Remove(w.Join(".git/objects/"+object[:2]+"/"+object[2:])))
	_, err := w.try()
	require.ErrorContains(t, err, "refs/heads/broken")
	require.Equal(t, commits{"refs/tags/v1": w.first}, w.server.Refs("o/r"))
}

func TestTheHighestVersionsGetTheRoom(t *testing.T) {
	w := newWithRefs(t)
	w.pushes(commits{})
	want := w.server.FillRefs("o/r", api.MaxRefs-3)
	w.options.Refs = gitpush.Selecting(t, "*", "v*")
	w.Git("branch", "dev")
	for _, tag := range []string{"v1.2", "v1.9", "v1.10"} {
		w.Git("tag", tag)
	}
	want["refs/heads/dev"], want["refs/tags/v1.10"], want["refs/tags/v1.9"] = w.first, w.first, w.first
	require.Regexp(t, `^Left out 1 ref of o/r \(.*\): refs/tags/v1.2$`, w.pushes(want).Notices("o/r")[0])

	w.Git("tag", "v2")
	delete(want, "refs/tags/v1.9")
	want["refs/tags/v2"] = w.first
	require.Len(t, w.pushes(want).LeftOut, 2)
}

func TestARefThatOutgrowsTheServerKeepsItsCommit(t *testing.T) {
	w := newWithRefs(t)
	w.server.MaxRefFiles = 4
	w.Git("branch", "dev")
	w.Git("tag", "v1")
	w.pushes(commits{"refs/heads/dev": w.first, "refs/tags/v1": w.first})
	w.commitOn(files{"c": "3"}, "dev")
	result, err := w.try()
	require.ErrorContains(t, err, "refs/heads/dev keeps an older commit")
	require.Equal(t, []gitpush.LeftOutRef{{Ref: "refs/heads/dev", Reason: "too many", IsStale: true}}, result.LeftOut)
	require.Equal(t, commits{"refs/heads/dev": w.first, "refs/tags/v1": w.first}, w.server.Refs("o/r"))
}

func TestAnotherProjectsRefReachesNoReader(t *testing.T) {
	for name, open := range map[string]func(*withRefs){
		"it has a reader":                 func(w *withRefs) { w.server.Share("o/r") },
		"the token isn't shown it":        func(w *withRefs) { w.server.Share("o/r"); w.server.PushOnly = true },
		"a grant comes during the upload": func(w *withRefs) { w.server.BeforeNextPush(func() { w.server.Share("o/r") }) },
		"the same push publishes it":      func(w *withRefs) { w.options.Public = new(true) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWithRefs(t)
			w.pushes(commits{})
			other := pushtest.Init(t, t.TempDir())
			other.Commit(files{"secret": "payroll"})
			w.Git("fetch", other.Path, "main:refs/tags/v9")
			w.Git("tag", "v1")
			open(w)
			left := w.pushes(commits{"refs/tags/v1": w.first}).LeftOut
			require.Len(t, left, 1)
			require.Contains(t, left[0].Reason, "--repo")
		})
	}
}

func TestAnImportProvesEachRef(t *testing.T) {
	w := newWithRefs(t)
	w.options.Public = new(true)
	w.commitOn(files{"secret": "payroll"}, "--orphan", "other")
	want := commits{"refs/heads/unmerged": w.commitOn(files{"a": "new"}, "-c", "unmerged")}
	for i := range 5 {
		w.Git("tag", fmt.Sprint("v", i))
		want[fmt.Sprint("refs/tags/v", i)] = w.first
	}
	w.pushes(want)
}

func TestAnOrphanBranchIsNamedOnceAndThenFollowed(t *testing.T) {
	w := newWithRefs(t)
	w.pushes(commits{})
	w.server.Share("o/r")
	w.commitOn(files{"index": "1"}, "--orphan", "pages")
	_, err := tryPush(t, w.server, "o/r", w.Path, w.options)
	require.NoError(t, err)
	w.pushes(commits{"refs/heads/pages": w.commitOn(files{"index": "2"}, "pages")})
}

func TestARepositoryOpensOnlyOnceItsRefsAreCurrent(t *testing.T) {
	w := newWithRefs(t)
	w.pushes(commits{"refs/heads/dev": w.commitOn(files{"key": "secret"}, "-c", "dev")})
	for _, public := range []bool{true, false} {
		w.options.Public = &public
		w.server.BeforePush = func() { assert.False(t, w.server.Repo("o/r").Public) }
		w.pushes(commits{"refs/heads/dev": w.commitOn(files{"key": fmt.Sprint(public)}, "dev")})
		require.Equal(t, public, w.server.Repo("o/r").Public)
	}
}

func TestARefFromBeforeACleanUpIsNotPublished(t *testing.T) {
	w := newWithRefs(t)
	w.pushes(commits{"refs/heads/dev": w.commitOn(files{"key": "secret"}, "-c", "dev")})
	cleaned := w.commitOn(files{"key": "removed"}, "-C", "dev")
	_, err := tryPush(t, w.server, "o/r", w.Path, gitpush.Options{Public: new(true)})
	require.ErrorContains(t, err, "refs/heads/dev")
	require.False(t, w.server.Repo("o/r").Public)

	w.options.Public = new(true)
	w.pushes(commits{"refs/heads/dev": cleaned})
	require.True(t, w.server.Repo("o/r").Public)
}

func TestRefsGoAsOtherCodeComes(t *testing.T) {
	replaceProject := func(w *withRefs) {
		require.NoError(w.t, os.RemoveAll(w.Path))
		pushtest.Init(w.t, w.Path).Commit(files{"other": "project"})
	}
	for name, replace := range map[string]func(*withRefs){
		"it is emptied": func(w *withRefs) {
			w.Git("switch", "--orphan", "unborn")
			w.Git("branch", "-D", "main")
			_, err := w.try()
			require.True(w.t, api.HasCode(err, api.CodeOtherSource), "it still has the tag: %v", err)
			w.Git("tag", "--delete", "v1")
			w.pushes(commits{})
		},
		"another project has its path": func(w *withRefs) {
			replaceProject(w)
			w.pushes(commits{})
		},
		"a fork at the same commit takes it over": func(w *withRefs) {
			fork := w.t.TempDir()
			w.Git("clone", w.Path, fork)
			_, err := tryPush(w.t, w.server, "o/r", fork, w.options)
			require.NoError(w.t, err)
		},
		"a token that isn't shown readers guesses": func(w *withRefs) {
			w.server.Share("o/r")
			w.server.PushOnly, w.server.BeforePush = true, nil
			replaceProject(w)
			_, err := w.try()
			require.True(w.t, api.HasCode(err, api.CodeHasReaders), err)
			require.Len(w.t, w.server.Refs("o/r"), 1, "a refused guess changes nothing")
			w.server.Patch("o/r", api.RepoPatch{Readers: &[]string{}})
			w.pushes(commits{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWithRefs(t)
			w.Git("tag", "v1")
			w.pushes(commits{"refs/tags/v1": w.first})
			w.options.Refs = gitpush.Selection{}
			w.server.BeforePush = func() { assert.Len(t, w.server.Refs("o/r"), 1) }
			w.server.Loses = func(*http.Request) bool {
				if w.server.Repo("o/r").AcknowledgedCommit != w.first {
					assert.Empty(t, w.server.Refs("o/r"))
				}
				return false
			}
			replace(w)
			require.Empty(t, w.server.Refs("o/r"))
		})
	}
}

func TestARefDoesNotLandAfterATakeOver(t *testing.T) {
	w := newWithRefs(t)
	w.pushes(commits{})
	w.Git("tag", "v1")
	w.server.BeforeNextPush(func() { w.server.Patch("o/r", api.RepoPatch{Origin: &api.Origin{Place: "elsewhere"}}) })
	_, err := w.try()
	require.True(t, api.HasCode(err, api.CodeOtherSource), err)
	require.Empty(t, w.server.Refs("o/r"))
}

func TestARefThatChangesDuringItsUploadEndsRight(t *testing.T) {
	w := newWithRefs(t)
	w.pushes(commits{})
	w.Git("branch", "gone")
	w.server.BeforeNextPush(func() { w.Git("branch", "-D", "gone") })
	w.pushes(commits{})

	newer := w.commitOn(files{"a": "newer"}, "--detach")
	w.Git("branch", "dev")
	w.server.BeforeNextPush(func() {
		w.Git("branch", "-f", "dev", newer)
		w.pushes(commits{"refs/heads/dev": newer})
	})
	require.Empty(t, w.pushes(commits{"refs/heads/dev": newer}).PushedRefs, "the older commit never lands")
}

func TestAForksRefsReachNoReader(t *testing.T) {
	w := newWithRefs(t)
	w.Git("remote", "add", "origin", pushtest.Init(t, t.TempDir(), "--bare").Path)
	w.Git("tag", "v1")
	w.Git("push", "origin", "main", "v1")
	want := commits{"refs/tags/v1": w.first}
	w.pushes(want)
	w.server.Share("o/r")

	fork := pushtest.Folder(t, t.TempDir(), nil)
	w.Git("clone", w.Path, fork.Path)
	fork.Commit(files{"secret": "embargoed fix"})
	w.Git("remote", "add", "--fetch", "private", fork.Path)
	w.Git("branch", "advisory", "private/main")
	require.Len(t, w.pushes(want).LeftOut, 1)

	t.Log("The fork itself is at the path, at the indexed commit.")
	w.Git("remote", "set-url", "origin", fork.Path)
	w.Git("tag", "-d", "v1")
	_, err := w.try()
	require.True(t, api.HasCode(err, api.CodeHasReaders), err)
	require.Equal(t, want, w.server.Refs("o/r"))
}

// That is how a project is published without its history.
func TestANamedPushOfAFreshHistoryPublishesNoOldRef(t *testing.T) {
	w := newWithRefs(t)
	w.Git("tag", "v1")
	w.pushes(commits{"refs/tags/v1": w.first})
	require.NoError(t, os.RemoveAll(w.Path))
	pushtest.Init(t, w.Path).Commit(files{"clean": "1"})

	source, err := gitpush.Open(w.Path)
	require.NoError(t, err)
	source.TakeOver = true
	_, err = gitpush.Push(t.Context(), w.server.Client, source, gitpush.Options{Public: new(true)})
	require.NoError(t, err)
	require.Empty(t, w.server.Refs("o/r"))
}
