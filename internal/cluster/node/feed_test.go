package node

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/cluster/relay"
	"github.com/spur-search/spur/internal/wire"
)

// pausingRelay sends the log up to an epoch, and then falls silent.
type pausingRelay struct {
	wire.RelayClient
	grpc.ClientStream
	pausesAt, sent uint64
	ctx            context.Context
}

func (r pausingRelay) Follow(ctx context.Context, req *wire.FollowRequest, _ ...grpc.CallOption) (grpc.ServerStreamingClient[wire.Updates], error) {
	return &pausingRelay{pausesAt: r.pausesAt, sent: req.After, ctx: ctx}, nil
}

func (r *pausingRelay) Recv() (*wire.Updates, error) {
	if r.sent >= r.pausesAt {
		<-r.ctx.Done()
		return nil, r.ctx.Err()
	}
	r.sent++
	return &wire.Updates{List: []*wire.Update{{Epoch: r.sent}}}, nil
}

func TestLogGoesOnThroughAnotherRelayWhenOnePauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clients := map[string]wire.RelayClient{"first": pausingRelay{pausesAt: 2}, "second": pausingRelay{pausesAt: 9}}
		n := &Node{relays: newRelays("self", nil, func(address string) relayClient { return relayClient{RelayClient: clients[address]} })}
		n.relays.settle(&wire.Briefing{Feeders: []string{"first", "second"}})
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
		require.Equal(t, []any{[]uint64{1, 2, 3, 4}, relay.Silence + changePause}, []any{epochs, time.Since(began)})
	})
}
