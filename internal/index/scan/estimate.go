package scan

import (
	"encoding/binary"
	"math"
	"time"
)

const (
	// sampledFiles put an estimate within an eighth, if they are of one size.
	sampledFiles = 256
	// sampledWork bounds what is charged for the audits of their qualifiers.
	sampledWork = time.Millisecond
)

// remaining estimates what the rest of a scan would be charged, which its budget stopped at a key. It uses no size of a list
// or a segment, since those count private files. Ids are hashes, so the first candidates in order of id are a fair sample
// of all. Each is taken to cost as much, for what the index expects of it, as the audits so far did.
//
// The file in which the scan stopped may be huge, so it isn't extrapolated. Only what was spent on
// it is added, since that must be spent again.
func (s *search) remaining(reached key) time.Duration {
	perExpected := 1.0
	if s.expected > 0 {
		perExpected = float64(s.charged()-s.interrupted) / float64(s.expected)
	}
	var sample float64
	files, share, limit := 0, 1.0, s.charged()+sampledWork
	f := &s.file
	s.eachByID(s.shards, func() (stop bool) {
		tier, ok := f.candidateTier()
		if !ok || f.id == reached.id {
			return false
		}
		due := key{id: f.id}
		if !s.unranked {
			due.rank = f.dueRank(tier, f.rankFrom(0, tier, false))
		}
		before := s.charged()
		mayMatch := f.auditQualifiers(limit)
		work := s.charged() - before
		if f.err != nil || mayMatch && files == sampledFiles {
			share = shareBefore(due, due.rank)
			return true
		}
		if mayMatch {
			work += f.expectedWork()
			files++
		}
		sample += float64(work) * (shareBefore(s.to, due.rank) - shareBefore(reached, due.rank))
		return false
	})
	return s.interrupted + time.Duration(min(sample*perExpected/share, math.MaxInt64/2))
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
