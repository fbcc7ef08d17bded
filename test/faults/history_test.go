//go:build linux && stress

package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

func TestHistoriesKeepEveryPromiseThroughFaults(t *testing.T) {
	tr := begin(t, *randomSeed, rebuilding(redundant()), withRefs, func(config *checker.Config) { config.Histories = true })
	tr.overlapFaults(oracle.NewGenerator(*randomSeed, 0), faults)
	require.Positive(t, tr.end().Checked["result in a history"])
}
