//go:build stress

package knownbug

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	// examplesVariable lets the examples run, most of which fail on purpose.
	examplesVariable = "KNOWNBUG_EXAMPLES"
	expected         = "the sum is wrong"
	otherFailure     = "its first failed assertion doesn't say"
)

var examples = []struct {
	name string
	test func(*testing.T)
	// verdict is the report's for an outcome that the mark allows. Any other fails with complaint.
	verdict, complaint string
}{
	{name: "fails", test: func(t *testing.T) { require.Fail(t, "no", expected) }, verdict: "still shows"},
	{name: "skips", test: func(t *testing.T) { t.Skip("a program is missing") }, verdict: "can't be tried here"},
	{name: "passes", test: func(*testing.T) {}, complaint: "the bug no longer shows"},
	{name: "panics", test: func(*testing.T) { panic(expected) }, complaint: "panicked, hung"},
	{name: "dies", test: func(t *testing.T) {
		assert.Fail(t, expected)
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGKILL))
		select {}
	}, complaint: "panicked, hung"},
	{name: "logs", test: func(t *testing.T) {
		t.Log(expected)
		require.Fail(t, "the set-up is broken")
	}, complaint: otherFailure},
	{name: "stumbles", test: func(t *testing.T) {
		assert.Fail(t, "the set-up is broken")
		require.Fail(t, expected)
	}, complaint: otherFailure},
}

func TestExamples(t *testing.T) {
	if os.Getenv(examplesVariable) == "" {
		t.Skip("the next test runs these")
	}
	for _, example := range examples {
		t.Run(example.name, func(t *testing.T) {
			Expect(t, "it "+example.name, expected)
			example.test(t)
		})
	}
}

func TestAMarkedTestFailsUnlessItsBugShows(t *testing.T) {
	for _, example := range examples {
		t.Run(example.name, func(t *testing.T) {
			report := filepath.Join(t.TempDir(), "report")
			run := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^TestExamples$/^"+example.name+"$")
			run.Env = append(os.Environ(), examplesVariable+"=1", strictVariable+"=", reportVariable+"="+report)
			output, err := run.CombinedOutput()
			if example.complaint != "" {
				require.Error(t, err)
				require.Contains(t, string(output), example.complaint)
				return
			}
			require.NoError(t, err, "%s", output)
			line, err := os.ReadFile(report)
			require.NoError(t, err)
			require.Equal(t, "known bug "+example.verdict+": it "+example.name+" (TestExamples/"+example.name+")\n", string(line))
		})
	}
}
