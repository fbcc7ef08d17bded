package sched

import (
	"context"
	"time"
)

// yieldEvery is how long upkeep works between two looks at the queue, however often it calls Pause.
const yieldEvery = 150 * time.Microsecond

type (
	turnKey    struct{}
	urgencyKey struct{}
)

// WithUrgency raises the share of the upkeep that is begun under a context, as urgency goes from 0 to 1. That is called
// whenever the job waits for a core, with no lock held.
//
// With a fixed share, searches can starve the merges that keep them cheap. They then get dearer, and starve those further.
func WithUrgency(ctx context.Context, urgency func() float64) context.Context {
	return context.WithValue(ctx, urgencyKey{}, urgency)
}

// Whole is Sliced for a job that never pauses, and so may take locks. A search that arrives meanwhile must share its core.
func (s *Scheduler) Whole(ctx context.Context, kind Lane, job func() error) error {
	return s.Sliced(ctx, kind, func(context.Context) error { return job() })
}

// Sliced waits for a free core, and runs a job of any length. The job gives way where it calls
// Pause, which it must do on its own goroutine and with no lock held. It must start no other such job.
func (s *Scheduler) Sliced(ctx context.Context, kind Lane, job func(context.Context) error) error {
	t := &Turn{s: s, ctx: ctx, lane: kind}
	t.urgencyNow, _ = ctx.Value(urgencyKey{}).(func() float64)
	t.awaitCore()
	defer t.End()
	if err := ctx.Err(); err != nil {
		return err
	}
	return job(context.WithValue(ctx, turnKey{}, t))
}

// due orders a lane of upkeep. A short job passes a long one only while that has had its part of the lane's time since it began.
// If the least served always went first, then all long jobs would be begun, and none finished. And by the clock on
// the wall, a long job on busy cores never has its part, so every short one would wait for its end.
func (t *Turn) due() time.Duration {
	// Eight long merges may be under way, and must leave half of the lane to short ones.
	const usualParts, mergingParts = 4, 16
	if t.lane == Merging {
		return t.began + mergingParts*t.served
	}
	return t.began + usualParts*t.served
}

// Pause returns ctx's error. In a job of Sliced, it first gives way to whatever should go before.
func Pause(ctx context.Context) error {
	t, sliced := ctx.Value(turnKey{}).(*Turn)
	if sliced && time.Since(t.resumed) >= yieldEvery {
		_ = t.Yield(0) // Its context is ctx's parent.
	}
	return ctx.Err()
}

// Away runs something that mostly waits, such as a download. A job of Sliced gives up its core meanwhile, and must not Pause.
func Away(ctx context.Context, work func()) {
	t, sliced := ctx.Value(turnKey{}).(*Turn)
	if sliced {
		t.Rest(0)
		defer t.awaitCore()
	}
	work()
}
