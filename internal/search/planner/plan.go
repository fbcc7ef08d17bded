// Package planner turns a pattern into a boolean query over what every match must hold:
// substrings (For), and then words, capitals, shapes and long runs (Refine).
// It is pure. A plan may admit too much text, never too little.
package planner

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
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

// Kind says how text must hold a Literal.
type Kind uint8

// The kinds. For gives only Folded literals.
const (
	Folded      Kind = iota // in folded text: see Fold
	Spaced                  // the same, where a space stands for a tab too
	Cased                   // as it is
	Word                    // as a whole word of ASCII letters, digits and underscores
	AnyCaseWord             // the same, in either case
	Shape                   // in the text's shape: see ShapeSymbol
	Outline                 // the same, with one symbol for a whole run of digits
	Marked                  // the text has a Mark, which the literal names
)

var kindNames = [...]string{Spaced: "spaced", Cased: "cased", Word: "word", AnyCaseWord: "anycase", Shape: "shape", Outline: "outline"}

// Plan is a condition on text. Each line that a pattern matches satisfies its plan alone.
// For a Multiline pattern, only the whole text does.
type Plan struct {
	Op   Op
	Kind Kind
	Mark Mark
	// Literal has no newline. One that is Folded has MinLiteral or more bytes.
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
		if p.Kind == Marked {
			return p.Literal
		}
		return kindNames[p.Kind] + strconv.Quote(p.Literal)
	}
	parts := make([]string, len(p.Kids))
	for i, kid := range p.Kids {
		parts[i] = kid.String()
		if kid.Op != Literal {
			parts[i] = "(" + parts[i] + ")"
		}
	}
	if p.Op == And {
		return strings.Join(parts, " ")
	}
	return strings.Join(parts, "|")
}

var (
	all  = &Plan{Op: All}
	none = &Plan{Op: None}
)

// join is the And or the Or of plans. It flattens, and drops what the rest makes redundant.
func join(op Op, plans ...*Plan) *Plan {
	neutral, absorbing := all, none
	if op == Or {
		neutral, absorbing = none, all
	}
	var kids []*Plan
	for _, p := range plans {
		switch p.Op {
		case absorbing.Op:
			return absorbing
		case neutral.Op:
		case op:
			kids = append(kids, p.Kids...)
		default:
			kids = append(kids, p)
		}
	}
	kids = dropRedundant(op, kids)
	switch len(kids) {
	case 0:
		return neutral
	case 1:
		return kids[0]
	default:
		return &Plan{Op: op, Kids: kids}
	}
}

// maxCompared bounds the quadratic search for redundancy. Above it, only repeated literals go.
const maxCompared = 32

// dropRedundant keeps the strongest kids of an And, and the weakest of an Or.
func dropRedundant(op Op, kids []*Plan) []*Plan {
	if len(kids) > maxCompared {
		type leaf struct {
			Kind
			literal string
		}
		seen := make(map[leaf]bool, len(kids))
		return slices.DeleteFunc(kids, func(kid *Plan) bool {
			repeated := kid.Op == Literal && seen[leaf{kid.Kind, kid.Literal}]
			seen[leaf{kid.Kind, kid.Literal}] = true
			return repeated
		})
	}
	covers := func(a, b *Plan) bool {
		if op == And {
			return implies(a, b)
		}
		return implies(b, a)
	}
	kept := kids[:0]
	for _, kid := range kids {
		if !slices.ContainsFunc(kept, func(k *Plan) bool { return covers(k, kid) }) {
			kept = append(slices.DeleteFunc(kept, func(k *Plan) bool { return covers(kid, k) }), kid)
		}
	}
	return kept
}

// implies is true only if all text that satisfies a satisfies b. It sees the plain cases:
// a longer literal, and operators that differ only by such literals.
func implies(a, b *Plan) bool {
	switch {
	case a == b:
		return true
	case a.Op == Literal && b.Op == Literal:
		if a.Kind == Word || a.Kind == AnyCaseWord || a.Kind == Marked {
			return a.Kind == b.Kind && a.Literal == b.Literal
		}
		return a.Kind == b.Kind && strings.Contains(a.Literal, b.Literal)
	case a.Op == Or && b.Op == Literal:
		return !slices.ContainsFunc(a.Kids, func(kid *Plan) bool { return !implies(kid, b) })
	default:
		return a.Op == b.Op && slices.EqualFunc(a.Kids, b.Kids, implies)
	}
}

// bound weakens a plan until it has at most MaxLiterals.
func bound(p *Plan) *Plan {
	pruned, size := prune(p, MaxLiterals)
	if size == 0 && p.Op != pruned.Op {
		pruned, _ = prune(shorten(p), MaxLiterals)
	}
	return pruned
}

// shorten cuts each Folded literal to the fewest characters that can be looked up. Spellings
// that differ only further on become one.
func shorten(p *Plan) *Plan {
	if p.Op == Literal {
		for end := range p.Literal {
			if end >= MinLiteral {
				return &Plan{Op: Literal, Literal: p.Literal[:end]}
			}
		}
		return p
	}
	kids := make([]*Plan, len(p.Kids))
	for i, kid := range p.Kids {
		kids[i] = shorten(kid)
	}
	return join(p.Op, kids...)
}

// prune weakens a plan until it has at most budget literals, and returns how many it has.
func prune(p *Plan, budget int) (*Plan, int) {
	if size := countUpTo(p, budget+1); size <= budget {
		return p, size
	}
	if p.Op == Literal {
		return all, 0
	}
	kids, used := make([]*Plan, len(p.Kids)), 0
	for i, kid := range p.Kids {
		share := budget - used
		if p.Op == Or {
			share /= len(p.Kids) - i // every branch must keep something
		}
		var size int
		kids[i], size = prune(kid, share)
		if size == 0 && p.Op == Or {
			return all, 0
		}
		used += size
	}
	return join(p.Op, kids...), used
}

// countUpTo counts literals, and stops once it has seen limit.
func countUpTo(p *Plan, limit int) int {
	if p.Op == Literal {
		return 1
	}
	count := 0
	for _, kid := range p.Kids {
		if count >= limit {
			break
		}
		count += countUpTo(kid, limit-count)
	}
	return count
}

// HoldsIn reports whether a folded text satisfies a plan from For.
func (p *Plan) HoldsIn(folded []byte) bool {
	switch p.Op {
	case Literal:
		return bytes.Contains(folded, []byte(p.Literal))
	case And:
		return !slices.ContainsFunc(p.Kids, func(kid *Plan) bool { return !kid.HoldsIn(folded) })
	case Or:
		return slices.ContainsFunc(p.Kids, func(kid *Plan) bool { return kid.HoldsIn(folded) })
	}
	return p.Op == All
}
