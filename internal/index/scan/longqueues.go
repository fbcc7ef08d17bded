package scan

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A queue of longQueue entries has taken some 40 ms to fill, and holds 4 MB.
	longQueue = 1 << 15
	// longQueuePoll is how often a request that waits for a place looks again.
	longQueuePoll = 5 * time.Millisecond
)

// longQueues has a place for each request of this process that may have a longer one. A scan
// queues every candidate that ranks worse than it is filed, and that may be each file of its shards.
var longQueues = sync.OnceValue(func() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(max(2, runtime.GOMAXPROCS(0)/4)))
})

// awaitLongQueue returns once the request has a place, or must stop.
func (r *request) awaitLongQueue() {
	for r.meter.Err() == nil && !r.hasLongQueue {
		r.hasLongQueue = longQueues().TryAcquire(1)
		if !r.hasLongQueue {
			r.rest(longQueuePoll)
		}
	}
}

// rest leaves the request's core to others for a while.
func (r *request) rest(d time.Duration) {
	if r.run.Rest != nil {
		r.run.Rest(d)
	} else {
		time.Sleep(d)
	}
	r.meter.EndSlice()
}

func (r *request) returnLongQueue() {
	if r.hasLongQueue {
		longQueues().Release(1)
	}
}
