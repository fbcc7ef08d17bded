package gitpush

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

func TestARepositoryIsStaleWhileItsLinkLeadsElsewhere(t *testing.T) {
	s, app := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "app"), pushtest.Files{"1/a": "1", "2/a": "2", "3/a": "3"})
	link := app.Join("current")
	pointAt := func(release string) {
		require.NoError(t, os.RemoveAll(link))
		require.NoError(t, os.Symlink(release, link))
	}
	pointAt("1")
	look := startFollower(t, s, link)
	s.Share("app/current")
	for _, release := range []string{"2", "3", "1", "2"} {
		pointAt(release)
		look()
		require.Equal(t, release != "1", s.Repo("app/current").Sync == followerSync, release)
	}

	require.NoError(t, os.RemoveAll(app.Join("1")))
	restarted := runFollower(t, s, link)
	restarted.askedAt = restarted.askedAt.Add(-compareEvery)
	restarted.lookAndWait(t)
	require.Equal(t, followerSync, s.Repo("app/current").Sync)
}

func TestARenamedRepositoryIsStaleWhileItsPathIsAway(t *testing.T) {
	s, home := pushtest.NewServer(t), pushtest.Folder(t, t.TempDir(), pushtest.Files{"disk/api/a": "1"})
	look := startFollower(t, s, home.Join("disk/api"))
	s.Patch("disk/api", api.RepoPatch{Name: new("acme/api")})
	require.NoError(t, os.Rename(home.Join("disk"), home.Join("away")))
	look()
	require.Equal(t, followerSync, s.Repo("acme/api").Sync)
	require.NoError(t, os.Rename(home.Join("away"), home.Join("disk")))
	look()
	require.Empty(t, s.Repo("acme/api").Sync)
}

func TestMoreRepositoriesAreStaleThanOneReportHolds(t *testing.T) {
	tier.Integration(t)
	s := pushtest.NewServer(t)
	f := runFollower(t, s, t.TempDir())
	var names []string
	for i := range api.MaxSyncList + 1 {
		name := fmt.Sprint("o/", i)
		require.NoError(t, s.Client.PutRepo(t.Context(), name, api.RepoSettings{}))
		names, f.known[name] = append(names, name), &followed{source: &Source{Identity: Identity{Name: name}}}
		f.markStopped(f.known[name], whyFailed)
	}
	for _, sync := range []string{followerSync, ""} {
		f.reportStopped(t.Context())
		for _, name := range names {
			require.Equal(t, sync, s.Repo(name).Sync, name)
		}
		last := s.Report("the paths of spur up")
		require.LessOrEqual(t, max(len(last.Failing), len(last.Add)+len(last.Remove)), api.MaxSyncList)
		clear(f.known)
	}
}

func TestAFileThatALinksNewFolderLacksIsWithdrawn(t *testing.T) {
	s, app := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "app"), pushtest.Files{"1/a": "1", "1/secret": "2", "2/a": "1"})
	link := app.Join("current")
	require.NoError(t, os.Symlink("1", link))
	f := runFollower(t, s, link)
	s.Share("app/current")
	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink("2", link))
	for later := range time.Duration(3) {
		f.now = func() time.Time { return time.Now().Add(later * time.Minute) }
		f.lookAndWait(t)
	}
	require.NotContains(t, s.Files("app/current"), "secret")
}

func TestARepositoryWhoseLinkLeadsElsewhereIsStaleAfterARestart(t *testing.T) {
	s, app := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "app"), pushtest.Files{"1/a": "1", "2/a": "2"})
	link := app.Join("current")
	for _, release := range []string{"1", "2"} {
		require.NoError(t, os.RemoveAll(link))
		require.NoError(t, os.Symlink(release, link))
		runFollower(t, s, link)
		s.Share("app/current")
	}
	require.Equal(t, followerSync, s.Repo("app/current").Sync)
}

