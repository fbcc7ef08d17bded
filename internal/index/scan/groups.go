package scan

import (
	"errors"
	"fmt"
	"hash/maphash"
	"weak"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/index/table"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// A group's positions take a lookup for each of its repositories in each run, where a candidate's own location is tested
// at once. So they are found only for a query that has more candidates than the group has repositories. The lookups are
// then kept, since a team searches the same group again and again.
const (
	// fewIDs are looked up as readily as the name in a repo: term.
	fewIDs = 32
	// keptLookupBytes holds ten of the largest groups, or thousands of a team's size.
	keptLookupBytes           = 8 << 20
	bytesPerSpan, bytesPerKey = 8, 128
)

// lookupsKey names the lookups of some ids in a run, which is immutable. The key doesn't keep the run in memory.
type lookupsKey struct {
	run weak.Pointer[locations.Run]
	ids uint64
}

var keptLookups = lru.New[lookupsKey, locations.Lookups](keptLookupBytes)

// DecodeGroups returns, by term, the repositories that a query's globs, subgroups and topics select. The catalog has found
// them, since shards know no names. The result is nil if the query has no such term.
func DecodeGroups(q *query.Query, encoded [][]byte) (groups []*roaring.Bitmap, err error) {
	for i := range q.Terms {
		if q.Terms[i].Kind != query.Group {
			continue
		}
		if len(encoded) == 0 {
			return nil, errors.New("the request doesn't say which repositories its terms select")
		}
		if groups == nil {
			groups = make([]*roaring.Bitmap, len(q.Terms))
		}
		groups[i], err = wire.DecodeBitmap(encoded[0])
		if err != nil {
			return nil, fmt.Errorf("the repositories of term %d: %w", i, err)
		}
		encoded = encoded[1:]
	}
	return groups, nil
}

// isInGroup tests a Group term on the id of a repository or a ref.
func (l *locationTester) isInGroup(term int, id uint32) bool {
	if wire.IsRef(id) && !wire.IsHistory(id) {
		return l.refScope != nil && l.refScope.holding[term].Contains(id)
	}
	return l.groups[term].Contains(id)
}

// groupInRun names the positions that a Group term has in a run.
type groupInRun struct {
	term int
	run  *locations.Run
}

// positionsOfGroup is positions for a Group term, in a run of default branches.
func (s *shardView) positionsOfGroup(term int, in *locations.Run) *locations.Selection {
	if found := s.ofGroups[groupInRun{term, in}]; found != nil {
		return found
	}
	group, scratch := s.request.listOfGroup(term), &s.request.buffers.scratch
	found := in.SelectBy(s.visible.MaskOf(in), group.ids, scratch, func() locations.Lookups {
		key := lookupsKey{in.Key(), group.hash}
		spans, isKept := keptLookups.Get(key)
		if isKept {
			return spans
		}
		spans = in.LookUp(group.ids, scratch)
		if len(group.ids) > fewIDs && s.meter.Err() == nil {
			keptLookups.Add(key, spans, bytesPerKey+len(spans)*bytesPerSpan)
		}
		return spans
	})
	if s.ofGroups == nil {
		s.ofGroups = map[groupInRun]*locations.Selection{}
	}
	if s.meter.Err() == nil { // Otherwise it isn't whole, and the request may yet resume.
		s.ofGroups[groupInRun{term, in}] = found
	}
	return found
}

// groupList has a group's ids in order, and a hash of them.
type groupList struct {
	ids  locations.List
	hash uint64
}

func (r *request) listOfGroup(term int) groupList {
	if r.groupLists == nil {
		r.groupLists = make([]groupList, len(r.query.Terms))
	}
	if list := &r.groupLists[term]; list.ids == nil {
		list.ids = r.tester.groups[term].ToArray()
		list.hash = maphash.Bytes(scopeSeed, table.Bytes(list.ids))
	}
	return r.groupLists[term]
}

// idsIn counts the ids of an expression's groups.
func (r *request) idsIn(e *query.Expr) (ids int) {
	if r.tester.groups == nil {
		return 0
	}
	for _, term := range appendTerms(nil, e) {
		if group := r.tester.groups[term]; group != nil {
			ids += int(group.GetCardinality())
		}
	}
	return ids
}

// isWide reports whether an expression's positions take many lookups to find.
func (r *request) isWide(e *query.Expr) bool { return r.idsIn(e) > fewIDs }

// isDearerThan reports whether finding a wide expression's positions would take longer than trying it on so many candidates.
// It doesn't ask what is kept, so that a plan and its charge depend on no other search.
func (r *request) isDearerThan(e *query.Expr, candidates int) bool {
	return r.isWide(e) && r.idsIn(e)*locations.CostOfID >= candidates*meter.CostOfSeek
}
