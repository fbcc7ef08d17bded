package scan

import (
	"errors"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/wire"
)

// A request's work goes on one meter, in one of two ways.
//
//   - spend is for walking the index, which lists files that the caller can't read too.
//     It moves the request back in the process's queue, and has no other effect.
//   - The charge methods are for work on what the caller can read. That uses up the budget,
//     and is all that an estimate rests on.
const (
	costOfTest = int(cost.Test)
	costOfSeek = int(cost.Seek)
	// clockEvery is the work, in nanoseconds, between looks at the budget and the clock.
	clockEvery  = 25_000
	sliceOfWork = 150 * time.Microsecond
)

var errBudget = errors.New("out of budget")

// meter counts a request's work, and knows when that must stop.
type meter struct {
	work *wire.Work
	// textReads is the reads that were charged, of all that Run.Disk counts.
	textReads uint64
	// budget limits the charged work, and deadline the time. Zero is no limit.
	budget   time.Duration
	deadline time.Time
	// unchecked is the work since the last look at those.
	unchecked  int
	sliceBegan time.Time
}

func (m *meter) charged() time.Duration { return cost.Charged(m.work) }

// spend counts nanoseconds of work in the index, and reports whether to go on.
func (r *request) spend(ns int) bool {
	r.work.IndexNs += uint64(ns)
	return r.tick(time.Duration(ns))
}

// chargeCandidate counts a readable file that the index couldn't rule out.
func (r *request) chargeCandidate() {
	r.work.Candidates++
	r.tick(cost.Candidate)
}

// chargeTest counts the query's evaluation on a readable location.
func (r *request) chargeTest() {
	r.work.Tests += uint64(len(r.Terms))
	r.tick(time.Duration(len(r.Terms)) * cost.Test)
}

// chargeSteps counts a matcher's steps on a readable path or text.
func (r *request) chargeSteps(steps int) {
	r.work.MatchSteps += uint64(steps)
	r.tick(time.Duration(steps) * cost.MatchStep)
}

// chargeVerified counts the text buffer, read to find out whether a file matches.
func (r *request) chargeVerified() {
	r.work.VerifiedBytes += uint64(len(r.text))
	r.tick(time.Duration(len(r.text)) * cost.TextByte)
}

// chargeShown counts the text buffer, read for a hit's lines.
func (r *request) chargeShown() {
	r.work.ShownBytes += uint64(len(r.text))
	r.tick(time.Duration(len(r.text)) * cost.TextByte)
}

// chargeAnswer counts a file of the response.
func (r *request) chargeAnswer(file *wire.File) {
	r.work.AnswerBytes += uint64(file.SizeVT())
}

// chargeReadsSince counts the disk reads that were made for a readable file's text.
func (r *request) chargeReadsSince(before disk.Meter) {
	reads := r.run.Disk.Reads - before.Reads
	r.work.DiskReads += reads
	r.textReads += reads
}

// yieldInText is called by matchers inside a huge text.
func (r *request) yieldInText() error {
	r.chargeSteps(match.StepsPerYield)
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
	r.checkBudget()
}

func (r *request) checkBudget() {
	if r.err == nil && r.budget != 0 && r.charged() >= r.budget {
		r.err = errBudget
	}
}

func (r *request) endSlice() {
	r.err = r.ctx.Err()
	if r.err == nil && r.run.Yield != nil {
		r.err = r.run.Yield(cost.Total(r.work) + r.indexReads())
	}
	r.sliceBegan = time.Now()
	if r.err == nil && !r.deadline.IsZero() && r.sliceBegan.After(r.deadline) {
		r.err = errBudget
	}
}

// indexReads prices the disk reads that weren't charged.
func (r *request) indexReads() time.Duration {
	return time.Duration(r.run.Disk.Reads-r.textReads) * cost.DiskRead
}

// finishWork returns the request's work. Call it once.
func (r *request) finishWork() *wire.Work {
	r.work.IndexNs += uint64(r.indexReads())
	return r.work
}
