package objstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/minio/minio-go/v7"
	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/base/trickle"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/frame"
)

const (
	// usualHedgeDelay is how long an attempt has before another host is asked too. It is about twice a small Garage's p99.
	usualHedgeDelay = 250 * time.Millisecond
	// listHedgeDelay is for a page of 1,000 names.
	listHedgeDelay = time.Second
	// slowRate is the bytes a second below which a transfer counts as late.
	slowRate = 4 << 20
	// An attempt is cancelled after giveUpAfter plus giveUpFactor times its hedge delay. Until then a
	// late attempt is left to run: in an overloaded store all are late, and cancelling them would
	// waste its work.
	giveUpFactor = 4
	giveUpAfter  = 10 * time.Second
	// upkeepPatience delays the hedge of a write that nobody waits for, since it would double a slow store's work.
	upkeepPatience = 4
	// maxParallel is one attempt and its hedge. A call goes beyond it only to get past silent hosts.
	maxParallel = 2
	// savedHedges covers the calls that are in flight when a host falls silent.
	savedHedges = 20
	// reservedHedges are for the calls that are stuck on silent hosts, so that those which are only late can't starve them.
	reservedHedges = 20
	// freeHedges a second let a process that makes few calls get past a silent host too.
	freeHedges = 1
	// rounds is how many times each host is asked, unless the store says to slow down.
	rounds = 2
	// firstPause is about the time of a write. It doubles with each failure.
	firstPause = 200 * time.Millisecond
	// throttledFor is how long a request goes on while the store says to slow down.
	throttledFor = 30 * time.Second
	// slowDown is S3's code for that.
	slowDown = "SlowDown"
)

func patience(usual time.Duration) time.Duration { return giveUpAfter + giveUpFactor*usual }

// TransferTime returns how much of a request's time its size can explain, in a store that is well.
func TransferTime(size int64) time.Duration { return time.Duration(size) * time.Second / slowRate }

func putHedgeDelay(ctx context.Context, size int64) time.Duration {
	delay := usualHedgeDelay + TransferTime(size)
	if trickle.IsOn(ctx) {
		return upkeepPatience * delay
	}
	return delay
}

// hosts all serve one bucket.
type hosts struct {
	list   []*host
	budget hedge.Budget
	free   *rate.Limiter
	// median, if set, lets a request be hedged before it is late. It suits only hosts whose requests are all alike.
	median *runningMedian
	// role is nil if the keys are fixed.
	role *role
}

func newHosts(list []*host, role *role) *hosts {
	return &hosts{list: list, role: role, free: rate.NewLimiter(freeHedges, 1)}
}

// attempt is one try at a request, on one host.
type attempt struct {
	*host
	ctx context.Context
	// late allows a hedge, and giveUp ends the attempt.
	late, giveUp *time.Timer
}

// extend gives the attempt more time, once it knows how much it must transfer.
func (a *attempt) extend(transfer time.Duration) {
	if a.late.Stop() {
		a.late.Reset(usualHedgeDelay + transfer)
	}
	a.giveUp.Reset(patience(transfer))
}

// try returns the first success of do on any host. It backs off between rounds, and not
// through the S3 client's own retries, since those would write one name twice.
func try[T any](ctx context.Context, h *hosts, hedgeDelay time.Duration, do func(*attempt) (T, error)) (T, error) {
	h.budget.Earn(1)
	began, tried := time.Now(), 0
	pauses := &backoff.ExponentialBackOff{InitialInterval: firstPause, RandomizationFactor: 0.5, Multiplier: 2, MaxInterval: 5 * time.Second}
	return backoff.Retry(ctx, func() (T, error) {
		value, err := (&round[T]{hosts: h, hedgeDelay: hedgeDelay, do: do}).run(ctx)
		tried++
		again := tried < rounds || isThrottled(err) && time.Since(began) < throttledFor
		if err == nil || again && !IsDamage(err) && !isFinal(err) {
			return value, err
		}
		return value, backoff.Permanent(err)
	}, backoff.WithBackOff(pauses), backoff.WithMaxElapsedTime(0))
}

// isFinal reports the failures that no other host would mend.
func isFinal(err error) bool { return errors.Is(err, ErrRange) || errors.Is(err, errOtherBucket) }

// round asks each host at most once.
type round[T any] struct {
	*hosts
	hedgeDelay time.Duration
	do         func(*attempt) (T, error)
	// running counts the attempts under way, and punctual those of them that aren't late.
	running, punctual atomic.Int32
	// refusals counts the hosts that have answered with an error of their own.
	refusals atomic.Int32
	began    time.Time
	first    *host
	lineup   lineup
	wasLate  bool
}

