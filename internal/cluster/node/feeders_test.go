package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/feeder"
	"github.com/spur-search/spur/internal/wire"
)

func TestAProcessSaysThatItHasStartedUntilTheLeaderHasHeardItOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		started := &wire.NodeReport{Node: &wire.Node{Name: "a"}}
		var carried [][]*wire.NodeReport
		newFeeders(nil).discover(ctx, started, func(_ context.Context, question *wire.Reports) (*wire.Feeders, error) {
			carried = append(carried, question.List)
			switch len(carried) {
			case 1:
				return nil, errors.New("there is no leader")
			case 3:
				cancel()
			}
			return &wire.Feeders{}, nil
		})
		require.Equal(t, [][]*wire.NodeReport{{started}, {started}, nil}, carried)
	})
}

// Only the log's stream notices soon that a feeder is silent. Reports that went back to one alone
// would be missed for so long that the process is taken for down.
func TestStreamsReturnToTheirOwnFeederTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFeeders(func(string) wire.FeederClient { return awakeFeeder{} })
		f.settle([]string{"own", "other"})
		go f.keepReturning(t.Context())
		synctest.Wait()
		f.stream(t.Context(), failAtOnce)
		require.Equal(t, "other", f.pick(0))
		left := make(chan time.Time)
		for range 2 {
			go f.stream(t.Context(), func(ctx context.Context, _ wire.FeederClient) error {
				<-ctx.Done()
				left <- time.Now()
				return ctx.Err()
			})
		}
		first, second := <-left, <-left
		require.Equal(t, first, second)
		require.Equal(t, "own", f.pick(0))
	})
}

func failAtOnce(context.Context, wire.FeederClient) error { return errors.New("it fell silent") }

type awakeFeeder struct{ wire.FeederClient }

func (awakeFeeder) Ping(context.Context, *wire.Empty, ...grpc.CallOption) (*wire.Pong, error) {
	return &wire.Pong{}, nil
}

type silentFeeder struct{ wire.FeederClient }

func (silentFeeder) Ping(ctx context.Context, _ *wire.Empty, _ ...grpc.CallOption) (*wire.Pong, error) {
	<-ctx.Done()
	return nil, status.FromContextError(ctx.Err()).Err()
}

// unreachedFeeder fails a ping at once, as one does after a dial has timed out. A stream to it would still wait.
type unreachedFeeder struct{ wire.FeederClient }

func (unreachedFeeder) Ping(context.Context, *wire.Empty, ...grpc.CallOption) (*wire.Pong, error) {
	return nil, status.Error(codes.Unavailable, "the dial timed out")
}

// leaderlessFeeder answers pings, and can't pass reports on.
type leaderlessFeeder struct{ wire.FeederClient }

func (leaderlessFeeder) Ping(context.Context, *wire.Empty, ...grpc.CallOption) (*wire.Pong, error) {
	return &wire.Pong{LacksLeader: true}, nil
}

// feedersOf returns the feeders of a process whose order is these gateways, named by their positions.
func feedersOf(gateways ...wire.FeederClient) *feeders {
	var order []string
	for i := range gateways {
		order = append(order, fmt.Sprint(i))
	}
	f := newFeeders(func(address string) wire.FeederClient { return gateways[slices.Index(order, address)] })
	f.settle(order)
	return f
}

func TestAStreamThatWorksIsNotGivenUpForASilentFeeder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := feedersOf(leaderlessFeeder{}, silentFeeder{}, awakeFeeder{})
		began := time.Now()
		f.stream(t.Context(), func(ctx context.Context, _ wire.FeederClient) error {
			go f.stream(t.Context(), failAtOnce) // Its reports don't get through.
			<-ctx.Done()
			return ctx.Err()
		})
		require.Equal(t, "2", f.pick(0))
		require.Equal(t, pingGap, time.Since(began))
		time.Sleep(changePause)
	})
}

// leaveUselessFeeders returns how long streams take to get from the first feeder to one that works.
func leaveUselessFeeders(ctx context.Context, f *feeders) (took time.Duration) {
	began, works := time.Now(), false
	for !works {
		f.stream(ctx, func(ctx context.Context, client wire.FeederClient) error {
			_, works = client.(awakeFeeder)
			if works {
				took = time.Since(began)
				return nil
			}
			wait.Sleep(ctx, feeder.Silence)
			return errors.New("it fell silent")
		})
	}
	return took
}

var uselessFeeders = map[string]wire.FeederClient{
	"in a lost zone": silentFeeder{}, "beyond a long cut": unreachedFeeder{}, "cut off from the leader": leaderlessFeeder{},
}

