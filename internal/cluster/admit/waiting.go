package admit

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
)

const (
	// mostWaiting bounds the queue. It is about what arrives at three times a large gateway's capacity, in a search's patience.
	mostWaiting = 8192
	// recheck is how often those who wait are looked at, as limits rise by themselves.
	recheck = 5 * time.Millisecond
)

// queued is what waits.
type queued struct {
	steps int
	work  time.Duration
}

// add counts a step, or with a sign of -1 takes it out. No step counts for more than the largest page, so one long step doesn't make a queue long.
func (w *queued) add(s step, sign int) {
	const largest = 30 * time.Millisecond
	w.steps += sign
	w.work += time.Duration(sign) * min(s.Work, largest)
}

// isOrdinary reports whether the steps are cheap, on average. That is an overload, which needs every core, and no flood.
func (w *queued) isOrdinary() bool {
	return w.steps > 0 && w.work <= time.Duration(w.steps)*cost.Allowance
}

// dispatch admits all who fit, in their order.
func (q *Queue) dispatch() {
	now := time.Now()
	for q.waiting.steps > 0 {
		next := q.next(now)
		if next == nil {
			q.dispatchLater()
			return
		}
		q.dequeue(next)
		next.ticket.take(next.step, now)
		next.decided <- nil
	}
}

// next returns the waiter to admit, or nil. That is the one of the least rank. But while the queue is short,
// a step that has waited long goes first and past the window, so that fairness alone refuses nobody.
// Beside a crowd that fills the cores, a heavy caller's would only run out of time on the shards.
func (q *Queue) next(now time.Time) (next *waiter) {
	least, isShort := math.Inf(1), q.waiting.work <= q.policy.shortQueue()
	for k := range kindCount {
		accounts := q.lines[k]
		mayHurry := isShort && (k == highPriority || !q.isFilledByACrowd(now))
		// Thousands may wait for a place. If a new caller would get none, they needn't be looked at.
		if k.isHeavy() && len(accounts) > 1 && !mayHurry && !q.hasPlace(new(account), k, false, now) {
			continue
		}
		for _, a := range accounts {
			first := a.waiting[k][0]
			urgent := mayHurry && first.isUrgent(now)
			if !q.fits(a, first.step, urgent, now) {
				continue
			}
			rank := a.standing(now).rank()
			if urgent {
				rank = -now.Sub(first.since).Seconds()
			}
			if rank < least {
				next, least = first, rank
			}
		}
	}
	return next
}

func (q *Queue) dispatchLater() {
	if q.timer != nil {
		return
	}
	q.timer = time.AfterFunc(recheck, func() {
		now := time.Now()
		q.mu.Lock()
		defer q.mu.Unlock()
		q.timer = nil
		q.dropStalls(now)
		q.shed(now)
		q.dispatch()
	})
}

// waiter is a step that didn't fit.
type waiter struct {
	ticket *Ticket
	step   step
	// It has waited since then, and gives up at the deadline, unless that is zero.
	since, deadline time.Time
	// decided gets nil once it is admitted, or a refusal.
	decided chan error
}

// isUrgent reports whether it has used half of its patience.
func (w *waiter) isUrgent(now time.Time) bool {
	return !w.deadline.IsZero() && w.deadline.Sub(now) < now.Sub(w.since)
}

// enqueue puts a request that has begun before its caller's new ones, so that its work isn't lost.
func (q *Queue) enqueue(w *waiter) {
	a, k := w.ticket.account, w.step.kind
	line := a.waiting[k]
	if len(line) == 0 {
		q.lines[k] = append(q.lines[k], a)
	}
	place := len(line)
	if w.ticket.begun {
		for place > 0 && !line[place-1].ticket.begun {
			place--
		}
	}
	a.waiting[k] = slices.Insert(line, place, w)
	q.waiting.add(w.step, 1)
}

// dequeue reports whether w was still waiting.
func (q *Queue) dequeue(w *waiter) bool {
	a, k := w.ticket.account, w.step.kind
	i := slices.Index(a.waiting[k], w)
	if i < 0 {
		return false
	}
	a.waiting[k] = slices.Delete(a.waiting[k], i, i+1)
	q.waiting.add(w.step, -1)
	if len(a.waiting[k]) == 0 {
		q.lines[k] = slices.DeleteFunc(q.lines[k], func(other *account) bool { return other == a })
	}
	return true
}

// wait returns once a ticket has what it needs, or with a refusal when ctx ends.
func (q *Queue) wait(ctx context.Context, t *Ticket, need Need) error {
	now := time.Now()
	q.mu.Lock()
	if need.Begins {
		t.isSearch = true
		q.pacePushes(now)
	}
	if need.Work > 0 {
		q.countOpen(t.account, 1, now)
	}
	s := q.judge(t, need, now)
	// A step that fits while others of its kind wait goes through dispatch, which may put those first.
	fits := q.fits(t.account, s, false, now)
	if fits && len(q.lines[s.kind]) == 0 {
		t.take(s, now)
		q.mu.Unlock()
		return nil
	}
	if !t.begun && t.account.waiters() >= mostWaiting-q.waiting.steps || s.Begins && !fits && q.refusesAtOnce(t.account, s, now) {
		defer q.mu.Unlock()
		return q.refuse(t.account, s)
	}
	w := &waiter{ticket: t, step: s, since: now, decided: make(chan error, 1)}
	w.deadline, _ = ctx.Deadline()
	q.enqueue(w)
	if fits {
		q.dispatch()
	} else {
		q.dispatchLater()
	}
	q.mu.Unlock()

	select {
	case err := <-w.decided:
		return err
	case <-ctx.Done():
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.dequeue(w) {
		return <-w.decided
	}
	return q.refuse(t.account, s)
}

// refuse ends a step that hasn't begun.
func (q *Queue) refuse(a *account, s step) error {
	now := time.Now()
	if s.Begins {
		q.noteRefusal(a, s, now)
	}
	if s.Work > 0 {
		q.countOpen(a, -1, now)
	}
	if a.tickets > 1 {
		return errShareUsed
	}
	return ErrOverloaded
}

var (
	errShareUsed = api.Errorf(api.CodeRateLimited, "Send fewer requests at once, or cheaper ones.", "your other requests are using up your share of the cluster")
	// ErrOverloaded is for a request that the cluster was too busy to serve in time.
	ErrOverloaded = api.Errorf(api.CodeRateLimited, "Try again in a second.", "the cluster is overloaded")
)
