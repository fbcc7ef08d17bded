package catalog

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// leaseFor outlasts the gap between heartbeats, so an idle leader always holds a lease.
	leaseFor = 400 * time.Millisecond
	// succession is the least time for which a replica must have had the newest entry
	// before it appends, unless it wrote that entry. Leases are safe as long as no
	// machine's monotonic clock runs a quarter faster than another's.
	succession = leaseFor * 5 / 4
)

// lease is a leader's knowledge that it has applied the whole log. Nobody else
// appends until succession after they got its last entry, which was after it began
// to write that entry. So only its own next append can end the lease early.
type lease struct{ from atomic.Pointer[time.Time] }

// drop must come before each append: a follower may show that entry before this replica hears that it landed.
func (l *lease) drop() { l.from.Store(nil) }

// renew follows an append that began then, and whose entry is applied.
func (l *lease) renew(began time.Time) { l.from.Store(&began) }

func (l *lease) held() bool {
	from := l.from.Load()
	if from == nil {
		return false
	}
	// The monotonic clock stops while a machine is suspended, so the wall clock must agree too.
	now := time.Now()
	return now.Sub(*from) < leaseFor && now.Round(0).Sub(*from).Abs() < leaseFor
}

// catchUp returns once the state holds every entry written before the call. A pause
// after the lease is checked does no harm, as the read may take effect at that check.
func (r *replica) catchUp(ctx context.Context) error {
	if r.lease.held() {
		return nil
	}
	return r.sync(ctx)
}
