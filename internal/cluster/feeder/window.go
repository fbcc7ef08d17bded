package feeder

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// widestWindow leaves some of the line's places to the replicas that serve.
	widestWindow = storeReads * 3 / 4
	// windowStep is what one read adds or takes, so a window changes by a quarter in the time of a read.
	windowStep = 0.25
	// A read has queued if it took queueDelay longer than the quickest, beyond what its size explains at plainRate bytes a second.
	// A push waits in the same queue, and should be acknowledged within a second.
	queueDelay, plainRate = 200 * time.Millisecond, 8 << 20
	// quickestLasts outlasts any pause within one replay. After it, the store may have changed.
	quickestLasts = time.Minute
)

// window bounds the reads that are under way to as many as the store can take without a queue. More would be no quicker in all, and
// would delay every push. It widens with each read that didn't queue, and narrows with each that did, down to one.
//
// A store that is slow by nature is as slow for the quickest read, and so gets the widest window.
type window struct {
	// places has widestWindow, of which the window itself holds those that are closed.
	places *semaphore.Weighted

	mu     sync.Mutex
	width  float64
	closed int
	// quickest is the least delay since the window was last idle for quickestLasts. lastRead is when a read last ended.
	quickest time.Duration
	lastRead time.Time
}

func newWindow() *window {
	w := &window{places: semaphore.NewWeighted(widestWindow), width: 1, closed: widestWindow - 1}
	w.places.TryAcquire(widestWindow - 1)
	return w
}

// timed returns a read that tells the window how long it took.
func (w *window) timed(read source) source {
	return func(ctx context.Context) (slicesByShard, error) {
		began := time.Now()
		slices, err := read(ctx)
		delay := time.Since(began)
		for _, slice := range slices {
			delay -= time.Duration(len(slice)) * time.Second / plainRate
		}
		w.note(began, max(0, delay), err == nil)
		return slices, err
	}
}

// note takes the delay of a read. One that failed shows nothing of how quick the store can be.
func (w *window) note(began time.Time, delay time.Duration, succeeded bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if succeeded {
		if delay < w.quickest || began.Sub(w.lastRead) > quickestLasts {
			w.quickest = delay
		}
		w.lastRead = time.Now()
	}
	if delay > w.quickest+queueDelay {
		w.width = max(1, w.width-windowStep)
	} else {
		w.width = min(widestWindow, w.width+windowStep)
	}
}

// leave gives up a place. It closes that if the window has narrowed, and opens others if it has widened.
func (w *window) leave() {
	w.mu.Lock()
	defer w.mu.Unlock()
	closed := min(w.closed+1, widestWindow-int(w.width))
	w.places.Release(int64(w.closed + 1 - closed))
	w.closed = closed
}
