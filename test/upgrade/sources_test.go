//go:build integration

package upgrade_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

// Each file in testdata/sources holds what one release's own clients left:
//
//	data        the folder of a crashed `spur up`, with one push waiting
//	backup      its backup, made while that push waited
//	work, host  the folders and clones that were pushed, and the bare repositories that were mirrored
//	sync        the folder of `spur sync`
//	repos.json  what that release listed as its repositories, with their sources
//	admin.txt, anyone.txt  the lines that it found for each
//
// All lay in sourcesRoot, which the repositories' sources name.
const sourcesRoot = "/tmp/spur-fixture"

func TestWriteSources(t *testing.T) {
	if *write == "" {
		t.Skip("-write isn't set")
	}
	require.NoError(t, os.Mkdir(sourcesRoot, 0o700))
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(sourcesRoot)) })
	c := harness.Up(t, "--shards", "2", "--nodes", "1")
	spur := func(args ...string) {
		out := harness.Run(t, c.AdminToken, append(args, "--server", c.URL)...)
		require.Zero(t, out.ExitCode, "%v: %s", args, out.Stderr)
	}
	pushFolders(t, spur)
	mirrorHost(t, c, spur)

	save := func(name, text string) {
		require.NoError(t, os.WriteFile(filepath.Join(sourcesRoot, name), []byte(text), 0o600))
	}
	save("admin.txt", strings.Join(find(t, c.Admin, "sourced"), "\n"))
	save("anyone.txt", strings.Join(find(t, c.Admin.As(""), "sourced"), "\n"))
	c.Processes("shard")[0].Pause(t)
	_, err := c.Admin.Push(t.Context(), contract.Push{Repo: "api/late", Commit: "b1", Full: true, Files: []contract.File{{Path: "a.txt", Content: "waiting\n"}}})
	require.NoError(t, err)
	save("repos.json", string(listRepos(t, c)))
	backup := harness.Run(t, "", "backup", "--data", c.Dir, "--to", filepath.Join(sourcesRoot, "backup"))
	require.Zero(t, backup.ExitCode, backup.Stderr)
	c.Crash()

	strip(t, c)
	require.NoError(t, os.CopyFS(filepath.Join(sourcesRoot, "data"), os.DirFS(c.Dir)))
	store(t, sourcesRoot)
}

func filesOf(name string) pushtest.Files { return pushtest.Files{"a.txt": "sourced " + name + "\n"} }

func pushFolders(t *testing.T, spur func(...string)) {
	at := func(name string) string { return filepath.Join(sourcesRoot, "work", name) }
	for _, name := range []string{"plain", "open", "named", "renamed", "deleted", "mixed/notes"} {
		pushtest.Folder(t, at(name), filesOf(name))
	}
	for _, name := range []string{"clone", "mixed/one", "mixed/notes/two"} {
		pushtest.Init(t, at(name), "--template=").Commit(filesOf(name))
	}
	spur("push", "--wait", at("plain"), at("renamed"), at("deleted"), at("mixed"))
	spur("push", "--wait", "--public", at("open"), at("clone"))
	spur("push", "--wait", "--public", "--repo", "chosen/name", at("named"))
	spur("repo", "rename", "work/renamed", "work/elsewhere")
	spur("repo", "delete", "work/deleted")
}

