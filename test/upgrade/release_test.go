//go:build integration

package upgrade_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

var from = flag.String("from", "", "`binary` of a release before the last, to run in its place")

// earlier runs f with the earlier release as the harness's binary.
func earlier(t *testing.T, f func()) {
	binary := *from
	if binary == "" {
		binary = harness.LastBinary(t)
	}
	today := os.Getenv("SPUR_TEST_BINARY")
	t.Setenv("SPUR_TEST_BINARY", binary)
	defer t.Setenv("SPUR_TEST_BINARY", today)
	f()
}

func TestEarlierReleasesBucketOpens(t *testing.T) {
	var c *harness.Cluster
	earlier(t, func() {
		server := harness.NewS3(t)
		for _, variable := range server.Env {
			name, value, _ := strings.Cut(variable, "=")
			t.Setenv(name, value)
		}
		c = fill(t, "--store", server.NewBucket(), "--s3-endpoints", server.Endpoints)
	})
	wipe(t, c, caches)
	killRepeatedly(c)
	c.Start()
	awaitUpgrade(t, c)
	requireGlobal(t, c)
	check(t, c)
}

// Its seed has a push that only a catalog's disk had, and that disk is gone before today's release starts from the seed, or recovers again.
func TestEarlierReleasesRecoveryGoesOn(t *testing.T) {
	for name, recoversAgain := range map[string]bool{"started": false, "recovered again": true} {
		t.Run(name, func(t *testing.T) {
			var c *harness.Cluster
			recoverIt := func() {
				out := harness.Run(t, "", "recover", "--data", c.Dir, "--accept-loss")
				require.Zero(t, out.ExitCode, out.Stderr)
			}
			earlier(t, func() {
				if !strings.Contains(harness.Run(t, "", "--help").Stdout, "recover") {
					t.Skip("that release can't recover")
				}
				c = harness.Up(t, "--shards", "2", "--nodes", "1")
				push(t, c, "acme/open", "", "a1", contract.File{Path: "lib/shared.go", Content: shared})
				push(t, c, "acme/late", "", "b1", contract.File{Path: "a.txt", Content: "waiting\n"})
				c.Crash()
				entries, err := filepath.Glob(filepath.Join(c.Dir, "objects", "_log", "*_open_*"))
				require.NoError(t, err)
				require.NotEmpty(t, entries)
				for _, object := range entries {
					require.NoError(t, os.Remove(object))
				}
				recoverIt()
			})
			wipe(t, c, caches)
			if recoversAgain {
				recoverIt()
			}
			c.Start()
			awaitUpgrade(t, c)
			require.Equal(t, []string{"acme/late@b1 a.txt:1:waiting"}, find(t, c.Admin, "waiting"))
		})
	}
}

// The backup has a push that is waiting. It is restored by either release, and opened by today's, which also goes on with it.
func TestEarlierReleasesBackupIsRestored(t *testing.T) {
	succeed := func(args ...string) {
		out := harness.Run(t, "", args...)
		require.Zero(t, out.ExitCode, out.Stderr)
	}
	backup := filepath.Join(t.TempDir(), "backup")
	restore := func() *harness.Cluster {
		c := harness.NewCluster(t)
		succeed("recover", "--data", c.Dir, "--from", backup, "--accept-loss")
		return c
	}
	var original, byEarlier *harness.Cluster
	earlier(t, func() {
		if !strings.Contains(harness.Run(t, "", "--help").Stdout, "backup") {
			t.Skip("that release makes no backups")
		}
		original = harness.Up(t, "--shards", "2", "--nodes", "1")
		push(t, original, "acme/open", "", "a1", contract.File{Path: "lib/shared.go", Content: shared})
		original.Processes("shard")[0].Pause(t)
		_, err := original.Admin.Push(t.Context(), contract.Push{Repo: "acme/late", Commit: "b1", Full: true, Files: []contract.File{{Path: "a.txt", Content: "waiting\n"}}})
		require.NoError(t, err)
		succeed("backup", "--data", original.Dir, "--to", backup)
		original.Crash()
		byEarlier = restore()
		byEarlier.Start()
		require.NoError(t, byEarlier.Stop(syscall.SIGTERM))
	})
	byToday := restore()
	original.Start()
	succeed("backup", "--data", original.Dir, "--to", backup, "--verify")
	for _, c := range []*harness.Cluster{byEarlier, byToday, restore()} {
		c.Start()
		awaitUpgrade(t, c)
		require.Equal(t, []string{"acme/late@b1 a.txt:1:waiting"}, find(t, c.Admin, "waiting"))
		push(t, c, "acme/open", "a1", "a2", contract.File{Path: "new.txt", Content: "needle\n"})
		want := []string{"acme/open@a2 lib/shared.go:3:func NeedleShared() {}", "acme/open@a2 new.txt:1:needle"}
		require.Equal(t, want, find(t, c.Admin, "needle"))
	}
}

