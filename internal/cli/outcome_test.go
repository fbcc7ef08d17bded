package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestAnExportWithAGapExitsWith2(t *testing.T) {
	for _, reason := range []string{api.ReasonDamaged, api.ReasonBudget, api.ReasonAccessLost} {
		for files := range 2 {
			done := &api.ExportDone{Files: files, Partial: true, PartialReasons: []string{reason}}
			require.Equal(t, exitError, exportOutcome(done).status(), reason)
		}
	}
}
