//go:build stress

package main

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

// A trial starts this program again, and pins itself to some cores. So it can't run inside the test.
func TestTrialsOfWidthAnswerAndCheckSearches(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("a gateway needs a core of its own")
	}
	lab := filepath.Join(t.TempDir(), "spur-lab")
	built, err := exec.Command("go", "build", "-buildvcs=false", "-o", lab, ".").CombinedOutput()
	require.NoError(t, err, "%s", built)
	trial := func(kind, flags string) string {
		const small = " --shards 32 --repos 40 --mean-files 5 --duration 1s --searches 30 --pushes 5 --access-changes 0"
		args := append([]string{"width", kind, harness.Binary(t)}, strings.Fields(flags+small)...)
		out, err := exec.CommandContext(t.Context(), lab, args...).CombinedOutput()
		require.NoError(t, err, "%s", out)
		return string(out)
	}
	require.Regexp(t, `(?m)^with writes +[1-9]`, trial("real", "--processes 2"))
	require.Regexp(t, `(?m)^machine-dead +[1-9]`, trial("stand-ins", "--processes 16 --gateways 1 --gateway-cores 1 --fault machine-dead"))
	require.Regexp(t, `(?ms)^peak +[1-9].*^ramp to 60 +[1-9].*^zone back`, trial("machines", "--processes 12 --per-machine 2 --gateways 3 --ramp 60"))
}
