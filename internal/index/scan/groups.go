package scan

import (
	"errors"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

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
		if groups[i], err = wire.DecodeBitmap(encoded[0]); err != nil {
			return nil, fmt.Errorf("the repositories of term %d: %w", i, err)
		}
		encoded = encoded[1:]
	}
	return groups, nil
}

// isInGroup tests a Group term on the id of a repository or a ref.
func (l *locationTester) isInGroup(term int, id uint32) bool {
	if wire.IsRef(id) {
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
	found := in.Select(s.visible.MaskOf(in), s.request.idsOfGroup(term), &s.request.buffers.scratch)
	if s.ofGroups == nil {
		s.ofGroups = map[groupInRun]*locations.Selection{}
	}
	if s.meter.Err() == nil { // Otherwise it isn't whole, and the request may yet resume.
		s.ofGroups[groupInRun{term, in}] = found
	}
	return found
}

func (r *request) idsOfGroup(term int) locations.List {
	if r.groupIDs == nil {
		r.groupIDs = make([]locations.List, len(r.query.Terms))
	}
	if r.groupIDs[term] == nil {
		r.groupIDs[term] = r.tester.groups[term].ToArray()
	}
	return r.groupIDs[term]
}
