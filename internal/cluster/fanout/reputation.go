package fanout

import "time"

const (
	// An owner is bypassed once it has lossesToBypass races against it. One stall loses all the races that are
	// in flight, so those whose parts began within sameStall count as one.
	lossesToBypass = 4
	sameStall      = 20 * time.Millisecond
	// So many parts that it delivers make up for one loss. A sound owner loses about one in 100.
	winsPerLoss = 40
	// It then gets a trial every trialEvery, and is used again after trialsToReturn good ones running.
	// One would be too few: a starved gateway is quick whenever it happens to run.
	trialEvery     = 200 * time.Millisecond
	trialsToReturn = 5
	// It returns with lossesOnReturn, since it may have been quick only for lack of work. If it is
	// bypassed again within relapseRest, it gets no trial for that long.
	lossesOnReturn = lossesToBypass - 1
	relapseRest    = 5 * time.Second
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

// reputation is one gateway's opinion of an owner. It does no I/O, and reads no clock.
//
//	inUse            --loses many races--------> bypassedAsSlow, if it can be spared
//	any              --fails, or falls silent--> bypassedAsFailed
//	bypassedAsFailed --delivers a trial--------> bypassedAsSlow if it can be spared, and otherwise inUse
//	bypassedAsSlow   --timely trials running---> inUse
//
// The other owners share a bypassed owner's range. Now and then it is sent its part as well, as a trial that nobody waits for.
//
// A gateway whose host is busy isn't slow throughout. It stands still for tens of milliseconds, again and again, and is
// quick in between. So its losses add up over its wins, which wear them off slowly. The other owners' losses do that
// too, so that only one that is much worse than the rest is bypassed.
// Few owners that deliver at all can be spared. If many are slow, the cluster is busy, and the rest would be busier still.
type reputation struct {
	use use
	// losses counts the races against it, while it is in use.
	losses float64
	// streak counts the trials that it has passed running, while it is bypassed.
	streak int
	// These are readings of clock. A loss counts if its part began from countsFrom on.
	countsFrom, nextTrial, relapsesUntil time.Duration
}

// win takes a whole answer that came before this gateway's own.
func (s *reputation) win() { s.forgive(1.0 / winsPerLoss) }

func (s *reputation) forgive(losses float64) { s.losses = max(0, s.losses-losses) }

// lose takes a part of which this gateway did some or all, because the owner hadn't.
func (s *reputation) lose(began, now time.Duration, maySpare bool) (counted bool) {
	if s.use != inUse || began < s.countsFrom {
		return false
	}
	s.losses, s.countsFrom = min(lossesToBypass, s.losses+1), began+sameStall
	if s.losses < lossesToBypass || !maySpare {
		return true
	}
	s.use = bypassedAsSlow
	if now < s.relapsesUntil {
		s.nextTrial = now + relapseRest
	}
	return true
}

func (s *reputation) fail() { s.use, s.streak = bypassedAsFailed, 0 }

// beginTrial reports whether one is due.
func (s *reputation) beginTrial(now time.Duration) bool {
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

func (s *reputation) endTrial(o trialEnd, now time.Duration, maySpare bool) {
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
		s.losses, s.relapsesUntil = lossesOnReturn, now+relapseRest
	}
}
