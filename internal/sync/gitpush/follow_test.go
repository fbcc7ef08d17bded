package gitpush

import (
	"io"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
)

// idleFollower hasn't made its first pass yet. However busy the machine is, it takes no source for a slow one.
func idleFollower(t *testing.T, s *pushtest.Server, paths ...string) *follower {
	f := newFollower(FollowConfig{Client: s.Client, Paths: paths, Progress: io.Discard, Log: slog.New(slog.NewTextHandler(t.Output(), nil))})
	f.lookWithin, f.nested.patience = time.Hour, time.Hour
	t.Cleanup(f.awaitJobs)
	return f
}

// runFollower makes the first pass of Follow.
func runFollower(t *testing.T, s *pushtest.Server, paths ...string) *follower {
	f := idleFollower(t, s, paths...)
	require.NoError(t, f.start(t.Context()))
	f.awaitJobs()
	return f
}

// lookAndWait makes one look, and waits for all that it starts.
func (f *follower) lookAndWait(t *testing.T) (pause time.Duration) {
	pause = f.look(t.Context())
	f.awaitJobs()
	f.reportStopped(t.Context())
	return pause
}

// startFollower makes the first pass of Follow. look makes one more, which asks the server too, and tries again what failed.
func startFollower(t *testing.T, s *pushtest.Server, paths ...string) (look func()) {
	f := runFollower(t, s, paths...)
	return func() {
		f.askedAt = time.Time{}
		for _, state := range f.known {
			state.retry, state.askOriginAt = time.Time{}, time.Time{}
		}
		f.lookAndWait(t)
	}
}

func TestAFileWithItsOldSizeAndTimeIsReadAgain(t *testing.T) {
	dir := pushtest.Folder(t, t.TempDir(), nil)
	f := &folder{root: dir.Path}
	unpack := func(version string) string {
		dir.Write(pushtest.Files{"package.json": version})
		require.NoError(t, os.Chtimes(dir.Join("package.json"), time.Time{}, time.Unix(499162500, 0)))
		commit, err := f.head(t.Context())
		require.NoError(t, err)
		return commit
	}
	first := unpack("1.2.3")
	require.False(t, f.entries[0].settled, "it has just been written")
	f.entries[0].settled = true
	f.entries[0].changed = f.entries[0].changed.Add(-time.Minute) // As if a minute had gone by.
	require.NotEqual(t, first, unpack("1.2.4"))
}

func TestAPlainFolderIsStillFollowedOnceItHoldsARepository(t *testing.T) {
	s := pushtest.NewServer(t)
	want := pushtest.Files{"main.c": "old", "lib/a.c": "1"}
	app := pushtest.Folder(t, filepath.Join(t.TempDir(), "home/app"), want)
	look := startFollower(t, s, app.Path)
	pushtest.Init(t, app.Join("deps/zlib")).Commit(pushtest.Files{"z.c": "its own"})
	pushtest.Init(t, app.Join(".cache/x")).Commit(pushtest.Files{"x.c": "left out"})
	want["main.c"] = "newer"
	app.Write(want)
	look()
	require.Equal(t, want, s.Files("home/app"))
	require.Equal(t, pushtest.Files{"z.c": "its own"}, s.Files("deps/zlib"))

	want["main.c"] = "after a restart"
	app.Write(want)
	startFollower(t, s, app.Path)
	require.Equal(t, want, s.Files("home/app"))
	require.Nil(t, s.Files("app/lib"))
}

func TestACloneThatArrivesAfterTheSearchIsNoPartOfTheFolder(t *testing.T) {
	s, site := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me/site"), pushtest.Files{"a": "1"})
	found, err := Discover(t.Context(), []string{site.Path})
	require.NoError(t, err)
	pushtest.Init(t, site.Join("theme")).Commit(pushtest.Files{"secret": "2"})
	_, err = Push(t.Context(), s.Client, found.Sources[0], Options{})
	require.NoError(t, err)
	require.Equal(t, pushtest.Files{"a": "1"}, s.Files("me/site"))
}

func TestACloneThatTakesAFoldersPathDuringAPassGetsNoReaders(t *testing.T) {
	s, site := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me/site"), pushtest.Files{"a": "1"})
	look := startFollower(t, s, site.Path)
	site.Write(pushtest.Files{"a": "2"})
	s.BeforeNextPush(func() {
		s.Share("me/site")
		require.NoError(t, os.RemoveAll(site.Path))
		pushtest.Init(t, site.Path).Commit(pushtest.Files{"secret": "3"})
	})
	s.LoseNext("POST /api/v1/push", func() {}) // So it is read once more in that pass.
	look()
	look()
	require.NotContains(t, s.Files("me/site"), "secret")
}

