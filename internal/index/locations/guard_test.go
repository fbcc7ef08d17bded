package locations

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGuardCatchesALibrarysOwnPanic(t *testing.T) {
	err := Guard(func() error {
		new(strings.Builder).Grow(-1)
		return nil
	})
	require.ErrorIs(t, err, errFault)
}
