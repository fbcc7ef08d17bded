package fanout

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/wire"
)

// randomScan is of one shard, whose number ends each of its keys.
func randomScan(random *rand.Rand, shard uint32) *wire.SearchResponse {
	scan := &wire.SearchResponse{
		Answered: []uint32{shard}, Oversized: map[uint32]uint32{shard: random.Uint32N(3)}, Obstacles: 1 << random.IntN(20),
		Work: &wire.Work{Candidates: random.Uint64N(100), IndexNs: random.Uint64N(uint64(cost.Brief(1)) * 11 / 10)},
	}
	if random.IntN(4) > 0 {
		scan.Work.IndexNs /= 100
	}
	for _, rank := range slices.Sorted(slices.Values(random.Perm(200)[:random.IntN(4)])) {
		scan.Hits = append(scan.Hits, &wire.Hit{Key: []byte{byte(rank), byte(shard)}})
	}
	if len(scan.Hits) > 0 && random.IntN(2) == 0 {
		scan.Covered = scan.Hits[len(scan.Hits)-1].Key
	}
	scan.OutOfBudget = random.IntN(10) == 0
	return scan
}

// summary is all that a search makes of some scans.
type summary struct {
	firstHits [][]byte
	// unfinished has how far each shard has got, of those that may have another of the first hits.
	unfinished                      map[uint32]string
	stopped                         []uint32
	oversized                       map[uint32]uint32
	obstacles                       uint32
	candidates, indexNs, notBriefNs uint64
}

func summarize(scans []*wire.SearchResponse, wanted int) summary {
	s := summary{unfinished: map[uint32]string{}, oversized: map[uint32]uint32{}}
	hits := hitsInOrder(scans)
	for _, hit := range hits[:min(wanted, len(hits))] {
		s.firstHits = append(s.firstHits, hit.Key)
	}
	for _, scan := range scans {
		mayHaveMore := len(scan.Covered) > 0 || scan.OutOfBudget
		for _, shard := range scan.Answered {
			if mayHaveMore && (len(hits) < wanted || bytes.Compare(scan.Covered, hits[wanted-1].Key) < 0) {
				s.unfinished[shard] = string(scan.Covered)
			}
			if scan.OutOfBudget {
				s.stopped = append(s.stopped, shard)
			}
			s.oversized[shard] = scan.Oversized[shard]
		}
		s.obstacles |= scan.Obstacles
		s.candidates += scan.Work.Candidates
		s.indexNs += scan.Work.IndexNs
		if !cost.IsBrief(scan.Work.IndexNs, len(scan.Answered)) {
			s.notBriefNs += scan.Work.IndexNs
		}
	}
	return s
}

func TestCondensedScansSayTheSameAndClaimNoMore(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var scans, copies []*wire.SearchResponse
		for shard := range 1 + random.Uint32N(30) {
			scan := randomScan(random, shard)
			scans, copies = append(scans, scan), append(copies, proto.CloneOf(scan))
		}
		wanted := 1 + random.IntN(40)
		condensed := condense(copies, wanted, wanted)
		require.Equal(t, summarize(scans, wanted), summarize(condensed, wanted), "seed %d", seed)
		for _, scan := range condensed {
			for _, shard := range scan.Answered {
				for _, hit := range scans[shard].Hits {
					isCovered := len(scan.Covered) == 0 || bytes.Compare(hit.Key, scan.Covered) <= 0
					isListed := slices.ContainsFunc(scan.Hits, func(listed *wire.Hit) bool { return byKey(listed, hit) == 0 })
					require.Equal(t, isCovered, isListed, "seed %d, shard %d", seed, shard)
				}
			}
		}
	}
}
