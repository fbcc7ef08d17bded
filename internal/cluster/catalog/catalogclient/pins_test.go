package catalogclient

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/wire"
)

// pinNoter is a leader that notes the pins that it is sent.
type pinNoter struct {
	wire.CatalogClient
	mu   sync.Mutex
	pins []epochs
}

func (n *pinNoter) Pin(_ context.Context, req *wire.PinRequest, _ ...grpc.CallOption) (*wire.Empty, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.pins = append(n.pins, epochs{req.Snapshot, req.Objects})
	return &wire.Empty{}, nil
}

func (n *pinNoter) take() (pins []epochs) {
	synctest.Wait()
	n.mu.Lock()
	defer n.mu.Unlock()
	pins, n.pins = n.pins, nil
	return pins
}

// nextRenewal returns the pins that come in the time from one renewal to the next.
func (n *pinNoter) nextRenewal() []epochs {
	n.take()
	time.Sleep(leader.PinRenewal)
	return n.take()
}

func TestAPinNeedsNoCallJustAfterAnOlderOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		noter := &pinNoter{}
		c := NewFromStubs([]wire.CatalogClient{noter}, 0)
		callsFor := func(snapshot, objects uint64) []epochs {
			ctx, release := context.WithCancel(t.Context())
			require.NoError(t, c.HoldPin(ctx, &wire.PinRequest{Snapshot: snapshot, Objects: objects}))
			release()
			return noter.take()
		}
		require.Equal(t, []epochs{{0, 20}}, callsFor(0, 20))
		require.Equal(t, []epochs{{10, 20}}, callsFor(10, 20), "the first holds no snapshot")
		require.Empty(t, callsFor(11, 21))
		require.Empty(t, callsFor(0, 20))
		require.Equal(t, []epochs{{11, 19}}, callsFor(11, 19))
		time.Sleep(leader.PinRenewal)
		require.Equal(t, []epochs{{12, 22}}, callsFor(12, 22), "the leader may soon forget the last")
	})
}

func TestAThousandPinsAreRenewedAsOneOfTheirOldestEpochs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		noter := &pinNoter{}
		c := NewFromStubs([]wire.CatalogClient{noter}, 0)
		hold := func(snapshot, objects uint64) (release func()) {
			ctx, release := context.WithCancel(t.Context())
			require.NoError(t, c.HoldPin(ctx, &wire.PinRequest{Snapshot: snapshot, Objects: objects}))
			return release
		}
		var pushes []func()
		for i := range uint64(1000) {
			pushes = append(pushes, hold(100+i/2, 200+i/2))
		}
		endCheckpoint, endExport := hold(0, 150), hold(300, 0)
		require.ElementsMatch(t, []epochs{{100, 150}, {300, 0}}, noter.nextRenewal())

		endCheckpoint()
		endExport()
		pushes[0]()
		require.Equal(t, []epochs{{100, 200}}, noter.nextRenewal(), "another holds the same pin")
		pushes[1]()
		require.Equal(t, []epochs{{101, 201}}, noter.nextRenewal())
		for _, release := range pushes {
			release()
		}
		require.Empty(t, noter.nextRenewal())
		hold(700, 800)
		require.Equal(t, []epochs{{700, 800}}, noter.nextRenewal())
	})
}
