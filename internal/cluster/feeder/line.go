package feeder

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/spur-search/spur/internal/base/wait"
)

const (
	// storeReads at 50 ms each are four times the bundles that the peak writes.
	storeReads = 16
	// busyAfter is half of the least time that a process gives a feeder for a slice.
	busyAfter = time.Second
	// longestInLine is half of the least time that a read has. Otherwise each read of a long line would begin too late to end.
	longestInLine = 30 * time.Second
)

var errBusy = errors.New("the read is waiting in a line that moves")

// storeLine bounds a feeder's reads of slices from the store. The rest wait in order.
//
// After a power cut no gateway holds a bundle, and every replica wants hundreds. A store that is asked for them all answers
// none in time. Nor may a process that waits in line give up and ask another feeder: its own reads a bundle once for all
// of its shards, and another would read it for that shard alone. So while the line moves, a feeder answers that it is busy,
// and takes on nothing for shards that it doesn't feed. One whose store has stalled says no such thing, and is left as ever.
//
// The reads of replays first pass a window, so they neither fill the line nor queue in the store ahead of pushes.
type storeLine struct {
	places  *semaphore.Weighted
	replays *window
	// moved is when a read that had to wait last succeeded.
	moved lastTime
}

func newStoreLine() *storeLine {
	return &storeLine{places: semaphore.NewWeighted(storeReads), replays: newWindow()}
}

func (l *storeLine) read(ctx context.Context, isReplay bool, read source) (slicesByShard, error) {
	inLine, cancel := context.WithTimeout(ctx, longestInLine)
	defer cancel()
	hasWaited := false
	enter := func(places *semaphore.Weighted) error {
		if places.TryAcquire(1) {
			return nil
		}
		hasWaited = true
		err := places.Acquire(inLine, 1)
		if err != nil && l.isMoving() {
			return errBusy
		}
		return err
	}
	if isReplay {
		if err := enter(l.replays.places); err != nil {
			return nil, err
		}
		defer l.replays.leave()
		read = l.replays.timed(read)
	}
	if err := enter(l.places); err != nil {
		return nil, err
	}
	defer l.places.Release(1)
	slices, err := read(ctx)
	if hasWaited && err == nil {
		l.moved.mark()
	}
	return slices, err
}

func (l *storeLine) isMoving() bool { return l.moved.within(busyAfter) }

// endIfBusy returns a context that ends with errBusy once it has lasted busyAfter, and the line is moving.
func (l *storeLine) endIfBusy(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for wait.Sleep(ctx, busyAfter) {
			if l.isMoving() {
				cancel(errBusy)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
