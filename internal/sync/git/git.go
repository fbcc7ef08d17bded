// Package git runs git's plumbing commands on one repository.
//
// A command never asks a question, runs no hook, and reaches no remote unless
// its caller allows a protocol. Its error carries what git wrote to stderr.
package git

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// exitGrace is how long git has to remove its lock files once told to stop.
const exitGrace = 5 * time.Second

// noPrompts keeps git, ssh and Git Credential Manager from asking, on a terminal or in a
// window. An empty GIT_ASKPASS also overrides core.askPass and SSH_ASKPASS.
var noPrompts = []string{"GIT_TERMINAL_PROMPT=0", "GIT_ASKPASS=", "SSH_ASKPASS_REQUIRE=never", "GCM_INTERACTIVE=never"}

// noGrafts keeps a commit's parents its own, as --no-replace-objects does. It names no file, since git warns of any that it can open.
const noGrafts = "GIT_GRAFT_FILE=" + os.DevNull + "/none"

// Repo is a git directory: a bare repository, or a work tree's .git.
type Repo struct {
	Dir string
	// Protocols is GIT_ALLOW_PROTOCOL. Empty allows none, so that a partial
	// clone fails on an absent object instead of fetching them one by one.
	Protocols string
	// Config holds settings such as "gc.auto=0", and Env more environment, for each command.
	// Other users can read the first, so secrets belong in the second.
	Config, Env []string
}

// Error is the failure of a git command.
type Error struct {
	verb, said string
	// Answer is set by RunRemote, if an HTTP remote has answered.
	Answer Answer
}

func (e *Error) Error() string {
	text := fmt.Sprintf("git %s: %.1000s", e.verb, e.said)
	if untrustedHost.MatchString(e.said) {
		text += "; git takes a private certificate authority from GIT_SSL_CAINFO or http.sslCAInfo, and not from SSL_CERT_FILE"
	}
	return text
}

// untrustedHost is what git says of a certificate's unknown authority, with GnuTLS and with OpenSSL. Its exit code doesn't tell.
var untrustedHost = regexp.MustCompile(`server certificate verification failed|SSL certificate problem`)

// Command is a git process.
type Command struct {
	*exec.Cmd
	verb   string
	stderr bytes.Buffer
}

// Command prepares git with the given arguments. It is stopped when ctx ends.
func (r Repo) Command(ctx context.Context, args ...string) *Command {
	global := []string{"--git-dir=" + r.Dir, "--no-replace-objects"}
	for _, setting := range append([]string{"core.fsmonitor=", "core.hooksPath=" + os.DevNull}, r.Config...) {
		global = append(global, "-c", setting)
	}
	cmd := &Command{Cmd: exec.CommandContext(ctx, "git", slices.Concat(global, args)...), verb: args[0]}
	cmd.Env = slices.Concat(slices.DeleteFunc(cmd.Environ(), isCallersOwn), r.Env, noPrompts, []string{noGrafts, "GIT_ALLOW_PROTOCOL=" + r.Protocols})
	cmd.Stderr = &cmd.stderr
	// In a session of its own, git has no terminal for ssh to prompt on, and its helpers stop with it.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	cmd.WaitDelay = exitGrace
	return cmd
}

// isCallersOwn reports a variable that changes how git reads paths, or points it at a part of one repository, whatever
// --git-dir says. A hook or a wrapper sets these for its own, which a fetch or a gc here would then change.
// The latter are those of `git rev-parse --local-env-vars`, less the user's settings. GIT_CONFIG is no such setting: only `git config` heeds it.
func isCallersOwn(variable string) bool {
	name, _, _ := strings.Cut(variable, "=")
	return slices.Contains([]string{
		"GIT_DIR", "GIT_COMMON_DIR", "GIT_WORK_TREE", "GIT_IMPLICIT_WORK_TREE", "GIT_PREFIX", "GIT_INDEX_FILE",
		"GIT_CONFIG", "GIT_OBJECT_DIRECTORY", "GIT_ALTERNATE_OBJECT_DIRECTORIES", "GIT_GRAFT_FILE", "GIT_SHALLOW_FILE",
		"GIT_LITERAL_PATHSPECS", "GIT_GLOB_PATHSPECS", "GIT_NOGLOB_PATHSPECS", "GIT_ICASE_PATHSPECS", "GIT_ATTR_SOURCE",
	}, name)
}

// Wait waits for the process to end.
func (c *Command) Wait() error { return c.explain(c.Cmd.Wait()) }

func (c *Command) explain(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, exec.ErrNotFound) {
		return fmt.Errorf("install git to read git repositories: %w", err)
	}
	return &Error{verb: c.verb, said: cmp.Or(strings.Join(strings.Fields(c.stderr.String()), " "), err.Error())}
}

// Run runs a command and returns its output, without the last newline.
func (r Repo) Run(ctx context.Context, args ...string) (string, error) {
	return r.Command(ctx, args...).text()
}

// RunWithInput is Run for a command that reads its standard input.
func (r Repo) RunWithInput(ctx context.Context, input string, args ...string) (string, error) {
	cmd := r.Command(ctx, args...)
	cmd.Stdin = strings.NewReader(input)
	return cmd.text()
}

