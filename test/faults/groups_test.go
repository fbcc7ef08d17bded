//go:build linux && stress

package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

func TestGroupsOfRepositoriesKeepEveryPromiseThroughFaults(t *testing.T) {
	tr := begin(t, *randomSeed, rebuilding(redundant()), withRefs, func(config *checker.Config) { config.Groups = true })
	random := oracle.NewGenerator(*randomSeed, 0)
	tr.overlapFaults(random, faults)
	require.Positive(t, tr.end().Checked["location in a group"])
}
