package admit

import (
	"context"
	"maps"
	"math"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
)

// usageWindow is the time over which a caller's usage is averaged. It is also the burst that a caller may have.
const usageWindow = 250 * time.Millisecond

// usage is work as of a time, with what is older counting for ever less.
type usage struct {
	work float64
	asOf time.Time
}

// cores returns how many cores the work has lately kept busy.
func (u *usage) cores(now time.Time) float64 {
	if now.After(u.asOf) {
		u.work *= math.Exp(-float64(now.Sub(u.asOf)) / float64(usageWindow))
		u.asOf = now
	}
	return u.work / float64(usageWindow)
}

// add takes a negative amount too, to give back what was reserved and not used. It returns what it added.
func (u *usage) add(work time.Duration, now time.Time) time.Duration {
	before := u.cores(now) * float64(usageWindow)
	u.work = max(0, before+float64(work))
	return time.Duration(u.work - before)
}

// account is one caller's. The queue's lock guards it.
type account struct {
	caller  Caller
	tickets int
	left    time.Time
	held    holdings
	waiting []*waiter
	// Each has a share of its own, so that a costly regex doesn't hold up the caller's ordinary searches.
	foreground, background usage
}

func (a *account) cores(now time.Time) float64 {
	return a.foreground.cores(now) + a.background.cores(now)
}

// Ticket is what one request holds. A request that works in steps, as an export does, calls
// Settle after each and Reserve before the next. Steps that run side by side need a ticket each.
type Ticket struct {
	q       *Queue
	account *account
	begun   bool
	// step is the last that began. Its Work is zero once it has ended.
	step   Need
	memory int64
}

// Enter waits until a caller's request may begin. If ctx ends first, the error is a
// rate_limited for the caller. Otherwise the request must Leave, which ctx has no part in.
func (q *Queue) Enter(ctx context.Context, caller Caller, need Need) (*Ticket, error) {
	t := &Ticket{q: q, account: q.open(caller)}
	if err := t.Reserve(ctx, need); err != nil {
		t.Leave()
		return nil, err
	}
	return t, nil
}

func (q *Queue) open(caller Caller) *account {
	now := time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	const forgotten = 20 * usageWindow
	if now.Sub(q.swept) > forgotten {
		q.swept = now
		maps.DeleteFunc(q.accounts, func(_ Caller, a *account) bool { return a.tickets == 0 && now.Sub(a.left) > forgotten })
	}
	a := q.accounts[caller]
	if a == nil {
		a = &account{caller: caller}
		q.accounts[caller] = a
	}
	a.tickets++
	return a
}

// Reserve waits for more memory, or for the next step's work once the last is settled. It fails as Enter does.
func (t *Ticket) Reserve(ctx context.Context, need Need) error {
	return t.q.wait(ctx, t, need)
}

// take meets a need. The caller holds the lock.
func (t *Ticket) take(need Need, now time.Time) {
	t.begun = true
	t.holdMemory(need.Memory)
	if need.Work > 0 {
		// A long step books no more than the caller's share of the backlog, which leaves room for others.
		need.Work = min(need.Work, time.Duration(cost.Share(t.q.cores)*float64(backlog)))
		t.step = need
		t.holdStep(1)
		t.charge(need.Work, now)
	}
}

func (t *Ticket) charge(work time.Duration, now time.Time) {
	own := &t.account.foreground
	if t.step.Background {
		own = &t.account.background
	}
	t.q.usage.add(own.add(work, now), now)
}

func (t *Ticket) holdMemory(bytes int64) {
	t.memory += bytes
	t.account.held.memory += bytes
	t.q.held.memory += bytes
}

// holdStep adds the ticket's step to what is in flight, or with a sign of -1 takes it out.
func (t *Ticket) holdStep(sign int) {
	for _, held := range []*holdings{&t.account.held, &t.q.held} {
		if t.step.Background {
			held.background += time.Duration(sign) * t.step.Work
		} else {
			held.foreground += sign
		}
	}
}

// Settle ends a step, and charges the caller what it took in place of what was reserved.
// That must leave out work on what the caller can't read: see cost.Charged.
func (t *Ticket) Settle(used time.Duration) {
	t.q.mu.Lock()
	defer t.q.mu.Unlock()
	t.q.charged += used
	t.charge(used-t.step.Work, time.Now())
	t.endStep()
	t.q.dispatch()
}

func (t *Ticket) endStep() {
	if t.step.Work > 0 {
		t.holdStep(-1)
		t.step.Work = 0
	}
}

// Release gives back some of the ticket's memory.
func (t *Ticket) Release(bytes int64) {
	t.q.mu.Lock()
	defer t.q.mu.Unlock()
	t.holdMemory(-min(bytes, t.memory))
	t.q.dispatch()
}

// Leave ends the request. A step that wasn't settled costs what was reserved. Call it once.
func (t *Ticket) Leave() {
	t.q.mu.Lock()
	defer t.q.mu.Unlock()
	t.endStep()
	t.holdMemory(-t.memory)
	t.account.tickets--
	t.account.left = time.Now()
	t.q.dispatch()
}