// Addresses needn't tell zones apart, so a lost zone's feeders may come one after another.
func TestAProcessSoonFindsAFeederThatWorksAcrossACutLink(t *testing.T) {
	for name, useless := range uselessFeeders {
		for inARow := 1; inARow <= mostPinged; inARow++ {
			synctest.Test(t, func(t *testing.T) {
				f := feedersOf(append(slices.Repeat([]wire.FeederClient{useless}, inARow), awakeFeeder{}, awakeFeeder{})...)
				require.LessOrEqual(t, leaveUselessFeeders(t.Context(), f), 2*feeder.Silence, "%d %s", inARow, name)
				require.Equal(t, fmt.Sprint(inARow), f.pick(0), name)
			})
		}
	}
}

func TestAProcessFindsTheOnlyFeederThatWorksAmongMany(t *testing.T) {
	for name, useless := range uselessFeeders {
		synctest.Test(t, func(t *testing.T) {
			f := feedersOf(append(slices.Repeat([]wire.FeederClient{useless}, 30), awakeFeeder{})...)
			require.LessOrEqual(t, leaveUselessFeeders(t.Context(), f), 6*(feeder.Silence+changePause), name)
		})
	}
}

// That is so during an election, and for a process that has itself been cut off.
func TestAProcessStaysWhileNoFeederIsFitter(t *testing.T) {
	for name, useless := range uselessFeeders {
		synctest.Test(t, func(t *testing.T) {
			f := feedersOf(useless, useless, useless)
			f.stream(t.Context(), failAtOnce)
			require.Equal(t, []string{"0", "1", "2"}, f.inTurn(), name)
			require.False(t, f.noneWorks(), name)
		})
	}
}

func TestAProcessTakesTheLogFromAFeederThatLacksTheLeaderIfItsOwnIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := feedersOf(silentFeeder{}, leaderlessFeeder{}, silentFeeder{})
		f.stream(t.Context(), failAtOnce)
		require.Equal(t, "1", f.pick(0))
	})
}

// A zone's processes all move to the last of its gateways that is cut off.
func TestAProcessWaitsOutACutAtItsOwnFeeder(t *testing.T) {
	for name, test := range map[string]struct {
		own     wire.FeederClient
		waitsAt string
	}{
		"its own is as unfit": {leaderlessFeeder{}, "0"},
		"its own is gone":     {silentFeeder{}, "2"},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := feedersOf(test.own, silentFeeder{}, leaderlessFeeder{}, leaderlessFeeder{})
			f.move("0", "2")
			for range strandedAfter - 1 {
				f.stream(t.Context(), failAtOnce)
				require.Equal(t, "2", f.pick(0), "it may only be an election")
			}
			for range 2 * strandedAfter {
				f.stream(t.Context(), failAtOnce)
				require.Equal(t, test.waitsAt, f.pick(0), name)
			}
		})
	}
}

func TestAProcessWhoseFeedersAllFailAsksTheLeaderForOthers(t *testing.T) {
	for name, useless := range uselessFeeders {
		synctest.Test(t, func(t *testing.T) {
			f := newFeeders(func(address string) wire.FeederClient {
				if address == "new" {
					return awakeFeeder{}
				}
				return useless
			})
			f.settle([]string{"a", "b"})
			var questions atomic.Int32
			go f.keepReturning(t.Context())
			go f.discover(t.Context(), &wire.NodeReport{}, func(context.Context, *wire.Reports) (*wire.Feeders, error) {
				questions.Add(1)
				return &wire.Feeders{Addresses: []string{"a", "new"}}, nil
			})
			leaveUselessFeeders(t.Context(), f)
			time.Sleep(missLife)
			require.EqualValues(t, 1, questions.Load(), name)
		})
	}
}

// cutFeeder is behind a cut link, so a read waits for as long as it may.
type cutFeeder struct{ silentFeeder }

func (cutFeeder) ReadSlice(ctx context.Context, _ *wire.SliceRequest, _ ...grpc.CallOption) (*wire.SliceResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

type readingFeeder struct{ awakeFeeder }

func (readingFeeder) ReadSlice(context.Context, *wire.SliceRequest, ...grpc.CallOption) (*wire.SliceResponse, error) {
	return &wire.SliceResponse{Data: []byte("slice")}, nil
}

func TestAReadOfASliceLeavesASilentFeederWithItsProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := feedersOf(cutFeeder{}, cutFeeder{}, readingFeeder{})
		began := time.Now()
		go f.stream(t.Context(), func(ctx context.Context, _ wire.FeederClient) error {
			wait.Sleep(ctx, feeder.Silence)
			return errors.New("it fell silent")
		})
		resp, _, err := f.readSlice(t.Context(), &wire.SliceRequest{}, 0, firstFetch)
		require.NoError(t, err)
		require.Equal(t, "slice", string(resp.Data))
		require.Equal(t, feeder.Silence+pingGap, time.Since(began))
	})
}
