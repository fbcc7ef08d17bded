package scan

import (
	"errors"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// refScope is a wire.RefScope, decoded. Shards know no names, so it is all that they know of a query's ref: terms.
type refScope struct {
	selected *roaring.Bitmap
	// ids are those of selected. Refs come after default branches.
	ids           locations.List
	otherDefaults bool
	// holding has, for each ref: and repo: term and each group, the ids for which it holds.
	holding []*roaring.Bitmap
}

// decodeRefScope returns nil for a query with no ref: term.
func decodeRefScope(c *compiled, encoded *wire.RefScope) (*refScope, error) {
	if !c.HasRefs() {
		return nil, nil
	}
	if len(encoded.GetTerms()) != len(c.Terms) {
		return nil, errors.New("the request doesn't say what its ref: terms select")
	}
	selected, err := wire.DecodeBitmap(encoded.Selected)
	if err != nil {
		return nil, fmt.Errorf("the selected refs: %w", err)
	}
	scope := &refScope{selected, selected.ToArray(), encoded.OtherDefaults, make([]*roaring.Bitmap, len(c.Terms))}
	for i, term := range c.Terms {
		if term.Kind != query.Ref && term.Kind != query.Repo && term.Kind != query.Group {
			continue
		}
		scope.holding[i], err = wire.DecodeBitmap(encoded.Terms[i].GetIds())
		if err != nil {
			return nil, fmt.Errorf("the refs of term %d: %w", i, err)
		}
	}
	return scope, nil
}

// selectsRefs reports whether the scope has more than default branches.
func (scope *refScope) selectsRefs() bool {
	return len(scope.ids) > 0 && wire.IsRef(scope.ids[len(scope.ids)-1])
}

// holdsForRef tests a ref: or repo: term on the id of a ref or a default branch, in a query that has a refScope.
func (l *locationTester) holdsForRef(term int, id uint32) bool {
	scope := l.refScope
	switch {
	case scope.holding[term].Contains(id):
		return true
	case l.query.Terms[term].Kind == query.Repo:
		return id == l.name(term)
	}
	return !wire.IsRef(id) && l.query.Terms[term].SelectsDefaults() && (scope.otherDefaults || scope.selected.Contains(id))
}

// selectRefs finds the positions of the selected ids in each run of the shard, once it has its masks.
func (s *shardView) selectRefs() {
	s.selections = make(map[*locations.Run]*locations.Selection, len(s.parts.Stack))
	for _, run := range s.parts.Stack {
		s.selections[run] = run.Select(s.visible.MaskOf(run), s.request.refScope.ids, &s.request.buffers.scratch)
	}
}

// positionsOfRef is positions for a ref: term, and in a run of refs for a repo: or org: term too. Every match is
// on a selected ref, so their positions serve for each of those terms. Only default branches may match without being listed.
func (s *shardView) positionsOfRef(in *locations.Run) segment.Iterator {
	if !in.HoldsRefs() && s.request.refScope.otherDefaults {
		return s.visible.Seen(in)
	}
	return s.selections[in]
}

// distinctPositions is positions for a caller that needs only one of each blob.
func (s *shardView) distinctPositions(term int, in *locations.Run) segment.Iterator {
	positions := s.positions(term, in)
	if selection, ok := positions.(*locations.Selection); ok {
		return s.request.buffers.viewer.IteratorOf(locations.PostingsOf(selection.Distinct))
	}
	return positions
}
