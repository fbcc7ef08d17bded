package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The bound is over 20 standard deviations from the half that luck gets right.
func TestReportsAroundAPushDoNotTellItsSize(t *testing.T) {
	const limit, used, ifSmall, ifLarge, trials = 1 << 30, 1 << 29, 120, 200, 10_000
	right := 0
	for trial := range trials {
		growth := []uint64{ifSmall, ifLarge}[trial%2]
		before, after := blurredRoom(limit, used), blurredRoom(limit, used+growth)
		require.LessOrEqual(t, before, uint64(limit-used))
		require.GreaterOrEqual(t, before, uint64(limit-used-limit/blurShare))
		looksLarge := before > after+(ifSmall+ifLarge)/2
		if looksLarge == (growth == ifLarge) {
			right++
		}
	}
	require.InDelta(t, trials/2, right, trials/9)
}
