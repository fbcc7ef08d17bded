package sched

import (
	"context"
	"time"
)

// yieldEvery is how long upkeep works between two looks at the queue, however often it calls Pause.
const yieldEvery = 150 * time.Microsecond

type turnKey struct{}

// Whole is Sliced for a job that never pauses, and so may take locks. A search that arrives meanwhile must share its core.
func (s *Scheduler) Whole(ctx context.Context, kind Lane, job func() error) error {
	return s.Sliced(ctx, kind, func(context.Context) error { return job() })
}

// Sliced waits for a free core, and runs a job of any length. The job gives way where it calls
// Pause, which it must do on its own goroutine and with no lock held. It must start no other such job.
func (s *Scheduler) Sliced(ctx context.Context, kind Lane, job func(context.Context) error) error {
	t := &Turn{s: s, ctx: ctx, lane: kind, began: time.Now()}
	t.awaitCore()
	defer t.End()
	if err := ctx.Err(); err != nil {
		return err
	}
	return job(context.WithValue(ctx, turnKey{}, t))
}

// due orders a lane of upkeep. A short job passes a long one only until that has had a quarter of its time.
// If the least served always went first, then on busy cores all long jobs would be begun, and none finished.
func (t *Turn) due() time.Time { return t.began.Add(4 * t.served) }

// Pause returns ctx's error. In a job of Sliced, it first gives way to whatever should go before.
func Pause(ctx context.Context) error {
	t, sliced := ctx.Value(turnKey{}).(*Turn)
	if sliced && time.Since(t.resumed) >= yieldEvery {
		_ = t.Yield(0) // Its context is ctx's parent.
	}
	return ctx.Err()
}
