package planner

import (
	"fmt"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

// Explain describes how a query was understood, and what each pattern asks of the index.
func Explain(q *query.Query) string {
	var b strings.Builder
	fmt.Fprintf(&b, "query: %s\n", q)
	for _, term := range q.Terms {
		if term.Pattern != nil {
			fmt.Fprintf(&b, "%s\n  %s\n", term, explainTerm(term))
		}
	}
	return b.String()
}

func explainTerm(term query.Term) string {
	plan := For(term.Pattern)
	if plan.Op == All && term.Kind != query.Symbol { // A symbol: term is never refined.
		plan = Refine(term.Pattern)
	}
	switch {
	case plan.Op == None:
		return "can never match"
	case plan.Op == All:
		return "requires no 3 bytes in a row, so the index can't narrow it"
	case term.Kind == query.Path:
		return "the path must hold " + plan.String()
	case term.Pattern.Multiline:
		return "the file must hold " + plan.String()
	default:
		return "one line must hold " + plan.String()
	}
}
