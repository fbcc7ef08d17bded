// Package oracle says what a search must return, by brute force.
//
// It is written from the API's description and shares no code with the system. It has no parser:
// a query is born as a tree, is printed for the server, and is evaluated here with Go's regexp on
// every line of every file.
package oracle

import (
	"regexp"
	"strings"
)

// Op is what a Node does.
type Op string

// The operators, then the terms.
const (
	OpAnd Op = "and"
	OpOr  Op = "or"
	OpNot Op = "not"

	OpText     Op = "text"
	OpContent  Op = "content"
	OpSymbol   Op = "symbol"
	OpUses     Op = "uses"
	OpPath     Op = "path"
	OpGlob     Op = "glob"
	OpRepo     Op = "repo"
	OpRepos    Op = "repos" // a glob of repositories
	OpOrg      Op = "org"
	OpTopic    Op = "topic"
	OpRef      Op = "ref"
	OpBranch   Op = "branch"
	OpLanguage Op = "language"
	OpIs       Op = "is"
	OpAfter    Op = "after"
	OpBefore   Op = "before"
)

// Node is an operator or a term.
type Node struct {
	Op    Op     `json:"op"`
	Kids  []Node `json:"kids,omitempty"`
	Value string `json:"value,omitempty"`
	Regex bool   `json:"regex,omitempty"`
	// Variant prints the node in its other spelling: AND for a space, - for NOT, quotes that aren't
	// needed, user: for org:, rev: for ref:, lang: for language:.
	Variant bool `json:"variant,omitempty"`
}

// Query is a whole query.
type Query struct {
	Root      Node `json:"root"`
	ExactCase bool `json:"exact_case,omitempty"`
	// NewestFirst is sort:updated.
	NewestFirst bool `json:"newest_first,omitempty"`
}

// And holds where all of its kids do.
func And(kids ...Node) Node { return Node{Op: OpAnd, Kids: kids} }

// Or holds where any of its kids does.
func Or(kids ...Node) Node { return Node{Op: OpOr, Kids: kids} }

// Not holds where its kid doesn't.
func Not(kid Node) Node { return Node{Op: OpNot, Kids: []Node{kid}} }

// Term is a literal, or a qualifier with a plain value.
func Term(op Op, value string) Node { return Node{Op: op, Value: value} }

// Regex is a term whose value is in Go's syntax, with slashes as they are.
func Regex(op Op, source string) Node { return Node{Op: op, Value: source, Regex: true} }

// String returns the query as a user would type it, with no more parentheses than it needs.
func (q Query) String() string {
	if q.NewestFirst {
		q.NewestFirst = false
		return "sort:updated " + q.String()
	}
	if q.ExactCase {
		return q.Root.within(OpAnd) + " case:yes"
	}
	return q.Root.String()
}

func (n Node) String() string {
	switch n.Op {
	case OpAnd:
		return n.join(n.spelling(" ", " AND "))
	case OpOr:
		return n.join(" OR ")
	case OpNot:
		kid := n.Kids[0]
		if len(kid.Kids) == 0 && kid.Op != OpText {
			return n.spelling("NOT ", "-") + kid.String()
		}
		return "NOT " + kid.within(OpNot)
	case OpText:
		return n.pattern()
	case OpContent, OpUses, OpPath:
		return string(n.Op) + ":" + n.pattern()
	case OpSymbol:
		return n.spelling("symbol:", "sym:") + n.pattern()
	case OpGlob:
		return "path:" + n.Value
	case OpRepos:
		return "repo:" + n.Value
	case OpOrg:
		return n.spelling("org:", "user:") + n.Value
	case OpRef:
		return n.spelling("ref:", "rev:") + n.Value
	case OpLanguage:
		return n.spelling("language:", "lang:") + n.Value
	default:
		return string(n.Op) + ":" + n.Value
	}
}

func (n Node) spelling(usual, variant string) string {
	if n.Variant {
		return variant
	}
	return usual
}

func (n Node) join(separator string) string {
	kids := make([]string, len(n.Kids))
	for i, kid := range n.Kids {
		kids[i] = kid.within(n.Op)
	}
	return strings.Join(kids, separator)
}

// within prints the node as an operand of parent.
func (n Node) within(parent Op) string {
	if n.Op == OpOr && parent != OpOr || len(n.Kids) > 0 && parent == OpNot {
		return "(" + n.String() + ")"
	}
	return n.String()
}

var (
	bareWord = regexp.MustCompile(`^[\pL\d_][\pL\d_.]*$`)
	keyword  = regexp.MustCompile(`^(AND|OR|NOT)$`)
	quoter   = strings.NewReplacer(`\`, `\\`, `"`, `\"`)
)

func (n Node) pattern() string {
	switch {
	case n.Regex:
		return "/" + strings.ReplaceAll(n.Value, "/", `\/`) + "/"
	case bareWord.MatchString(n.Value) && !keyword.MatchString(n.Value) && !n.Variant:
		return n.Value
	default:
		return `"` + quoter.Replace(n.Value) + `"`
	}
}

// NamedRepos returns the values of the repo: terms that are under no NOT.
func (n Node) NamedRepos() (names []string) {
	if n.Op == OpRepo {
		return []string{n.Value}
	}
	if n.Op != OpNot {
		for _, kid := range n.Kids {
			names = append(names, kid.NamedRepos()...)
		}
	}
	return names
}
