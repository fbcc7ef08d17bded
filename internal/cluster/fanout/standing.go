package fanout

import "time"

const (
	// An owner is bypassed once it has lost lossesToBypass races running, over at least longStall. One brief stall
	// loses all races that are in flight, and is over by the time that they are counted.
	lossesToBypass = 3
	longStall      = 100 * time.Millisecond
	// It then gets a trial every trialEvery, and is used again after trialsToReturn good ones running.
	// One would be too few: a starved gateway is quick whenever it happens to run.
	trialEvery     = 200 * time.Millisecond
	trialsToReturn = 5
)

// use says whether a gateway sends an owner its parts.
type use int

const (
	inUse use = iota
	bypassedAsSlow
	bypassedAsFailed
)

var useNews = map[use]string{
	inUse:            "answers in time again, and gets back its range of shards",
	bypassedAsSlow:   "is slow, so this one has the rest ask its range of shards",
	bypassedAsFailed: "has failed or fallen silent, so this one has the rest ask its range of shards",
}

// standing is one gateway's opinion of an owner. It does no I/O, and reads no clock.
//
//	inUse            --loses races running-----> bypassedAsSlow, if it can be spared
//	any              --fails, or falls silent--> bypassedAsFailed
//	bypassedAsFailed --delivers a trial--------> bypassedAsSlow if it can be spared, and otherwise inUse
//	bypassedAsSlow   --timely trials running---> inUse
//
// The other owners share a bypassed owner's range. Now and then it is sent its part as well, as a trial that nobody waits for.
// Few owners that deliver at all can be spared. If many are slow, the cluster is busy, and the rest would be busier still.
type standing struct {
	use use
	// streak counts the races that it has lost running, or while it is bypassed the trials that it has passed.
	streak int
	// These are readings of clock. losingSince is when the first part of a streak of losses began.
	losingSince, nextTrial time.Duration
}

// win takes a whole answer that came before this gateway's own.
func (s *standing) win() {
	if s.use == inUse {
		s.streak = 0
	}
}

// lose takes a part of which this gateway did some or all, because the owner hadn't.
func (s *standing) lose(began, now time.Duration, maySpare bool) {
	if s.use != inUse {
		return
	}
	if s.streak == 0 {
		s.losingSince = began
	}
	s.streak++
	if s.streak >= lossesToBypass && now-s.losingSince >= longStall && maySpare {
		s.use, s.streak = bypassedAsSlow, 0
	}
}

func (s *standing) fail() { s.use, s.streak = bypassedAsFailed, 0 }

// beginTrial reports whether one is due.
func (s *standing) beginTrial(now time.Duration) bool {
	if now < s.nextTrial {
		return false
	}
	s.nextTrial = now + trialEvery
	return true
}

// trialEnd is how a trial has ended.
type trialEnd int

const (
	undelivered trialEnd = iota
	deliveredLate
	deliveredInTime
)

func (s *standing) endTrial(o trialEnd, maySpare bool) {
	switch {
	case s.use == inUse:
	case o == undelivered:
		s.streak = 0
	case s.use == bypassedAsFailed && maySpare:
		s.use = bypassedAsSlow
	case s.use == bypassedAsFailed:
		s.use = inUse
	case o == deliveredLate:
		s.streak = 0
	case s.streak+1 < trialsToReturn:
		s.streak++
	default:
		s.use, s.streak = inUse, 0
	}
}
