package searcher

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// leaderless is a catalog that takes no pin at the first attempt.
type leaderless struct {
	*world
	attempts atomic.Int32
}

func (l *leaderless) HoldPin(ctx context.Context, pin *wire.PinRequest) error {
	if l.attempts.Add(1) == 1 {
		return rpc.Unavailable("no catalog leads")
	}
	return l.world.HoldPin(ctx, pin)
}

func TestALongAnswerTriesItsPinUntilItHoldsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &leaderless{world: newWorld(1, 0)}
		unpin := New(Config{Catalog: w, Shards: w, Queue: admit.New()}).pinSnapshot(t.Context(), 1, pinExportAfter, false)
		defer unpin()
		time.Sleep(time.Minute)
		require.EqualValues(t, 2, w.attempts.Load())
	})
}
