package scan

import (
	"errors"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/wire"
)

// A request's work goes on one meter, in one of two ways.
//
//   - Work is charged only if every plan would do it, whatever else the shard holds: see audit.go.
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
	// auditing means that the count methods charge, until the charge is over chargeLimit. Otherwise they spend.
	auditing    bool
	chargeLimit time.Duration
	// deadline is zero for none.
	deadline time.Time
	// spendLimit, unless it is zero, is the work that may be spent. Passing it is like passing the deadline.
	spendLimit time.Duration
	// unchecked is the work since the last look at the clock.
	unchecked  int
	sliceBegan time.Time
}

func (m *meter) charged() time.Duration { return cost.Charged(m.work) }

// stoppedEarly reports whether the budget or the deadline has ended the work.
func (r *request) stoppedEarly() bool {
	return errors.Is(r.err, errBudget) || errors.Is(r.err, errLate)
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

// count adds so many things of one price to a counter of the request's work, or else spends as much.
func (r *request) count(counter *uint64, things int, price time.Duration) {
	if !r.auditing {
		r.spend(things * int(price))
		return
	}
	*counter += uint64(things)
	if r.err == nil && r.charged() > r.chargeLimit {
		r.err = errBudget
	}
	r.tick(time.Duration(things) * price)
}

// countTest counts the query's evaluation on a location.
func (r *request) countTest() { r.count(&r.work.Tests, len(r.Terms), cost.Test) }

// countSteps counts a matcher's steps on a path or a text.
func (r *request) countSteps(steps int) { r.count(&r.work.MatchSteps, steps, cost.MatchStep) }

// countVerified counts the text buffer, read to find out whether or how a file matches.
func (r *request) countVerified() { r.count(&r.work.VerifiedBytes, len(r.text), cost.TextByte) }

// chargeCandidate counts a hit, or a file whose audit was charged.
func (r *request) chargeCandidate() {
	r.work.Candidates++
	r.tick(cost.Candidate)
}

// chargeShown counts the text buffer, which has lines that a hit shows.
func (r *request) chargeShown() {
	r.work.ShownBytes += uint64(len(r.text))
	r.tick(time.Duration(len(r.text)) * cost.TextByte)
}

// chargeAnswer counts a file of the response.
func (r *request) chargeAnswer(file *wire.File) {
	r.work.AnswerBytes += uint64(file.SizeVT())
}

// yieldInText is called by matchers inside a huge text.
func (r *request) yieldInText() error {
	r.countSteps(match.StepsPerYield)
	return r.err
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
