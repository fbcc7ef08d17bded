//go:build integration

package cli_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

func TestPushPublicNeverShowsTheCommitThatItReplaces(t *testing.T) {
	t.Parallel()
	s := newUser(t).site(t)
	repo := s.repo("o/r", "oldsecret")
	s.must("push", "--wait", repo.Path)
	// Enough that indexing takes longer than a search takes to start.
	cleaned := files{"f": "cleaned\n"}
	for i := range 20 {
		cleaned[fmt.Sprint("large", i)] = fmt.Sprint(rand.New(rand.NewPCG(1, uint64(i))).Perm(150_000))
	}
	repo.Commit(cleaned)
	s.must("push", "--public", repo.Path)
	out := s.run("search", "--server", s.URL, "oldsecret")
	require.Equal(t, 1, out.ExitCode, out.Stdout)
	s.awaitHolders(stranger, "cleaned", "o/r")
}

func TestClosingAFolderReachesWhatItLeavesOut(t *testing.T) {
	t.Parallel()
	u, src := newUser(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
	outer, inner := pushtest.Init(t, src.Join("outer")), pushtest.Init(t, src.Join("outer/inner"))
	inner.Commit(files{"b": "needle\n"})
	require.Contains(t, u.run("push", "--public", src.Path).Stderr, "since it lies inside another repository")
	u.must("push", "--public", "--wait", inner.Path)
	outer.Commit(files{".gitignore": "inner"})

	require.Contains(t, u.run("push", src.Path).Stderr, "aren't updated")
	require.Zero(t, harness.Run(t, "", "search", "needle", "--server", u.URL).ExitCode)
	require.Contains(t, u.run("push", "--public=false", src.Path).Stderr, "outer/inner is now private")
	require.Equal(t, 1, harness.Run(t, "", "search", "needle", "--server", u.URL).ExitCode)
}

func TestClosingAFolderReachesAllItsNames(t *testing.T) {
	t.Parallel()
	u, dir := newUser(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me/site"), files{"a": "needle\n", ".github/ci.yml": ""})
	require.Contains(t, u.run("push", "--public", dir.Path).Stderr, "me/site leaves out hidden folders")
	require.Zero(t, u.run("push", "--public", "--wait", "--repo", "me/other", dir.Path).ExitCode)
	require.Zero(t, harness.Run(t, "", "search", "needle", "--server", u.URL).ExitCode)
	require.Contains(t, u.run("push", "--public=false", dir.Path).Stderr, "me/other is now private")
	require.Equal(t, 1, harness.Run(t, "", "search", "needle", "--server", u.URL).ExitCode)
}

func TestUpSaysThatItNoLongerFollowsASharedFolder(t *testing.T) {
	t.Parallel()
	dir := pushtest.Folder(t, filepath.Join(t.TempDir(), "me/site"), files{"a": "first\n"})
	s := newUser(t, dir.Path).site(t)
	anyone, err := client.New(client.Config{Server: s.URL})
	require.NoError(t, err)
	awaitStale := func(want int) {
		harness.Eventually(t, fmt.Sprint(want, " stale"), func(ctx context.Context) error {
			answer, err := anyone.Search(ctx, api.SearchRequest{Query: "first"})
			if err == nil && answer.Stale.Repos != want {
				return fmt.Errorf("it says %+v", answer.Stale)
			}
			return err
		})
	}
	s.awaitHolders(s.AdminToken, "first", "me/site")
	s.must("repo", "set", "me/site", "--public")
	dir.Write(files{"b": "second\n"})
	awaitStale(1)
	s.finds(stranger, "second")

	s.must("push", "--repo=me/site", dir.Path)
	awaitStale(0)
	s.finds(stranger, "second", "me/site")

	dir.Write(files{"b": "third\n"})
	awaitStale(1)
	s.must("repo", "set", "me/site", "--public=false")
	s.awaitHolders(s.AdminToken, "third", "me/site")
}

func TestUpTakesADeletedFileOutOfASharedFolder(t *testing.T) {
	t.Parallel()
	dir := pushtest.Folder(t, filepath.Join(t.TempDir(), "me/site"), files{"a": "first\n", "oops": "secret\n"})
	s := newUser(t, dir.Path).site(t)
	s.awaitHolders(s.AdminToken, "secret", "me/site")
	admin, err := client.New(client.Config{Server: s.URL, Token: s.AdminToken})
	require.NoError(t, err)
	repo, err := admin.Repo(t.Context(), "me/site")
	require.NoError(t, err)
	if repo.Origin.Remote == "" {
		t.Skip("this file system doesn't say when a folder was made")
	}
	s.must("repo", "set", "me/site", "--public")

	dir.Write(files{"b": "second\n"})
	require.NoError(t, os.Remove(dir.Join("oops")))
	s.awaitHolders(s.AdminToken, "secret")
	s.finds(stranger, "first", "me/site")
	s.finds(stranger, "second")
}
