package scan

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/shard/locations"
)

func FuzzKeyBounds(f *testing.F) {
	f.Add([]byte{0})
	f.Add(append([]byte{3}, bytes.Repeat([]byte{0xff}, 20)...))
	f.Add(append([]byte{locations.Tiers - 1}, bytes.Repeat([]byte{0xff}, 25)...))
	f.Add([]byte{0xff, 1})
	f.Fuzz(func(t *testing.T, bound []byte) {
		if len(bound) == 0 {
			return
		}
		next := firstKeyAfter(bound)
		require.True(t, next == beyond || bytes.Compare(encodeKey(next), bound) > 0)
		require.True(t, next == segment.Key{} || bytes.Compare(lastKeyBefore(next), bound) <= 0)
		require.Equal(t, next, firstKeyAfter(lastKeyBefore(next)))
	})
}
