package prefetch

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAskingIsHarmlessWhateverTheAddress(t *testing.T) {
	values := slices.Repeat([]uint32{7}, 1000)
	require.NotPanics(t, func() {
		Slice(values)
		Slice([]uint32(nil))
		Value(&values[999])
		Value((*[300]byte)(nil))
		Range(1<<30, 4096)
	})
	require.Equal(t, slices.Repeat([]uint32{7}, 1000), values)
}
