package ingest

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALineOfPushesLetsOtherGoroutinesRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const pushes, turns = 1000, 100
	c := newCores()
	var done atomic.Int64
	var line sync.WaitGroup
	c.take()
	for range pushes {
		line.Go(func() { c.use(func() { done.Add(1) }) })
	}
	for range pushes {
		runtime.Gosched() // They all come to wait for the core.
	}
	c.release()
	// This goroutine stands for a search. Gosched puts it where the network would.
	for range turns {
		runtime.Gosched()
	}
	require.Less(t, done.Load(), int64(pushes/2))
	line.Wait()
}

func TestALineOfPushesLeavesAQuarterOfTheCoresIdle(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	const pushes, each = 3000, time.Millisecond
	for _, test := range []struct {
		atStart, now int
		busy         float64
	}{{1, 1, 0.75}, {3, 1, 0.75}, {2, 2, 1}, {4, 4, 3}} {
		synctest.Test(t, func(t *testing.T) {
			runtime.GOMAXPROCS(test.atStart)
			c, began := newCluster(t), time.Now()
			runtime.GOMAXPROCS(test.now)
			var line sync.WaitGroup
			for range pushes {
				line.Go(func() { c.working.use(func() { time.Sleep(each) }) })
			}
			line.Wait()
			require.InEpsilon(t, test.busy, float64(pushes*each)/float64(time.Since(began)), 0.01, "%+v", test)
		})
	}
}

func TestAPauseOfTheProcessIsNotFollowedByALongRest(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	c := newRestingCores()
	require.Equal(t, longestRest, c.restAfter(time.Minute))
	require.Zero(t, c.restAfter(0))
}

func TestASmallPushWaitsForOnePieceOfLargeOnesAtEachStep(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		c, began := newCluster(t), time.Now()
		var large sync.WaitGroup
		for range 100 {
			large.Go(func() { c.working.useFor(true, func() { time.Sleep(time.Second) }) })
		}
		synctest.Wait()
		c.must(full("c1"), inline("a", "1"))
		require.LessOrEqual(t, time.Since(began), 2*time.Second, "it parses, and then compresses")
		large.Wait()
	})
}