// mirrorHost mirrors an organisation, a URL and a folder of bare repositories. The host then closes one, which is mirrored again.
func mirrorHost(t *testing.T, c *harness.Cluster, spur func(...string)) {
	root := filepath.Join(sourcesRoot, "host")
	for _, name := range []string{"org/open", "org/private", "org/closes", "solo/url", "bare/local"} {
		clone := pushtest.Init(t, filepath.Join(t.TempDir(), "clone"))
		clone.Commit(filesOf(name))
		clone.Git("clone", "--bare", "--template=", ".", filepath.Join(root, name+".git"))
	}
	var closed atomic.Bool
	routes := http.NewServeMux()
	routes.Handle("/", pushtest.Backend(t, root))
	routes.HandleFunc("GET /api/v3/orgs/org/repos", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `[
			{"id": 1, "full_name": "org/open", "private": false, "created_at": "2020-01-01T00:00:00Z", "stargazers_count": 70},
			{"id": 2, "full_name": "org/private", "private": true, "created_at": "2020-01-02T00:00:00Z"},
			{"id": 3, "full_name": "org/closes", "private": %t, "created_at": "2020-01-03T00:00:00Z"}]`, closed.Load())
	})
	host := httptest.NewServer(routes)
	defer host.Close()
	sync := []string{"sync", "--once", "--public", "--data", filepath.Join(sourcesRoot, "sync"),
		"--github", host.URL + "/org", host.URL + "/solo/url.git", filepath.Join(root, "bare")}
	spur(sync...)
	closed.Store(true)
	spur(sync...)
	harness.AwaitSettled(t, c.Admin)
}

func listRepos(t *testing.T, c *harness.Cluster) []byte {
	listing, err := c.Admin.Do(t.Context(), http.MethodGet, "/api/v1/repos", nil, nil)
	require.NoError(t, err)
	return listing
}

func TestWhatEarlierClientsPushedOpens(t *testing.T) {
	archives, err := filepath.Glob("testdata/sources/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, path := range archives {
		t.Run(filepath.Base(path)+"/folder", func(t *testing.T) {
			t.Parallel()
			c, dir := harness.NewCluster(t), t.TempDir()
			unzip(t, path, dir)
			require.NoError(t, os.CopyFS(c.Dir, os.DirFS(filepath.Join(dir, "data"))))
			c.Start()
			checkSources(t, c, dir)
		})
		t.Run(filepath.Base(path)+"/backup", func(t *testing.T) {
			t.Parallel()
			c, dir := harness.NewCluster(t), t.TempDir()
			unzip(t, path, dir)
			out := harness.Run(t, "", "recover", "--data", c.Dir, "--from", filepath.Join(dir, "backup"), "--accept-loss")
			require.Zero(t, out.ExitCode, out.Stderr)
			c.Start()
			checkSources(t, c, dir)
		})
	}
}

// checkSources compares a cluster with what the earlier release answered.
func checkSources(t *testing.T, c *harness.Cluster, dir string) {
	stored := func(name string) []byte {
		text, err := os.ReadFile(filepath.Join(dir, name))
		require.NoError(t, err)
		return text
	}
	require.Equal(t, string(stored("admin.txt")), strings.Join(find(t, c.Admin, "sourced"), "\n"))
	require.Equal(t, string(stored("anyone.txt")), strings.Join(find(t, c.Admin.As(""), "sourced"), "\n"))
	require.Equal(t, []string{"api/late@b1 a.txt:1:waiting"}, find(t, c.Admin, "waiting"))

	var then, today struct {
		Repos []struct {
			Name, Source string
			Public       bool
			Stars        int
		}
	}
	require.NoError(t, json.Unmarshal(stored("repos.json"), &then))
	require.NoError(t, json.Unmarshal(listRepos(t, c), &today))
	require.NotEmpty(t, then.Repos)
	require.Equal(t, then, today)
	checkOrigins(t, c)
}

// checkOrigins looks for what the earlier clients wrote into the text of their sources.
func checkOrigins(t *testing.T, c *harness.Cluster) {
	var list api.RepoList
	require.NoError(t, json.Unmarshal(listRepos(t, c), &list))
	origins := map[string]api.Origin{}
	for _, repo := range list.Repos {
		require.NotContains(t, repo.Origin.Place, " ")
		origins[repo.Name] = repo.Origin
	}
	closed := origins["org/closes"]
	require.Equal(t, "3", closed.HostID)
	require.NotZero(t, closed.Private)
	require.Equal(t, closed.Sync, origins["org/open"].Sync)
	require.Len(t, closed.Sync, 16)
	require.Zero(t, origins["org/open"].Private)
}