func TestEarlierReleasesSyncGoesOn(t *testing.T) {
	root, data := t.TempDir(), t.TempDir()
	kept := pushtest.Init(t, filepath.Join(root, "kept"))
	kept.Commit(pushtest.Files{"a.txt": "synced 1\n"})
	leaves := pushtest.Init(t, filepath.Join(root, "leaves"))
	leaves.Commit(pushtest.Files{"b.txt": "synced 1\n"})
	var c *harness.Cluster
	sync := func() {
		out := harness.Run(t, c.AdminToken, "sync", "--once", "--public", "--server", c.URL, "--data", data, root)
		require.Zero(t, out.ExitCode, out.Stderr)
	}
	var before []string
	earlier(t, func() {
		c = harness.Up(t, "--shards", "2", "--nodes", "1")
		sync()
		before = find(t, c.Admin.As(""), "synced")
		require.Len(t, before, 2)
		require.NoError(t, c.Stop(syscall.SIGTERM))
	})
	commit := kept.Commit(pushtest.Files{"a.txt": "synced 2\n"})
	require.NoError(t, os.RemoveAll(leaves.Path))
	c.Start()
	sync()
	name, _, _ := strings.Cut(before[0], "@")
	require.Equal(t, []string{name + "@" + commit + " a.txt:1:synced 2"}, find(t, c.Admin.As(""), "synced"))
}

// awaitFinish waits for `spur up` to finish the upgrade, which it tries once a second. Until then the earlier release may come back.
func awaitFinish(t *testing.T, c *harness.Cluster) {
	admin, err := client.New(client.Config{Server: c.URL, Token: c.AdminToken})
	require.NoError(t, err)
	harness.Eventually(t, "the upgrade to be finished", func(ctx context.Context) error {
		status, err := admin.Status(ctx)
		if err == nil && status.Format != state.Format {
			return errors.New("the cluster has its earlier format")
		}
		return err
	})
}

// The earlier release is given time to do harm, with horizons so short that it would soon collect.
func TestEarlierReleaseLeavesUpgradedDataAlone(t *testing.T) {
	paths := released
	if *from == "" {
		paths = released[len(released)-1:] // These can't run side by side.
	}
	for _, path := range paths {
		for name, lost := range map[string][]string{"whole": nil, "only etcd and objects": caches} {
			t.Run(filepath.Base(path)+"/"+name, func(t *testing.T) {
				earlier(t, func() {})
				c := open(t, path, nil)
				awaitUpgrade(t, c)
				awaitFinish(t, c)
				require.NoError(t, c.Stop(syscall.SIGTERM))
				wipe(t, c, lost)
				objects := harness.Files(filepath.Join(c.Dir, "objects"))
				earlier(t, func() {
					c.Launch("--checkpoint-every", "1s", "--snapshot-age", "1s", "--object-age", "2s")
					time.Sleep(8 * time.Second)
					require.Error(t, (&contract.Client{URL: c.URL}).Ready(t.Context()))
					c.Crash()
				})
				require.Equal(t, objects, harness.Files(filepath.Join(c.Dir, "objects")))
				log, err := os.ReadFile(filepath.Join(c.Dir, "logs", "catalog-0.log"))
				require.NoError(t, err)
				refusal := release.ErrOutdated.Error()
				if *from != "" {
					refusal += `|has format \d: upgrade this catalog|the log no longer holds the next entry`
				}
				require.Regexp(t, refusal, string(log))

				if lost != nil {
					// Today's release may discard the caches that the earlier one began to build.
					c.Start()
					c.Crash()
				}
				// 3d6f28c does discard the catalog's database, which is a cache. check must see only what today's release does.
				wipe(t, c, []string{"logs"})
				c.Start()
				awaitUpgrade(t, c)
				check(t, c)
			})
		}
	}
}

