package searcher

import (
	"regexp/syntax"

	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
)

const (
	// fewTerms and shortQuery keep a query's lookups cheap in every shard.
	fewTerms, shortQuery = 4, 256
	// longLiteral is the length from which a string in a regex rules out nearly every file. "error(" is shorter.
	longLiteral = 8
)

// looksUpLiteral reports whether a query's content terms are a few literals, one of which every hit must hold.
func looksUpLiteral(q *query.Query) bool { return requiresFew(q, isLiteral) }

// isPlainText is like looksUpLiteral, but also accepts literals that are too short for the index.
func isPlainText(q *query.Query) bool {
	return requiresFew(q, func(p *query.Pattern) bool { return p.Regexp.Op == syntax.OpLiteral })
}

// LooksSelective is like looksUpLiteral, but also accepts a regex whose matches must hold a long string. Such a query is nearly
// always cheap, so it needs no sample to tell its cost. It has the same allowance and limit as any other.
func LooksSelective(q *query.Query) bool {
	return requiresFew(q, func(p *query.Pattern) bool {
		return isLiteral(p) || len(p.String()) <= shortQuery && longestRequired(planner.For(p)) >= longLiteral
	})
}

// requiresFew reports whether a query has few content terms, all of them selective, and every hit must match one.
func requiresFew(q *query.Query, selective func(*query.Pattern) bool) bool {
	terms := 0
	for _, term := range q.Terms {
		if !readsContent(term) {
			continue
		}
		terms++
		if terms > fewTerms || !selective(term.Pattern) {
			return false
		}
	}
	return q.Requires(func(i int) bool { return readsContent(q.Terms[i]) })
}

func readsContent(term query.Term) bool { return term.Pattern != nil && term.Kind != query.Path }

func isLiteral(p *query.Pattern) bool {
	return p.Regexp.Op == syntax.OpLiteral && len(p.Regexp.Rune) >= planner.MinLiteral
}

// longestRequired returns a length such that every match holds one of the plan's strings that is at least as long.
func longestRequired(plan *planner.Plan) int {
	length := len(plan.Literal)
	for i, kid := range plan.Kids {
		if plan.Op == planner.Or && i > 0 {
			length = min(length, longestRequired(kid))
		} else {
			length = max(length, longestRequired(kid))
		}
	}
	return length
}
