package disk

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Searches come first on a disk that they are waiting for.
const (
	// slowRead is ten times what a page takes from the kernel's memory, and less than any disk does.
	slowRead = 40 * time.Microsecond
	// maxReading reads fill a disk's queue. Each holds a thread, so the rest wait as goroutines.
	maxReading = 64
	// After a search has waited for the disk, scans of large files are throttled for busyFor. They
	// then read scanRate bytes a second for each of Go's threads. With one core, that is a fifth of a
	// replica's share of an SSD, and a fifth of its core.
	busyFor   = time.Second
	scanRate  = 6 << 20
	largeFile = 64 << 20
)

// turns is shared by all files of the process.
var turns = diskTurns{reading: make(chan struct{}, maxReading), scanning: rate.NewLimiter(scanRate, 2*maxScan)}

type diskTurns struct {
	reading  chan struct{}
	scanning *rate.Limiter
	// lastSlow is when a search last waited for the disk, in Unix nanoseconds.
	lastSlow atomic.Int64
}

// search runs a search's read of so many pages, and reports whether it seems to have waited for a disk.
func (t *diskTurns) search(pages int64, read func() error) (slow bool, err error) {
	t.reading <- struct{}{}
	defer func() { <-t.reading }()
	began := time.Now()
	err = read()
	slow = time.Since(began) > slowRead+time.Duration(pages)*slowRead/10
	if slow {
		t.lastSlow.Store(time.Now().UnixNano())
	}
	return slow, err
}

// scanDelay returns how long a scan of a file must wait before it reads so many bytes.
func (t *diskTurns) scanDelay(now time.Time, fileSize, bytes int64) time.Duration {
	if sinceSlow := now.Sub(time.Unix(0, t.lastSlow.Load())); fileSize < largeFile || sinceSlow.Abs() > busyFor {
		return 0
	}
	share := int(min(bytes, 2*maxScan)) / runtime.GOMAXPROCS(0)
	return t.scanning.ReserveN(now, share).DelayFrom(now)
}
