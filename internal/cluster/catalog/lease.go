package catalog

import (
	"context"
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

// lease is a leader's knowledge that its last entry is the log's newest. Nobody else
// appends until succession after they got that entry, which was after the leader began
// to write it. So only its own next append can end the lease early.
//
// A pause after a lease is checked does no harm, as the read may take effect at that check.
type lease struct {
	// epoch is that entry's, and visible the epoch that it makes visible.
	epoch, visible uint64
	// from is when its append began. It is zero from just before the next, which a
	// follower may show before the leader hears that it has landed.
	from time.Time
}

func (l *lease) held() bool {
	// The monotonic clock stops while a machine is suspended, so the wall clock must agree too.
	now := time.Now()
	return now.Sub(l.from) < leaseFor && now.Round(0).Sub(l.from).Abs() < leaseFor
}

func (r *replica) dropLease() {
	last := r.lease.Load()
	r.lease.Store(&lease{epoch: last.epoch, visible: last.visible})
}

// catchUp returns once the state holds every entry written before the call.
func (r *replica) catchUp(ctx context.Context) error {
	if l := r.lease.Load(); l.held() {
		return r.reach(ctx, l.epoch)
	}
	return r.sync(ctx)
}

// catchUpToBegin doesn't wait while the leader applies its own newest entry, which at
// peak is a tenth of the time. No write in that entry has been answered yet, so all
// that a search needs of it is the visible epoch, which this returns.
func (r *replica) catchUpToBegin(ctx context.Context) (visible uint64, err error) {
	if l := r.lease.Load(); l.held() {
		return l.visible, nil
	}
	read, err := r.readHead(ctx)
	if err == nil {
		err = r.until(ctx, func() bool { return max(r.state.Meta().Epoch, r.lease.Load().epoch) >= read.head.Epoch })
	}
	return r.lease.Load().visible, err
}
