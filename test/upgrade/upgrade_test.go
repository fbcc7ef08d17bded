//go:build integration

// Package upgrade_test opens the data folders that earlier releases of `spur up` left.
package upgrade_test

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

var write = flag.String("write", "", "`file` in which TestWrite or TestWriteSources stores what this release leaves")

// caches are the folders that a cluster can rebuild.
var caches = []string{"catalog-0", "shard-0"}

// released are the folders that each release's own binary left, with pushes waiting. The second ran with `--relays 1`.
var released = []string{
	"testdata/v1-waiting.zip", "testdata/v2-waiting.zip", "testdata/v3-waiting.zip",
	"testdata/v4-waiting.zip", "testdata/v5-waiting.zip", "testdata/v6-waiting.zip", "testdata/v7-waiting.zip",
}

const shared = "package lib\n\nfunc NeedleShared() {}\n"

func push(t *testing.T, c *harness.Cluster, repo, base, commit string, files ...contract.File) {
	t.Helper()
	_, err := c.Admin.Push(t.Context(), contract.Push{Repo: repo, Base: &base, Commit: commit, Full: base == "", Files: files, Wait: true})
	require.NoError(t, err)
}

// fill leaves a crashed cluster with checkpoints, a trimmed log, later entries, and pushes that no shard has.
func fill(t *testing.T, flags ...string) *harness.Cluster {
	short := []string{"--shards", "2", "--nodes", "1", "--checkpoint-every", "2s", "--snapshot-age", "2s", "--object-age", "4s"}
	c := harness.Up(t, append(short, flags...)...)
	require.NoError(t, c.Admin.PutRepo(t.Context(), "acme/open", contract.Settings{Public: true, Stars: 7}))
	require.NoError(t, c.Admin.PutRepo(t.Context(), "acme/closed", contract.Settings{Readers: []string{"team:core"}}))
	require.NoError(t, c.Admin.PutTeam(t.Context(), "core", "ada"))
	push(t, c, "acme/open", "", "a1",
		contract.File{Path: "lib/shared.go", Content: shared},
		contract.File{Path: "changes.txt", Content: "needle before\n"},
		contract.File{Path: "goes.txt", Content: "needle removed\n"},
		contract.File{Path: "large.txt", Content: strings.Repeat("enough text to be given postings\n", 20_000) + "needle at the end\n"})
	push(t, c, "acme/closed", "", "b1", contract.File{Path: "vendor/shared.go", Content: shared}, contract.File{Path: "app.py", Content: "settings = load()\n"})
	push(t, c, "acme/deleted", "", "c1", contract.File{Path: "shared.go", Content: shared})
	time.Sleep(20 * time.Second) // Merges, checkpoints and collection each run at least twice.
	require.NoError(t, c.Stop(syscall.SIGTERM))

	c.Start()
	require.NoError(t, c.Admin.DeleteRepo(t.Context(), "acme/deleted"))
	push(t, c, "acme/open", "a1", "a2", contract.File{Path: "changes.txt", Content: "needle after\n"}, contract.File{Path: "goes.txt", Delete: true})
	leaveWaiting(t, c)
	return c
}

// TestWrite stores such a cluster's folder.
func TestWrite(t *testing.T) {
	if *write == "" {
		t.Skip("-write isn't set")
	}
	c := fill(t)
	strip(t, c)
	store(t, c.Dir)
}

// strip removes a stopped cluster's secrets, which are made anew, and what only describes its processes.
func strip(t *testing.T, c *harness.Cluster) {
	for _, name := range []string{"admin-token", "cluster-secret", "debug-token", "etcd-0/tls", "logs", "processes.json"} {
		require.NoError(t, os.RemoveAll(filepath.Join(c.Dir, name)))
	}
	require.NoError(t, os.WriteFile(filepath.Join(c.Dir, "up.json"), withoutPorts(t, c.Dir), 0o600))
}

