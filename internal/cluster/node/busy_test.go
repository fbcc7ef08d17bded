package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

// busyFeeder takes a second to answer, and is busy until a time.
type busyFeeder struct {
	wire.FeederClient
	until time.Time
}

func (f busyFeeder) ReadSlice(ctx context.Context, _ *wire.SliceRequest, _ ...grpc.CallOption) (*wire.SliceResponse, error) {
	if !wait.Sleep(ctx, time.Second) {
		return nil, ctx.Err()
	}
	return &wire.SliceResponse{Busy: time.Now().Before(f.until)}, nil
}

func TestAProcessWaitsForABusyFeederAtItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked, feeder := map[string]int{}, busyFeeder{until: time.Now().Add(10 * time.Second)}
		f := newFeeders(func(address string) wire.FeederClient {
			asked[address]++
			return feeder
		})
		f.settle([]string{"own", "other"})
		resp, _, err := f.readSlice(t.Context(), &wire.SliceRequest{}, 1, firstFetch)
		require.NoError(t, err)
		require.False(t, resp.Busy)
		require.Equal(t, map[string]int{"other": 1, "own": 9}, asked)
	})
}
