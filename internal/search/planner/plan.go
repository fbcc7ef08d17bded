// Package planner turns a pattern into a boolean query over substrings that every
// match must hold. It is pure. A plan may admit too much text, never too little.
package planner

import (
	"strconv"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

// Op is the operator of a Plan.
type Op uint8

// The operators. All and None appear only at the root. And and Or have two or more kids.
const (
	All Op = iota
	None
	And
	Or
	Literal
)

// Plan is a condition on folded text (see Fold). Each line that a pattern matches satisfies
// its plan alone. For a Multiline pattern, only the whole text does.
type Plan struct {
	Op Op
	// Literal has MinLiteral or more bytes, and no newline.
	Literal string
	Kids    []*Plan
}

// MinLiteral is the length of the index's shortest grams.
const MinLiteral = 3

// String prints an And with spaces and an Or with bars.
func (p *Plan) String() string {
	switch p.Op {
	case All:
		return "ALL"
	case None:
		return "NONE"
	case Literal:
		return strconv.Quote(p.Literal)
	}
	parts := make([]string, len(p.Kids))
	for i, kid := range p.Kids {
		if parts[i] = kid.String(); kid.Op != Literal {
			parts[i] = "(" + parts[i] + ")"
		}
	}
	if p.Op == And {
		return strings.Join(parts, " ")
	}
	return strings.Join(parts, "|")
}

// For plans a pattern.
func For(*query.Pattern) *Plan { return &Plan{Op: All} }

// Explain describes how a query was understood and what it asks of the index.
func Explain(q *query.Query) string { return q.String() + "\n" }
