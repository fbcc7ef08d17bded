//go:build integration

// Package cli_test uses the spur binary as a person, a git server and an agent do.
package cli_test

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

type files = pushtest.Files

// user has a cluster, and a home of their own, where no other `spur up` is announced.
type user struct {
	*harness.Cluster
	t *testing.T
}

func newUser(t *testing.T, args ...string) user {
	u, home := user{harness.NewCluster(t), t}, t.TempDir()
	u.setenv("GORACE", "atexit_sleep_ms=0") // Otherwise each command of a race build idles for a second.
	u.setenv("HOME", home)
	u.setenv("XDG_CACHE_HOME", filepath.Join(home, "cache"))
	u.setenv("PATH", filepath.Dir(harness.Binary(t))+string(os.PathListSeparator)+os.Getenv("PATH"))
	t.Cleanup(u.Crash) // The cluster must end before the home is removed.
	u.Start(append([]string{"--shards=4", "--nodes=2"}, args...)...)
	return u
}

// setenv sets a variable for this user's later commands. Other tests run meanwhile, so the process's own stay as they are.
func (u user) setenv(name, value string) { u.Env = append(u.Env, name+"="+value) }

// program returns a command that runs in the user's environment.
func (u user) program(name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(u.t.Context(), name, args...)
	cmd.Env = harness.Environment(u.Env)
	return cmd
}

func (u user) command(args ...string) *exec.Cmd { return u.program(harness.Binary(u.t), args...) }

// gitPush pushes the branch main to a bare repository, whose hooks run in the user's environment.
func (u user) gitPush(work, bare pushtest.Dir) {
	u.t.Helper()
	out, err := u.program("git", "-C", work.Path, "push", bare.Path, "main").CombinedOutput()
	require.NoError(u.t, err, "git push: %s", out)
}

