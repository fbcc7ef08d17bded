package node

import (
	"context"
	"errors"
	"slices"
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
	"github.com/spur-search/spur/test/knownbug"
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
		f.fail("own")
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

// awakeFeeder answers a ping as one of the last release does.
type awakeFeeder struct{ wire.FeederClient }

func (awakeFeeder) Ping(context.Context, *wire.Empty, ...grpc.CallOption) (*wire.Empty, error) {
	return nil, status.Error(codes.Unimplemented, "there is no such method")
}

type silentFeeder struct{ wire.FeederClient }

func (silentFeeder) Ping(ctx context.Context, _ *wire.Empty, _ ...grpc.CallOption) (*wire.Empty, error) {
	<-ctx.Done()
	return nil, status.FromContextError(ctx.Err()).Err()
}

func TestAStreamThatWorksIsNotGivenUpForASilentFeeder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clients := map[string]wire.FeederClient{"own": awakeFeeder{}, "beyond the cut": silentFeeder{}, "third": awakeFeeder{}}
		f := newFeeders(func(address string) wire.FeederClient { return clients[address] })
		f.settle([]string{"own", "beyond the cut", "third"})
		began := time.Now()
		f.stream(t.Context(), func(ctx context.Context, _ wire.FeederClient) error {
			f.fail("own") // It can't pass reports on.
			<-ctx.Done()
			return ctx.Err()
		})
		require.Equal(t, "third", f.pick(0))
		require.Equal(t, feeder.Silence, time.Since(began), "reports reach the third no later than by trying the second")
	})
}

// leaveSilentFeeders returns how long streams take to get from the first feeder to one that works.
func leaveSilentFeeders(ctx context.Context, f *feeders) (took time.Duration) {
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

// Addresses needn't tell zones apart, so a lost zone's feeders may come one after another.
func TestManySilentFeedersInARowCostNoMoreThanTwo(t *testing.T) {
	for lost := 1; lost <= 6; lost++ {
		synctest.Test(t, func(t *testing.T) {
			order := []string{"a", "b", "c", "d", "e", "f", "g", "h"}
			f := newFeeders(func(address string) wire.FeederClient {
				if slices.Index(order, address) < lost {
					return silentFeeder{}
				}
				return awakeFeeder{}
			})
			f.settle(order)
			require.LessOrEqual(t, leaveSilentFeeders(t.Context(), f), 2*(feeder.Silence+changePause), "with %d lost", lost)
			require.Equal(t, order[lost], f.pick(0))
		})
	}
}

func TestAProcessThatHearsNoFeederBlamesOnlyTheOneThatItTried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFeeders(func(string) wire.FeederClient { return silentFeeder{} })
		f.settle([]string{"own", "second", "third"})
		f.stream(t.Context(), func(context.Context, wire.FeederClient) error { return errors.New("it fell silent") })
		time.Sleep(2 * feeder.Silence)
		require.Equal(t, []string{"second", "third", "own"}, f.preferred())
		require.False(t, f.noneWorks())
	})
}

// unreachedFeeder fails a ping at once, as one does after a dial has timed out. A stream to it would still wait.
type unreachedFeeder struct{ wire.FeederClient }

func (unreachedFeeder) Ping(context.Context, *wire.Empty, ...grpc.CallOption) (*wire.Empty, error) {
	return nil, status.Error(codes.Unavailable, "the dial timed out")
}

// leaderlessFeeder answers pings, and can't pass reports on.
type leaderlessFeeder struct{ awakeFeeder }

func TestAProcessSoonFindsAFeederThatWorksAcrossACutLink(t *testing.T) {
	for name, failing := range map[string]wire.FeederClient{"beyond a long cut": unreachedFeeder{}, "cut off from the leader": leaderlessFeeder{}} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "pings don't tell every feeder that a cut link has made useless, so a process waits for each")
			synctest.Test(t, func(t *testing.T) {
				f := newFeeders(func(address string) wire.FeederClient {
					if address == "works" {
						return awakeFeeder{}
					}
					return failing
				})
				f.settle([]string{"a", "b", "c", "d", "e", "f", "works"})
				require.LessOrEqual(t, leaveSilentFeeders(t.Context(), f), 2*(feeder.Silence+changePause))
			})
		})
	}
}
