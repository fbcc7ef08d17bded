// Package cost turns counts of work into one measure, the time of one core, and says how
// much of it a caller may have. It is pure: it reads no clock and keeps no state.
//
// Work is counted and not timed, because counts don't move when a machine stalls.
package cost

import (
	"time"

	"github.com/spur-search/spur/internal/wire"
)

// What each thing that wire.Work counts takes. journal/one-measure-of-cost.md has the calibration.
const (
	Seek       = 1000 * time.Nanosecond
	Test       = 50 * time.Nanosecond
	Candidate  = 2 * Seek
	TextByte   = 1 * time.Nanosecond
	MatchStep  = 1 * time.Nanosecond
	AnswerByte = 10 * time.Nanosecond
	PlanByte   = 10 * time.Microsecond
	// Group is sending and merging one shard's count for one repository, owner or language.
	Group = 24 * AnswerByte
	// DiskRead is a read's share of a disk that does 40,000 a second for each core.
	DiskRead = 25 * time.Microsecond
)

// Charged prices the work that was done on files that the caller can read.
// Only this may decide a refusal, a reason or a hint, so that none tells of private code.
func Charged(w *wire.Work) time.Duration {
	return time.Duration(w.GetCandidates())*Candidate +
		time.Duration(w.GetTests())*Test +
		time.Duration(w.GetVerifiedBytes()+w.GetShownBytes())*TextByte +
		time.Duration(w.GetMatchSteps())*MatchStep +
		time.Duration(w.GetDiskReads())*DiskRead +
		time.Duration(w.GetAnswerBytes())*AnswerByte
}

// Lookups prices planning a query of so many bytes, and looking its grams up on some shards. It stands in
// for the work in the index when a caller's share is reckoned, since it doesn't depend on what the index holds.
func Lookups(queryBytes, shards int) time.Duration {
	return time.Duration(queryBytes) * (PlanByte + time.Duration(shards)*Seek)
}

// Total prices all the work, with that in the index, which lists everyone's files.
func Total(w *wire.Work) time.Duration { return Charged(w) + time.Duration(w.GetIndexNs()) }
