package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
		f := newFeeders(func(string) wire.FeederClient { return nil })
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
