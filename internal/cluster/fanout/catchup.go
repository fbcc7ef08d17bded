package fanout

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/base/wait"
)

const (
	// CatchUpWait is how long requests wait for a replica that has a twin, counted from when the first of them found it behind the log.
	// One that has just woken, or found a new feeder, takes many entries at once. After that it is left out at once, so that its twin is asked.
	CatchUpWait = 200 * time.Millisecond
	// LongestLag is how far behind the log a replica with no twin may be, and still be only late. That outlasts several changes of feeder.
	LongestLag = 10 * time.Second
)

// ErrBehind is the answer of a last replica that hasn't reached a request's epoch in the request's time. Its shards are late, and not missing.
var ErrBehind = status.Error(codes.DeadlineExceeded, "the replica is a little behind the log")

// CatchUp is how a shard process has requests wait for a replica that is behind the log. It is safe for concurrent use.
//
// A replica that declines a call has its twin asked. If there is none, its shard is missing. But a process whose cores are full is always
// a little behind, and any may lack the log for seconds after a cut. So a call that says that it has no twin waits for as long as it can.
type CatchUp struct {
	// since is when a request first found the replica behind, or nil if the last one didn't.
	since atomic.Pointer[time.Time]
	// owed is the oldest demand that the replica hadn't met when a request last looked. Its age is the replica's lag.
	owed atomic.Pointer[Demand]
}

// Demand is what a request needs of a replica.
type Demand struct {
	Epoch uint64
	// Asked is when the request came. All of its waits count from then, so they don't add up.
	Asked      time.Time
	IsTwinless bool
	// StopAt, unless it is zero, is when the request must be answered.
	StopAt time.Time
}

// Await reports whether a replica has applied a demand's epoch, after a wait for that. moved fires when applied changes. Its only error is ErrBehind.
func (c *CatchUp) Await(ctx context.Context, d Demand, applied *atomic.Uint64, moved *wait.Signal) (bool, error) {
	if applied.Load() < d.Epoch {
		until := c.patienceEnds(d, applied.Load())
		var failure error
		if !d.StopAt.IsZero() && d.StopAt.Before(until) {
			until = d.StopAt
			if d.IsTwinless {
				failure = ErrBehind
			}
		}
		ctx, cancel := context.WithDeadline(ctx, until)
		defer cancel()
		if moved.Until(ctx, func() bool { return applied.Load() >= d.Epoch }) != nil {
			return false, failure
		}
	}
	if c.since.Load() != nil {
		c.since.Store(nil)
	}
	return true, nil
}

// patienceEnds returns when a replica that is behind declines a demand.
func (c *CatchUp) patienceEnds(d Demand, applied uint64) time.Time {
	owed := c.owed.Load()
	if owed == nil || owed.Epoch <= applied {
		owed = &d
		c.owed.Store(owed)
	}
	since := c.since.Load()
	if since == nil {
		since = &d.Asked
		c.since.Store(since)
	}
	if d.IsTwinless {
		return owed.Asked.Add(LongestLag)
	}
	return since.Add(CatchUpWait)
}
