package searcher

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// The window stays between these. The larger is a gateway's share of peak if every search took a second.
	minWindow, maxWindow = 8, 128
	firstWindow          = 32
	// A plain search that takes longer than congested was kept waiting inside the cluster.
	congested = 250 * time.Millisecond
	// Beyond maxWaiting, overload is refused at once. A queue younger than stall may be
	// just a pause of the cluster, so it has room for that long at 4,000 searches a second.
	maxWaiting, maxStalled = 256, 2048
	stall                  = 500 * time.Millisecond
)

// window bounds the searches in flight, as TCP bounds packets: it grows slowly while
// they are quick, and shrinks at once when they aren't. What the cluster can't take
// then waits here, where it costs nothing, and not on every shard, where it would
// use up its time and be thrown away.
type window struct {
	mu      sync.Mutex
	size    float64
	running int
	shrunk  time.Time
	// The newest goes first, so that under overload those who are served are served soon.
	waiting []chan struct{}
	// queued is when waiting was last empty.
	queued time.Time
}

func newWindow() *window { return &window{size: firstWindow} }

func (w *window) full() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.waiting) >= maxStalled || len(w.waiting) >= maxWaiting && time.Since(w.queued) >= stall
}

// enter reports whether the search may run. If so, it must call leave.
func (w *window) enter(ctx context.Context, patience time.Duration) bool {
	w.mu.Lock()
	if w.running < int(w.size) {
		w.running++
		w.mu.Unlock()
		return true
	}
	if len(w.waiting) == 0 {
		w.queued = time.Now()
	}
	admitted := make(chan struct{})
	w.waiting = append(w.waiting, admitted)
	w.mu.Unlock()
	select {
	case <-admitted:
		return true
	case <-time.After(patience):
	case <-ctx.Done():
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.Index(w.waiting, admitted)
	if i >= 0 {
		w.waiting = slices.Delete(w.waiting, i, i+1)
	}
	return i < 0
}

// leave ends a search. Only a plain one tells of congestion, as a regex may be slow by itself.
func (w *window) leave(began time.Time, plain bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch inUse := 2*float64(w.running) >= w.size; {
	case time.Since(began) < congested && (inUse || w.size < firstWindow):
		w.size = min(maxWindow, w.size+1/w.size)
	case time.Since(began) >= congested && plain && inUse && began.After(w.shrunk):
		w.size, w.shrunk = max(minWindow, w.size*3/4), time.Now()
	}
	for w.running--; w.running < int(w.size) && len(w.waiting) > 0; w.running++ {
		last := len(w.waiting) - 1
		close(w.waiting[last])
		w.waiting = w.waiting[:last]
	}
}