func TestAnothersPushIsPutRight(t *testing.T) {
	s, repo := pushtest.NewServer(t), pushtest.Init(t, filepath.Join(t.TempDir(), "o/r"))
	repo.Commit(pushtest.Files{"a": "main"})
	look := startFollower(t, s, repo.Path)
	repo.Git("switch", "--create", "topic")
	repo.Commit(pushtest.Files{"a": "topic"})
	source, err := Open(repo.Path)
	require.NoError(t, err)
	_, err = Push(t.Context(), s.Client, source, Options{})
	require.NoError(t, err)
	repo.Git("switch", "main")
	look()
	require.Equal(t, pushtest.Files{"a": "main"}, s.Files("o/r"))

	s.Damage("o/r")
	look()
	require.Equal(t, pushtest.Files{"a": "main"}, s.Files("o/r"))
}

func TestAPathThatCannotBeListedHidesNoOther(t *testing.T) {
	s, home := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "home"), pushtest.Files{"bad/a": "1", "good/a": "1"})
	look := startFollower(t, s, home.Join("bad"), home.Join("good"))
	require.NoError(t, os.RemoveAll(home.Join("bad")))
	home.Write(pushtest.Files{"bad": "a file now", "good/a": "2"})
	look()
	require.Equal(t, pushtest.Files{"a": "2"}, s.Files("home/good"))
}

// pushAs is `spur push --repo`.
func pushAs(t *testing.T, s *pushtest.Server, name, path string) {
	source, err := Open(path)
	require.NoError(t, err)
	source.NameAs(name)
	_, err = Push(t.Context(), s.Client, source, Options{})
	require.NoError(t, err)
}

func TestAFollowerTakesNothingOfACloneThatIsBeingDeleted(t *testing.T) {
	for _, clone := range []string{".", ".deps/x", "theme"} {
		for _, serverHears := range []bool{true, false} {
			s, site := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me/site"), pushtest.Files{"a": "1"})
			f := runFollower(t, s, site.Path)
			s.Share("me/site")
			require.NoError(t, os.RemoveAll(site.Join(clone)))
			pushtest.Init(t, site.Join(clone)).Write(pushtest.Files{"secret": "2"})
			if changed := f.changed(t.Context()); serverHears {
				f.push(t.Context(), changed)
				f.awaitJobs()
			}
			require.NoError(t, os.RemoveAll(site.Join(clone+"/.git")))
			f.lookAndWait(t)
			require.Equal(t, pushtest.Files{"a": "1"}, s.Files("me/site"), "%s, the server hears: %v", clone, serverHears)
		}
	}
}

func TestAFollowerRestsWhileNothingChanges(t *testing.T) {
	s, me := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me"), pushtest.Files{"site/a": "1"})
	pushtest.Init(t, me.Join("src/tool"))
	f := runFollower(t, s, me.Join("site"), me.Join("src"))
	require.Empty(t, f.changed(t.Context()))
	require.Nil(t, s.Files("me/src"))

	me.Write(pushtest.Files{"src/todo": "2"})
	f.lookAndWait(t)
	require.Equal(t, pushtest.Files{"todo": "2"}, s.Files("me/src"))
}

func TestAFormerWorkTreeIsFollowedOnceItIsNamed(t *testing.T) {
	s, repo := pushtest.NewServer(t), pushtest.Init(t, filepath.Join(t.TempDir(), "o/r"))
	repo.Commit(pushtest.Files{"a": "1"})
	look := startFollower(t, s, repo.Path)
	require.NoError(t, os.RemoveAll(repo.Join(".git")))
	look()
	pushAs(t, s, "o/r", repo.Path)
	repo.Write(pushtest.Files{"a": "2"})
	look()
	require.Equal(t, pushtest.Files{"a": "2"}, s.Files("o/r"))
}

func TestASlowServerLengthensNoPause(t *testing.T) {
	s, site := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me/site"), pushtest.Files{"a": "1"})
	var requests atomic.Int64
	s.Loses = func(*http.Request) bool {
		requests.Add(1)
		return false
	}
	f := runFollower(t, s, site.Path)
	f.now = func() time.Time { return time.Unix(60*requests.Load(), 0) } // Each takes a minute, and nothing else takes any time.
	f.askedAt = time.Time{}
	site.Write(pushtest.Files{"a": "2"})
	require.Equal(t, followEvery, f.lookAndWait(t))
	require.NotZero(t, f.askedAt)
	require.Equal(t, pushtest.Files{"a": "2"}, s.Files("me/site"))
}

