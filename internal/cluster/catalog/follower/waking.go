package follower

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/wire"
)

// A catalog or its etcd may be paused through a recovery, and then run on. Only the store can tell it of that.
// So a replica that hasn't read the log for a while looks there before it answers again.

const (
	// LongSilence outlasts an election in etcd. A recovery takes longer, since it waits for the archive to stand still.
	LongSilence = 2 * time.Second
	// LookWait is how long answers wait for the look. Searches must go on while the store is down.
	LookWait = 3 * time.Second
)

// waking is what a replica knows of its last silence.
type waking struct {
	mu sync.Mutex
	// lastRead is when a read of the log last succeeded.
	lastRead time.Time
	// hold ends when answers may go on, and stopLook ends the look itself. Both are nil before the first silence.
	hold     context.Context
	stopLook context.CancelFunc
}

// wasSilent goes by both clocks, since the monotonic one may stand still while a machine is suspended. The caller holds mu.
func (w *waking) wasSilent(now time.Time) bool {
	return !w.lastRead.IsZero() && max(now.Sub(w.lastRead), now.Round(0).Sub(w.lastRead)) >= LongSilence
}

// isHolding is for a caller that holds mu.
func (w *waking) isHolding() bool { return w.hold != nil && w.hold.Err() == nil }

// mayHaveMissedRecovery reports whether an answer needs a read of the log first.
func (w *waking) mayHaveMissedRecovery() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.wasSilent(time.Now()) || w.isHolding()
}

// noteRead begins a look if the read has ended a silence. It returns what the read must wait for, or nil.
func (w *waking) noteRead(ctx context.Context, look func(context.Context)) (hold context.Context) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if w.wasSilent(now) {
		if w.stopLook != nil {
			w.stopLook()
		}
		looking, stop := context.WithCancel(ctx)
		held, release := context.WithTimeout(looking, LookWait)
		w.hold, w.stopLook = held, stop
		go func() {
			defer release()
			look(looking)
		}()
	}
	w.lastRead = now
	if !w.isHolding() {
		return nil
	}
	return w.hold
}

// await doesn't count the wait as a silence, or a store that hangs would bring one look after another.
func (w *waking) await(hold context.Context) {
	<-hold.Done()
	ended := time.Now()
	if deadline, _ := hold.Deadline(); ended.After(deadline) {
		ended = deadline
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if ended.After(w.lastRead) {
		w.lastRead = ended
	}
}

// checkNoRecoveryMissed follows each read of the log that succeeds.
func (f *Follower) checkNoRecoveryMissed() error {
	if hold := f.waking.noteRead(f.ctx, f.lookForRecovery); hold != nil {
		f.waking.await(hold)
	}
	return context.Cause(f.ctx)
}

// CheckWriteStands comes before a write's answer, which otherwise needs no read of the log.
func (f *Follower) CheckWriteStands(ctx context.Context) error {
	if f.waking.mayHaveMissedRecovery() || errors.Is(context.Cause(f.ctx), ErrBehindStore) {
		return f.CatchUp(ctx)
	}
	return nil
}

// LookInBackground looks in the store for a recovery that the log lacks, unless such a look is under way. No answer waits for it.
func (f *Follower) LookInBackground() {
	f.looks.DoChan("", func() (any, error) {
		f.lookForRecovery(f.ctx)
		return nil, f.ctx.Err()
	})
}

// lookForRecovery tries until the store has answered, and stops the replica if that has a later generation than the log.
func (f *Follower) lookForRecovery(ctx context.Context) {
	for f.stopIfOvertaken(ctx) != nil {
		if !wait.Sleep(ctx, leader.Heartbeat) {
			return
		}
	}
}

// stopIfOvertaken asks etcd, which may have that generation though this replica doesn't yet.
func (f *Follower) stopIfOvertaken(ctx context.Context) error {
	listing, err := archive.List(ctx, f.store)
	if err != nil {
		return err
	}
	head, err := f.log.Seen(ctx)
	if err != nil {
		return err
	}
	if newest := listing.Of(f.state.Meta().Cluster.GetId()).Newest(); IsOfLaterGeneration(newest, head.Epoch) {
		f.fail(fmt.Errorf("%w (it has %s)", ErrBehindStore, newest.Name))
	}
	return nil
}

// IsOfLaterGeneration reports whether an object of the archive was written after a recovery that a log at an epoch lacks.
func IsOfLaterGeneration(o archive.Object, epoch uint64) bool {
	return o.Last >= epoch+wire.GenerationGap
}
