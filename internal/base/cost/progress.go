package cost

import (
	"math"
	"time"
)

// Mark is a point in the search for a page: the work that had been charged, and the hits found.
type Mark struct {
	Spent time.Duration
	Hits  int
}

// Progress is how far the search for a page has come.
//
// A scan goes in order of rank, so the files that it has read are no fair sample of the rest:
// hits may begin at any point, or end. The shards that were asked are a fair sample of all.
type Progress struct {
	// Spent is the work charged so far, and Remaining what the shards that were asked expect the rest of their scans to take.
	// Doubtful is the part of Remaining that no refusal may rest on.
	Spent, Remaining, Doubtful time.Duration
	// Asked counts those shards, of all the Shards in scope.
	Asked, Shards int
	// Hits have been found, of the Wanted.
	Hits, Wanted int
	// Halfway is the last mark by which at most half of Spent had been. Zero is the beginning.
	Halfway Mark
}

// ToEnd estimates the work left if every candidate must be read.
func (p Progress) ToEnd() time.Duration { return p.onAllShards(p.Spent+p.Remaining) - p.Spent }

// LeastToEnd is ToEnd without what is doubtful.
func (p Progress) LeastToEnd() time.Duration {
	return p.onAllShards(p.Spent+p.Remaining-p.Doubtful) - p.Spent
}

func (p Progress) onAllShards(work time.Duration) time.Duration {
	return scale(work, float64(p.Shards)/float64(max(1, p.Asked)))
}

// Likely estimates the work left until the page is full, or the candidates end. Hits that have stopped coming count for less and less.
func (p Progress) Likely() time.Duration {
	if p.Hits == 0 {
		return p.ToEnd()
	}
	lacking := float64(max(0, p.Wanted-p.Hits))
	byAll := scale(p.Spent, lacking/float64(p.Hits))
	byRecent := scale(p.Spent-p.Halfway.Spent, lacking/optimistic(p.Hits-p.Halfway.Hits))
	return min(p.ToEnd(), max(byAll, byRecent))
}

// Longest is Likely for a promise. It counts on further hits only if several have come lately.
func (p Progress) Longest() time.Duration {
	const several = 3
	if p.Hits-p.Halfway.Hits < several {
		return p.ToEnd()
	}
	return p.Likely()
}

// optimistic is an upper confidence bound on the hits to expect from some work, given how many it found.
// A search that has found few may just have been unlucky.
func optimistic(hits int) float64 { return float64(hits) + math.Sqrt(float64(hits)) + 2 }

// These are parts of the limit.
const (
	// An estimate is believed after a trial of at least leastTrial. One that lacks only a few hits needs up to longestTrial.
	leastTrial, longestTrial = 1.0 / 32, 1.0 / 2
	// While there is time, a search goes on up to nearlyAll, since its hits may lie anywhere.
	nearlyAll = 3.0 / 4
	// One that runs out of time or room before that is refused only if it needs over surelyAnswered.
	surelyAnswered = 1.0 / 3
)

// SurelyAnswered returns the part of a limit under which a page isn't refused.
func SurelyAnswered(limit time.Duration) time.Duration { return scale(limit, surelyAnswered) }

// trial returns the work that shows that the hits are too rare, if they come at random.
func (p Progress) trial(limit time.Duration) time.Duration {
	return scale(limit, min(longestTrial, max(leastTrial, optimistic(p.Hits)/float64(max(1, p.Wanted-p.Hits)))))
}

// Proof returns the work after which a page that looks too costly is refused, if it can't go on.
func (p Progress) Proof(limit time.Duration) time.Duration { return p.toReach(surelyAnswered, limit) }

// toReach returns the work that takes the shards that were asked as far in the order as all would get with a part of the limit.
func (p Progress) toReach(part float64, limit time.Duration) time.Duration {
	depth := scale(limit, part*float64(p.Asked)/float64(max(1, p.Shards)))
	return max(p.trial(limit), depth)
}

// Decide says whether the page is too costly, and if it isn't yet, how much more to spend before deciding again.
func (p Progress) Decide(limit time.Duration) (budget time.Duration, tooBroad bool) {
	room := p.room(limit)
	if likely := p.Likely(); likely <= room {
		// The margin saves most searches another round. Doubling bounds the rounds if the estimate is low.
		return max(likely*5/4, p.Spent, Allowance), false
	}
	// Rounds grow quickly, but the next hits may be near.
	longest := max(3*p.Spent, scale(limit, 2*leastTrial))
	if p.LeastToEnd() <= room && p.Spent < limit {
		return max(min(longest, room), Allowance), false
	}
	end := p.toReach(nearlyAll, limit)
	if p.Spent >= end {
		return 0, true
	}
	// A round ends at the proof, since the answer to a longer one may come too late to count.
	proof := p.Proof(limit)
	if p.Spent < proof {
		end = proof
	}
	return max(min(end-p.Spent, longest), p.Spent/8, Allowance), false
}

// UntilVerdict returns the work that is left before Decide would call a hopeless page too costly.
func (p Progress) UntilVerdict(limit time.Duration) time.Duration {
	return p.toReach(nearlyAll, limit) - p.Spent
}

// room returns the work that a page may still take. One that has nearly finished may go a little over.
func (p Progress) room(limit time.Duration) time.Duration { return max(limit-p.Spent, limit/2) }

// HasProof reports whether the page still looks too costly after the work of its Proof.
func (p Progress) HasProof(limit time.Duration) bool {
	return p.Spent >= p.Proof(limit) && min(p.Likely(), p.LeastToEnd()) > p.room(limit)
}

// SeemsHopeless reports whether the page looks too costly, however little has been tried.
func (p Progress) SeemsHopeless(limit time.Duration) bool {
	return p.Hits < p.Wanted-1 && p.Longest() > limit && (p.LeastToEnd() > limit || p.Spent >= limit)
}
