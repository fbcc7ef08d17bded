//go:build integration

package cli_test

import (
	"crypto/sha256"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

// site is one test's share of a cluster: a folder of repositories, which a git host serves too.
type site struct {
	user
	admin *client.Client
	root  pushtest.Dir
	// host is the URL of root, and home is for lists and secrets.
	host string
	home pushtest.Dir
}

func (u user) site(t *testing.T) site {
	u.t = t
	s := site{user: u, root: pushtest.Folder(t, t.TempDir(), nil), home: pushtest.Folder(t, t.TempDir(), nil)}
	host := httptest.NewServer(pushtest.Backend(t, s.root.Path))
	t.Cleanup(host.Close)
	s.host = host.URL
	var err error
	s.admin, err = client.New(client.Config{Server: u.URL, Token: u.AdminToken})
	require.NoError(t, err)
	return s
}

// repo makes a repository whose one file holds a word.
func (s site) repo(path, word string) pushtest.Dir {
	repo := pushtest.Init(s.t, s.root.Join(path))
	repo.Commit(files{"f": word + "\n"})
	return repo
}

// list writes the URLs of these paths, and returns the file.
func (s site) list(paths ...string) string {
	s.home.Write(files{"urls": s.host + "/" + strings.Join(paths, "\n"+s.host+"/") + "\n"})
	return s.home.Join("urls")
}

// holders returns the repositories in which the holder of a token finds a word.
func (s site) holders(token, query string) []string {
	s.t.Helper()
	harness.AwaitSettled(s.t, s.Admin)
	c, err := client.New(client.Config{Server: s.URL, Token: token})
	require.NoError(s.t, err)
	answer, err := c.Search(s.t.Context(), api.SearchRequest{Query: query})
	require.NoError(s.t, err)
	var names []string
	for _, result := range answer.Results {
		for _, location := range result.Locations {
			names = append(names, location.Repo)
		}
	}
	slices.Sort(names)
	return names
}

func (s site) finds(token, query string, want ...string) {
	s.t.Helper()
	require.Equal(s.t, want, s.holders(token, query), query)
}

func (s site) refused(args ...string) {
	s.t.Helper()
	out := s.run(args...)
	require.Equal(s.t, 2, out.ExitCode, "spur %v: %s", args, out.Stdout)
	require.Contains(s.t, out.Stderr, "--repo")
}

// away moves a repository out of the folder, until back is called.
func (s site) away(path string) (back func()) {
	aside := filepath.Join(s.t.TempDir(), "aside")
	require.NoError(s.t, os.Rename(s.root.Join(path), aside))
	return func() { require.NoError(s.t, os.Rename(aside, s.root.Join(path))) }
}

const stranger = ""

func TestRepositoriesKeepToTheirSources(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	ann := strings.TrimSpace(u.must("token", "create", "ann"))
	admin := u.AdminToken
	run := func(name string, test func(t *testing.T, s site)) {
		t.Run(name, func(t *testing.T) { test(t, u.site(t)) })
	}

	run("a folder doesn't replace another of its name", func(_ *testing.T, s site) {
		first := s.repo("p/svc/pay", "payopen")
		s.root.Git("clone", first.Path, "q/svc/pay")
		second := pushtest.Folder(s.t, s.root.Join("q/svc/pay"), nil)
		second.Commit(files{"f": "paysecret\n"})
		s.must("push", "--public", first.Path)
		s.refused("push", second.Path)
		s.refused("push", "--public=false", second.Path)
		s.finds(stranger, "payopen", "svc/pay")
		s.finds(admin, "paysecret")

		s.must("push", "--repo=svc/pay", second.Path)
		s.finds(admin, "paysecret", "svc/pay")
		s.refused("push", first.Path)
	})
	run("a URL doesn't replace another of its name", func(t *testing.T, s site) {
		other := u.site(t)
		s.repo("two/hosts", "hostopen")
		other.repo("two/hosts", "hostsecret")
		s.must("sync", "--once", "--public", strings.Replace(s.host, "//", "//bot:hunter2@", 1)+"/two/hosts")
		s.refused("sync", "--once", other.host+"/two/hosts")
		s.finds(stranger, "hostopen", "two/hosts")
		repo, err := s.admin.Repo(t.Context(), "two/hosts")
		require.NoError(t, err)
		require.Contains(t, repo.Source, "/two/hosts")
		require.NotContains(t, repo.Source, "hunter2")

		s.must("sync", "--once", "--repo=two/hosts", other.host+"/two/hosts")
		s.finds(admin, "hostsecret", "two/hosts")
	})
	run("a folder that was away keeps its settings", func(_ *testing.T, s site) {
		for _, name := range []string{"closed", "shared", "open", "stays"} {
			s.repo("away/"+name, "away"+name)
		}
		s.must("sync", "--once", "--public", s.root.Path)
		s.must("repo", "set", "away/closed", "--public=false")
		s.must("repo", "set", "away/shared", "--public=false", "--readers=user:ann")
		returns := []func(){s.away("away/closed"), s.away("away/shared"), s.away("away/open")}
		s.must("sync", "--once", "--public", s.root.Path)
		s.finds(admin, "org:away content:away", "away/stays")
		for _, back := range returns {
			back()
		}
		s.must("sync", "--once", "--public", "--data", s.home.Join("new cache"), s.root.Path)
		s.finds(stranger, "org:away content:away", "away/open", "away/stays")
		s.finds(ann, "awayshared", "away/shared")
		s.finds(admin, "awayclosed", "away/closed")
	})
	run("a private repository stays so when it moves or is deleted", func(t *testing.T, s site) {
		s.repo("move/old", "movesecret")
		s.repo("move/deleted", "movedeleted")
		s.must("sync", "--once", "--public", s.root.Path)
		s.must("repo", "set", "move/old", "--public=false")
		s.must("repo", "delete", "move/deleted")
		require.NoError(t, os.Rename(s.root.Join("move/old"), s.root.Join("move/new")))
		s.must("sync", "--once", "--public", s.root.Path)
		s.finds(admin, "movesecret", "move/new")
		s.finds(stranger, "org:move")
	})
	run("a newcomer renames nothing", func(_ *testing.T, s site) {
		first := s.repo("x/ops/deploy.git", "deployone")
		s.must("sync", "--once", s.root.Path)
		name := s.holders(admin, "deployone")[0]
		s.must("repo", "set", name, "--readers=user:ann")
		s.repo("y/ops/deploy.git", "deploytwo")
		first.Commit(files{"f": "deploythree\n"})
		s.must("sync", "--once", s.root.Path)
		s.finds(admin, "deploythree", name)
		s.finds(ann, "deploythree OR deploytwo", name)

		// As a hook does, which doesn't know the mirrored folder.
		first.Commit(files{"f": "deployfour\n"})
		s.must("push", first.Path)
		s.finds(admin, "deployfour", "x/ops/deploy")
	})
	run("sync deletes only what it pushed", func(_ *testing.T, s site) {
		s.must("push", s.repo("own/theirs", "owntheirs").Path)
		s.repo("own/mine", "ownmine")
		s.repo("own/stays", "ownstays")
		s.must("sync", "--once", s.root.Path)
		// The server knows who pushed, even if the cache is lost.
		s.must("sync", "--once", "--data", s.home.Path, s.root.Path)
		s.away("own/theirs")
		s.away("own/mine")
		s.must("sync", "--once", "--data", s.home.Path, s.root.Path)
		s.finds(admin, "org:own", "own/stays", "own/theirs")
		require.NotContains(s.t, s.must("repo", "list"), "own/mine")
	})
	run("names hold the whole path", func(_ *testing.T, s site) {
		paths := []string{"corp/shop/backend/api", "corp/bank/backend/api", "org/Bank/_git/core"}
		for _, path := range paths {
			s.repo(path, "wholepath")
		}
		s.must("sync", "--once", s.list(paths...))
		s.finds(admin, "wholepath org:corp", "corp/bank/backend/api", "corp/shop/backend/api")
		s.finds(admin, "wholepath org:org", "org/Bank/core")
	})
	run("repositories are found at any depth", func(_ *testing.T, s site) {
		work := pushtest.Init(s.t, s.home.Join("work"))
		work.Commit(files{"f": "deepdown\n"})
		work.Git("clone", "--bare", work.Path, s.root.Join("a/b/c/d/e/deep.git"))
		s.must("push", s.root.Path)
		s.finds(admin, "deepdown", "a/b/c/d/e/deep")
		s.must("repo", "delete", "a/b/c/d/e/deep")
		s.must("sync", "--once", s.root.Path)
		s.finds(admin, "deepdown", "a/b/c/d/e/deep")

		s.root.Write(files{"notes": "deepnotes\n"})
		s.must("push", "--repo=deep/folder", s.root.Path)
		s.finds(admin, "repo:deep/folder", "deep/folder")
	})
	run("lost refs are an error", func(t *testing.T, s site) {
		repo := s.repo("lost/refs", "lostrefs")
		repo.Git("pack-refs", "--all")
		s.must("push", repo.Path)
		require.NoError(t, os.Truncate(repo.Join(".git/packed-refs"), 0))
		for _, args := range [][]string{{"push", repo.Path}, {"sync", "--once", s.root.Path}, {"sync", "--once", "file://" + repo.Path}} {
			out := s.run(args...)
			require.Equal(t, 2, out.ExitCode, args)
			require.Contains(t, out.Stderr, "packed-refs")
		}
		s.finds(admin, "lostrefs", "lost/refs")
	})
	run("names from before sources stay", func(t *testing.T, s site) {
		shop, local := s.repo("was/shop/old/api", "wasshop"), pushtest.Init(t, s.home.Join("git/was/local/web"))
		local.Commit(files{"f": "waslocal\n"})
		s.root.Git("clone", shop.Path, "was/bank/old/api")
		pushtest.Folder(t, s.root.Join("was/bank/old/api"), nil).Commit(files{"f": "wasbank\n"})
		list, data := s.list("was/bank/old/api", "was/shop/old/api"), s.home.Join("data")
		s.pushWithoutSource("old/api", shop)
		s.pushWithoutSource("local/web", local)
		s.markAsFormat1(data, list, files{
			"old/api.pushed":         "",
			"old/api.git/FETCH_HEAD": shop.Git("rev-parse", "HEAD") + "\t\t" + s.host + "/was/shop/old/api\n",
		})
		s.markAsFormat1(data, s.home.Join("git"), files{"local/web.pushed": local.Path})
		shop.Commit(files{"f": "wasnewer\n"})
		local.Commit(files{"f": "wasnewer too\n"})
		s.refused("sync", "--once", "--data", data, list)
		s.finds(ann, "wasnewer OR wasbank")
		s.must("sync", "--once", "--trust-sources", "--data", data, list, s.home.Join("git"))
		s.finds(ann, "wasnewer OR wasbank", "local/web", "old/api")
		s.finds(admin, "wasbank", "was/bank/old/api")
	})
	run("a repository without a source or readers goes to whoever has its commit", func(_ *testing.T, s site) {
		own, remote := s.repo("deep/down/bare/own", "bareown"), s.repo("far/bare/remote", "bareremote")
		s.pushWithoutSource("bare/own", own)
		s.pushWithoutSource("bare/remote", remote)
		s.refused("push", s.repo("other/bare/own", "bareother").Path)
		own.Commit(files{"f": "barenewer\n"})
		remote.Commit(files{"f": "barenewer too\n"})
		s.refused("push", s.root.Join("deep"))
		s.refused("sync", "--once", s.host+"/far/bare/remote")
		s.finds(admin, "barenewer")

		s.must("repo", "set", "bare/own", "bare/remote", "--readers=")
		s.must("push", s.root.Join("deep"))
		s.must("sync", "--once", s.host+"/far/bare/remote")
		s.finds(admin, "barenewer OR bareother", "bare/own", "bare/remote")
	})
	run("a fork isn't published through a public repository without a source", func(t *testing.T, s site) {
		original := s.repo("p/open/lib", "libopen")
		s.pushWithoutSource("open/lib", original)
		require.NoError(t, s.admin.PatchRepo(t.Context(), "open/lib", api.RepoPatch{Public: new(true)}))
		s.root.Git("clone", original.Path, "q/open/lib")
		fork := pushtest.Folder(t, s.root.Join("q/open/lib"), nil)
		fork.Commit(files{"f": "libsecret\n"})
		s.refused("push", fork.Path)
		s.finds(admin, "libsecret")
		s.must("push", "--public", original.Path)
		s.must("push", original.Path)
		s.finds(stranger, "libopen", "open/lib")
	})
}

// pushWithoutSource pushes a repository's one file as a client that knows no sources does, for ann to read.
func (s site) pushWithoutSource(name string, repo pushtest.Dir) {
	require.NoError(s.t, s.admin.PutRepo(s.t.Context(), name, api.RepoSettings{Readers: []string{"user:ann"}}))
	_, err := s.admin.Push(s.t.Context(), client.Push{
		Header: api.PushHeader{Repo: name, Commit: repo.Git("rev-parse", "HEAD"), Full: true, Files: 1},
		Lines: func(yield func(api.PushLine, error) bool) {
			yield(api.PushLine{Path: "f", Content: new(repo.Git("show", "HEAD:f") + "\n")}, nil)
		},
	})
	require.NoError(s.t, err)
}

// markAsFormat1 writes a source's part of a data folder, as docs/formats/sync.md describes version 1.
func (s site) markAsFormat1(data, source string, content files) {
	id := fmt.Sprintf("%.8x", sha256.Sum256([]byte(s.admin.Server()+"\n"+source)))
	pushtest.Folder(s.t, filepath.Join(data, id), content)
}

func TestUpNamesRepositoriesByTheirWholePath(t *testing.T) {
	t.Parallel()
	src := pushtest.Folder(t, t.TempDir(), nil)
	pushtest.Init(t, src.Join("corp/bank/web")).Commit(files{"a": "needle 1\n"})
	u := newUser(t, src.Path)
	u.site(t).awaitHolders(u.AdminToken, "needle org:corp", "corp/bank/web")
}
