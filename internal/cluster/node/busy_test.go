package node

import (
	"context"
	"sync/atomic"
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
		require.Equal(t, "own", f.pick(0))
	})
}

// linedFeeder has a line for the store that never empties. So it is busy, except for a process that it feeds.
type linedFeeder struct {
	awakeFeeder
	isCutOff, feeds atomic.Bool
}

func (f *linedFeeder) ReadSlice(ctx context.Context, _ *wire.SliceRequest, _ ...grpc.CallOption) (*wire.SliceResponse, error) {
	if f.isCutOff.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(time.Second)
	return &wire.SliceResponse{Busy: !f.feeds.Load()}, nil
}

// fedByLines returns a process's feeders, with a stream that follows its pick.
func fedByLines(t *testing.T, order ...string) (*feeders, map[string]*linedFeeder) {
	byAddress := map[string]*linedFeeder{}
	for _, address := range order {
		byAddress[address] = new(linedFeeder)
	}
	f := newFeeders(func(address string) wire.FeederClient { return byAddress[address] })
	f.settle(order)
	go f.keepReturning(t.Context())
	go func() {
		for t.Context().Err() == nil {
			f.stream(t.Context(), func(ctx context.Context, client wire.FeederClient) error {
				client.(*linedFeeder).feeds.Store(true)
				defer client.(*linedFeeder).feeds.Store(false)
				<-ctx.Done()
				return ctx.Err()
			})
		}
	}()
	return f, byAddress
}

func TestAProcessLeavesAFeederThatCannotReachTheStoreWhileOthersAreBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, gateways := fedByLines(t, "own", "neighbour", "far")
		gateways["own"].isCutOff.Store(true)
		gateways["neighbour"].isCutOff.Store(true)
		for attempt := range 3 {
			require.Equal(t, "own", f.pick(0), "a store that answers nobody is no reason to leave")
			_, _, err := f.readSlice(t.Context(), &wire.SliceRequest{}, attempt, firstFetch)
			require.Error(t, err)
		}
		for _, attempt := range []int{3, 0} {
			_, _, err := f.readSlice(t.Context(), &wire.SliceRequest{}, attempt, firstFetch)
			require.NoError(t, err)
		}
		require.False(t, gateways["own"].feeds.Load())

		time.Sleep(2 * detourFor)
		require.True(t, gateways["own"].feeds.Load())
	})
}

func TestASliceThatEachFeederFailsToReadCausesOneDetour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, gateways := fedByLines(t, "own", "second", "third")
		for attempt, first := range []string{"own", "second"} {
			gateways[first].isCutOff.Store(true)
			_, _, err := f.readSlice(t.Context(), &wire.SliceRequest{}, attempt+1, firstFetch)
			require.Error(t, err)
			require.Equal(t, "second", f.pick(0))
		}
	})
}
