// Package query parses Spur's query language (docs/query-language.md).
//
// Parsing is pure, and its cost is bounded by the limits below. Every refusal is a *Fault
// that says where it is and what to do. A Query is immutable, so goroutines may share it.
package query

import (
	"strings"

	"github.com/spur-search/spur/internal/base/patch"
)

// Limits on one query. Every shard process parses, plans and compiles each query,
// so these bound the work that one request can cause before any budget applies.
const (
	// MaxLength, in bytes, leaves room for an alternation of several hundred identifiers.
	MaxLength = 8192
	// MaxTerms leaves room for an OR over all the repositories of a team.
	MaxTerms = 256
	// MaxDepth bounds the nesting of parentheses and NOT, and so every recursion over an Expr.
	MaxDepth = 32
	// MaxProgram bounds the instructions of all regexes together, with repeats written out.
	// The worst-case cost of matching one character is proportional to it.
	MaxProgram = 10000
	// MaxWideClasses bounds \p classes and ranges beyond ASCII. To ignore case, Go's parser
	// visits each of their characters, which takes up to a few milliseconds for one.
	MaxWideClasses = 16
)

// Kind says what a term tests.
type Kind uint8

// The kinds of term.
const (
	Text Kind = iota // the content or the path
	Content
	Symbol // the name in a definition, by the language of the location
	Uses   // a name in code, by that language too, outside its definitions
	Path
	Repo
	Org
	Group // the repositories that a glob, a subgroup or a topic selects
	Language
	Ref   // a branch or a tag
	After // the location's date
	Before
	Patch    // what type:diff stands for: a history's location that isn't only a commit's mark
	Arrived  // a patch in the range that a watch asks for; no query can name it
	Mainline // a patch of a mainline commit
	Vendored
	Generated
	Fork
	Archived
	Test
	Binary
	BinarySource
	Lossy
	CROnly
	LFSPointer
	Oversized
)

// OversizedFormat is the first format of a cluster in which every process knows is:oversized.
const OversizedFormat = 8

var kindNames = [...]string{
	"text", "content", "symbol", "uses", "path", "repo", "org", "group", "language", "ref", "after", "before", "patch", "arrived", "mainline",
	"vendored", "generated", "fork", "archived", "test", "binary", "binary-source", "lossy", "cr-only", "lfs", "oversized",
}

// ClassNames returns the values of is:.
func ClassNames() []string { return kindNames[Vendored:] }

func (k Kind) String() string { return kindNames[k] }

// ReadsContent reports whether a term of this kind depends on a file's text.
func (k Kind) ReadsContent() bool { return k == Text || k == Content || k == Symbol || k == Uses }

// NamesRepos reports whether terms of this kind choose repositories, by their names or topics.
func (k Kind) NamesRepos() bool { return k == Repo || k == Org || k == Group }

// Term is one test of a file at a location.
type Term struct {
	Kind Kind
	// Pattern is set for Text, Content, Symbol, Uses and Path.
	Pattern *Pattern
	// Name is in lower case for Repo, Org and Group, and is Linguist's own name for Language. For Ref, After and Before it is the value as typed.
	Name string
	// Refs is set for Ref.
	Refs *RefSelector
	// Repos is set for Group.
	Repos *RepoSelector
	// Bound is set for After and Before, in seconds since 1970.
	Bound int64
	// Sign is set for a Symbol whose literal begins with one, as #tick does. It must stand before the name.
	Sign string
	// Qualified is set for a Symbol whose literal has several parts.
	Qualified *QualifiedName
	// Implied marks a term that wasn't typed, and that changes nothing about what the query matches.
	Implied bool
	// Positive is true if the term is under no NOT. Only such terms contribute lines.
	Positive bool

	// At is the offset of the token that the term came from.
	At int
}

// String gives the term in the query language.
func (t Term) String() string {
	switch t.Kind {
	case Text:
		return t.Pattern.String()
	case Content, Symbol, Uses, Path:
		return t.Kind.String() + ":" + t.Pattern.String()
	case Repo, Org, Language:
		return writeName(t.Kind.String(), t.Name)
	case Group:
		return t.Repos.written
	case After, Before:
		return t.Kind.String() + ":" + t.Name
	case Ref:
		return t.Refs.written
	case Patch:
		return historyQualifier
	default:
		return "is:" + t.Kind.String()
	}
}

// writeName gives a term that has an exact name.
func writeName(qualifier, name string) string {
	if strings.ContainsAny(name, ` "\()`) || HasWildcard(name) {
		return qualifier + ":" + Quote(name)
	}
	return qualifier + ":" + name
}

// Op is the operator of an Expr.
type Op uint8

// The operators. And and Or have two or more kids, and Not has one.
const (
	Leaf Op = iota
	And
	Or
	Not
)

// Expr is a boolean expression over a query's terms.
type Expr struct {
	Op   Op
	Kids []*Expr
	// Term indexes Query.Terms, for a Leaf. Each term has exactly one leaf.
	Term int
}

// Query is a parsed query.
type Query struct {
	// Terms are in the order that they were written.
	Terms []Term
	Root  *Expr
	// ExactCase is set by case:yes.
	ExactCase bool
	// NewestFirst is set by sort:updated.
	NewestFirst bool
	// History is set by type:diff, which implies NewestFirst. Signs is set by select:.
	History bool
	Signs   patch.Signs
	// IsPast is set by rev:at.time. The query is then one with History, for the patches whose sum is the answer.
	IsPast bool

	// Source and Tokens are the query as it was typed.
	Source string
	Tokens []Token
}

// Tri is a truth value that may be unknown.
type Tri uint8

// The order matters: And is the minimum and Or the maximum.
const (
	No Tri = iota
	Maybe
	Yes
)

// Eval evaluates the query from what is known of its terms. It asks only about terms
// that can still change the answer, from left to right.
func (q *Query) Eval(term func(term int) Tri) Tri { return q.Root.Eval(term) }

// Requires reports whether the query can hold only where one of the chosen terms does.
func (q *Query) Requires(chosen func(term int) bool) bool {
	return No == q.Eval(func(term int) Tri {
		if chosen(term) {
			return No
		}
		return Maybe
	})
}

// Eval is Query.Eval for a part of a query.
func (e *Expr) Eval(term func(term int) Tri) Tri {
	switch e.Op {
	case Leaf:
		return term(e.Term)
	case Not:
		return Yes - e.Kids[0].Eval(term)
	case And:
		result := Yes
		for _, kid := range e.Kids {
			result = min(result, kid.Eval(term))
			if result == No {
				break
			}
		}
		return result
	default:
		result := No
		for _, kid := range e.Kids {
			result = max(result, kid.Eval(term))
			if result == Yes {
				break
			}
		}
		return result
	}
}

// String gives the query as it was understood, with every operator written out.
func (q *Query) String() string { return q.format(q.Root, true) }

// Format is String for a part of the query. It puts parentheses around an AND or an OR.
func (q *Query) Format(e *Expr) string { return q.format(e, false) }

func (q *Query) format(e *Expr, top bool) string {
	switch e.Op {
	case Leaf:
		return q.Terms[e.Term].String()
	case Not:
		return "NOT " + q.format(e.Kids[0], false)
	}
	var parts []string
	for _, kid := range e.Kids {
		if kid.Op != Leaf || !q.Terms[kid.Term].Implied {
			parts = append(parts, q.format(kid, false))
		}
	}
	joined := strings.Join(parts, map[Op]string{And: " AND ", Or: " OR "}[e.Op])
	if top || len(parts) == 1 {
		return joined
	}
	return "(" + joined + ")"
}
