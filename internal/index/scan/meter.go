package scan

import (
	"errors"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/wire"
)

// A request's work goes on one meter, in one of two ways.
//
//   - Work is charged only if every plan would do it, whatever else the shard holds: see costmeter.go.
//     That uses up the budget, and is all that an estimate rests on.
//   - All other work is spent. It moves the request back in the process's queue, and only the deadline or the end of a brief round stops it.
const (
	costOfTest = int(cost.Test)
	costOfSeek = int(cost.Seek)
	// costOfStep is that of moving on to a candidate that the lists have given.
	costOfStep = 2 * costOfTest
	// clockEvery is the work, in nanoseconds, between looks at the clock.
	clockEvery  = 25_000
	sliceOfWork = 150 * time.Microsecond
)

var (
	errBudget = errors.New("out of budget")
	errLate   = errors.New("out of time")
)

// meter counts a request's work, and knows when that must stop.
type meter struct {
	work *wire.Work
	// err is why the work must stop. As with a context, loops that can't return it leave early, and their callers
	// check it before they trust what they got. Only this file sets it.
	err error
	// deadline is zero for none.
	deadline time.Time
	// spendLimit, unless it is zero, is the work that may be spent. Passing it is like passing the deadline.
	spendLimit time.Duration
	// unchecked is the work since the last look at the clock.
	unchecked  int
	sliceBegan time.Time
}

func (m *meter) charged() time.Duration { return cost.Charged(m.work) }

// stop ends the work for a reason, unless that is nil or the work has ended.
func (m *meter) stop(reason error) {
	if m.err == nil {
		m.err = reason
	}
}

// fail ends the work for good, even if it had only stoppedEarly.
func (m *meter) fail(err error) { m.err = err }

// stoppedEarly reports whether the budget or the deadline has ended the work.
func (m *meter) stoppedEarly() bool {
	return errors.Is(m.err, errBudget) || errors.Is(m.err, errLate)
}

// resume lets a request that has stoppedEarly do a little more.
func (r *request) resume() {
	r.err = nil
	r.scratch.Resume()
}

// spend counts nanoseconds of work that isn't charged, and reports whether to go on.
func (r *request) spend(ns int) bool {
	r.work.IndexNs += uint64(ns)
	return r.tick(time.Duration(ns))
}

// chargeCandidate counts a hit, or a file whose audit was charged.
func (r *request) chargeCandidate() {
	r.work.Candidates++
	r.tick(cost.Candidate)
}

// chargeShown counts a text that has lines which a hit shows.
func (r *request) chargeShown(text []byte) {
	r.work.ShownBytes += uint64(len(text))
	r.tick(time.Duration(len(text)) * cost.TextByte)
}

// chargeAnswer counts a file of the response.
func (r *request) chargeAnswer(file *wire.File) {
	r.work.AnswerBytes += uint64(file.SizeVT())
}

// tick pauses if enough has been done since the last pause, and reports whether to go on.
func (r *request) tick(work time.Duration) bool {
	r.unchecked += int(work)
	if r.unchecked >= clockEvery && r.err == nil {
		r.pause()
	}
	return r.err == nil
}

func (r *request) pause() {
	r.unchecked = 0
	if time.Since(r.sliceBegan) >= sliceOfWork {
		r.endSlice()
	}
	if r.err == nil && r.spendLimit > 0 && time.Duration(r.work.IndexNs) > r.spendLimit {
		r.err = errLate
	}
}

func (r *request) endSlice() {
	r.err = r.ctx.Err()
	if r.err == nil && r.run.Yield != nil {
		r.err = r.run.Yield(cost.Total(r.work) + r.unchargedReads())
	}
	r.sliceBegan = time.Now()
	if r.err == nil && !r.deadline.IsZero() && r.sliceBegan.After(r.deadline) {
		r.err = errLate
	}
}

// unchargedReads prices the reads from disk beyond those that audits have been charged.
func (r *request) unchargedReads() time.Duration {
	return time.Duration(r.run.Disk.Reads-min(r.run.Disk.Reads, r.work.DiskReads)) * cost.DiskRead
}

// finishWork returns the request's work. Call it once.
func (r *request) finishWork() *wire.Work {
	r.work.IndexNs += uint64(r.unchargedReads())
	return r.work
}