// run runs spur with neither a server nor a token named.
func (u user) run(args ...string) harness.Output {
	var stdout, stderr strings.Builder
	cmd := u.command(args...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	_ = cmd.Run() // The exit code says it.
	return harness.Output{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: cmd.ProcessState.ExitCode()}
}

func (u user) must(args ...string) string {
	u.t.Helper()
	out := u.run(args...)
	require.Zero(u.t, out.ExitCode, "spur %v: %s", args, out.Stderr)
	return out.Stdout
}

// awaitLines waits until a search prints exactly these lines, in any order.
func (u user) awaitLines(query string, want ...string) {
	u.t.Helper()
	harness.Eventually(u.t, query, func(context.Context) error {
		out := u.run("search", "--all", query)
		got := strings.FieldsFunc(out.Stdout, func(r rune) bool { return r == '\n' })
		slices.Sort(got)
		if out.ExitCode > 1 || !slices.Equal(got, want) {
			return fmt.Errorf("it gives %+v", out)
		}
		return nil
	})
}

func TestUpIndexesAndFollows(t *testing.T) {
	t.Parallel()
	src := pushtest.Folder(t, filepath.Join(t.TempDir(), "you/src"), files{"notes/todo": "needle 1\n"})
	repo, empty := pushtest.Init(t, src.Join("acme/api")), pushtest.Init(t, src.Join("empty"))
	repo.Commit(files{"a": "needle 2\n"})
	u := newUser(t, src.Path)
	u.awaitLines("needle", "acme/api/a:1:needle 2", "you/src/notes/todo:1:needle 1")
	require.Contains(t, u.must("repo", "list"), "src/empty")

	repo.Commit(files{"a": "needle 3\n"})
	empty.Commit(files{"b": "needle 4\n"})
	pushtest.Init(t, src.Join("new")).Commit(files{"c": "needle 5\n"})
	src.Write(files{"notes/todo": "needle 6\n"})
	u.awaitLines("needle", "acme/api/a:1:needle 3", "src/empty/b:1:needle 4", "src/new/c:1:needle 5", "you/src/notes/todo:1:needle 6")
}

func TestPushSearchAndAdminister(t *testing.T) {
	t.Parallel()
	u, repo := newUser(t), pushtest.Init(t, t.TempDir())
	require.NoError(t, os.Symlink("/etc/passwd", repo.Join("outside")))
	repo.Commit(files{"a.go": "one\r\nf(A || b)\r\nthree\r\n", "latin1": "caf\xe9 \x1b[2J\n", "many": strings.Repeat("repeated line\n", 50_000)})
	require.Contains(t, u.must("push", "--repo=o/r", "--wait", repo.Path), "4 files, 3 uploaded")
	require.Contains(t, u.must("push", "--repo=o/fork", "--wait", repo.Path), "4 files, 0 uploaded")
	u.must("repo", "delete", "o/fork")

	t.Run("as grep does", func(t *testing.T) {
		require.Equal(t, "o/r/a.go-1-one\no/r/a.go:2:f(A || b)\no/r/a.go-3-three\n", u.must("search", "-C1", "-F", "f(a || b)", "lang:go"))
		require.Equal(t, harness.Output{ExitCode: 1}, u.run("search", "-s", "-F", "f(a || b)"))
		require.Equal(t, "o/r/latin1:1:caf\uFFFD \\x1b[2J\n", u.must("search", "caf"))
		require.Equal(t, "o/r/outside\n", u.must("search", "outside OR root:"))
		require.Equal(t, "o/r/many:50000\n", u.must("search", "--all", "-c", "repeated"))
		require.Contains(t, u.run("search", "repeated").Stderr, "more matching lines")
		require.Equal(t, 2, u.run("search", `/\w+Error(/`).ExitCode)
	})
	t.Run("quiet on a closed pipe", func(t *testing.T) {
		var stderr strings.Builder
		cmd := u.command("search", "--all", "repeated")
		cmd.Stderr = &stderr
		pipe, err := cmd.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, cmd.Start())
		line, _ := bufio.NewReader(pipe).ReadString('\n')
		require.Equal(t, "o/r/many:1:repeated line\n", line)
		require.NoError(t, pipe.Close())
		require.Error(t, cmd.Wait())
		require.Empty(t, stderr.String())
	})
	t.Run("access", func(t *testing.T) {
		ann := strings.TrimSpace(u.must("token", "create", "ann"))
		finds := func(token string) int { return harness.Run(t, token, "search", "--server", u.URL, "three").ExitCode }
		require.Equal(t, []int{1, 1}, []int{finds(ann), finds("")})
		u.must("team", "set", "acme/eng", "ann")
		u.must("repo", "set", "o/r", "--readers=team:acme/eng")
		require.Equal(t, []int{0, 1}, []int{finds(ann), finds("")})
		require.Equal(t, 2, harness.Run(t, ann, "push", "--server", u.URL, "--repo=o/s", repo.Path).ExitCode)
		require.Equal(t, 2, u.run("repo", "create", "o/r").ExitCode)

		u.must("push", "--repo=o/r", "--public", repo.Path)
		require.Equal(t, 0, finds(""))
		require.Contains(t, u.must("repo", "show", "o/r"), "public, team:acme/eng")
		u.must("push", "--repo=o/r", "--public=false", repo.Path)
		u.must("team", "clear", "acme/eng")
		require.Equal(t, []int{1, 1}, []int{finds(ann), finds("")})
		u.must("token", "revoke", "ann")
		require.Equal(t, 2, finds(ann))
	})
	t.Run("rename, then push", func(t *testing.T) {
		u.must("repo", "rename", "o/r", "o/new")
		repo.Commit(files{"a.go": "four\n"})
		require.Contains(t, u.must("push", "--repo=o/new", "--wait", repo.Path), "changed 1 file, 1 uploaded")
		require.Equal(t, "o/new/a.go:1:four\n", u.must("search", "three OR four"))
	})
	require.Contains(t, u.must("status"), "4 of 4 serving")
	require.Contains(t, u.must("verify"), "4 files in 1 repository: 0 mismatches")
}

func TestMissingShardsAreAnError(t *testing.T) {
	t.Parallel()
	u := newUser(t, "--replicas=1", "--restart-after=1h")
	u.Processes("shard")[0].Kill(t)
	out := u.run("search", "anything")
	require.Equal(t, 2, out.ExitCode)
	require.Contains(t, out.Stderr, "2 of 4 shards are missing")

	require.NoError(t, u.Stop(syscall.SIGTERM))
	require.Contains(t, u.run("search", "anything").Stderr, "no 'spur up' is running")
}

func TestDrain(t *testing.T) {
	t.Parallel()
	u := newUser(t, "--replicas=1")
	u.must("push", "--repo=o/r", "--wait", pushtest.Folder(t, t.TempDir(), files{"a": "needle 1", "b": "needle 2", "c": "needle 3"}).Path)
	u.must("drain", "--wait", "shard-0")
	require.Regexp(t, `shard-0 +up, draining +0 of 0`, u.must("status"))
	require.Equal(t, 3, strings.Count(u.must("search", "needle"), "\n"))
	require.Equal(t, 2, u.run("drain", "no-such-machine").ExitCode)
}
