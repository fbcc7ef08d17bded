package ingest

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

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
