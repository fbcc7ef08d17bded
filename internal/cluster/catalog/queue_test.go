package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShortEntriesStillCarryThreeTimesThePeakOnASlowEtcd(t *testing.T) {
	require.Equal(t, usualCommands, commandLimit(5*time.Millisecond))
	for took := time.Millisecond; took < 600*time.Millisecond; took *= 2 {
		require.Greater(t, float64(commandLimit(took))/took.Seconds(), 1500.0, took)
	}
}
