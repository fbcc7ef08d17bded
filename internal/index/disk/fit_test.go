package disk

import (
	"testing"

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
