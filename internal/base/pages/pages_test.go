package pages

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGrowKeepsTheBytesAndMakesRoom(t *testing.T) {
	for _, n := range []int{0, 1, large - 1, large, 3*large + 1} {
		grown := Grow([]byte("kept"), n)
		require.Equal(t, "kept", string(grown))
		require.GreaterOrEqual(t, cap(grown)-len(grown), n)
		require.Same(t, &grown[0], &Grow(grown, n)[0], "there is room already")
	}
}
