package segment

import (
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/symbols"
)

// The release before wrote version 4. Such a segment answers until it has been indexed again, so that
// an upgrade leaves no shard missing. It has half of the 6-grams, and only the words of ASCII.

// Searchable is false for a segment that must be indexed again before it answers.
func (s *Segment) Searchable() bool { return s.version >= searchable }

func (s *Segment) lacksSomeGrams() bool { return s.Outdated() && !s.ofLines }

// NoteChanges takes a doc that has just been defined anew, and marks how its definitions differ from those that version 4 gave its copy in this segment.
// A search that may meet the release before can then rank it as that does. Other versions' cursors and replicas can't meet this one's.
func (s *Segment) NoteChanges(copied uint32, doc *Doc) {
	if !s.Searchable() {
		return
	}
	var earlier []Definition
	doc.Text = s.AppendDefiningText(doc.Text[:0], copied, &earlier) // That is the same text again.
	if len(earlier)+len(doc.Definitions) >= symbols.MaxDefinitions {
		return // Dropped ones might crowd true ones out.
	}
	earlier = slices.DeleteFunc(earlier, func(d Definition) bool { return d.Change == Added })
	for i := range earlier {
		earlier[i].Change = Unchanged
	}
	unmet := make(map[Definition]bool, len(earlier))
	for _, d := range earlier {
		unmet[d] = true
	}
	wasReadBy := s.Info(copied).Grammars
	for i, d := range doc.Definitions {
		if !unmet[d] && wasReadBy.Covers(GrammarsOf(d.Grammar)) {
			doc.Definitions[i].Change = Added
		}
		delete(unmet, d)
	}
	for _, d := range earlier {
		if unmet[d] && doc.Grammars.Covers(GrammarsOf(d.Grammar)) {
			d.Change = Dropped
			doc.Definitions = append(doc.Definitions, d)
		}
	}
	doc.sortDefinitions()
}

// forVersion4 returns a query that asks only for the grams which that version has.
func (q *Query) forVersion4() *Query {
	earlier := *q
	earlier.root = q.root.forVersion4()
	if q.refinement != nil {
		earlier.refinement = sync.OnceValue(func() *clause { return q.refinement().forVersion4() })
	}
	return &earlier
}

func (c *clause) forVersion4() *clause {
	anything := &clause{op: planner.All}
	switch {
	case strings.ContainsFunc(c.word, func(r rune) bool { return r >= utf8.RuneSelf }):
		return anything
	case c.text != "":
		return requiring(grams.ForLiteral(c.text, sharesInText, grams.OfPaths))
	case len(c.kids) == 0:
		return c
	}
	var kids []*clause
	for _, kid := range c.kids {
		earlier := kid.forVersion4()
		if earlier.op != planner.All {
			kids = append(kids, earlier)
		}
	}
	if len(kids) == 0 || c.op == planner.Or && len(kids) < len(c.kids) {
		return anything
	}
	return &clause{op: c.op, kids: kids}
}
