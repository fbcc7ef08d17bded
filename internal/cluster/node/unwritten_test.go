package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestOnlyAReplicaThatStaysFullFailsItsPushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var unwritten unwrittenWait
		lane := semaphore.NewWeighted(1)
		enterWithRoomIn := func(d time.Duration) error {
			hasRoom := time.Now().Add(d)
			entered := make(chan error, 1)
			go func() {
				entered <- unwritten.enter(t.Context(), lane, 1, func() bool { return time.Now().Before(hasRoom) })
			}()
			synctest.Wait()
			require.True(t, lane.TryAcquire(1), "a wait leaves the lane to other replicas")
			lane.Release(1)
			err := <-entered
			if err == nil {
				lane.Release(1)
			}
			return err
		}
		for range 3 {
			require.NoError(t, enterWithRoomIn(stalledAfter/2), "each write begins the wait anew")
		}
		require.ErrorIs(t, enterWithRoomIn(time.Hour), errFull)
		require.ErrorIs(t, enterWithRoomIn(fullPause), errFull, "a stalled disk gets no second wait")
		require.NoError(t, unwritten.enter(t.Context(), lane, 1, func() bool { return false }))
	})
}