func TestAFolderThatIsBeingDeletedPublishesNoIgnoredFile(t *testing.T) {
	for _, goesFirst := range []string{"site/.gitignore", "site/docs/.gitignore", ".gitignore", ".git"} {
		for _, byLink := range []bool{false, true} {
			s, work := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me"), pushtest.Files{
				".git/HEAD": "", ".gitignore": "*.key", "site/.gitignore": ".env", "site/docs/.gitignore": "drafts/",
				"site/a": "1", "site/a.key": "secret", "site/.env": "secret", "site/docs/drafts/d": "secret",
			})
			path := work.Join("site")
			if byLink {
				path = filepath.Join(pushtest.Folder(t, filepath.Join(t.TempDir(), "me"), nil).Path, "site")
				require.NoError(t, os.Symlink(work.Join("site"), path))
			}
			look := startFollower(t, s, path)
			s.Share("me/site")
			require.NoError(t, os.RemoveAll(work.Join(goesFirst)))
			look()
			require.NotContains(t, slices.Collect(maps.Values(s.Files("me/site"))), "secret", "%s, by a link: %v", goesFirst, byLink)
		}
	}
}

func TestAFollowerTakesFilesOnceTheirGitignoreIsRemoved(t *testing.T) {
	s, site := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me/site"), pushtest.Files{".gitignore": "b", "a": "1", "b": "2"})
	look := startFollower(t, s, site.Path)
	require.NoError(t, os.Remove(site.Join(".gitignore")))
	look()
	require.Equal(t, pushtest.Files{"a": "1", "b": "2"}, s.Files("me/site"))
}

func TestAFollowerSaysOnceThatARepositoryIsNowLeftOut(t *testing.T) {
	s, src := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
	outer := pushtest.Init(t, src.Join("outer"))
	pushtest.Init(t, outer.Join("inner")).Commit(pushtest.Files{"b": "1"})
	f := runFollower(t, s, src.Path)
	var log strings.Builder
	f.Log = slog.New(slog.NewTextHandler(&log, nil))
	outer.Commit(pushtest.Files{".gitignore": "inner"})
	for range 2 {
		f.askedAt = time.Time{}
		f.lookAndWait(t)
	}
	require.Equal(t, 1, strings.Count(log.String(), "repo=outer/inner"))
}

func TestAFollowerClearsAnEarlierOnesReport(t *testing.T) {
	s, site := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me/site"), pushtest.Files{"a": "1"})
	look := startFollower(t, s, site.Path)
	s.Share("me/site")
	site.Write(pushtest.Files{"a": "2"})
	look()
	require.Contains(t, s.Repo("me/site").SyncError, "--repo")

	pushAs(t, s, "me/site", site.Path)
	startFollower(t, s, site.Path)
	require.Empty(t, s.Repo("me/site").Sync)
}

func TestASourceIsStaleWhileItCannotBeRead(t *testing.T) {
	for _, lost := range []string{"src", "src/tool/.git", "src/tool/.git/objects"} {
		s, home := pushtest.NewServer(t), pushtest.Folder(t, t.TempDir(), nil)
		pushtest.Init(t, home.Join("src/tool")).Commit(pushtest.Files{"a": "1"})
		look := startFollower(t, s, home.Join("src/tool"))
		require.NoError(t, os.Rename(home.Join(lost), home.Join("aside")))
		for range 2 {
			look()
			require.Contains(t, s.Repo("src/tool").SyncError, "can't be read", lost)
			require.Equal(t, pushtest.Files{"a": "1"}, s.Files("src/tool"), lost)
		}
		require.NoError(t, os.Rename(home.Join("aside"), home.Join(lost)))
		look()
		require.Empty(t, s.Repo("src/tool").Sync, lost)
	}
}

func TestACloneIsStaleWhileItIsLeftOut(t *testing.T) {
	for name, change := range map[string]struct{ do, undo func(top pushtest.Dir) }{
		"ignored": {
			do:   func(top pushtest.Dir) { top.Write(pushtest.Files{".gitignore": "tool/\n"}) },
			undo: func(top pushtest.Dir) { require.NoError(t, os.Remove(top.Join(".gitignore"))) },
		},
		"without its .git": {
			do:   func(top pushtest.Dir) { require.NoError(t, os.Rename(top.Join("tool/.git"), top.Join("../aside"))) },
			undo: func(top pushtest.Dir) { require.NoError(t, os.Rename(top.Join("../aside"), top.Join("tool/.git"))) },
		},
	} {
		s, top := pushtest.NewServer(t), pushtest.Init(t, filepath.Join(t.TempDir(), "me/src"))
		top.Commit(pushtest.Files{"a": "1"})
		pushtest.Init(t, top.Join("tool")).Commit(pushtest.Files{"b": "2"})
		look := startFollower(t, s, top.Path)
		change.do(top)
		for range 2 {
			look()
			require.Contains(t, s.Repo("src/tool").SyncError, "doesn't follow it", name)
		}
		change.undo(top)
		look()
		require.Empty(t, s.Repo("src/tool").Sync, name)
	}
}

