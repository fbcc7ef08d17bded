package roles

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTwoClustersThatRememberOnePortDoNotBothTakeIt(t *testing.T) {
	first := &ports{taken: map[string]int{}}
	defer first.release()
	address := first.address("gateway")
	second := &ports{last: first.taken, taken: map[string]int{}}
	defer second.release()
	require.NotEqual(t, address, second.address("gateway"))
	require.NoError(t, second.err)
}
