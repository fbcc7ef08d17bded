package recovery

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/archive"
)

const (
	// recruitEvery spaces the looks for new assistants while no job is out.
	recruitEvery = 5 * time.Second
	// failedJobPause keeps an assistant that is set up wrongly from delaying many batches.
	failedJobPause = 30 * time.Second
)

var errAssistantGone = errors.New("it has stopped, or the destination can't be listed")

// crew is a run's side of its assistants, for one dealer. assist.go has the protocol.
type crew struct {
	copier *copier
	dealer *dealer
	// notices is the target's last listing, and listed fires after each.
	notices atomic.Pointer[[]archive.Notice]
	listed  wait.Signal
	jobsOut atomic.Int32

	stopWatching context.CancelFunc
	watching     sync.WaitGroup

	mu sync.Mutex
	// takers counts those of each assistant.
	takers map[string]int
}

// watchAssistants gives a dealer takers on this machine, and on each assistant that is there or comes. The caller must call finish.
func (c *copier) watchAssistants(ctx context.Context, d *dealer) *crew {
	w := &crew{copier: c, dealer: d, takers: map[string]int{}}
	w.notices.Store(new([]archive.Notice))
	var watch context.Context
	watch, w.stopWatching = context.WithCancel(ctx)
	if !c.Restore {
		w.list(watch)
	}
	// Each machine gets its first batch before any gets a second.
	for range batchesAtOnce {
		d.addTaker(func(batch []item) (bool, error) { return true, c.copyHere(ctx, batch) })
		w.recruit(ctx)
	}
	if c.Restore {
		return w
	}
	w.watching.Go(func() {
		for last := time.Now(); wait.Sleep(watch, pollEvery); {
			if w.jobsOut.Load() > 0 || time.Since(last) >= recruitEvery {
				last = time.Now()
				w.list(watch)
				w.recruit(ctx)
			}
		}
	})
	return w
}

// finish waits for the batches that are under way. The dealer must have stopped.
func (w *crew) finish() {
	w.mu.Lock() // No recruit is halfway, and none begins from now on.
	w.takers = nil
	w.mu.Unlock()
	w.dealer.takers.Wait()
	w.stopWatching()
	w.watching.Wait()
}

// list keeps the last listing if the target fails. Its notices then grow old, which ends the jobs.
func (w *crew) list(ctx context.Context) {
	if notices, err := archive.ListNotices(ctx, w.copier.To, w.copier.cluster); err == nil {
		w.notices.Store(&notices)
	}
	w.listed.Fire()
}

func (w *crew) assistants() (ids []string) {
	for _, notice := range *w.notices.Load() {
		if notice.Kind == assistantNotice && notice.IsWithin(assistantLife) && !slices.Contains(ids, notice.Subject) {
			ids = append(ids, notice.Subject)
		}
	}
	return ids
}

// recruit adds a taker for each assistant that has too few.
func (w *crew) recruit(ctx context.Context) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, id := range w.assistants() {
		if w.takers == nil || w.takers[id] == batchesAtOnce {
			continue
		}
		w.takers[id]++
		w.dealer.addTaker(func(batch []item) (more bool, err error) {
			err = w.copyThere(ctx, id, batch)
			return w.stays(id), err
		})
	}
}

// stays reports whether an assistant is still there, and otherwise counts one of its takers out.
func (w *crew) stays(id string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	isThere := slices.Contains(w.assistants(), id)
	if !isThere && w.takers != nil {
		w.takers[id]--
	}
	return isThere
}

// copyThere has an assistant copy a batch. What that doesn't copy, this machine does.
func (w *crew) copyThere(ctx context.Context, assistant string, batch []item) error {
	c := w.copier
	if !slices.Contains(w.assistants(), assistant) {
		return c.copyHere(ctx, batch)
	}
	names := objectsIn(batch)
	var left []item
	err := c.announcing(ctx, names, func() error {
		done, err := w.runJob(ctx, assistant, batch)
		if err != nil {
			done = jobResult{Unanswered: names, Failure: err.Error()}
		}
		for _, name := range done.Unanswered {
			c.unanswered.add(name)
		}
		for i, it := range batch {
			if size, isCopied := done.Sizes[i]; isCopied {
				c.noteItem(it, size)
			} else {
				left = append(left, it)
			}
		}
		if len(left) < len(batch) {
			c.assistants.Store(assistant, true)
		}
		if done.Failure != "" && ctx.Err() == nil {
			slog.Warn("an assistant has left some objects to this machine", "assistant", assistant, "reason", done.Failure)
		}
		return c.progress.saveIfDue(ctx)
	})
	if err != nil || len(left) == 0 {
		return err
	}
	if err := c.copyHere(ctx, left); err != nil {
		return err
	}
	if len(left) == len(batch) {
		wait.Sleep(w.dealer.dealing, failedJobPause)
	}
	return nil
}

func (w *crew) runJob(ctx context.Context, assistant string, batch []item) (result jobResult, _ error) {
	w.jobsOut.Add(1)
	defer w.jobsOut.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, jobLife)
	defer cancel()
	to, subject := w.copier.To, assistant+"-"+rand.Text()
	job, err := jobNotice.PostJSON(ctx, to, w.copier.cluster, subject, batch)
	if err != nil {
		return result, err
	}
	defer to.Delete(ctx, job) //nolint:errcheck // A later run removes the notices that are left.
	var answer string
	err = w.listed.Until(ctx, func() bool {
		for _, notice := range *w.notices.Load() {
			if notice.Kind == resultNotice && notice.Subject == subject {
				answer = notice.Name
			}
		}
		return answer != "" || !slices.Contains(w.assistants(), assistant)
	})
	if err != nil {
		return result, err
	}
	if answer == "" {
		return result, errAssistantGone
	}
	defer to.Delete(ctx, answer) //nolint:errcheck // Likewise.
	err = archive.ReadJSON(ctx, to, answer, &result)
	return result, err
}

// dropOldNotices removes what killed runs and assistants have left in the target.
func (c *copier) dropOldNotices(ctx context.Context) error {
	notices, err := archive.ListNotices(ctx, c.To, c.cluster)
	if err != nil {
		return err
	}
	for _, notice := range notices {
		if notice.IsWithin(jobLife) {
			continue
		}
		if err := c.To.Delete(ctx, notice.Name); err != nil {
			return err
		}
	}
	return nil
}
