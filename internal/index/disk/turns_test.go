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
	now := time.Unix(1000, 0) // No real clock is read.
	// secondsFor returns the time of a scan that would take ten seconds at a rate.
	secondsFor := func(rate, fileSize int64, sinceSearch, wait time.Duration) (seconds float64) {
		turns := diskTurns{scanning: newScanLimiter()}
		turns.lastSlow.Store(now.Add(-sinceSearch).UnixNano())
		turns.wait.Store(int64(wait))
		for range 10 * rate * int64(runtime.GOMAXPROCS(0)) / maxScan {
			seconds = turns.scanDelay(now, fileSize, maxScan).Seconds()
		}
		return seconds
	}
	require.Zero(t, secondsFor(fastScan, largeFile, 2*busyFor, time.Second))
	require.Zero(t, secondsFor(fastScan, largeFile-1, 0, time.Second))
	require.InDelta(t, 10, secondsFor(fastScan, largeFile, 0, calmWait), 0.2)
	require.InDelta(t, 10, secondsFor(fastScan/4, largeFile, 0, 2*calmWait), 0.2)
	require.InDelta(t, 10, secondsFor(slowScan, largeFile, 0, time.Second), 0.2)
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
