//go:build linux && stress

package faults

import (
	"testing"

	"github.com/spur-search/spur/internal/lab/checker"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
	"github.com/spur-search/spur/test/harness"
)

func TestSpreadBlobsKeepEveryPromiseThroughFaultsAndSplits(t *testing.T) {
	shape := rebuilding(redundant())
	shape.Shards = 3
	tr := begin(t, *randomSeed, shape, withRefs, func(config *checker.Config) { config.SpreadsShared = true })
	random := oracle.NewGenerator(*randomSeed, 0)
	tr.resize(6)
	tr.overlapFaults(random, append(tr.harshFaults(random), faults...))
	harness.AwaitGrown(t, tr.admin)
	tr.end()
}
