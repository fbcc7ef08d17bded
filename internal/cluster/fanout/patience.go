package fanout

import "time"

// Patience is a time for which a peer's silence proves nothing to one request. Either this gateway's way to others has just been
// that slow, or processes have just said that they are so busy that a ping may take that long.
type Patience time.Duration

// PatienceAfter returns the patience for a request that has just called some other process, which took so long.
func PatienceAfter(roundTrip time.Duration) Patience { return Patience(2 * roundTrip) }

// CatchUpWait returns how long requests wait for a replica that is behind the log, counted from when the first of them found it so. One that has
// just woken, or found a new feeder, takes many entries at once. After that it is left out at once, so that its twin is asked.
//
// With no twin, its shard would then be missing. A process whose cores are full is always a little behind, so it gets most of a usual round.
func CatchUpWait(isTwinless bool) time.Duration {
	if isTwinless {
		return 700 * time.Millisecond
	}
	return 200 * time.Millisecond
}
