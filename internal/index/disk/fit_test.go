package disk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/headroom"
)

func TestALimitHoldsHoweverMuchSeemsSpare(t *testing.T) {
	const limit = 64 << 20
	memory := headroom.Memory{Limit: 64 << 30, Spare: 60 << 30}
	c := fittedCache(memory, limit)
	c.Resize(fittingSize(limit, memory))
	require.EqualValues(t, limit/PageSize, c.limit)
	require.Greater(t, int64(fittedCache(memory, 0).limit)*PageSize, int64(50<<30))
}

func TestMemoryIsWatchedMoreCloselyAsItRunsShort(t *testing.T) {
	for spare, want := range map[int64]time.Duration{0: soonestFit, 400 << 20: soonestFit, leastReserve + 2<<30: time.Second, 1 << 40: latestFit} {
		require.Equal(t, want, nextFit(headroom.Memory{Limit: 3 << 30, Spare: spare}))
	}
}
