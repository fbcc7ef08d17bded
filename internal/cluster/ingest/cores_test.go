package ingest

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALineOfPushesLeavesAQuarterOfTheCoresIdle(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	const pushes, each = 300, time.Millisecond
	for all, busy := range map[int]time.Duration{1: 1, 2: 1, 4: 3} {
		synctest.Test(t, func(t *testing.T) {
			runtime.GOMAXPROCS(all)
			c, began := newCluster(t), time.Now()
			var line sync.WaitGroup
			for range pushes {
				line.Go(func() { c.budget.cores.use(false, func() { time.Sleep(each) }) })
			}
			line.Wait()
			require.Equal(t, pushes*each/busy, time.Since(began))
		})
	}
}

func TestAPushWorksOnlyOnceTheProcessIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := newCluster(t), time.Now()
		c.budget.cores.awaitIdle = func() { time.Sleep(time.Second) }
		c.must(full("c1"), inline("a", "1"))
		require.Equal(t, 2*time.Second, time.Since(began), "it parses, and then compresses")
	})
}

func TestASmallPushWaitsForOnePieceOfLargeOnesAtEachStep(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		c, began := newCluster(t), time.Now()
		var large sync.WaitGroup
		for range 100 {
			large.Go(func() { c.budget.cores.use(true, func() { time.Sleep(time.Second) }) })
		}
		synctest.Wait()
		c.must(full("c1"), inline("a", "1"))
		require.LessOrEqual(t, time.Since(began), 2*time.Second, "it parses, and then compresses")
		large.Wait()
	})
}
