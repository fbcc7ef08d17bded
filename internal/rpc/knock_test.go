package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/wait"
)

func TestAWantedLinkIsMadeSoonAfterACutEnds(t *testing.T) {
	const cutLasts, resentAfter = 1100 * time.Millisecond, 3 * time.Second
	for name, c := range map[string]struct {
		isWanted        bool
		roundTrip, took time.Duration
		attempts        int32
	}{
		"wanted":            {true, time.Millisecond, 6*knockEvery + time.Millisecond, 7},
		"on a slow network": {true, 500 * time.Millisecond, 6*knockEvery + 500*time.Millisecond, 9},
		"not wanted":        {false, time.Millisecond, resentAfter + time.Millisecond, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				var attempts atomic.Int32
				conn, err := knock(t.Context(), func() bool { return c.isWanted }, func(ctx context.Context) (net.Conn, error) {
					attempts.Add(1)
					takes := c.roundTrip
					if time.Since(began) < cutLasts {
						takes += resentAfter
					}
					if !wait.Sleep(ctx, takes) {
						return nil, ctx.Err()
					}
					near, _ := net.Pipe()
					return near, nil
				})
				require.NoError(t, err)
				require.NoError(t, conn.Close())
				require.Equal(t, []any{c.took, c.attempts}, []any{time.Since(began), attempts.Load()})
			})
		})
	}
}
