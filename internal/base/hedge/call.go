// Package hedge gets a call past a slow or silent peer by asking another as well,
// and bounds the work that this adds.
package hedge

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
)

// Policy says how to make one idempotent call to any of several peers.
type Policy struct {
	Peers int
	// Favourite is the peer to ask first. It becomes the one that answered.
	Favourite *atomic.Int32
	// Delay is how long an attempt may take before another joins it, Pause spaces
	// attempts once every peer has had one, and Limit ends the call.
	Delay, Pause, Limit time.Duration
	// Backwards tries the peers that precede the favourite first.
	Backwards bool
	// Repeat lets a peer be asked again while an attempt on it is under way.
	Repeat bool
	// Once asks each peer only once. When all have failed, the call ends with all their errors.
	Once bool
	// MayHedge, if set, is asked before an attempt joins one that is under way. After a no, it is soon asked again.
	MayHedge func() bool
	// Final, if set, reports whether an error is an answer that any peer would give.
	Final func(error) bool
	// Stop, if set, ends a call that is late or has had a failure, once it is closed.
	Stop <-chan struct{}
}

type outcome[T any] struct {
	peer  int
	value T
	err   error
}

func (h *Policy) settles(err error) bool { return err == nil || h.Final != nil && h.Final(err) }

// Call returns the first answer to attempt, trying the peers in turn. A slow
// attempt is joined by another and not cancelled: a paused peer never answers,
// but under overload every attempt is slow. attempt must return when its context ends.
func Call[T any](ctx context.Context, h Policy, attempt func(ctx context.Context, peer int) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, h.Limit)
	defer cancel()
	r := &race[T]{Policy: h, ctx: ctx, attempt: attempt, first: int(h.Favourite.Load()), outcomes: make(chan outcome[T], 1)}
	// The first attempt nearly always settles it, and runs here to save two handovers between threads.
	var winner outcome[T]
	decided := make(chan struct{})
	late := time.AfterFunc(h.Delay, func() {
		winner = r.run(0)
		close(decided)
		cancel()
	})
	value, err := attempt(ctx, r.first)
	alone := late.Stop()
	if alone && h.settles(err) {
		return value, err
	}
	r.report(outcome[T]{r.first, value, err})
	if alone {
		winner = r.run(h.Delay)
	} else {
		<-decided
	}
	return winner.value, winner.err
}

// race is a call whose first attempt has failed or is late.
type race[T any] struct {
	Policy
	ctx      context.Context
	attempt  func(context.Context, int) (T, error)
	first    int
	outcomes chan outcome[T]
}

func (r *race[T]) report(o outcome[T]) {
	select {
	case r.outcomes <- o:
	case <-r.ctx.Done():
	}
}

func (r *race[T]) run(untilNext time.Duration) (last outcome[T]) {
	began, next := time.Now(), wait.After(untilNext)
	busy, turn := map[int]bool{r.first: true}, 1
	running := 1
	var failures []error
	for {
		select {
		case last = <-r.outcomes:
			if r.settles(last.err) {
				r.Favourite.Store(int32(last.peer))
				return last
			}
			if r.Once {
				failures = append(failures, last.err)
				if len(failures) == r.Peers {
					return outcome[T]{err: errors.Join(failures...)}
				}
			}
			busy[last.peer] = false
			running--
			if turn < r.Peers {
				next = wait.After(0)
			} else {
				next = wait.After(r.Pause)
			}
		case <-next:
			if r.Once && turn >= r.Peers {
				continue
			}
			if running > 0 && r.MayHedge != nil && !r.MayHedge() {
				next = wait.After(r.Delay / 8)
				continue
			}
			for range r.Peers {
				peer := r.peerAt(turn)
				turn++
				if r.Repeat || !busy[peer] {
					busy[peer] = true
					running++
					go r.try(peer)
					break
				}
			}
			// Attempts thin out as the wait grows, to spare peers that are overloaded.
			next = wait.After(max(r.Delay, time.Since(began)/8))
		case <-r.Stop:
			return outcome[T]{err: context.Canceled}
		case <-r.ctx.Done():
			if last.err == nil {
				return outcome[T]{err: r.ctx.Err()}
			}
			return outcome[T]{err: fmt.Errorf("%w (%w)", r.ctx.Err(), last.err)}
		}
	}
}

func (r *race[T]) peerAt(turn int) int {
	if r.Backwards {
		turn = r.Peers - turn%r.Peers
	}
	return (r.first + turn) % r.Peers
}

func (r *race[T]) try(peer int) {
	value, err := r.attempt(r.ctx, peer)
	r.report(outcome[T]{peer, value, err})
}
