package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestTheStatusWaitsOutAStallOfTheReports(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		var stalled gate
		c.reportAs(func(replica *wire.ReplicaReport) bool {
			replica.ContentBytes = 100
			return stalled.pass(t.Context()) == nil
		})
		time.Sleep(5 * time.Second)
		before := clusterStatus(c)
		require.NotZero(t, before.Serving)

		stalled.set(true)
		time.Sleep(1500 * time.Millisecond)
		time.AfterFunc(100*time.Millisecond, func() { stalled.set(false) })
		require.Equal(t, before.Serving, clusterStatus(c).Serving)

		stalled.set(true)
		time.Sleep(1500 * time.Millisecond)
		after := clusterStatus(c)
		require.Equal(t, []uint64{0, before.ContentBytes}, []uint64{uint64(after.Serving), after.ContentBytes})
	})
}
