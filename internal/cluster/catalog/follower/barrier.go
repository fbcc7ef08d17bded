package follower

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
	// SlowRead is how long a read must take to count as slow. A read within one machine seldom takes so long.
	SlowRead = time.Millisecond
	// mostReads may overlap while reads are slow.
	mostReads = 4
	// FarAfter is how many slow reads in a row show that the cause is distance, and not a moment's load.
	FarAfter = 16
	// UnhurriedPace spaces the reads of far witnesses that no search waits for. It is a thirtieth of a push's time.
	UnhurriedPace = 8 * time.Millisecond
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
	next    *HeadRead
	running int
	// latest is when a read last began.
	latest time.Time
	// slowStreak counts the last reads that all succeeded, and were slow.
	slowStreak int
	found      uint64
}

// HeadRead is one read of the log's newest entry, which many callers share.
type HeadRead struct {
	// id is random.
	id uint64
	// isDue says that it is to begin as soon as it may. sharedRead.mu guards it.
	isDue bool
	done  chan struct{}
	began time.Time
	head  log.Position
	err   error
}

// Sync returns once the state holds every entry written before the call.
func (f *Follower) Sync(ctx context.Context) error {
	read, err := f.share(ctx, &f.barrier.head, f.log.Head)
	if err != nil {
		return err
	}
	if err := f.Reach(ctx, read.head.Epoch); err != nil {
		return err
	}
	b := &f.barrier
	b.mu.Lock()
	defer b.mu.Unlock()
	if read.began.After(b.current) {
		b.current = read.began
	}
	return nil
}

// CatchUp returns once the state holds every entry that any replica had shown or answered before the call.
func (f *Follower) CatchUp(ctx context.Context) error {
	read, err := f.share(ctx, &f.barrier.seen, f.log.Seen)
	if err != nil {
		return err
	}
	return f.Reach(ctx, read.head.Epoch)
}

// CatchUpUnhurried is CatchUp for a caller who can wait a few milliseconds. It usually shares the read of a search, and so sends no packet.
func (f *Follower) CatchUpUnhurried(ctx context.Context) error {
	read := f.joinUnhurried(&f.barrier.seen, f.log.Seen)
	if err := read.await(ctx); err != nil {
		return err
	}
	return f.Reach(ctx, read.head.Epoch)
}

type readPosition func(context.Context) (log.Position, error)

// share returns a read that began after the call.
func (f *Follower) share(ctx context.Context, b *sharedRead, fetch readPosition) (*HeadRead, error) {
	read := f.join(b, fetch)
	return read, read.await(ctx)
}

// join is share, but doesn't wait for the read.
func (f *Follower) join(b *sharedRead, fetch readPosition) *HeadRead {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = newHeadRead()
	}
	f.makeDue(b, fetch)
	return b.next
}

// joinUnhurried is join, but leaves UnhurriedPace between slow reads, unless another caller is in a hurry.
func (f *Follower) joinUnhurried(b *sharedRead, fetch readPosition) *HeadRead {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next != nil {
		return b.next
	}
	read, pause := newHeadRead(), UnhurriedPace-time.Since(b.latest)
	b.next = read
	if b.slowStreak < FarAfter || pause <= 0 {
		f.makeDue(b, fetch)
		return read
	}
	time.AfterFunc(pause, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.next == read {
			f.makeDue(b, fetch)
		}
	})
	return read
}

func newHeadRead() *HeadRead { return &HeadRead{id: rand.Uint64(), done: make(chan struct{})} }

// makeDue has the next read begin now, or else when one that is running ends. The caller holds b.mu.
func (f *Follower) makeDue(b *sharedRead, fetch readPosition) {
	b.next.isDue = true
	if b.running == 0 || b.running < mostReads && time.Since(b.latest) >= SlowRead {
		b.running, b.latest = b.running+1, time.Now()
		go f.serveShared(b, fetch)
	}
}

func (read *HeadRead) await(ctx context.Context) error {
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

func (read *HeadRead) hasFailed() bool {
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
	return b.slowStreak >= FarAfter
}

// lastFound returns the epoch that the last read found, if any.
func (b *sharedRead) lastFound() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.found
}

// end lets a read's callers go on.
func (b *sharedRead) end(read *HeadRead) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.found = read.head.Epoch
	b.slowStreak++
	if read.err != nil || time.Since(read.began) < SlowRead {
		b.slowStreak = 0
	}
	close(read.done)
}

// take returns the read that is due. If there is none, its caller no longer counts as running.
func (b *sharedRead) take() *HeadRead {
	b.mu.Lock()
	defer b.mu.Unlock()
	read := b.next
	if read == nil || !read.isDue {
		b.running--
		return nil
	}
	b.next, b.latest = nil, time.Now()
	return read
}

func (f *Follower) serveShared(b *sharedRead, fetch readPosition) {
	for {
		read := b.take()
		if read == nil {
			return
		}
		ctx, cancel := context.WithTimeout(f.ctx, headTimeout)
		applied := f.state.Position()
		read.began = time.Now()
		read.head, read.err = fetch(ctx)
		cancel()
		if read.err == nil && read.head.Epoch <= applied.Epoch && read.head != applied {
			read.err = fmt.Errorf("its head is %d, and this catalog has read %d: %w", read.head.Epoch, applied.Epoch, log.ErrForked)
			f.fail(read.err)
		}
		if read.err == nil {
			read.err = f.checkNoRecoveryMissed()
		}
		b.end(read)
	}
}

// Reach waits until an epoch is applied.
func (f *Follower) Reach(ctx context.Context, epoch uint64) error {
	return f.Until(ctx, func() bool { return f.state.Meta().Epoch >= epoch })
}

// Until waits for an entry that makes done true, while this replica lives.
func (f *Follower) Until(ctx context.Context, done func() bool) error {
	if done() {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(f.ctx, func() { cancel(ErrRestarting) })()
	return f.applied.Until(ctx, done)
}

// ErrRestarting refuses a call to a catalog that has no current database.
var ErrRestarting = rpc.Unavailable("this catalog is catching up with the log")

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
