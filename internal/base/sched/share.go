package sched

import "time"

// A share saves up enough for a usual push, and owes at most half a period, since a turn's time includes its waits for the disk.
const mostSaved, mostOverdrawn = 2 * time.Millisecond, period / 2

// share keeps the account of a process that has only part of a core.
//
// Pushes reach all processes of a machine at once. If each then took a whole core, there would be several threads to each core,
// and every step of every search would wait for them. So while searches come, upkeep gets only what those leave of the process's part.
// Times are by the clock on the wall, so upkeep falls back further as the cores fill, down to what it is owed.
type share struct {
	// ofCore is that part. A process with a whole core or more keeps no account.
	ofCore float64
	// left is as of a time.
	left time.Duration
	asOf time.Time
}

// advance adds what has been earned since the last call. The front must have been at work for all of that time, or for none.
func (s *share) advance(now time.Time, frontWorked bool) {
	if s.ofCore >= 1 || !now.After(s.asOf) {
		return
	}
	passed := min(now.Sub(s.asOf), time.Second)
	earned := time.Duration(s.ofCore * float64(passed))
	if frontWorked {
		earned -= passed
	}
	s.asOf = now
	s.add(earned)
}

func (s *share) add(d time.Duration) { s.left = min(max(s.left+d, -mostOverdrawn), mostSaved) }

func (s *share) isUsedUp() bool { return s.ofCore < 1 && s.left < 0 }
