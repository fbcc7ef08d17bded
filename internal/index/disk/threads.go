package disk

import (
	"sync/atomic"
	"time"
)

// spareThreads lets short reads of the machine's disk keep their threads.
//
// A usual system call wakes Go's monitor, which then polls every 20 µs, and hands the reader's place to another thread.
// The reader must queue for it again. For reads of an SSD that takes nearly a tenth of a shard's CPU.
// So as many reads as the process has threads to spare don't tell the scheduler.
//
// On a busy core, those threads are mostly not waiting for the disk, but for the kernel to run them again. So while
// reads are brisk, one more may keep its thread. A slower disk needs more reads under way than there are threads.
//
// The collector must wait for such a read before it can pause the process. So after one that was sluggish, all reads are usual for a while.
type spareThreads struct {
	free atomic.Int32
	// isBrisk is about the last read.
	isBrisk atomic.Bool
	// waryUntil is nil until a read has been sluggish.
	waryUntil atomic.Pointer[time.Time]
}

const (
	// briskRead is what an SSD takes at worst.
	briskRead = time.Millisecond
	// sluggishRead is a hundred times what an SSD takes, and is about when a gateway asks the twin.
	sluggishRead = 25 * time.Millisecond
	// Reads are then usual for wariness times as long as that one took. So if the disk stays sluggish, few collections meet one.
	wariness = 20
)

var spare spareThreads

// SpareThreads says how many of the process's GOMAXPROCS may wait for the disk without leaving a core idle. Call it before any read.
func SpareThreads(count int32) { spare.free.Store(count) }

// use runs a call that keeps its thread, and reports whether one could be spared for it.
func (s *spareThreads) use(call func()) bool {
	began := time.Now()
	if until := s.waryUntil.Load(); until != nil && began.Before(*until) {
		return false
	}
	defer s.free.Add(1)
	if left := s.free.Add(-1); left < -1 || left == -1 && !s.isBrisk.Load() {
		return false
	}
	call()
	took := time.Since(began)
	s.isBrisk.Store(took < briskRead)
	if took >= sluggishRead {
		s.waryUntil.Store(new(began.Add(wariness * took)))
	}
	return true
}
