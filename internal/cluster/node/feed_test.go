package node

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/cluster/feeder"
	"github.com/spur-search/spur/internal/wire"
)

// pausingFeeder sends the log up to an epoch, and then falls silent.
type pausingFeeder struct {
	awakeFeeder
	grpc.ClientStream
	pausesAt, sent uint64
	ctx            context.Context
}

func (r pausingFeeder) Follow(ctx context.Context, req *wire.FollowRequest, _ ...grpc.CallOption) (grpc.ServerStreamingClient[wire.Tick], error) {
	return &pausingFeeder{pausesAt: r.pausesAt, sent: req.After, ctx: ctx}, nil
}

func (r *pausingFeeder) Recv() (*wire.Tick, error) {
	if r.sent >= r.pausesAt {
		<-r.ctx.Done()
		return nil, r.ctx.Err()
	}
	r.sent++
	return &wire.Tick{Updates: []*wire.Update{{Epoch: r.sent}}}, nil
}

func TestLogGoesOnThroughAnotherFeederWhenOnePauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clients := map[string]wire.FeederClient{"first": pausingFeeder{pausesAt: 2}, "second": pausingFeeder{pausesAt: 9}}
		n := &Node{feeders: newFeeders(func(address string) wire.FeederClient { return clients[address] })}
		n.feeders.settle([]string{"first", "second"})
		var epochs []uint64
		began := time.Now()
		err := n.follow(t.Context(), 0, &wire.FollowRequest{}, func(u update) error {
			epochs = append(epochs, u.Epoch)
			if u.Epoch == 4 {
				return io.EOF
			}
			return nil
		})
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, []any{[]uint64{1, 2, 3, 4}, feeder.Silence + changePause}, []any{epochs, time.Since(began)})
	})
}
