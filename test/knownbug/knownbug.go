// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
//
// Such a test runs in a process of its own, so a panic, a hang or a data race in it harms no other.
// It is then skipped if it has failed in the way that its mark expects. Any other outcome fails it, a pass too.
// Every bug that has such a test is in docs/known-issues.md.
package knownbug

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/procattr"
	"github.com/spur-search/spur/test/tier"
)

const (
	// strictVariable makes marked tests run, and fail, as any other does.
	strictVariable = "SPUR_TEST_STRICT"
	// reportVariable names a file that gets a line for each marked test, since go test hides what skipped tests say.
	reportVariable = "SPUR_TEST_KNOWN_BUGS"

	// patience is longer than any test waits for anything, so only a real hang reaches it.
	patience = 5 * time.Minute
)

// Expect marks the calling test or subtest as expected to fail. It must come first in it, or just
// after t.Parallel. The bug is said in a few words, as in "a revoked token still reads".
//
// failure is text from the report of the testify assertion that the bug makes fail, usually that assertion's message.
// It must be the first to fail, and must fail in every run.
func Expect(t *testing.T, bug, failure string) {
	t.Helper()
	require.NotEmpty(t, failure, "a known bug needs the failure that shows it")
	if os.Getenv(strictVariable) != "" {
		return
	}
	if !tier.Stress() {
		t.Skipf("known bug, which runs with -tags stress: %s", bug)
	}
	output, ended := runApart(t)
	verdict, err := judge(t.Name(), output, ended, failure)
	require.NoError(t, err, "known bug: %s\nThe test said:\n%s", bug, output)
	line := fmt.Sprintf("known bug %s: %s (%s)", verdict, bug, t.Name())
	report(t, line)
	t.Skipf("%s\nRun it with %s=1 to see its output.", line, strictVariable)
}

// assertionReport matches what testify prints of a failed assertion, after its trace. Each of its lines has a tab after the indent.
var assertionReport = regexp.MustCompile(`(?m)^ +\tError: .*\n(?: +\t.*\n)*`)

// judge returns what to say of a run that ended as its mark allows, and otherwise an error.
func judge(test, output string, ended error, failure string) (verdict string, _ error) {
	exit, _ := errors.AsType[*exec.ExitError](ended)
	switch {
	case ended == nil && strings.Contains(output, "--- SKIP: "+test+" "):
		return "can't be tried here", nil
	case ended == nil:
		return "", errors.New("the bug no longer shows: remove the test's mark, and its line in docs/known-issues.md")
	case exit == nil || exit.ExitCode() != 1: // A test that merely fails exits with 1.
		return "", fmt.Errorf("the test has panicked, hung or not started: %w", ended)
	case strings.Contains(output, "WARNING: DATA RACE"):
		return "", errors.New("the test has a data race")
	case !strings.Contains(assertionReport.FindString(output), failure):
		return "", fmt.Errorf("the test has failed, but its first failed assertion doesn't say %q", failure)
	}
	return "still shows", nil
}

// runApart runs just this test again, in another process.
func runApart(t *testing.T) (output string, err error) {
	binary, err := os.Executable()
	if err != nil {
		return "", err
	}
	var levels []string
	for level := range strings.SplitSeq(t.Name(), "/") {
		levels = append(levels, "^"+regexp.QuoteMeta(level)+"$")
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	test := exec.CommandContext(ctx, binary, "-test.v", "-test.run", strings.Join(levels, "/"),
		"-test.parallel", flag.Lookup("test.parallel").Value.String())
	test.Env = append(os.Environ(), strictVariable+"=1", "SPUR_TEST_KEEP=") // An expected failure isn't worth its disks.
	test.SysProcAttr = procattr.Child()
	// A process that the test left behind may hold its output open.
	test.WaitDelay = time.Second
	said, err := test.CombinedOutput()
	if errors.Is(err, exec.ErrWaitDelay) {
		err = nil
	}
	return string(said), err
}

func report(t *testing.T, line string) {
	path := os.Getenv(reportVariable)
	if path == "" {
		return
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(t, err)
	_, err = fmt.Fprintln(file, line)
	require.NoError(t, errors.Join(err, file.Close()))
}
