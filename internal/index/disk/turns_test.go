package disk

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestOnlyScansOfLargeFilesMakeWayAndOnlyWhileSearchesWait(t *testing.T) {
	turns := diskTurns{scanning: rate.NewLimiter(scanRate, 2*maxScan)}
	now := time.Unix(1000, 0) // No real clock is read.
	delayAfter := func(fileSize, bytes int64) (delay time.Duration) {
		for range bytes / maxScan {
			delay = turns.scanDelay(now, fileSize, maxScan)
		}
		return delay
	}
	tenSeconds := 10 * scanRate * int64(runtime.GOMAXPROCS(0))
	require.Zero(t, delayAfter(largeFile, tenSeconds))
	turns.lastSlow.Store(now.UnixNano())
	require.Zero(t, delayAfter(largeFile-1, tenSeconds))
	require.InDelta(t, 10, delayAfter(largeFile, tenSeconds).Seconds(), 0.2)
	now = now.Add(2 * busyFor)
	require.Zero(t, delayAfter(largeFile, tenSeconds))
}

func TestBackgroundReadsMakeWayOnlyWhileSearchesWait(t *testing.T) {
	turns := diskTurns{background: rate.NewLimiter(backgroundRate*perRead, maxReading*perRead)}
	now := time.Unix(1000, 0)
	afterTenSeconds := func() (delay time.Duration) {
		for range backgroundRate * runtime.GOMAXPROCS(0) {
			delay = turns.backgroundDelay(now, 10)
		}
		return delay
	}
	require.Zero(t, afterTenSeconds())
	turns.lastSlow.Store(now.UnixNano())
	require.InDelta(t, 10, afterTenSeconds().Seconds(), 1)
}

func TestTheWaitForADiskFollowsItsQueue(t *testing.T) {
	const read = time.Millisecond
	for readers, wait := range map[int]time.Duration{1: read, 50: usualReads * 49 * read} {
		synctest.Test(t, func(t *testing.T) {
			turns := diskTurns{reading: make(chan struct{}, 1)}
			var searches sync.WaitGroup
			for range readers {
				searches.Go(func() {
					for range 10 {
						_, _ = turns.search(1, false, func() error { time.Sleep(read); return nil })
					}
				})
			}
			searches.Wait()
			require.InEpsilon(t, wait, turns.usualWait(time.Now()), 0.1)
			require.Zero(t, turns.usualWait(time.Now().Add(time.Second)))
		})
	}
}
