package sched

import (
	"context"
	"time"
)

// Upkeep is work that no request waits for. Each kind is an owner, so none starves another.
type Upkeep uint64

// The kinds of upkeep.
const (
	Staging Upkeep = iota + 1
	Merging
	Scrubbing
)

// headStart lets the many small merges finish without waiting behind large ones.
const headStart = 10 * time.Millisecond

// timedTurn measures a job by the clock, since upkeep has no meter. That only orders the queue.
type timedTurn struct {
	*Turn
	worked time.Duration
	since  time.Time
}

func (t *timedTurn) pause() error {
	t.worked += time.Since(t.since)
	err := t.Yield(t.worked)
	t.since = time.Now()
	return err
}

type turnKey struct{}

// Whole runs a job of under a second in one turn. The job may take locks.
func (s *Scheduler) Whole(ctx context.Context, kind Upkeep, job func() error) error {
	t := s.Begin(ctx, Job{Owner: uint64(kind), upkeep: true})
	defer t.End()
	if err := t.Yield(0); err != nil {
		return err
	}
	began := time.Now()
	err := job()
	s.mu.Lock()
	defer s.mu.Unlock()
	t.owner.virtualTime += time.Since(began)
	return err
}

// Sliced runs a job of any length. It starts at once, and waits for turns where it calls Pause,
// which it must do on its own goroutine and with no lock held.
func (s *Scheduler) Sliced(ctx context.Context, kind Upkeep, job func(context.Context) error) error {
	t := &timedTurn{Turn: s.Begin(ctx, Job{Owner: uint64(kind), Free: headStart, upkeep: true}), since: time.Now()}
	defer t.End()
	return job(context.WithValue(ctx, turnKey{}, t))
}

// Pause returns ctx's error. In a job of Sliced whose slice is over, it first waits for another.
func Pause(ctx context.Context) error {
	if t, ok := ctx.Value(turnKey{}).(*timedTurn); ok {
		if err := t.pause(); err != nil {
			return err
		}
	}
	return ctx.Err()
}
