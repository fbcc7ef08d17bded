package lru

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEvictsTheLeastRecentlyUsedByBytes(t *testing.T) {
	c := New[string, int](3 * (1000 + entryOverhead))
	holds := func() (keys string) {
		for _, key := range c.entries.Keys() {
			keys += key
		}
		return keys
	}
	c.Add("a", 1, 1000)
	c.Add("b", 2, 1000)
	c.Add("c", 3, 1000)
	c.Add("b", 4, 1000)
	require.Equal(t, "acb", holds(), "replacing an entry frees its bytes")
	value, ok := c.Get("a")
	require.True(t, ok)
	require.Equal(t, 1, value)
	c.Add("d", 5, 1001)
	require.Equal(t, "ad", holds())
	c.Add("e", 6, 2000)
	require.Equal(t, "ad", holds(), "one large entry mustn't empty the cache")
}
