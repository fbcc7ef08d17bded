package cli

import (
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestOnlyACommandThatCallsTheServerAsksIfItRuns(t *testing.T) {
	for cmd, asks := range map[*cobra.Command]bool{statusCommand(): true, {Use: "backup"}: false} {
		var stderr strings.Builder
		cmd.SetErr(&stderr)
		report(cmd, syscall.ECONNREFUSED)
		require.Equal(t, asks, strings.Contains(stderr.String(), "Is the server running?"), cmd.Use)
	}
}
