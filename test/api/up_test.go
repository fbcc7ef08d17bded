//go:build integration

package api_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// awaitFiles waits until the admin's export of a query is complete and has this many files.
func awaitFiles(t *testing.T, cluster *harness.Cluster, query string, count int) {
	t.Helper()
	harness.Eventually(t, query, func(ctx context.Context) error {
		export, err := cluster.Admin.Export(ctx, query)
		if err == nil && (len(export.Files) != count || export.Closing.Partial) {
			err = fmt.Errorf("%d files, with %+v", len(export.Files), export.Closing)
		}
		return err
	})
}

func TestUpIndexesPathsAndStopsCleanly(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	commitFiles(t, filepath.Join(root, "single"), files{"a.go": "indexed 1\n"})
	writeFiles(t, filepath.Join(root, "plain"), files{"sub/b.txt": "indexed 2\n"})
	commitFiles(t, filepath.Join(root, "many", "first"), files{"c.go": "indexed 3\n"})
	commitFiles(t, filepath.Join(root, "many", "second"), files{"d.go": "indexed 4\n"})
	cluster := harness.Up(t, "--shards", "4", "--nodes", "3", filepath.Join(root, "single"), filepath.Join(root, "plain"), filepath.Join(root, "many"))
	awaitFiles(t, cluster, "content:indexed", 4)
	harness.Eventually(t, "a link", func(context.Context) error {
		if !regexp.MustCompile(regexp.QuoteMeta(cluster.URL) + `/\S+`).MatchString(cluster.Log()) {
			return errors.New("none is printed")
		}
		return nil
	})
	w := newWorld(t, cluster)
	w.as(w.admin.As("")).finds(`indexed`)

	token, err := os.Stat(filepath.Join(cluster.Dir, "admin-token"))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), token.Mode().Perm())
	require.Len(t, cluster.Processes("shard"), 3)
	status := harness.AwaitSettled(t, cluster.Admin)
	require.Equal(t, 4, status.Shards.Total)
	require.EqualValues(t, 4, status.Repos)

	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM} {
		processes, pids := cluster.Processes(), map[int]bool{}
		for _, process := range processes {
			require.True(t, process.Alive(), process.Name)
			pids[process.PID] = true
		}
		require.Len(t, pids, len(processes), "each role is a process of its own")
		require.NoError(t, cluster.Stop(signal))
		for _, process := range processes {
			require.False(t, process.Alive(), "%s outlives spur up", process.Name)
		}
		cluster.Start()
		require.Len(t, w.as(cluster.Admin).export(`content:indexed`).Files, 4)
	}
}

func TestUpRestartsItsChildren(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--shards", "4", "--nodes", "2", "--replicas", "1", "--restart-after", "100ms")
	newWorld(t, cluster).push("r", numbered(30, "survivor"))
	for _, process := range cluster.Processes() {
		process.Kill(t)
		require.True(t, cluster.AwaitRestart(process).Alive())
		awaitFiles(t, cluster, "survivor", 30)
	}
}

func TestStatusCountsOneReplica(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--shards", "4", "--nodes", "2", "--replicas", "2")
	w, contents, size := newWorld(t, cluster), numbered(40, "counted"), 0
	for _, content := range contents {
		size += len(content)
	}
	w.push("r", contents)
	w.push("fork", contents)
	harness.Eventually(t, "the counts", func(ctx context.Context) error {
		status, err := cluster.Admin.Status(ctx)
		if err == nil && (status.Repos != 2 || status.Blobs != 40 || status.ContentBytes != int64(size) || status.IndexBytes == 0) {
			err = fmt.Errorf("want 40 blobs of %d bytes, got %+v", size, *status)
		}
		return err
	})
}

// Every kind of write is answered, not waited for, and then all that may be lost is lost.
func TestAnsweredWritesSurviveACrashAndTheLossOfEveryRebuildableDisk(t *testing.T) {
	t.Parallel()
	for _, replicas := range []string{"1", "2"} {
		t.Run(replicas+" replicas", func(t *testing.T) {
			t.Parallel()
			flags := []string{"--shards", "6", "--nodes", "2", "--replicas", replicas, "--checkpoint-every", "1s"}
			cluster := harness.Up(t, flags...)
			h := newHistory(newWorld(t, cluster), 7)
			backups := map[string]string{}
			for _, loss := range []string{"none", "wipe", "rollback", "wipe"} {
				h.write(25)
				processes := cluster.Processes()
				cluster.Crash()
				for _, process := range processes {
					switch {
					case process.Durable || process.Dir == "":
					case loss == "none":
						backups[process.Name] = t.TempDir()
						harness.ReplaceDir(t, backups[process.Name], process.Dir)
					case loss == "rollback":
						harness.ReplaceDir(t, process.Dir, backups[process.Name])
					default:
						require.NoError(t, os.RemoveAll(process.Dir))
					}
				}
				cluster.Start(flags...)
				h.compare(15)
			}
		})
	}
}

func TestCommands(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"push and search": func(w *world) {
			dir := w.TempDir()
			commitFiles(w, dir, files{"a.go": w.expand("@ first\n"), "b.go": w.expand("@ second\n")})
			w.pushWithCommand(dir, "--public")
			require.NoError(w, os.Remove(filepath.Join(dir, "a.go")))
			head := commitFiles(w, dir, files{"c.go": w.expand("\n@ third\n")})
			writeFiles(w, dir, files{"b.go": "not committed\n"})
			w.pushWithCommand(dir)
			w.pushWithCommand(dir)
			require.Equal(w, &contract.Repo{Name: w.name("r"), Public: true, Acknowledged: head, Indexed: head}, w.repo("r", ""))
			w.finds(`@`, "r/b.go:1", "r/c.go:2")

			search := func(args ...string) harness.Output {
				return harness.Run(w, w.user.Token, append([]string{"search", "--server", w.cluster.URL}, args...)...)
			}
			found := search(w.expand("third org:@"))
			require.Zero(w, found.ExitCode, found.Stderr)
			require.Contains(w, found.Stdout, w.expand("c.go:2:@ third"))
			require.Contains(w, search("--json", w.expand("third org:@")).Stdout, contract.BlobID(w.expand("\n@ third\n")))
			require.Equal(w, 1, search(w.expand("first org:@")).ExitCode)
			require.Equal(w, 2, search("/(/").ExitCode)
		},
		"push after rewritten history": func(w *world) {
			w.create("r")
			for _, word := range []string{"before", "after"} {
				dir := w.TempDir()
				commitFiles(w, dir, files{word: "text\n", "r\xE9s": word})
				w.pushWithCommand(dir)
			}
			w.finds(`repo:@/r`, "r/after", "r/r\xE9s")
			w.finds(`content:before`)
		},
		"a private repository needs its token": func(w *world) {
			w.pushWord()
			args := []string{"search", "--server", w.cluster.URL, w.expand("@word")}
			require.Zero(w, harness.Run(w, w.user.Token, args...).ExitCode)
			require.NotContains(w, strings.ToLower(harness.Run(w, "", args...).Stdout), w.expand("@word"))
		},
	})
}
