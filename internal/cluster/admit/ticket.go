package admit

import (
	"context"
	"maps"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
)

// kind says which limit a step counts against.
type kind int

const (
	memoryOnly kind = iota
	highPriority
	// lowPriority is a brief step of a heavy caller.
	lowPriority
	// long steps are counted apart, so that a costly regex doesn't hold up its caller's ordinary searches.
	long
	// longLowPriority is a long step of a heavy caller.
	longLowPriority
	kindCount
)

func (k kind) isHeavy() bool { return k == lowPriority || k == longLowPriority }

// step is a need, as the queue has judged it on arrival.
type step struct {
	Need
	kind    kind
	arrived time.Time
	// isHasty says that its caller has returned within hastyReturn.
	isHasty bool
	// isDemoted is set by IsLowPriority.
	isDemoted bool
}

// holdings is what is in flight, for one caller or for all.
type holdings struct {
	steps               [kindCount]int
	longWork, localWork time.Duration
	memory              int64
}

func (h *holdings) briefSteps() int { return h.steps[highPriority] + h.steps[lowPriority] }

func (h *holdings) heavySteps() int { return h.steps[lowPriority] + h.steps[longLowPriority] }

// Ticket is what one request holds. A request that works in steps, as an export does, calls
// Settle after each and Reserve before the next. Steps that run side by side need a ticket each.
type Ticket struct {
	q       *Queue
	account *account
	// client is nil if the request has none that could stall.
	client *Client
	// isSearch says that one of its steps Begins.
	isSearch, begun bool
	// step is the last that began. Its Work is zero once it has ended.
	step step
	// inFlight counts the brief steps once that had begun.
	inFlight int
	memory   int64
}

// Enter waits until a caller's request may begin. If ctx ends first, the error is a
// rate_limited for the caller. Otherwise the request must Leave, which ctx has no part in.
func (q *Queue) Enter(ctx context.Context, caller Caller, need Need) (*Ticket, error) {
	t := &Ticket{q: q, account: q.accountOf(caller), client: ClientOf(ctx)}
	if err := t.Reserve(ctx, need); err != nil {
		t.Leave()
		return nil, err
	}
	return t, nil
}

func (q *Queue) accountOf(caller Caller) *account {
	now := time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	const forgotten = 5 * usageMemory
	if now.Sub(q.swept) > forgotten {
		q.swept = now
		maps.DeleteFunc(q.accounts, func(_ Caller, a *account) bool { return a.tickets == 0 && now.Sub(a.left) > forgotten })
	}
	a := q.accounts[caller]
	if a == nil {
		a = newAccount(caller, now)
		q.accounts[caller] = a
	}
	a.tickets++
	return a
}

// Reserve waits for more memory, or for the next step's work once the last is settled. It fails as Enter does.
func (t *Ticket) Reserve(ctx context.Context, need Need) error {
	return t.q.wait(ctx, t, need)
}

// IsLowPriority reports whether the last step is a heavy caller's, which shards do only on spare cores.
//
// A flood's first steps looked light as they began. But the rest of it has arrived by the time
// that they ask the shards, so a step loses its priority for good once its caller floods.
func (t *Ticket) IsLowPriority() bool {
	t.q.mu.Lock()
	defer t.q.mu.Unlock()
	if t.step.kind == highPriority && t.account.standing(time.Now()).floods() {
		t.step.isDemoted = true
	}
	return t.step.kind.isHeavy() || t.step.isDemoted
}

// MayWait reports whether the shards are likely to have made the last step wait for other work.
func (t *Ticket) MayWait() bool {
	t.q.mu.Lock()
	defer t.q.mu.Unlock()
	return (t.step.Background || t.step.kind == lowPriority || t.step.isDemoted) && t.q.gauge.at(time.Now()).lacksSpareCores()
}

// InFlight returns how many brief steps were in flight once the last step had begun, or 0 if that is a long one.
func (t *Ticket) InFlight() int {
	if t.step.Background {
		return 0
	}
	return t.inFlight
}

// take begins a step. The caller holds the lock.
func (t *Ticket) take(s step, now time.Time) {
	t.begun = true
	t.holdMemory(s.Memory)
	if s.Begins {
		t.q.intake.begun.Add(1, now, overLongestLine)
	}
	if s.Work > 0 {
		// A long step books no more than the caller's share of the backlog, which leaves room for others.
		s.Work = min(s.Work, time.Duration(cost.Share(t.q.policy.cores)*float64(backlog)))
		t.step = s
		if t.q.held.heavySteps() == 0 {
			t.q.heavySince = now
		}
		t.holdStep(1)
		t.inFlight = t.q.held.briefSteps()
		t.account.charge(s.Work, now)
	}
}

func (t *Ticket) holdMemory(bytes int64) {
	t.memory += bytes
	t.account.held.memory += bytes
	t.q.held.memory += bytes
	if t.memory > 0 && t.client != nil {
		t.q.holders[t] = struct{}{}
	} else {
		delete(t.q.holders, t)
	}
}

// holdStep adds the ticket's step to what is in flight, or with a sign of -1 takes it out.
func (t *Ticket) holdStep(sign int) {
	for _, held := range []*holdings{&t.account.held, &t.q.held} {
		held.steps[t.step.kind] += sign
		if t.step.Background {
			held.longWork += time.Duration(sign) * t.step.Work
		}
		if t.step.Local {
			held.localWork += time.Duration(sign) * t.step.Work
		}
	}
}

// Settle ends a step, and charges the caller what it took in place of what was reserved.
// That must leave out work on what the caller can't read: see cost.Charged.
func (t *Ticket) Settle(used time.Duration) {
	t.q.mu.Lock()
	defer t.q.mu.Unlock()
	t.q.charged += used
	t.account.charge(used-t.step.Work, time.Now())
	t.endStep()
	t.q.dispatch()
}

func (t *Ticket) endStep() {
	if t.step.Work > 0 {
		t.holdStep(-1)
		t.q.countOpen(t.account, -1, time.Now())
		t.step.Work = 0
	}
}

// Release gives back some of the ticket's memory.
func (t *Ticket) Release(bytes int64) {
	t.q.mu.Lock()
	defer t.q.mu.Unlock()
	t.holdMemory(-bytes)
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
	if t.begun {
		t.q.dispatch()
	}
}
