package objstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/hedge"
	"github.com/spur-search/spur/internal/store/frame"
)

const (
	// readPatience and writePatience are how long an attempt has before another
	// host is asked too. They are about twice a small Garage's p99.
	readPatience  = 300 * time.Millisecond
	writePatience = time.Second
	// slowRate is the bytes a second below which a transfer counts as late.
	slowRate = 4 << 20
	// giveUpFactor is how many times its patience an attempt may run, on top of
	// giveUpAfter. A late attempt is left to run, since in an overloaded store
	// all are late and cancelling them would waste its work.
	giveUpFactor = 4
	giveUpAfter  = 8 * time.Second
	// maxParallel is one attempt and its hedge.
	maxParallel = 2
	// savedHedges covers the calls that are in flight when a host falls silent.
	savedHedges = 10
	// freeHedges a second let a process that makes few calls get past a silent host too.
	freeHedges = 1
	// spareAttempts is how many more attempts a request gets than there are hosts.
	spareAttempts = 2
	// retryPause comes before a host is asked a second time.
	retryPause = 200 * time.Millisecond
	// shunFor is how long a host that failed or was late is asked last.
	shunFor = 5 * time.Second
)

func transferTime(size int64) time.Duration { return time.Duration(size) * time.Second / slowRate }

// host is one endpoint, with its own pool of connections.
type host struct {
	*minio.Core
	shunnedUntil atomic.Pointer[time.Time]
}

func (h *host) shun() { h.shunnedUntil.Store(new(time.Now().Add(shunFor))) }

type hosts struct {
	list   []*host
	budget hedge.Budget
	free   *rate.Limiter
}

func (h *hosts) mayHedge() bool { return h.budget.Spend(savedHedges) || h.free.Allow() }

// order returns the hosts in a random order, with the shunned ones last.
func (h *hosts) order() []*host {
	var good, shunned []*host
	for _, i := range rand.Perm(len(h.list)) {
		if until := h.list[i].shunnedUntil.Load(); until != nil && time.Now().Before(*until) {
			shunned = append(shunned, h.list[i])
		} else {
			good = append(good, h.list[i])
		}
	}
	return append(good, shunned...)
}

// attempt is one try at a request, on one host.
type attempt struct {
	*host
	ctx context.Context
	// late asks for another attempt beside this one, and giveUp ends this one.
	late, giveUp *time.Timer
}

// extend gives the attempt more time, once it knows how much it must transfer.
func (a *attempt) extend(patience time.Duration) {
	patience += readPatience
	if a.late.Stop() {
		a.late.Reset(patience)
	}
	a.giveUp.Reset(giveUpAfter + giveUpFactor*patience)
}

type outcome[T any] struct {
	attempt *attempt
	value   T
	err     error
}

// request is the state of one call of try.
type request[T any] struct {
	do       func(*attempt) (T, error)
	patience time.Duration
	// queue holds the hosts yet to be asked. One that fails goes to its end.
	queue    []*host
	running  []*attempt
	left     int
	outcomes chan outcome[T]
	late     chan struct{}
}

// try returns the first success of do on any host. It gives ErrNotFound only if
// every host says so, because a replaced host denies objects until it is refilled.
// Likewise an object is damaged only if each host either lacks it or has it corrupt.
func try[T any](ctx context.Context, h *hosts, patience time.Duration, do func(*attempt) (T, error)) (none T, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	limit := len(h.list) + spareAttempts
	r := &request[T]{do: do, patience: patience, queue: h.order(), left: limit,
		outcomes: make(chan outcome[T], limit), late: make(chan struct{}, 1)}
	var failure error
	denials := 0
	// corrupt holds the hosts whose last answer failed its checksum.
	corrupt := map[*host]error{}
	h.budget.Earn(1)
	for r.start(ctx); len(r.running) > 0; {
		select {
		case <-r.late:
			r.hedge(ctx, h)
		case <-ctx.Done():
			return none, ctx.Err()
		case result := <-r.outcomes:
			r.running = slices.DeleteFunc(r.running, func(a *attempt) bool { return a == result.attempt })
			delete(corrupt, result.attempt.host)
			switch {
			case ctx.Err() != nil:
				return none, ctx.Err()
			case result.err == nil || errors.Is(result.err, ErrRange):
				return result.value, result.err
			case minio.ToErrorResponse(result.err).Code == minio.NoSuchKey:
				denials++
			default:
				failure = fmt.Errorf("%s: %w", result.attempt.EndpointURL().Host, result.err)
				if errors.Is(result.err, frame.ErrDamaged) {
					corrupt[result.attempt.host] = failure
					failure = errors.New(failure.Error())
				}
				result.attempt.shun()
				r.queue = append(r.queue, result.attempt.host)
			}
			r.start(ctx)
		}
	}
	if denials == len(h.list) {
		return none, ErrNotFound
	}
	if denials+len(corrupt) == len(h.list) {
		return none, errors.Join(slices.Collect(maps.Values(corrupt))...)
	}
	return none, failure
}

func (r *request[T]) canStart() bool {
	return r.left > 0 && len(r.queue) > 0 && len(r.running) < maxParallel
}

// hedge joins a late attempt with another, or asks the budget again later.
func (r *request[T]) hedge(ctx context.Context, h *hosts) {
	switch {
	case !r.canStart():
	case h.mayHedge():
		r.start(ctx)
	default:
		time.AfterFunc(readPatience, r.noteLate)
	}
}

func (r *request[T]) noteLate() {
	select {
	case r.late <- struct{}{}:
	default:
	}
}

// start begins another attempt, if the limits allow one.
func (r *request[T]) start(ctx context.Context) {
	if !r.canStart() {
		return
	}
	var pause time.Duration
	if r.left--; r.left < spareAttempts {
		pause = retryPause
	}
	ctx, cancel := context.WithCancelCause(ctx)
	a := &attempt{host: r.queue[0], ctx: ctx}
	a.late = time.AfterFunc(pause+r.patience, func() { a.shun(); r.noteLate() })
	a.giveUp = time.AfterFunc(giveUpAfter+giveUpFactor*r.patience, func() { cancel(errors.New("no answer in time")) })
	r.queue, r.running = r.queue[1:], append(r.running, a)
	go func() {
		time.Sleep(pause)
		value, err := r.do(a)
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		a.late.Stop()
		a.giveUp.Stop()
		cancel(nil)
		r.outcomes <- outcome[T]{a, value, err}
	}()
}
