package node

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/spur-search/spur/internal/base/wait"
)

const (
	// stalledAfter is several times what one busy core takes to write a piece of the text that waits.
	stalledAfter = 10 * time.Second
	fullPause    = 100 * time.Millisecond
)

var errFull = errors.New("earlier pushes have yet to be written to the disk")

// unwrittenWait holds staging back while too much of a replica's text waits in memory.
//
// In an import that is usual, since merges are short of CPU. Its pushes are then under way, so the leader waits for
// them and gateways slow down. Only a replica that stays full fails its pushes, which are then published without it.
type unwrittenWait struct {
	// fullSince is nil if the replica had room when it was last looked at.
	fullSince atomic.Pointer[time.Time]
}

// enter takes a place in a lane at a moment when the replica has room. It waits outside the lane, which other replicas share.
func (u *unwrittenWait) enter(ctx context.Context, lane *semaphore.Weighted, weight int64, isFull func() bool) error {
	for {
		if err := lane.Acquire(ctx, weight); err != nil {
			return err
		}
		if !isFull() {
			u.fullSince.Store(nil)
			return nil
		}
		lane.Release(weight)
		u.fullSince.CompareAndSwap(nil, new(time.Now()))
		if since := u.fullSince.Load(); since != nil && time.Since(*since) >= stalledAfter {
			return errFull
		}
		if !wait.Sleep(ctx, fullPause) {
			return ctx.Err()
		}
	}
}
