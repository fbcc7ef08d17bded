// Package rank says how well a file answers a query, as one of a few classes. It is pure.
//
// A class depends on the query's names: the identifiers that it spells out. Each class but the
// last has posting lists of its own, so a search can go through them in order and stop early.
package rank

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/search/query"
)

// Class is the major part of a file's rank. Lower is better.
type Class uint8

// The classes. Each in exact case is followed by the same in any case.
const (
	// DefinesExactly is a file with a definition of one of the names, within a match of its term.
	DefinesExactly Class = iota
	Defines
	// NamedExactly is a file that is called by one of the names, with or without extensions.
	NamedExactly
	Named
	// WordExactly is a file whose matches hold the names as whole words.
	WordExactly
	Word
	// Other is any other match.
	Other
	// Classes counts them.
	Classes
)

// ExactCase reports whether a class before Other asks for the case that was typed.
func (c Class) ExactCase() bool { return c%2 == 0 }

// AnyCase returns the class that is like c, in any case. c must not be Other.
func (c Class) AnyCase() Class { return c | 1 }

// Ranking is what a query's classes depend on.
type Ranking struct {
	// Classes are those that a match can have, in order. The last is Other.
	Classes []Class
	// Terms has the names of each of the query's terms.
	Terms []Names
	// Words is the query's expression with only the terms that have Names.Words, or nil.
	// It must hold for a file to be in WordExactly or Word.
	Words *query.Expr
}

// Names are what one term looks for, as it was typed.
type Names struct {
	Defined, Files []string
	// Words are ASCII. One is enough: there are several only where a regex has alternatives.
	Words []string
}

// For returns a query's ranking.
func For(q *query.Query) *Ranking {
	r := &Ranking{Terms: namesOf(q)}
	r.Words = r.withWords(q.Root)
	var present [Classes]bool
	for i, names := range r.Terms {
		for class, list := range [...][]string{DefinesExactly: names.Defined, NamedExactly: names.Files, WordExactly: names.Words} {
			if len(list) > 0 {
				present[class] = true
				present[class+1] = present[class+1] || q.Terms[i].Pattern.IgnoresCase()
			}
		}
	}
	for class := range Other {
		if present[class] {
			r.Classes = append(r.Classes, class)
		}
	}
	r.Classes = append(r.Classes, Other)
	return r
}

func (r *Ranking) withWords(e *query.Expr) *query.Expr {
	if e.Op == query.Leaf && len(r.Terms[e.Term].Words) > 0 {
		return e
	}
	var kids []*query.Expr
	for _, kid := range e.Kids {
		if kept := r.withWords(kid); kept != nil {
			kids = append(kids, kept)
		}
	}
	switch len(kids) {
	case 0:
		return nil
	case 1:
		return kids[0]
	}
	return &query.Expr{Op: e.Op, Kids: kids}
}

// classOf returns exact if text is one of names, the class after it if it is one in another case, and else Other.
func classOf(text []byte, names []string, exact Class) Class {
	class := Other
	for _, name := range names {
		if string(text) == name {
			return exact
		}
		if bytes.EqualFold(text, []byte(name)) {
			class = exact.AnyCase()
		}
	}
	return class
}

// OfDefinition returns the class that a definition of a name gives, if a match covers it.
func (n *Names) OfDefinition(name []byte) Class { return classOf(name, n.Defined, DefinesExactly) }

// OfPath returns the class that a file's path gives.
func (n *Names) OfPath(path []byte) Class {
	if len(n.Files) == 0 {
		return Other
	}
	base := path[bytes.LastIndexByte(path, '/')+1:]
	class := classOf(base, n.Files, NamedExactly)
	for end := 1; end < len(base); end++ {
		if base[end] == '.' {
			class = min(class, classOf(base[:end], n.Files, NamedExactly))
		}
	}
	return class
}

// OfMatch returns the class that the whole words within a match give.
func (n *Names) OfMatch(text []byte, start, end int) Class {
	class := Other
	for at := start; at < end && class != WordExactly; at++ {
		first := at
		for at < end && isWordByte(text[at]) {
			at++
		}
		whole := (first == 0 || !isWordByte(text[first-1])) && (at == len(text) || !isWordByte(text[at]))
		if first < at && whole {
			class = min(class, classOf(text[first:at], n.Words, WordExactly))
		}
	}
	return class
}

// Has reports whether a match can be in a class.
func (r *Ranking) Has(class Class) bool { return slices.Contains(r.Classes, class) }
