package oneshard

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/disk"
)

// MemoryWatch follows this process's time and resident memory through the phases of a benchmark.
// It leaves out what was resident as it began, and counts the cache apart, since that takes whatever is spare.
type MemoryWatch struct {
	// Stop ends the watch.
	Stop context.CancelFunc
	// The process had so many bytes resident, and so many live on the heap, as the watch began.
	firstResident, firstHeap int64

	mu    sync.Mutex
	began time.Time
	cpu   time.Duration
	peak  int64
}

// WatchMemory begins the first phase.
func WatchMemory(ctx context.Context) *MemoryWatch {
	const lookEvery = 20 * time.Millisecond
	w := &MemoryWatch{firstHeap: collect(), firstResident: besidesCache()}
	ctx, w.Stop = context.WithCancel(ctx)
	w.Restart()
	go func() {
		for wait.Sleep(ctx, lookEvery) {
			w.mu.Lock()
			w.peak = max(w.peak, besidesCache())
			w.mu.Unlock()
		}
	}()
	return w
}

// collect gives all garbage back to the system, and returns the bytes that are live on the heap.
func collect() int64 {
	debug.FreeOSMemory()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// besidesCache returns the resident bytes that aren't the cache's. It is zero on a system that has no /proc.
func besidesCache() int64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	stat, err := self.Stat()
	if err != nil {
		return 0
	}
	return int64(stat.ResidentMemory()) - disk.Local().Cache.Size()
}

// Restart begins a phase.
func (w *MemoryWatch) Restart() {
	collect()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.began, w.cpu, w.peak = time.Now(), cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID), besidesCache()
}

// Report writes the figures of the phase that has just ended, and begins the next.
func (w *MemoryWatch) Report(out io.Writer, phase string) {
	w.mu.Lock()
	took, cpu, peak := time.Since(w.began), cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)-w.cpu, w.peak-w.firstResident
	w.mu.Unlock()
	heap := collect() - w.firstHeap
	fmt.Fprintf(out, "%s: %.1f s, %.1f s of CPU; at most %d MB besides the cache; then %d MB on the heap, %d MB off it, and %d MB of cache\n",
		phase, took.Seconds(), cpu.Seconds(), peak/1e6, heap/1e6, (besidesCache()-w.firstResident-heap)/1e6, disk.Local().Cache.Size()/1e6)
	w.Restart()
}
