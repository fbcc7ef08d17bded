package fanout

import "time"

// Patience is a time for which a peer's silence proves nothing to one request. Either this gateway's way to others has just been
// that slow, or processes have just said that they are so busy that a ping may take that long.
type Patience time.Duration

// PatienceAfter returns the patience for a request that has just called some other process, which took so long.
func PatienceAfter(roundTrip time.Duration) Patience { return Patience(2 * roundTrip) }
