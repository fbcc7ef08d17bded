package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADiskCountsAsHungOnlyWhileAProbeIsLongOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var watch diskWatch
		thawed := make(chan struct{})
		go watch.run(t.Context(), func() { <-thawed })
		time.Sleep(diskProbeEvery + hungAfter - time.Second)
		require.False(t, watch.isHung.Load())
		time.Sleep(2 * time.Second)
		require.True(t, watch.isHung.Load())
		close(thawed)
		synctest.Wait()
		require.False(t, watch.isHung.Load())
	})
}
