package oneshard

import (
	"bytes"
	"encoding/binary"

	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/lab/queries"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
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
