package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheVisibleEpochWaitsForReplicasThatRewriteARepository(t *testing.T) {
	const stepsPerSecond = 2
	for seconds, waits := range map[int]bool{25: true, 35: false} {
		w := newWorld(t, 2, 2)
		w.push("o/mono", files{"x": 0})
		w.settle(20)
		before := w.meta().Epoch
		w.nodes[0].rewriting, w.nodes[1].rewriting = true, true
		w.push("o/new", files{"y": 1}) // A new repository is a change of access too.
		w.settle(seconds * stepsPerSecond)
		require.Equal(t, waits, w.meta().Visible <= before, "after %d s, the replicas have the visible epoch", seconds)

		w.nodes[0].rewriting, w.nodes[1].rewriting = false, false
		w.settle(4)
		require.NotEmpty(t, w.indexed("o/new"))
	}
}
