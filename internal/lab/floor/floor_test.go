package floor

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARoundNeedsOneOfEachPairOfTwins(t *testing.T) {
	listen := func() net.Listener {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		return listener
	}
	silent, echo := listen(), listen()
	go func() { _ = Echo(t.Context(), echo) }()

	// So short a run has one round, which calls the first half.
	oneRound := Fanout{Addresses: []string{silent.Addr().String(), echo.Addr().String()}, Rate: 1e-6, Duration: time.Second}
	times, err := oneRound.Run(t.Context())
	require.NoError(t, err)
	require.Len(t, times.Rounds, 1)
	require.Len(t, times.Calls, 1)
	require.Equal(t, 1, times.Hedges)

	oneRound.Addresses = oneRound.Addresses[:1]
	_, err = oneRound.Run(t.Context())
	require.ErrorContains(t, err, "an even number of addresses")
}
