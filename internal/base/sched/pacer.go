package sched

import (
	"context"
	"time"
)

// pauseEvery is the work between two looks at the clock. On a core a third as fast, it is still under half a millisecond.
const pauseEvery = 100 * time.Microsecond

// Pacer calls Pause for loops whose steps are too short to call it in each. It belongs to the job's goroutine.
type Pacer struct {
	ctx      context.Context
	unpaused time.Duration
}

// NewPacer returns a Pacer for the job that has ctx.
func NewPacer(ctx context.Context) *Pacer { return &Pacer{ctx: ctx} }

// Did counts some work, by a rough guess at its time on a fast core, and pauses if that is due.
// Once the job has been cancelled it doesn't wait, and Err says so.
func (p *Pacer) Did(work time.Duration) {
	p.unpaused += work
	if p.unpaused >= pauseEvery {
		p.unpaused = 0
		_ = Pause(p.ctx) // Err has the error.
	}
}

// Err returns the error of the job's context.
func (p *Pacer) Err() error { return p.ctx.Err() }

// Paced returns a comparison that counts as work, so that a long sort pauses.
func Paced[T any](p *Pacer, compare func(a, b T) int) func(a, b T) int {
	const comparison = 20 * time.Nanosecond
	return func(a, b T) int {
		p.Did(comparison)
		return compare(a, b)
	}
}