func TestARenamedRepositoryIsStaleWhileItsLinkLeadsElsewhere(t *testing.T) {
	s, app := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "app"), pushtest.Files{"1/a": "1", "2/a": "2"})
	link := app.Join("current")
	repoint(t, link, "1")
	look := startFollower(t, s, link)
	s.Share("app/current")
	s.Patch("app/current", api.RepoPatch{Name: new("acme/app")})
	repoint(t, link, "2")
	restart := func() { look = startFollower(t, s, link) }
	for _, pass := range []func(){look, look, restart, restart} {
		pass()
		require.Equal(t, followerSync, s.Repo("acme/app").Sync)
		require.Nil(t, s.Files("app/current"))
	}

	pushAs(t, s, "acme/app", link)
	look()
	require.Empty(t, s.Repo("acme/app").Sync)
	require.Equal(t, pushtest.Files{"a": "2"}, s.Files("acme/app"))
}

func repoint(t *testing.T, link, to string) {
	require.NoError(t, os.RemoveAll(link))
	require.NoError(t, os.Symlink(to, link))
}

func TestALinkThatLeavesARepositoryOfAnotherNameGetsItsOwn(t *testing.T) {
	s, app := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "app"), pushtest.Files{"1/a": "1", "2/b": "2"})
	link := app.Join("current")
	pushAs(t, s, "team/handbook", app.Join("1"))
	repoint(t, link, "1")
	look := startFollower(t, s, link)
	repoint(t, link, "2")
	look()
	require.Equal(t, pushtest.Files{"a": "1"}, s.Files("team/handbook"))
	require.Equal(t, pushtest.Files{"b": "2"}, s.Files("app/current"))
}

// Each way leaves the link at release 1, with a repository of some name that came from there.
var waysToALink = map[string]func(t *testing.T, s *pushtest.Server, app pushtest.Dir) (name string){
	"it was followed": func(t *testing.T, s *pushtest.Server, app pushtest.Dir) string {
		repoint(t, app.Join("current"), "1")
		runFollower(t, s, app.Join("current"))
		return "app/current"
	},
	"it was named with --repo": func(t *testing.T, s *pushtest.Server, app pushtest.Dir) string {
		repoint(t, app.Join("current"), "1")
		pushAs(t, s, "acme/site", app.Join("current"))
		return "acme/site"
	},
	"it has moved, and was named again": func(t *testing.T, s *pushtest.Server, app pushtest.Dir) string {
		repoint(t, app.Join("current"), "2")
		runFollower(t, s, app.Join("current"))
		repoint(t, app.Join("current"), "1")
		pushAs(t, s, "app/current", app.Join("current"))
		return "app/current"
	},
	"it was a folder": func(t *testing.T, s *pushtest.Server, app pushtest.Dir) string {
		app.Write(pushtest.Files{"current/a": "1", "current/secret": "1"})
		runFollower(t, s, app.Join("current"))
		return "app/current"
	},
}

func TestAMovedLinkIsAChangedFolder(t *testing.T) {
	for way, begin := range waysToALink {
		for _, isShared := range []bool{false, true} {
			t.Run(fmt.Sprint(way, ", shared: ", isShared), func(t *testing.T) {
				releases := pushtest.Files{"1/a": "1", "1/secret": "1", "2/a": "1", "2/new": "2"}
				s, app := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "app"), releases)
				name, want := begin(t, s, app), pushtest.Files{"a": "1", "new": "2"}
				if isShared {
					s.Share(name)
					delete(want, "new")
				}
				repoint(t, app.Join("current"), "2")
				f := runFollower(t, s, app.Join("current"))
				f.now = func() time.Time { return time.Now().Add(withdrawAfter) }
				f.lookAndWait(t)
				require.Equal(t, want, s.Files(name))
				require.Equal(t, isShared, s.Repo(name).SyncError == whyRefused)
			})
		}
	}
}

func TestALinkToAnotherCloneGivesItNoReaders(t *testing.T) {
	s, app := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "app"), nil)
	pushtest.Init(t, app.Join("1")).Commit(pushtest.Files{"a": "1"})
	app.Git("clone", "1", "2")
	pushtest.Folder(t, app.Join("2"), nil).Commit(pushtest.Files{"a": "secret"})
	repoint(t, app.Join("current"), "1")
	pushAs(t, s, "acme/site", app.Join("current"))
	s.Share("acme/site")
	repoint(t, app.Join("current"), "2")
	runFollower(t, s, app.Join("current"))
	require.Equal(t, pushtest.Files{"a": "1"}, s.Files("acme/site"))
	require.NotEmpty(t, s.Repo("acme/site").SyncError)
}
