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
	// After a search has waited for the disk, scans of large files are throttled for busyFor. While a search's wait is within calmWait, they
	// read fastScan bytes a second for each of Go's threads, which takes a full shard under three minutes. The rate falls with the square
	// of a longer wait, down to slowScan. With one core, that is a fifth of a replica's share of the slowest SSD that can serve it.
	busyFor            = time.Second
	fastScan, slowScan = 80 << 20, 6 << 20
	calmWait           = 6 * time.Millisecond
	largeFile          = 64 << 20
	// Exports then keep to backgroundRate waits for the disk a second for each thread, which is about an eighth of that share.
	backgroundRate = 100
	// A search makes about usualReads in a process with a few full shards, one after another. Their time is averaged over as many.
	usualReads = 8
)

// turns is shared by all files of the process.
var turns = diskTurns{
	reading:  make(chan struct{}, maxReading),
	scanning: newScanLimiter(), background: rate.NewLimiter(backgroundRate*perRead, maxReading*perRead),
}

// newScanLimiter counts a byte at fastScan as one token, and a byte at a lower rate as more.
func newScanLimiter() *rate.Limiter { return rate.NewLimiter(fastScan, 2*maxScan*fastScan/slowScan+1) }

// perRead is the tokens that a background read is worth, to be divided by the number of threads.
const perRead = 1024

type diskTurns struct {
	reading              chan struct{}
	scanning, background *rate.Limiter
	// lastSlow is when a search last waited for the disk, in Unix nanoseconds.
	lastSlow atomic.Int64
	// wait is the time of the last usualReads or so that did, with their waits for a turn. Of two updates at once, one may be lost.
	wait atomic.Int64
}

// search runs a search's read of so many pages, and reports whether it seems to have waited for a disk.
func (t *diskTurns) search(pages int64, background bool, read func() error) (slow bool, err error) {
	asked := time.Now()
	t.reading <- struct{}{}
	defer func() { <-t.reading }()
	began := time.Now()
	err = read()
	slow = time.Since(began) > slowRead+time.Duration(pages)*slowRead/10
	if slow && !background {
		now := time.Now()
		earlier := t.usualWait(now)
		t.wait.Store(int64(earlier - earlier/usualReads + now.Sub(asked)))
		t.lastSlow.Store(now.UnixNano())
	}
	return slow, err
}

// usualWait takes off the time since the last slow read, so that a stall is soon forgotten. A disk with a queue ends reads all the time.
func (t *diskTurns) usualWait(now time.Time) time.Duration {
	return max(0, time.Duration(t.wait.Load())-now.Sub(time.Unix(0, t.lastSlow.Load())).Abs())
}

// Wait returns how long a usual search would now wait behind other reads.
func Wait() time.Duration { return turns.usualWait(time.Now()) }

func (t *diskTurns) busy(now time.Time) bool {
	return now.Sub(time.Unix(0, t.lastSlow.Load())).Abs() <= busyFor
}

// Busy reports whether a search has lately waited for the disk.
func Busy() bool { return turns.busy(time.Now()) }

// BackgroundDelay returns how long background work must rest, after so many slow reads.
func BackgroundDelay(reads uint64) time.Duration { return turns.backgroundDelay(time.Now(), reads) }

func (t *diskTurns) backgroundDelay(now time.Time, reads uint64) time.Duration {
	if reads == 0 || !t.busy(now) {
		return 0
	}
	share := int(min(reads, maxReading)) * perRead / runtime.GOMAXPROCS(0)
	return t.background.ReserveN(now, share).DelayFrom(now)
}

// scanDelay returns how long a scan of a file must wait before it reads so many bytes.
func (t *diskTurns) scanDelay(now time.Time, fileSize, bytes int64) time.Duration {
	if fileSize < largeFile || !t.busy(now) {
		return 0
	}
	queueing := float64(t.usualWait(now)) / float64(calmWait)
	tokensPerByte := min(max(1, queueing*queueing), float64(fastScan)/slowScan)
	share := int(float64(min(bytes, 2*maxScan))*tokensPerByte) / runtime.GOMAXPROCS(0)
	return t.scanning.ReserveN(now, share).DelayFrom(now)
}
