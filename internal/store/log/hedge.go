package log

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"
)

const (
	// readHedge is above a healthy read's p99, and is all that a silent member costs.
	readHedge = 50 * time.Millisecond
	// writeHedge leaves time for an fsync, since a repeated write doubles etcd's work.
	writeHedge = 200 * time.Millisecond
	// retryPause spaces out attempts once every member has refused one.
	retryPause = 20 * time.Millisecond
	// callLimit outlasts any election. It also bounds the attempts in flight.
	callLimit = 5 * time.Second
)

type outcome[T any] struct {
	member int
	value  T
	err    error
}

// hedge returns the first success of attempt, trying the members in turn from
// the one that last answered first. A slow attempt is joined by another and not
// cancelled: a request sent to a dead leader is never answered, but on a slow
// disk every request is slow.
func hedge[T any](ctx context.Context, l *Etcd, delay time.Duration, attempt func(context.Context, *grpc.ClientConn) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	outcomes := make(chan outcome[T])
	first, started, began := int(l.preferred.Load()), 0, time.Now()
	start := func() {
		member := (first + started) % len(l.members)
		started++
		go func() {
			value, err := attempt(ctx, l.members[member])
			select {
			case outcomes <- outcome[T]{member, value, err}:
			case <-ctx.Done():
			}
		}()
	}
	start()
	next := time.NewTimer(delay)
	defer next.Stop()
	var last outcome[T]
	for {
		select {
		case last = <-outcomes:
			if last.err == nil {
				l.preferred.Store(int32(last.member))
				return last.value, nil
			}
			if started < len(l.members) {
				next.Reset(0)
			} else {
				next.Reset(retryPause)
			}
		case <-next.C:
			start()
			// Attempts thin out as the wait grows, to spare an overloaded etcd.
			next.Reset(max(delay, time.Since(began)/8))
		case <-ctx.Done():
			if last.err != nil {
				return last.value, fmt.Errorf("no answer from etcd: %w (%w)", ctx.Err(), last.err)
			}
			return last.value, fmt.Errorf("no answer from etcd: %w", ctx.Err())
		}
	}
}
