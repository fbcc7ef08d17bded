//go:build linux && stress

package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
	"github.com/spur-search/spur/test/harness"
)

func withRefs(config *checker.Config) { config.Refs = true }

// The horizons are seconds long, so the ids of deleted refs are reused throughout.
func TestRefsKeepEveryPromiseThroughFaultsAndSplits(t *testing.T) {
	shape := rebuilding(redundant())
	shape.Shards = 3
	tr, random := begin(t, *randomSeed, shape, withRefs), oracle.NewGenerator(*randomSeed, 0)
	const tag = "steady/r:refs/tags/v1"
	word := tr.newWord()
	tr.push(spread("steady/r", "default", 10))
	tr.push(spread(tag, word, 100))
	tr.resize(6)
	tr.overlapFaults(random, append(tr.harshFaults(random), faults...))
	harness.AwaitGrown(t, tr.admin)
	tr.finds(word+" ref:v1", 100)
	tr.finds(word, 0)
	require.Positive(t, tr.end().Checked["location in a ref"])
}

func TestAccessToRefsChangesWhileShardsAreStarved(t *testing.T) {
	changeAccessWhileStarved(t, withRefs)
}
