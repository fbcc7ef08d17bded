package harness

import (
	"bytes"
	"context"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/procattr"
)

// child is a spur process that the test itself started.
type child struct {
	Process
	exited chan struct{}
	err    error // what Wait returned; set before exited is closed
}

// startChild runs spur in a process group of its own, with its output appended to log.
// An empty binary stands for Binary's.
func startChild(t testing.TB, binary, name, log string, env []string, args ...string) *child {
	t.Helper()
	if binary == "" {
		binary = Binary(t)
	}
	output, err := os.OpenFile(log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer output.Close()
	command := exec.Command(binary, args...)
	command.Env = Environment(env)
	command.Stdout, command.Stderr = output, output
	command.SysProcAttr = procattr.Child()
	require.NoError(t, command.Start())
	c := &child{Process: Process{Name: name, PID: command.Process.Pid}, exited: make(chan struct{})}
	go func() {
		c.err = command.Wait()
		close(c.exited)
	}()
	return c
}

func (c *child) running() bool {
	select {
	case <-c.exited:
		return false
	default:
		return true
	}
}

// freeze pauses the child without waiting for that.
func (c *child) freeze() {
	if c.running() {
		_ = syscall.Kill(c.PID, syscall.SIGSTOP)
	}
}

// killGroup kills the child and whatever it started in its group.
func (c *child) killGroup() {
	if c.running() {
		_ = syscall.Kill(-c.PID, syscall.SIGKILL)
	}
	<-c.exited
}

// Environment is the test's own, without the variables that spur would take for flags.
func Environment(extra []string) []string {
	isFlag := func(variable string) bool { return strings.HasPrefix(variable, "SPUR_") }
	return append(slices.DeleteFunc(os.Environ(), isFlag), extra...)
}

// Output is what a finished command left.
type Output struct {
	Stdout, Stderr string
	ExitCode       int
}

// Run runs spur to its end, with SPUR_TOKEN set to token.
func Run(t testing.TB, token string, args ...string) Output {
	t.Helper()
	binary := Binary(t)
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, binary, args...)
	command.Env = Environment([]string{"SPUR_TOKEN=" + token})
	command.Dir = t.TempDir()
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	require.NoError(t, ctx.Err(), "spur %v hangs: %s", args, &stderr)
	require.NotNil(t, command.ProcessState, "spur didn't start: %v", err)
	return Output{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

// workDir returns a folder that goes with the test. With SPUR_TEST_KEEP set, a failed test's stays.
func workDir(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "spur-test-")
	require.NoError(t, err)
	t.Cleanup(func() {
		reviewLogs(t, dir)
		// It keeps a failed test's disks and logs. It is off because they fill the disk. Turn it on to debug.
		if t.Failed() && os.Getenv("SPUR_TEST_KEEP") != "" {
			t.Logf("kept %s", dir)
			return
		}
		require.NoError(t, os.RemoveAll(dir))
	})
	return dir
}

var crash = regexp.MustCompile(`(?m)(^|[\]|:] )(panic: |fatal error: |WARNING: DATA RACE)`)

// reviewLogs fails the test if a process crashed by itself, and prints the logs of a failed test.
func reviewLogs(t testing.TB, dir string) {
	const shown = 4 << 10 // a screenful, or the top of a stack trace
	logs := map[string][]byte{}
	for path := range Files(dir) {
		// Pebble's write-ahead logs are *.log too, with a number for a name.
		if name, ok := strings.CutSuffix(filepath.Base(path), ".log"); ok && strings.Trim(name, "0123456789") != "" {
			logs[name], _ = os.ReadFile(path)
		}
	}
	for name, log := range logs {
		if at := crash.FindIndex(log); at != nil {
			t.Errorf("%s crashed:\n%s", name, log[at[0]:min(at[0]+shown, len(log))])
		}
	}
	if t.Failed() {
		for _, name := range slices.Sorted(maps.Keys(logs)) {
			t.Logf("the end of %s.log:\n%s", name, logs[name][max(0, len(logs[name])-shown):])
		}
	}
}
