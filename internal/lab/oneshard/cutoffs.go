package oneshard

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/lab/queries"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/wire"
)

// CutOffRule returns the cut-off to send with a query, given the one that the hits in this process give, if it has any.
type CutOffRule func(q Query, own []byte) []byte

// CutOffRules has the ends of the range in which a real cluster's cut-offs lie, which one process can't know.
//
// At worst, a sample finds hits only where this process does, and none that are better. At best, it
// also finds enough definitions of each name to fill the page, unless the query is one for absent text.
var CutOffRules = map[string]CutOffRule{
	"none":  func(Query, []byte) []byte { return nil },
	"worst": func(_ Query, own []byte) []byte { return own },
	"best":  bestCutOff,
	// A cluster of small shards takes no sample for a query that looks selective.
	"unselective": func(q Query, own []byte) []byte {
		if !q.isSampled() {
			return nil
		}
		return own
	},
}

func bestCutOff(q Query, own []byte) []byte {
	parsed, err := query.Parse(q.String())
	if err != nil || q.Class == queries.Absent || !rank.For(parsed).Has(rank.DefinesExactly) {
		return own
	}
	afterDefinitions := binary.BigEndian.AppendUint16(nil, uint16(scan.RankOf(rank.DefinesExactly+1, 0)))
	if len(own) > 0 && bytes.Compare(own, afterDefinitions) < 0 {
		return own
	}
	return afterDefinitions
}

// ForAnswers returns the cut-offs for the queries of an earlier run.
func (rule CutOffRule) ForAnswers(earlier []Answer) map[string][]byte {
	cutOffs := map[string][]byte{}
	for _, answer := range earlier {
		cutOffs[answer.key()] = rule(answer.Query, answer.CutOff)
	}
	return cutOffs
}

// ForReferences returns the cut-offs for the first queries of a list, which an Engine has answered.
func (rule CutOffRule) ForReferences(list []Query, references []Reference) map[string][]byte {
	cutOffs := map[string][]byte{}
	for i, q := range list[:min(len(list), len(references))] {
		if references[i].IsFor(q) {
			cutOffs[q.key()] = rule(q, references[i].CutOff)
		}
	}
	return cutOffs
}

// cutOff takes the hits of a process with so many shards. It supposes that each process of the sample has as many hits at the first one's rank, and none better. Ids are
// hashes, so the hits that the sample wants lie in a known share of the ids. A real sample would often find better ranks.
func cutOff(hits []*wire.Hit, shards int) []byte {
	if len(hits) == 0 {
		return nil
	}
	rank := hits[0].Key[:wire.KeyLen-len(hits[0].Blob())]
	var alike uint32
	for _, hit := range hits {
		if bytes.HasPrefix(hit.Key, rank) {
			alike++
		}
	}
	inSample := alike * sampleShards / uint32(shards)
	key := make([]byte, wire.KeyLen)
	copy(key, rank)
	binary.BigEndian.PutUint32(key[len(rank):], uint32(min(math.MaxUint32, uint64(math.MaxUint32/max(1, inSample))*uint64(quota(sampleShards)))))
	return key
}

// isSampled reports whether a gateway of small shards would have a cut-off for the query. A regex with a long literal has none.
func (q Query) isSampled() bool {
	parsed, err := query.Parse(q.String())
	return err == nil && !searcher.LooksSelective(parsed)
}