// store writes a folder to the file that -write names.
func store(t *testing.T, dir string) {
	file, err := os.OpenFile(*write, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, archive.AddFS(os.DirFS(dir)))
	require.NoError(t, archive.Close())
	require.NoError(t, file.Close())
}

// withoutPorts returns the folder's settings, such that copies of it can start side by side.
func withoutPorts(t *testing.T, dir string) []byte {
	text, err := os.ReadFile(filepath.Join(dir, "up.json"))
	require.NoError(t, err)
	var settings map[string]any
	require.NoError(t, json.Unmarshal(text, &settings))
	delete(settings, "ports")
	text, err = json.Marshal(settings)
	require.NoError(t, err)
	return text
}

func TestStoredFoldersOpen(t *testing.T) {
	archives, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, path := range archives {
		for name, lost := range map[string][]string{"whole": nil, "only etcd and objects": caches} {
			t.Run(filepath.Base(path)+"/"+name, func(t *testing.T) {
				t.Parallel()
				check(t, open(t, path, lost))
			})
		}
	}
}

func open(t *testing.T, path string, lost []string) *harness.Cluster {
	c := unpack(t, path, lost)
	c.Start()
	return c
}

func unpack(t *testing.T, path string, lost []string) *harness.Cluster {
	c := harness.NewCluster(t)
	unzip(t, path, c.Dir)
	wipe(t, c, lost)
	return c
}

func unzip(t *testing.T, path, dir string) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, os.CopyFS(dir, archive))
}

func wipe(t *testing.T, c *harness.Cluster, folders []string) {
	for _, name := range folders {
		require.DirExists(t, filepath.Join(c.Dir, name))
		require.NoError(t, os.RemoveAll(filepath.Join(c.Dir, name)))
	}
}

func check(t *testing.T, c *harness.Cluster) {
	public := []string{
		"acme/open@a2 changes.txt:1:needle after",
		"acme/open@a2 large.txt:20001:needle at the end",
		"acme/open@a2 lib/shared.go:3:func NeedleShared() {}",
	}
	private := []string{"acme/closed@b1 vendor/shared.go:3:func NeedleShared() {}"}
	token, err := c.Admin.NewToken(t.Context(), "ada", 3600)
	require.NoError(t, err)
	require.Equal(t, public, find(t, c.Admin.As(""), "needle"))
	require.Equal(t, slices.Concat(private, public), find(t, c.Admin.As(token), "needle"))
	require.Equal(t, slices.Concat(private, public), find(t, c.Admin, "needle"))
	require.Equal(t, private, find(t, c.Admin, "needle path:vendor lang:go"))
	checkWaiting(t, c)

	// This push needs the stored tree, and a blob that only the old release was sent.
	push(t, c, "acme/open", "a2", "a3", contract.File{Path: "lib/shared.go", Delete: true}, contract.File{Path: "moved.go", Blob: contract.BlobID(shared)})
	require.Equal(t, []string{"acme/open@a3 moved.go:3:func NeedleShared() {}"}, find(t, c.Admin.As(""), "needleshared"))
	verify := harness.Run(t, c.AdminToken, "verify", "--server", c.URL)
	require.Zero(t, verify.ExitCode, "spur verify: %s%s", verify.Stdout, verify.Stderr)

	// A replica that can't read its folder would restore a checkpoint, and so hide that.
	for _, name := range caches {
		log, err := os.ReadFile(filepath.Join(c.Dir, "logs", name+".log"))
		require.NoError(t, err)
		require.NotContains(t, string(log), "discarding")
	}
}

func find(t *testing.T, client *contract.Client, query string) (lines []string) {
	t.Helper()
	export, err := client.Export(t.Context(), query)
	require.NoError(t, err)
	require.False(t, export.Closing.Partial)
	for _, file := range export.Files {
		for _, line := range file.Lines {
			lines = append(lines, fmt.Sprintf("%s@%s %s:%d:%s", file.Repo, file.Commit, file.Path, line.Number, line.Text))
		}
	}
	slices.Sort(lines)
	return lines
}