func (c *Command) text() (string, error) {
	out, err := c.Output()
	return strings.TrimSuffix(string(out), "\n"), c.explain(err)
}

// Holds reports whether the repository has a commit, which may be another project's: see Continues. Any string may be asked about.
func (r Repo) Holds(ctx context.Context, commit string) bool {
	if !IsID(commit) {
		return false
	}
	_, err := r.Run(ctx, "cat-file", "-e", commit+"^{commit}")
	return err == nil
}

// Continues reports whether head is of the same project as an earlier commit. Holding that commit doesn't show it:
// a workspace keeps those of every project that it has fetched, and a clone made with --reference finds all in its cache.
// So the two must share history. Only an empty head, which has no files to show, needs no more than the commit.
func (r Repo) Continues(ctx context.Context, head, earlier string) bool {
	if head == "" {
		return r.Holds(ctx, earlier)
	}
	return r.SharesHistory(ctx, head, earlier)
}

// readFile returns one of git's own files.
func (r Repo) readFile(ctx context.Context, name string) (string, error) {
	path, err := r.Run(ctx, "rev-parse", "--git-path", name)
	if err != nil {
		return "", err
	}
	content, err := os.ReadFile(path)
	return string(content), err
}

// CommonDir returns the git directory that all of the repository's work trees share.
func (r Repo) CommonDir(ctx context.Context) (string, error) {
	return r.Run(ctx, "rev-parse", "--git-common-dir")
}

// IsShallow reports a repository that lacks the start of its history.
func (r Repo) IsShallow(ctx context.Context) bool {
	answer, _ := r.Run(ctx, "rev-parse", "--is-shallow-repository") // One that can't be read isn't known to be.
	return answer == "true"
}

// IsMidway reports a work tree whose HEAD is only passing by a commit, in a rebase or a bisect.
func (r Repo) IsMidway(ctx context.Context) bool {
	paths, _ := r.Run(ctx, "rev-parse", "--git-path", "rebase-merge", "--git-path", "rebase-apply", "--git-path", "BISECT_LOG") // If it fails, so has the reading of HEAD.
	return slices.ContainsFunc(strings.Split(paths, "\n"), func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	})
}

// HasOnABranch reports whether HEAD or one of the repository's own branches leads to a commit. What was only fetched doesn't count.
func (r Repo) HasOnABranch(ctx context.Context, commit string) bool {
	if !r.Holds(ctx, commit) {
		return false
	}
	beyond, err := r.Run(ctx, "rev-list", "--max-count=1", "--ignore-missing", commit, "--not", "HEAD", "--branches", "--")
	return err == nil && beyond == ""
}

// IsBare reports a repository that has no work tree.
func (r Repo) IsBare(ctx context.Context) bool {
	answer, _ := r.Run(ctx, "rev-parse", "--is-bare-repository") // One that can't be read isn't known to be.
	return answer == "true"
}

// SharesHistory reports whether two commits have an ancestor in common, as far as the repository shows.
func (r Repo) SharesHistory(ctx context.Context, a, b string) bool {
	if !IsID(a) || !IsID(b) {
		return false
	}
	_, err := r.Run(ctx, "merge-base", a, b)
	return err == nil
}

// IsAncestor reports whether a commit is in the history of head, or is head, as far as the repository shows.
func (r Repo) IsAncestor(ctx context.Context, commit, head string) bool {
	if !IsID(commit) || !IsID(head) {
		return false
	}
	_, err := r.Run(ctx, "merge-base", "--is-ancestor", commit, head)
	return err == nil
}

// Oldest returns the furthest of a commit's first parents that the repository has.
func (r Repo) Oldest(ctx context.Context, commit string) (string, error) {
	return r.Run(ctx, "rev-list", "--first-parent", "--max-parents=0", commit, "--")
}

// Ancestors returns those of the commits that are in the history of head. It reads no tree.
func (r Repo) Ancestors(ctx context.Context, head string, commits []string) ([]string, error) {
	history, err := r.Run(ctx, "rev-list", head, "--")
	if err != nil {
		return nil, err
	}
	wanted := map[string]bool{}
	for _, commit := range commits {
		wanted[commit] = true
	}
	var found []string
	for commit := range strings.FieldsSeq(history) {
		if wanted[commit] {
			found = append(found, commit)
		}
	}
	return found, nil
}

// ParseRefs reads lines of an object id and a name into a map by name.
func ParseRefs(listing string) map[string]string {
	refs := map[string]string{}
	for line := range strings.Lines(listing) {
		if fields := Words(line); len(fields) == 2 && IsID(fields[0]) {
			refs[fields[1]] = fields[0]
		}
	}
	return refs
}

// Words splits a line at the white space that git knows. A ref's name, a path or a URL may hold any other, such as U+3000.
func Words(line string) []string {
	return strings.FieldsFunc(line, func(c rune) bool { return strings.ContainsRune(" \t\r\n", c) })
}

// IsID reports whether s is a whole SHA-1 or SHA-256 object id, and so can't be taken for an option.
func IsID(s string) bool {
	return (len(s) == 40 || len(s) == 64) && strings.Trim(s, "0123456789abcdef") == ""
}