func TestReleasesRefuseEachOther(t *testing.T) {
	if *from == "" {
		t.Skip("the last release runs beside this one, as test/faults shows; give an earlier one as -from")
	}
	const refusal = "stop every process, upgrade them all"
	join := func(t *testing.T, c *harness.Cluster, more ...string) *harness.Spawned {
		w := harness.NewWorkshop(t)
		args := []string{"shard", "--name", "stranger", "--machine", "other",
			"--data", filepath.Join(w.Dir, "data"), "--listen", harness.FreeAddress(t),
			"--store", filepath.Join(c.Dir, "objects"), "--secret-file", filepath.Join(c.Dir, "cluster-secret"),
			"--catalogs", c.Processes("catalog")[0].Addr}
		return w.Spawn("stranger", append(args, more...)...)
	}
	awaitRefusal := func(t *testing.T, c *harness.Cluster, stranger *harness.Spawned) {
		harness.Eventually(t, "today's release to say why it refuses", func(context.Context) error {
			logs := stranger.Output()
			for path := range harness.Files(filepath.Join(c.Dir, "logs")) {
				log, _ := os.ReadFile(path)
				logs += string(log)
			}
			if !strings.Contains(logs, refusal) {
				return errors.New(stranger.Output())
			}
			return nil
		})
		status, err := c.Admin.Do(t.Context(), http.MethodGet, "/api/v1/status", nil, nil)
		require.NoError(t, err)
		require.NotContains(t, string(status), "stranger")
	}
	t.Run("an earlier process in today's cluster", func(t *testing.T) {
		earlier(t, func() {})
		c := harness.Up(t, "--nodes", "1")
		var stranger *harness.Spawned
		earlier(t, func() {
			var relays []string
			if strings.Contains(harness.Run(t, "", "shard", "--help").Stdout, "--relays") {
				relays = []string{"--relays", c.Processes("gateway")[0].Addr}
			}
			stranger = join(t, c, relays...)
		})
		awaitRefusal(t, c, stranger)
	})
	t.Run("today's process in an earlier cluster", func(t *testing.T) {
		var c *harness.Cluster
		earlier(t, func() { c = harness.Up(t, "--nodes", "1") })
		awaitRefusal(t, c, join(t, c))
	})
}

func TestACursorOfTheEarlierReleaseGoesOn(t *testing.T) {
	if *from != "" {
		t.Skip("only the last release's cursors go on")
	}
	const files = 60
	search := contract.Search{Query: "Needle", Limit: 7, TimeoutMS: 10_000}
	var c *harness.Cluster
	var token string
	var want, found []string
	turnPages := func(pages int) (blobs []string) {
		for range pages {
			page, err := c.Admin.As(token).Search(t.Context(), search)
			require.NoError(t, err)
			for _, result := range page.Results {
				blobs = append(blobs, result.Blob)
			}
			search.Cursor = page.Cursor
			if page.Cursor == "" {
				break
			}
		}
		return blobs
	}
	earlier(t, func() {
		c = harness.Up(t, "--shards", "2", "--nodes", "1")
		require.NoError(t, c.Admin.PutTeam(t.Context(), "red", "ann"))
		require.NoError(t, c.Admin.PutRepo(t.Context(), "o/a", contract.Settings{Readers: []string{"team:red"}}))
		commit := contract.Push{Repo: "o/a", Commit: "c1", Full: true}
		for i := range files {
			path := fmt.Sprintf([]string{"f%d.go", "f%d_test.go", "vendor/f%d.go", "f%d.md"}[i%4], i)
			text := []string{"func Needle() {}", "var _ = Needle", "// needles"}[i%3]
			commit.Files = append(commit.Files, contract.File{Path: path, Content: fmt.Sprintf("package p%d\n%s\n", i, text)})
		}
		harness.PushSearchable(t, c.Admin, commit)
		var err error
		token, err = c.Admin.NewToken(t.Context(), "ann", 3600)
		require.NoError(t, err)
		want = turnPages(files)
		found = turnPages(1)
		harness.PushSearchable(t, c.Admin, contract.Push{Repo: "o/a", Commit: "c2", Full: true})
		require.NoError(t, c.Stop(syscall.SIGTERM))
	})
	c.Start()
	require.Len(t, want, files)
	require.Equal(t, want, append(found, turnPages(files)...))
}
