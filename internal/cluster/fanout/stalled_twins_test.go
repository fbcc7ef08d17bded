package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
)

func TestTwinsThatStallForHalfOfASearchAreNotMissing(t *testing.T) {
	knownbug.Expect(t, "in a wide cluster, twins that both stall for 350 ms are called missing")
	bubble(t, func(t *testing.T) {
		defer time.Sleep(2 * pingTimeout)
		c := newWideCluster()
		c.strikePair(0, func(w *way) { w.slowBy(600 * time.Millisecond) })
		require.Len(t, c.search(t, c.gateways[0].Spread, &wire.View{}).answered, len(c.shards))
	})
}
