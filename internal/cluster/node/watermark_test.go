package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestAWatermarkLeavesTheFewestExceptions(t *testing.T) {
	states := map[rune]wire.PushState{'s': wire.PushState_STAGED, 'u': wire.PushState_UNDER_WAY, 'f': wire.PushState_FAILING, 'l': wire.PushState_LACKS_CONTENT}
	for pattern, want := range map[string]struct {
		from       uint64
		exceptions map[uint64]wire.PushState
	}{
		"sss":       {0, map[uint64]wire.PushState{}},
		"ssuuu":     {3, map[uint64]wire.PushState{}},
		"usssuu":    {5, map[uint64]wire.PushState{1: wire.PushState_UNDER_WAY}},
		"suuuuuusu": {2, map[uint64]wire.PushState{8: wire.PushState_STAGED}},
		"sfl":       {0, map[uint64]wire.PushState{2: wire.PushState_FAILING, 3: wire.PushState_LACKS_CONTENT}},
		"fuul":      {2, map[uint64]wire.PushState{1: wire.PushState_FAILING, 4: wire.PushState_LACKS_CONTENT}},
	} {
		var pushes []pushState
		for i, letter := range pattern {
			pushes = append([]pushState{{uint64(i + 1), states[letter]}}, pushes...)
		}
		exceptions, from := asWatermark(pushes)
		require.Equal(t, want.from, from, pattern)
		require.Equal(t, want.exceptions, exceptions, pattern)
	}
}
