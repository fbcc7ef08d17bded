package disk

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheCacheStopsGrowingWhenTheMachineIsShortOfMemory(t *testing.T) {
	c := NewCache(10 * slabFrames * PageSize)
	c.mayGrow = func() bool { return c.made < 2*slabFrames }
	page := make([]byte, PageSize)
	for key := uint64(1); key < 20*slabFrames; key++ {
		require.True(t, c.has(c.put(key, page), key))
	}
	require.EqualValues(t, 3*slabFrames-1, c.made)
}
