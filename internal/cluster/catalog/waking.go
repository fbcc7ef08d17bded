package catalog

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/archive"
)

// A catalog or its etcd may be paused through a recovery, and then run on. Only the store can tell it of that.
// So a replica that hasn't read the log for a while looks there before it answers again.

const (
	// longSilence outlasts an election in etcd. A recovery takes longer, since it waits for the archive to stand still.
	longSilence = 2 * time.Second
	// lookWait is how long answers wait for the look. Searches must go on while the store is down.
	lookWait = 3 * time.Second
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
	return !w.lastRead.IsZero() && max(now.Sub(w.lastRead), now.Round(0).Sub(w.lastRead)) >= longSilence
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
		held, release := context.WithTimeout(looking, lookWait)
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
func (r *replica) checkNoRecoveryMissed() error {
	if hold := r.waking.noteRead(r.ctx, r.lookForRecovery); hold != nil {
		r.waking.await(hold)
	}
	return context.Cause(r.ctx)
}

// checkWriteStands comes before a write's answer, which otherwise needs no read of the log.
func (r *replica) checkWriteStands(ctx context.Context) error {
	if r.waking.mayHaveMissedRecovery() || errors.Is(context.Cause(r.ctx), errBehindStore) {
		return r.catchUp(ctx)
	}
	return nil
}

// lookAfterGap is for a leader that has just extended the archive, and may have been cut off from the store since it last did.
// No answer waits for this look, since on a slow store there is such a gap all the time.
func (r *replica) lookAfterGap(lastArchived time.Time) {
	if lastArchived.IsZero() || time.Since(lastArchived) < archiveEvery+longSilence {
		return
	}
	r.questions.DoChan("recovered", func() (any, error) {
		r.lookForRecovery(r.ctx)
		return nil, r.ctx.Err()
	})
}

// lookForRecovery tries until the store has answered, and stops the replica if that has a later generation than the log.
func (r *replica) lookForRecovery(ctx context.Context) {
	for r.stopIfOvertaken(ctx) != nil {
		if !wait.Sleep(ctx, heartbeat) {
			return
		}
	}
}

// stopIfOvertaken asks etcd, which may have that generation though this replica doesn't yet.
func (r *replica) stopIfOvertaken(ctx context.Context) error {
	listing, err := archive.List(ctx, r.Store)
	if err != nil {
		return err
	}
	head, err := r.Log.Seen(ctx)
	if err != nil {
		return err
	}
	if newest := listing.Of(r.state.Meta().Cluster.GetId()).Newest(); isOfLaterGeneration(newest, head.Epoch) {
		r.fail(fmt.Errorf("%w (it has %s)", errBehindStore, newest.Name))
	}
	return nil
}