func TestASourceThatWasDeletedOrHasMovedIsNotStale(t *testing.T) {
	s, me := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me"), pushtest.Files{"site/a": "1"})
	pushtest.Init(t, me.Join("src/tool")).Commit(pushtest.Files{"b": "2"})
	look := startFollower(t, s, me.Join("site"), me.Join("src"))
	require.NoError(t, os.RemoveAll(me.Join("src/tool")))
	require.NoError(t, os.Rename(me.Join("site"), me.Join("moved")))
	look()
	require.Empty(t, s.Repo("src/tool").Sync)
	require.NotEmpty(t, s.Repo("me/site").Sync)

	pushAs(t, s, "me/site", me.Join("moved"))
	look()
	require.Empty(t, s.Repo("me/site").Sync)
}

func TestRefsAreFollowed(t *testing.T) {
	t.Parallel()
	s, repo := pushtest.NewServer(t), pushtest.Init(t, filepath.Join(t.TempDir(), "o/r"))
	commit := repo.Commit(pushtest.Files{"a": "1"})
	repo.Git("tag", "v1")
	now := time.Now()
	f := idleFollower(t, s, repo.Path)
	f.now, f.Refs = func() time.Time { return now }, Selecting(t, "", "v*")
	require.NoError(t, f.start(t.Context()))
	f.awaitJobs()
	require.Equal(t, map[string]string{"refs/tags/v1": commit}, s.Refs("o/r"))
	require.Empty(t, f.changed(t.Context()))

	repo.Git("tag", "-d", "v1")
	repo.Git("tag", "v2")
	f.lookAndWait(t)
	require.Equal(t, map[string]string{"refs/tags/v2": commit}, s.Refs("o/r"))

	s.Damage("o/r:refs/tags/v2")
	now = now.Add(compareEvery)
	f.lookAndWait(t)
	require.Equal(t, pushtest.Files{"a": "1"}, s.Files("o/r:refs/tags/v2"))
	require.Empty(t, f.changed(t.Context()))
}

func TestAFollowerNoticesAnotherBranchAtTheSameCommit(t *testing.T) {
	s, repo := pushtest.NewServer(t), pushtest.Init(t, filepath.Join(t.TempDir(), "o/r"))
	repo.Commit(pushtest.Files{"a": "1"})
	look := startFollower(t, s, repo.Path)
	repo.Git("branch", "--move", "trunk")
	look()
	require.Equal(t, "trunk", s.Repo("o/r").Branch)
}

func TestACloneThatWasIgnoredBetweenTwoRunsIsStaleWhileItIsBehind(t *testing.T) {
	s, top := pushtest.NewServer(t), pushtest.Init(t, filepath.Join(t.TempDir(), "me/src"))
	top.Commit(pushtest.Files{"a": "1"})
	tool := pushtest.Init(t, top.Join("tool"))
	tool.Commit(pushtest.Files{"b": "2"})
	startFollower(t, s, top.Path)
	top.Write(pushtest.Files{".gitignore": "tool/\n"})
	look := startFollower(t, s, top.Path)
	tool.Commit(pushtest.Files{"b": "3"})
	look()
	require.Equal(t, whyLeftOut, s.Repo("src/tool").SyncError)
	pushAs(t, s, "src/tool", tool.Path)
	look()
	require.Empty(t, s.Repo("src/tool").Sync)
}

func TestAnImportOfTagsLetsOtherSourcesBeFollowed(t *testing.T) {
	s, top := pushtest.NewServer(t), filepath.Join(t.TempDir(), "src")
	tagged, other := pushtest.Init(t, filepath.Join(top, "tagged")), pushtest.Init(t, filepath.Join(top, "other"))
	tagged.Commit(pushtest.Files{"a": "1"})
	other.Commit(pushtest.Files{"b": "1"})
	f := runFollower(t, s, top)
	f.Refs = Selecting(t, "*", "*")
	// Each push takes as long as a look may give to refs.
	var pushes atomic.Int64
	s.BeforePush = func() { pushes.Add(1) }
	began := time.Now()
	f.now = func() time.Time { return began.Add(time.Duration(pushes.Load()) * refsPerPush) }
	for _, tag := range []string{"v1", "v2", "v3"} {
		tagged.Git("tag", tag)
	}
	f.lookAndWait(t)
	other.Commit(pushtest.Files{"b": "2"})
	f.lookAndWait(t)
	require.Equal(t, pushtest.Files{"b": "2"}, s.Files("src/other"))
	require.Len(t, s.Refs("src/tagged"), 2)
	f.lookAndWait(t)
	require.Len(t, s.Refs("src/tagged"), 3)
}
