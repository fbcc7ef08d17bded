package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestTwinsThatStallForHalfOfASearchAreNotMissing(t *testing.T) {
	bubble(t, func(t *testing.T) {
		defer time.Sleep(2 * pingTimeout)
		c := newWideCluster()
		c.strikePair(0, func(w *way) { w.slowBy(600 * time.Millisecond) })
		require.Len(t, c.search(t, c.gateways[0].Spread, &wire.View{}).answered, len(c.shards))
	})
}
