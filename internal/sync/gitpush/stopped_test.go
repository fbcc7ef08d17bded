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
	"github.com/spur-search/spur/test/knownbug"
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
	for _, release := range []string{"2", "3", "1", "2"} {
		pointAt(release)
		look()
		require.Equal(t, release != "1", s.Repo("app/current").Sync == followerSync, release)
	}

	require.NoError(t, os.RemoveAll(app.Join("1")))
	restarted := newFollower(t, s, link)
	restarted.askedAt = restarted.askedAt.Add(-compareEvery)
	restarted.look(t.Context())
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
	f := newFollower(t, s, t.TempDir())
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
	knownbug.Expect(t, "a shared folder keeps its old files once its link leads elsewhere")
	s, app := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "app"), pushtest.Files{"1/a": "1", "1/secret": "2", "2/a": "1"})
	link := app.Join("current")
	require.NoError(t, os.Symlink("1", link))
	f := newFollower(t, s, link)
	s.Share("app/current")
	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink("2", link))
	for later := range time.Duration(3) {
		f.now = func() time.Time { return time.Now().Add(later * time.Minute) }
		f.look(t.Context())
	}
	require.NotContains(t, s.Files("app/current"), "secret")
}

func TestARepositoryWhoseLinkLeadsElsewhereIsStaleAfterARestart(t *testing.T) {
	s, app := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "app"), pushtest.Files{"1/a": "1", "2/a": "2"})
	link := app.Join("current")
	for _, release := range []string{"1", "2"} {
		require.NoError(t, os.RemoveAll(link))
		require.NoError(t, os.Symlink(release, link))
		newFollower(t, s, link)
	}
	require.Equal(t, followerSync, s.Repo("app/current").Sync)
}

func TestARenamedRepositoryIsStaleWhileItsLinkLeadsElsewhere(t *testing.T) {
	s, app := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "app"), pushtest.Files{"1/a": "1", "2/a": "2"})
	link := app.Join("current")
	repoint(t, link, "1")
	look := startFollower(t, s, link)
	s.Patch("app/current", api.RepoPatch{Name: new("acme/app")})
	repoint(t, link, "2")
	restart := func() { look = startFollower(t, s, link) }
	for _, pass := range []func(){look, look, restart, restart} {
		pass()
		require.Equal(t, followerSync, s.Repo("acme/app").Sync)
		require.Nil(t, s.Files("app/current"))
	}

	pushAs(t, s, "acme/app", link)
	app.Write(pushtest.Files{"2/a": "3"})
	look()
	require.Empty(t, s.Repo("acme/app").Sync)
	require.Equal(t, pushtest.Files{"a": "3"}, s.Files("acme/app"))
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

func TestARepositoryIsStaleHoweverItsLinkCameToLeadElsewhere(t *testing.T) {
	knownbug.Expect(t, "spur up doesn't call a repository stale if it never saw its link lead to that folder")
	s, app := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "app"), pushtest.Files{"1/a": "1", "2/a": "2"})
	link := app.Join("current")
	repoint(t, link, "1")
	look := startFollower(t, s, link)
	repoint(t, link, "2")
	look()
	pushAs(t, s, "app/current", link)
	repoint(t, link, "1")
	look()
	require.Equal(t, followerSync, s.Repo("app/current").Sync)
}
