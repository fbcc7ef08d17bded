// Package meter counts the work of one request on some shards, and knows when that work must stop.
//
// Work goes on a meter in one of two ways.
//
//   - Work is charged only if every plan would do it, whatever else the shard holds: see costMeter in package scan.
//     Charges use up the budget, and are all that an estimate rests on.
//   - All other work is spent. It moves the request back in the process's queue, and only the deadline or the spending limit stops it.
//
// A meter looks at the clock after every 25 µs of counted work, and yields the core after every 150 µs on the clock.
package meter

import (
	"context"
	"errors"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/wire"
)

// The nanoseconds to Spend for testing a location, and for seeking in a list.
const (
	CostOfTest = int(cost.Test)
	CostOfSeek = int(cost.Seek)
)

const (
	// ClockEvery is the work, in nanoseconds, between looks at the clock.
	ClockEvery  = 25_000
	sliceOfWork = 150 * time.Microsecond
)

var (
	// ErrBudget stops a request whose charges have passed its budget.
	ErrBudget = errors.New("out of budget")
	// ErrLate stops a request that has passed its deadline or its spending limit.
	ErrLate = errors.New("out of time")
)

// Options say what may stop a request, besides its context.
type Options struct {
	// Yield, if set, is called between slices of work, with all the work so far. Its error ends the request.
	Yield func(worked time.Duration) error
	// Deadline is zero for none.
	Deadline time.Time
	// SpendLimit, unless it is zero, is the work that may be spent. Passing it is like passing the deadline.
	SpendLimit time.Duration
	// Disk counts the request's reads. It must not be nil.
	Disk *disk.Meter
}

// Meter belongs to one goroutine.
type Meter struct {
	work *wire.Work
	err  error
	// unchecked is the work since the last look at the clock.
	unchecked  int
	sliceBegan time.Time
	ctx        context.Context
	options    Options
}

// New starts a request's first slice of work.
func New(ctx context.Context, options Options) Meter {
	return Meter{work: new(wire.Work), sliceBegan: time.Now(), ctx: ctx, options: options}
}

// Err returns why the work must stop, or nil. As with a context, loops that can't return the error
// leave early, and their callers check it before they trust what they got.
func (m *Meter) Err() error { return m.err }

// Work returns the counters so far. A caller that adds to one must also Tick.
func (m *Meter) Work() *wire.Work { return m.work }

// Charged returns the price of all charged work so far.
func (m *Meter) Charged() time.Duration { return cost.Charged(m.work) }

// Stop ends the work for a reason, unless the reason is nil or the work has ended.
func (m *Meter) Stop(reason error) {
	if m.err == nil {
		m.err = reason
	}
}

// Fail ends the work for good, even if it had only StoppedEarly.
func (m *Meter) Fail(err error) { m.err = err }

// StoppedEarly reports whether the budget or the deadline has ended the work.
func (m *Meter) StoppedEarly() bool { return errors.Is(m.err, ErrBudget) || errors.Is(m.err, ErrLate) }

// Resume lets a request that has StoppedEarly do a little more.
func (m *Meter) Resume() { m.err = nil }

// LiftDeadline lets the request go on for as long as its context does.
func (m *Meter) LiftDeadline() { m.options.Deadline = time.Time{} }

// LiftSpendLimit removes the spending limit, and returns it.
func (m *Meter) LiftSpendLimit() (limit time.Duration) {
	limit, m.options.SpendLimit = m.options.SpendLimit, 0
	return limit
}

// LimitSpending allows so much work beyond what has been spent so far. A limit of zero changes nothing.
func (m *Meter) LimitSpending(limit time.Duration) {
	if limit > 0 {
		m.options.SpendLimit = limit + time.Duration(m.work.IndexNs)
	}
}

// Spend counts nanoseconds of work that isn't charged, and reports whether to go on.
func (m *Meter) Spend(ns int) bool {
	m.work.IndexNs += uint64(ns)
	return m.Tick(time.Duration(ns))
}

// ChargeCandidate counts a hit, or a file whose audit was charged.
func (m *Meter) ChargeCandidate() {
	m.work.Candidates++
	m.Tick(cost.Candidate)
}

// ChargeShown counts a text that has lines which a hit shows.
func (m *Meter) ChargeShown(text []byte) {
	m.work.ShownBytes += uint64(len(text))
	m.Tick(time.Duration(len(text)) * cost.TextByte)
}

// ChargeAnswer counts a file of the response.
func (m *Meter) ChargeAnswer(file *wire.File) { m.work.AnswerBytes += uint64(file.SizeVT()) }

// Tick pauses if enough has been done since the last pause, and reports whether to go on.
func (m *Meter) Tick(work time.Duration) bool {
	m.unchecked += int(work)
	if m.unchecked >= ClockEvery && m.err == nil {
		m.pause()
	}
	return m.err == nil
}

func (m *Meter) pause() {
	m.unchecked = 0
	if time.Since(m.sliceBegan) >= sliceOfWork {
		m.EndSlice()
	}
	if limit := m.options.SpendLimit; m.err == nil && limit > 0 && time.Duration(m.work.IndexNs) > limit {
		m.err = ErrLate
	}
}

// EndSlice yields the core, and checks the context and the deadline. The work must not have stopped.
func (m *Meter) EndSlice() {
	m.err = m.ctx.Err()
	if m.err == nil && m.options.Yield != nil {
		m.err = m.options.Yield(cost.Total(m.work) + m.unchargedReads())
	}
	m.sliceBegan = time.Now()
	if m.err == nil && !m.options.Deadline.IsZero() && m.sliceBegan.After(m.options.Deadline) {
		m.err = ErrLate
	}
}

// unchargedReads prices the reads from disk beyond those that audits have been charged.
func (m *Meter) unchargedReads() time.Duration {
	reads := m.options.Disk.Reads
	return time.Duration(reads-min(reads, m.work.DiskReads)) * cost.DiskRead
}

// Finish returns the request's work. Call it once.
func (m *Meter) Finish() *wire.Work {
	m.work.IndexNs += uint64(m.unchargedReads())
	return m.work
}
