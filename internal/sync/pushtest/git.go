// Package pushtest has what tests of pushing need: real git repositories and
// servers, and a model of the push API that a test can interfere with.
package pushtest

import (
	"io"
	"net/http"
	"net/http/cgi"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Files maps paths to contents.
type Files = map[string]string

// Dir is a folder, mostly a git work tree.
type Dir struct {
	env  []string
	Path string
	t    testing.TB
}

// Folder makes a plain folder with these files.
func Folder(t testing.TB, path string, files Files) Dir {
	t.Helper()
	d := Dir{t: t, Path: path}
	require.NoError(t, os.MkdirAll(path, 0o755))
	d.Write(files)
	return d
}

// Init makes a repository with no commit, on the branch main.
func Init(t testing.TB, path string, flags ...string) Dir {
	t.Helper()
	d := Folder(t, path, nil)
	d.Git(append([]string{"init", "--initial-branch=main"}, flags...)...)
	return d
}

// Git runs git in the folder, free of the user's settings, and returns its output.
func (d Dir) Git(args ...string) string {
	d.t.Helper()
	out, err := d.command(args...).CombinedOutput()
	require.NoError(d.t, err, "git %v: %s", args, out)
	return strings.TrimSpace(string(out))
}

func (d Dir) command(args ...string) *exec.Cmd {
	cmd := exec.Command("git", append([]string{"-c", "user.name=Test", "-c", "user.email=test@example.com"}, args...)...)
	cmd.Dir, cmd.Env = d.Path, append(append(os.Environ(), d.env...), "GIT_CONFIG_GLOBAL="+os.DevNull, "GIT_CONFIG_NOSYSTEM=1")
	return cmd
}

// Join returns the path of something in the folder.
func (d Dir) Join(name string) string { return filepath.Join(d.Path, name) }

// Write creates or replaces files.
func (d Dir) Write(files Files) {
	d.t.Helper()
	for name, content := range files {
		require.NoError(d.t, os.MkdirAll(filepath.Dir(d.Join(name)), 0o755))
		require.NoError(d.t, os.WriteFile(d.Join(name), []byte(content), 0o644))
	}
}

// Commit writes the files, commits the whole work tree, and returns the commit.
func (d Dir) Commit(files Files) string {
	d.t.Helper()
	d.Write(files)
	d.Git("add", "--all")
	d.Git("commit", "--allow-empty", "--message=Change")
	return d.Git("rev-parse", "HEAD")
}

// CheckOut fetches another repository's HEAD and checks it out, as CI does in a workspace that it keeps.
func (d Dir) CheckOut(other Dir) {
	d.t.Helper()
	d.Git("fetch", other.Path)
	d.Git("checkout", "--force", "--detach", "FETCH_HEAD")
}

// Prune removes the commits that a force-push has left behind.
func (d Dir) Prune() {
	d.t.Helper()
	d.Git("reflog", "expire", "--expire=now", "--all")
	d.Git("gc", "--quiet", "--prune=now")
}

// Backend serves the repositories under root with git's own HTTP server.
func Backend(t testing.TB, root string, env ...string) http.Handler {
	t.Helper()
	git, err := exec.LookPath("git")
	require.NoError(t, err)
	return &cgi.Handler{Path: git, Stderr: io.Discard, Args: []string{"http-backend"}, Env: append(env, "GIT_PROJECT_ROOT="+root, "GIT_HTTP_EXPORT_ALL=1")}
}