func (r *round[T]) run(ctx context.Context) (T, error) {
	if r.role != nil {
		if err := r.role.awaitKeys(ctx); err != nil {
			return *new(T), err
		}
	}
	ordered := inOrder(r.list)
	r.began, r.first, r.lineup.unasked = time.Now(), ordered[0], ordered
	failures := make([]error, len(r.list))
	policy := hedge.Policy{
		Peers: len(r.list), Favourite: new(atomic.Int32), Once: true, Delay: r.hedgeDelay, MayHedge: r.mayHedge,
		Limit: time.Hour, // Each attempt has a limit of its own.
		Final: isFinal,
	}
	if r.median != nil {
		policy.Delay = min(policy.Delay, r.median.hedgeDelay())
	}
	value, err := hedge.Call(ctx, policy, func(ctx context.Context, i int) (T, error) {
		r.pauseIfOverloaded(ctx)
		host := r.lineup.take()
		defer r.lineup.release(host)
		value, err := r.ask(ctx, host)
		if isServerError(err) {
			r.refusals.Add(1)
		}
		failures[i] = err
		return value, err
	})
	switch {
	case err == nil || isFinal(err):
		return value, err
	case ctx.Err() != nil:
		return value, ctx.Err()
	case r.running.Load() > 0 || slices.Contains(failures, nil):
		return value, context.DeadlineExceeded
	}
	return value, verdict(failures)
}

// pauseIfOverloaded precedes an attempt. One host that answers with an error may be cut off from the others, but two mean that the
// store is in trouble. Sending a write to each of many hosts in turn, without a pause, would keep it there.
func (r *round[T]) pauseIfOverloaded(ctx context.Context) {
	const refusalsOfOverload, mostDoublings = 2, 4
	doublings := r.refusals.Load() - refusalsOfOverload
	if doublings < 0 {
		return
	}
	r.punctual.Add(1) // So the pause isn't hedged.
	defer r.punctual.Add(-1)
	pause := firstPause << min(doublings, mostDoublings)
	wait.Sleep(ctx, pause/2+rand.N(pause))
}

// mayHedge needs no budget if the first host has answered nobody while the next has, and in time. The
// store as a whole is then not overloaded, and the first attempt probably costs it nothing.
func (r *round[T]) mayHedge() bool {
	if r.punctual.Load() > 0 {
		return r.median != nil && r.budget.Spend(savedHedges)
	}
	isStuck := r.lineup.isStuck()
	if r.running.Load() >= maxParallel && !isStuck {
		return false
	}
	// Later on, answers that are all slow would trickle in and look the same.
	justLate := !r.wasLate
	r.wasLate = true
	next := r.lineup.peek()
	nextIsWell := next != nil && next.answeredSince(r.began) && next.lastHealth() == quick
	onlyFirstIsSilent := justLate && !r.first.answeredSince(r.began) && nextIsWell
	saved := savedHedges
	if isStuck {
		saved += reservedHedges
	}
	return onlyFirstIsSilent || r.budget.Spend(saved) || r.free.Allow()
}

// ask makes one attempt, and records how the host answered.
func (r *round[T]) ask(ctx context.Context, h *host) (T, error) {
	r.running.Add(1)
	defer r.running.Add(-1)
	limited, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	a := &attempt{host: h, ctx: limited}
	r.punctual.Add(1)
	began := time.Now()
	a.late = time.AfterFunc(r.hedgeDelay, func() {
		r.punctual.Add(-1)
		if !h.answeredSince(began) {
			h.setHealth(silent)
		}
	})
	a.giveUp = time.AfterFunc(patience(r.hedgeDelay), func() { cancel(errors.New("no answer in time")) })
	defer a.giveUp.Stop()

	value, err := r.do(a)
	shown := slow
	if a.late.Stop() {
		r.punctual.Add(-1)
		shown = quick
	}
	switch {
	case err == nil || isFinal(err):
		h.setHealth(shown)
		if r.median != nil {
			r.median.note(time.Since(began))
		}
		return value, err
	case isAbsent(err):
		h.setHealth(shown)
		return value, ErrNotFound
	case ctx.Err() == nil:
		h.setHealth(silent)
	}
	return value, fmt.Errorf("%s: %w", h.EndpointURL().Host, cmp.Or(context.Cause(limited), err))
}

// verdict is ErrNotFound only if every host says so, because a replaced host denies objects until
// it is refilled. Likewise an object is damaged only if each host either lacks it or has it corrupt.
// Of other failures, a host's answer says more than another's silence.
func verdict(failures []error) error {
	var corrupt, other error
	for _, err := range failures {
		switch {
		case errors.Is(err, ErrNotFound):
		case errors.Is(err, frame.ErrDamaged):
			corrupt = err
		case isThrottled(err), !isThrottled(other) && !isServerError(other):
			other = err
		}
	}
	return cmp.Or(other, corrupt, ErrNotFound)
}

// isThrottled reports the answers with which S3 and its kin ask for fewer requests. The service
// that encrypts a bucket does so with a 400, and the code ThrottlingException or KMS.ThrottlingException.
func isThrottled(err error) bool {
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	return answer.StatusCode == http.StatusTooManyRequests || strings.HasPrefix(answer.Code, slowDown) || strings.Contains(answer.Code, "Throttl")
}
