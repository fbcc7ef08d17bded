//go:build linux && stress

package faults

import (
	"testing"

	"github.com/spur-search/spur/internal/lab/checker"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
	"github.com/spur-search/spur/test/harness"
)

func TestHugeRepositoriesKeepEveryPromiseThroughFaults(t *testing.T) {
	shape := rebuilding(redundant())
	shape.Shards, shape.Binary = 3, harness.AllHugeBinary(t)
	tr := begin(t, *randomSeed, shape, withRefs, func(config *checker.Config) { config.AllAreHuge = true })
	tr.overlapFaults(oracle.NewGenerator(*randomSeed, 0), faults)
	tr.end()
}
