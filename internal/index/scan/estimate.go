package scan

import (
	"encoding/binary"
	"math"
	"time"
)

const (
	// sampledFiles put an estimate within an eighth, if they are of one size.
	sampledFiles = 256
	// A round's scans add their estimates up, so they share sampledInRound. Each keeps enough for manySampled.
	sampledInRound, leastSampled = 16 * sampledFiles, manySampled * 3 / 2
	// sampledWork bounds what is charged for the audits of their qualifiers.
	sampledWork = time.Millisecond
	// A sample of manySampled files can do without one.
	manySampled = 32
)

// audits sums up those of a search, to tell what others would cost.
type audits struct {
	// expected is what the index let one expect of all that they have read.
	expected time.Duration
	// If the last was stopped, interrupted is what it was charged, and interruptedWhole what the index expected of all of it.
	interrupted, interruptedWhole time.Duration
}

// remaining estimates what the rest of a scan would be charged, which its budget stopped at a key. It uses no size of a list
// or a segment, since those count private files. Ids are hashes, so the first candidates in order of id are a fair sample
// of all. Each is taken to cost as much, for what the index expects of it, as the audits so far did.
//
// The file in which the scan stopped may be huge, so it counts only once. least is for a refusal. It takes
// no DFA's states to be built again, and doesn't let the sample's costliest file stand for others.
func (s *search) remaining(reached key) (likely, least time.Duration) {
	oneOff := s.job.costMeter.account.oneOffWork()
	rate, leastRate := 1.0, 1.0
	if s.audits.expected > 0 {
		rate = float64(s.meter.Charged()) / float64(s.audits.expected)
		leastRate = float64(max(0, s.meter.Charged()-oneOff)) / float64(s.audits.expected)
	}
	rest := s.sampleRest(reached)
	sure := max(0, rest.work-float64(s.job.costMeter.account.oneOffWork()-oneOff))
	once := 0.0
	if rest.files >= manySampled {
		once = min(sure, rest.costliest)
	}
	whole := float64(s.audits.interruptedWhole)
	likely = max(s.audits.interrupted, bounded(whole*rate)) + bounded(rest.work/rest.share*rate)
	return likely, min(likely, bounded((whole+once+(sure-once)/rest.share)*leastRate))
}

func bounded(ns float64) time.Duration { return time.Duration(min(ns, math.MaxInt64/4)) }

// restSample is the candidates in a share of all ids.
type restSample struct {
	share float64
	files int
	// work is what the index expects of them, as far as the scan has yet to read such files. costliest is one file's part.
	work, costliest float64
}

func (s *search) sampleRest(reached key) restSample {
	sample := restSample{share: 1}
	matching, limit := 0, s.meter.Charged()+sampledWork
	wanted := min(sampledFiles, max(leastSampled, sampledInRound/s.scansInRound()))
	f := &s.job.file
	s.job.eachByID(s.request.shards, func() (stop bool) {
		hit, ok := s.job.ranker.bestCandidate()
		if !ok || f.id == reached.id {
			return false
		}
		due := key{id: f.id}
		if !s.scan.unranked {
			due.rank = s.job.ranker.dueRank(hit, s.job.ranker.rankFrom(0, hit, false))
		}
		before := s.meter.Charged()
		mayMatch := s.job.costMeter.auditQualifiers(limit)
		work := s.meter.Charged() - before
		if mayMatch && f.meter.Err() == nil {
			work += s.job.costMeter.expectedWork()
			matching++
		}
		if ahead := float64(work) * (shareBefore(s.scan.to, due.rank) - shareBefore(reached, due.rank)); ahead > 0 {
			sample.work += ahead
			sample.costliest = max(sample.costliest, ahead)
			sample.files++
		}
		if f.meter.Err() != nil || matching == wanted {
			sample.share = shareBefore(due, due.rank)
			return true
		}
		return false
	})
	return sample
}

// shareBefore returns the share of a rank's keys that come before a key. In the key's own rank, it is above zero.
func shareBefore(k key, in Rank) float64 {
	switch {
	case in < k.rank:
		return 1
	case in > k.rank:
		return 0
	}
	return (float64(binary.BigEndian.Uint64(k.id[:])) + 1) / math.MaxUint64
}
