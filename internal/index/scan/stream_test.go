package scan

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzKeyBounds(f *testing.F) {
	f.Add([]byte{0})
	f.Add(append([]byte{0, 0xff}, bytes.Repeat([]byte{0xff}, 20)...))
	f.Add(append(encodeKey(key{rank: ranks - 1})[:2], bytes.Repeat([]byte{0xff}, 25)...))
	f.Add([]byte{0xff, 1})
	f.Fuzz(func(t *testing.T, bound []byte) {
		if len(bound) == 0 {
			return
		}
		next := firstKeyAfter(bound)
		require.True(t, next == beyond || bytes.Compare(encodeKey(next), bound) > 0)
		require.True(t, next == key{} || bytes.Compare(lastKeyBefore(next), bound) <= 0)
		require.Equal(t, next, firstKeyAfter(lastKeyBefore(next)))
	})
}
