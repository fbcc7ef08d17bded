package catalog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/log"
)

const (
	// headTimeout outlasts an election in etcd.
	headTimeout = 2 * time.Second
	// A read is slow once it has taken slowRead, which one within a machine seldom does. Up to mostReads then overlap.
	slowRead  = time.Millisecond
	mostReads = 4
	// After so many slow reads running, the cause is taken to be the distance and not a moment's load.
	farAfter = 16
)

// barrier makes reads linearizable. It relies on no clock, and the leader passes it as any replica does:
// a follower may have answered an entry that the leader has yet to apply, or may have succeeded it.
type barrier struct {
	// head reads the log's true head, and seen the newest entry that any replica has been given.
	head, seen sharedRead

	mu sync.Mutex
	// Every entry that is not yet applied was written after this.
	current time.Time
}

// sharedRead has few reads under way at a time, and all who arrive meanwhile share the next. So etcd's load doesn't grow with the
// number of searches. A caller starts another if the latest is slow, since waiting for that one first would nearly double its own wait.
type sharedRead struct {
	mu      sync.Mutex
	next    *headRead
	running int
	// latest is when a read last began.
	latest time.Time
	// slowStreak counts the last reads that all succeeded, and were slow.
	slowStreak int
}

type headRead struct {
	// id is random.
	id    uint64
	done  chan struct{}
	began time.Time
	head  log.Position
	err   error
}

// sync returns once the state holds every entry written before the call.
func (r *replica) sync(ctx context.Context) error {
	read, err := r.share(ctx, &r.barrier.head, r.Log.Head)
	if err != nil {
		return err
	}
	if err := r.reach(ctx, read.head.Epoch); err != nil {
		return err
	}
	b := &r.barrier
	b.mu.Lock()
	defer b.mu.Unlock()
	if read.began.After(b.current) {
		b.current = read.began
	}
	return nil
}

// catchUp returns once the state holds every entry that any replica had shown or answered before the call.
func (r *replica) catchUp(ctx context.Context) error {
	read, err := r.share(ctx, &r.barrier.seen, r.Log.Seen)
	if err != nil {
		return err
	}
	return r.reach(ctx, read.head.Epoch)
}

type readPosition func(context.Context) (log.Position, error)

// share returns a read that began after the call.
func (r *replica) share(ctx context.Context, b *sharedRead, fetch readPosition) (*headRead, error) {
	read := r.join(b, fetch)
	return read, read.await(ctx)
}

// join is share, but doesn't wait for the read.
func (r *replica) join(b *sharedRead, fetch readPosition) *headRead {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = &headRead{id: rand.Uint64(), done: make(chan struct{})}
	}
	if b.running == 0 || b.running < mostReads && time.Since(b.latest) >= slowRead {
		b.running, b.latest = b.running+1, time.Now()
		go r.serveShared(b, fetch)
	}
	return b.next
}

func (read *headRead) await(ctx context.Context) error {
	select {
	case <-read.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	if read.err != nil {
		return rpc.Unavailable("can't reach the log: %v", read.err)
	}
	return nil
}

func (read *headRead) hasFailed() bool {
	select {
	case <-read.done:
		return read.err != nil
	default:
		return false
	}
}

// isFar reports whether reads succeed, but are all slow.
func (b *sharedRead) isFar() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.slowStreak >= farAfter
}

// countAnew makes isFar false for the next farAfter reads.
func (b *sharedRead) countAnew() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.slowStreak = 0
}

// end lets a read's callers go on.
func (b *sharedRead) end(read *headRead) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.slowStreak++
	if read.err != nil || time.Since(read.began) < slowRead {
		b.slowStreak = 0
	}
	close(read.done)
}

// take returns the read that callers wait for. If there is none, its caller no longer counts as running.
func (b *sharedRead) take() *headRead {
	b.mu.Lock()
	defer b.mu.Unlock()
	read := b.next
	if read == nil {
		b.running--
		return nil
	}
	b.next, b.latest = nil, time.Now()
	return read
}

func (r *replica) serveShared(b *sharedRead, fetch readPosition) {
	for {
		read := b.take()
		if read == nil {
			return
		}
		ctx, cancel := context.WithTimeout(r.ctx, headTimeout)
		applied := r.state.Position()
		read.began = time.Now()
		read.head, read.err = fetch(ctx)
		cancel()
		if read.err == nil && read.head.Epoch <= applied.Epoch && read.head != applied {
			read.err = fmt.Errorf("its head is %d, and this catalog has read %d: %w", read.head.Epoch, applied.Epoch, log.ErrForked)
			r.fail(read.err)
		}
		if read.err == nil {
			read.err = r.checkNoRecoveryMissed()
		}
		b.end(read)
	}
}

// reach waits until an epoch is applied.
func (r *replica) reach(ctx context.Context, epoch uint64) error {
	return r.until(ctx, func() bool { return r.state.Meta().Epoch >= epoch })
}

// until waits for an entry that makes done true, while this replica lives.
func (r *replica) until(ctx context.Context, done func() bool) error {
	if done() {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(r.ctx, func() { cancel(errRestarting) })()
	return r.applied.Until(ctx, done)
}

var errRestarting = rpc.Unavailable("this catalog is catching up with the log")

// date converts an entry's timestamp to this process's monotonic clock. The leader's clock may be
// skewed, so the timestamp is clamped to what this process has observed. In doubt it gives the
// earlier time, so that lag is never under-reported.
func (b *barrier) date(stamp time.Time) time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	written := now.Add(-now.Sub(stamp))
	switch {
	case b.current.IsZero():
		return pushqueue.DateUnobserved(stamp, now)
	case written.Before(b.current), written.After(now):
		return b.current
	}
	return written
}
