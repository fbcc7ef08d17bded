//go:build integration

package cli_test

import (
	"bufio"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
)

func TestWatchesFromTheCommandLineAndAnAgent(t *testing.T) {
	t.Parallel()
	u, dir := newUser(t), t.TempDir()
	repo := pushtest.Init(t, filepath.Join(dir, "acme/api"))
	commit := func(path, text string) {
		repo.At(day(1)).Commit(files{path: text + "\n"})
		u.must("push", "--wait", "--history=readers", repo.Path)
	}
	commit("old", "needle")
	id := strings.TrimSpace(u.must("watch", "add", "-w", "needle"))
	require.Regexp(t, "^"+id+` +\S+ +`+regexp.QuoteMeta(u.URL+"/api/v1/watches/"+id+"/feed?key="), u.must("watch", "list"))
	once := func(state string, flags ...string) []string {
		return append([]string{"watch", "follow", id, "--once", "--state", filepath.Join(dir, state)}, flags...)
	}
	require.Empty(t, u.must(once("printed")...))
	commit("a", "needle $(exit 1)\x1b[2J")
	commit("b", "needles")
	commit("c", "a needle")
	printed := u.must(once("printed")...)
	require.Regexp(t, `^2025-03-01 \w+ acme/api/a:\+1:needle \$\(exit 1\).*\n2025-03-01 \w+ acme/api/c:\+1:a needle\n$`, printed)
	require.NotContains(t, printed, "\x1b")
	require.Empty(t, u.must(once("printed")...))

	// The command fails for the second event, and the next run begins with that one.
	lines := strings.SplitAfter(u.must(once("json", "--json")...), "\n")
	failed := u.run(once("run", "--exec", `grep -v '"path":"c"'`)...)
	require.Equal(t, []any{2, lines[0]}, []any{failed.ExitCode, failed.Stdout})
	require.Equal(t, lines[1], u.must(once("run", "--exec", "cat")...))

	require.NoError(t, os.WriteFile(filepath.Join(dir, "notes"), []byte("mine"), 0o600))
	require.Contains(t, u.run(once("notes")...).Stderr, "the cursor is malformed")
	kept, err := os.ReadFile(filepath.Join(dir, "notes"))
	require.NoError(t, err)
	require.Equal(t, "mine", string(kept))

	call := u.tools()
	listed := call("read_watch", map[string]any{})
	require.Contains(t, listed, "id="+id)
	require.NotContains(t, listed, "key=")
	newest := call("read_watch", map[string]any{"id": id, "limit": 1})
	require.Regexp(t, `^Newest events: 1 event.*\n- Earlier events.*\n.*cursor=\S+\n\nrepo=acme/api path="c" date=2025-03-01 commit=\w+ mainline=true\n\+1:a needle\n$`, newest)
	commit("d", "needle")
	cursor := regexp.MustCompile(`cursor=(\S+)`).FindStringSubmatch(newest)[1]
	require.Regexp(t, `(?s)^Complete answer: 1 event.*path="d"`, call("read_watch", map[string]any{"id": id, "cursor": cursor}))

	u.must("watch", "delete", id)
	require.Empty(t, u.must("watch", "list"))
	require.Contains(t, u.run("watch", "follow", id, "--state", filepath.Join(dir, "printed")).Stderr, "no such watch")
}

func TestAFollowerOutlastsARestartAndAFailingCommand(t *testing.T) {
	t.Parallel()
	u, dir := newUser(t), t.TempDir()
	repo := pushtest.Init(t, filepath.Join(dir, "acme/api"))
	id := strings.TrimSpace(u.must("watch", "add", "needle"))
	u.setenv("SPUR_TOKEN", u.AdminToken)
	// The command fails at its first run.
	args := []string{"watch", "follow", id, "--server", u.URL, "--state", filepath.Join(dir, "state"), "--exec", "test -e tried && cat || { touch tried; false; }"}
	follower := u.command(args...)
	follower.Dir = dir
	stdout, err := follower.StdoutPipe()
	require.NoError(t, err)
	stderr, err := follower.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, follower.Start())
	events, notes := bufio.NewScanner(stdout), bufio.NewScanner(stderr)
	hears := func(path string) {
		repo.Commit(files{path: "needle\n"})
		u.must("push", "--wait", "--history=readers", repo.Path)
		require.True(t, events.Scan())
		require.Contains(t, events.Text(), `"path":"`+path+`"`)
	}
	hears("a")
	require.Contains(t, u.run(args...).Stderr, "another 'spur watch follow' is using")

	require.NoError(t, u.Stop(syscall.SIGTERM))
	for !strings.Contains(notes.Text(), "/events") {
		require.True(t, notes.Scan())
	}
	u.Start()
	hears("b")
	require.NoError(t, follower.Process.Signal(os.Interrupt))
	require.False(t, events.Scan(), events.Text())
	require.Error(t, follower.Wait())
}
