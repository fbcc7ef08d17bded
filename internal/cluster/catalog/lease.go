package catalog

import (
	"context"
	"time"
)

const (
	// leaseFor outlasts the gap between heartbeats, so an idle leader always holds a lease.
	leaseFor = 400 * time.Millisecond
	// takeoverDelay is the least time for which a replica must have had the newest entry
	// before it appends, unless it wrote that entry. Leases are safe as long as no
	// machine's monotonic clock runs a quarter faster than another's.
	takeoverDelay = leaseFor * 5 / 4
)

// lease lets a leader answer reads without asking etcd, because it knows that its last entry is
// the log's newest.
//
// No other replica appends until takeoverDelay after it received that entry, and it can't have
// received the entry before the leader began to write it. So the lease is timed from that
// beginning, and only the leader's own next append can end it early.
//
// A pause after the lease is checked does no harm: the read is linearized at the check.
type lease struct {
	// epoch is that entry's, and visible the epoch that it makes visible.
	epoch, visible uint64
	// from is when the entry's append began. It is set to zero just before the next append, since a
	// follower may serve the next entry before the leader hears that it was written.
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

// catchUp returns once the state holds every entry that any replica had shown or answered before the call.
func (r *replica) catchUp(ctx context.Context) error {
	if l := r.lease.Load(); l.held() {
		return r.reach(ctx, l.epoch)
	}
	seen, err := r.readSeen(ctx)
	if err != nil {
		return err
	}
	return r.reach(ctx, seen)
}

// catchUpToBegin doesn't wait while the leader applies its own newest entry, which at
// peak is a tenth of the time. No write in that entry has been answered yet, so all
// that a search needs of it is the visible epoch, which this returns.
func (r *replica) catchUpToBegin(ctx context.Context) (visible uint64, err error) {
	if l := r.lease.Load(); l.held() {
		return l.visible, nil
	}
	seen, err := r.readSeen(ctx)
	if err == nil {
		err = r.until(ctx, func() bool { return max(r.state.Meta().Epoch, r.lease.Load().epoch) >= seen })
	}
	return r.lease.Load().visible, err
}
