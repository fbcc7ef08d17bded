// Package rank says how well a file answers a query, as one of a few classes. It is pure.
//
// A class depends on the query's names: the identifiers that it spells out. Each class but the
// last has posting lists of its own, so a search can go through them in order and stop early.
package rank

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/search/query"
)

// Ranking is what a query's classes depend on.
type Ranking struct {
	// Classes are those that a match can have, in order. The last is Other.
	Classes []Class
	// Terms has the names of each of the query's terms.
	Terms []Names
	// Words is the query's expression with only the terms that have Names.Words, or nil.
	// It must hold for a file to be in WordExactly or Word.
	Words *query.Expr
	// Phrase is set for several bare words. A file that has it has each term of InPhrase.
	Phrase   *query.Pattern
	InPhrase []int
	// Joined has the names that those words make.
	Joined Names
	// Widest has one class for each run of Classes that go by definitions: the last, whose posting lists hold the
	// files of the whole run. There are at most two runs, one for the joined name and one for the terms' names.
	Widest []Class
}

// Names are what one term looks for, as it was typed.
type Names struct {
	// Defined are looked for among a file's definitions, and Files in its name.
	Defined, Files []string
	// Of Words, one is enough: there are several only where a regex has alternatives.
	Words []string

	// isJoined marks Ranking.Joined, and hasEarlier a qualified name with a part before its owner.
	isJoined, hasEarlier bool
	// onlyExact says that the names count in no other case.
	onlyExact bool
}

// For returns the names that can put a file in a class.
func (n *Names) For(class Class) []string {
	isMeant := class < Phrase
	switch {
	case n.hasEarlier && (class == Meant || class == MeantMinor):
		return n.Defined
	case isMeant != n.isJoined:
		return nil
	}
	switch class.Basis() {
	case ByDefinition:
		return n.Defined
	case ByPath:
		return n.Files
	case ByWords:
		return n.Words
	}
	return nil
}

// For returns a query's ranking.
func For(q *query.Query) *Ranking {
	r := &Ranking{Terms: namesOf(q)}
	r.Words = r.withWords(q.Root)
	r.addPhrase(q)
	r.Classes = make([]Class, 0, Classes)
	for class := range Other {
		// Names in exact case alone make no class for another case.
		hasNames := func(n *Names) bool {
			return len(n.For(class)) > 0 && (!n.onlyExact || class.ExactCase() || class < Phrase)
		}
		isPossible := hasNames(&r.Joined) || class == Phrase && r.Phrase != nil
		for i := range r.Terms {
			isPossible = isPossible || hasNames(&r.Terms[i])
		}
		if isPossible {
			r.Classes = append(r.Classes, class)
		}
	}
	r.Classes = append(r.Classes, Other)
	for i, class := range r.Classes {
		if class.Basis() == ByDefinition && (class == MeantMinor || r.Classes[i+1].Basis() != ByDefinition) {
			r.Widest = append(r.Widest, class)
		}
	}
	return r
}

// WidestFor returns the last of the run that a class of definitions is in.
func (r *Ranking) WidestFor(class Class) Class {
	if class <= r.Widest[0] {
		return r.Widest[0]
	}
	return r.Widest[1]
}

func (r *Ranking) withWords(e *query.Expr) *query.Expr {
	if e.Op == query.Leaf && len(r.Terms[e.Term].Words) > 0 {
		return e
	}
	var kids []*query.Expr
	for _, kid := range e.Kids {
		kept := r.withWords(kid)
		if kept != nil {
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

// classOf returns exact if text is one of names, exact.AnyCase() if it is one in another case, and else Other.
func (n *Names) classOf(text []byte, names []string, exact Class) Class {
	class := Other
	for _, name := range names {
		if !mayBeginAlike(text, name) {
			continue
		}
		if string(text) == name {
			return exact
		}
		if !n.onlyExact && bytes.EqualFold(text, []byte(name)) {
			class = exact.AnyCase()
		}
	}
	return class
}

// mayBeginAlike compares first bytes in any case. It is inlined, and spares most texts a full comparison.
func mayBeginAlike(text []byte, name string) bool {
	const caseBit = 'a' - 'A'
	return len(text) == 0 || name == "" || text[0]|name[0] >= utf8.RuneSelf || text[0]|caseBit == name[0]|caseBit
}

// OfDefinition returns the class that a definition of a name gives. For a term that isn't symbol:, a match must cover it.
func (n *Names) OfDefinition(name []byte, isMajor bool) Class {
	class := DefinesExactly
	if n.isJoined {
		class = Meant
	}
	if !isMajor {
		class++ // Each class of major definitions is followed by that of minor ones.
	}
	return n.classOf(name, n.Defined, class)
}

// OfPath returns the class that a file's path gives.
func (r *Ranking) OfPath(path []byte) Class {
	base := path[bytes.LastIndexByte(path, '/')+1:]
	class := r.Joined.ofFileName(base)
	for i := range r.Terms {
		class = min(class, r.Terms[i].ofFileName(base))
	}
	return class
}

func (n *Names) ofFileName(base []byte) Class {
	if !slices.ContainsFunc(n.Files, func(name string) bool { return mayBeginAlike(base, name) }) {
		return Other
	}
	exact := NamedExactly
	if n.isJoined {
		exact = MeantNamed
	}
	class := n.classOf(base, n.Files, exact)
	for end := 1; end < len(base); end++ {
		if base[end] == '.' {
			class = min(class, n.classOf(base[:end], n.Files, exact))
		}
	}
	return class
}

// OfMatch returns the class that the whole words within a match give.
func (n *Names) OfMatch(text []byte, start, end int) Class {
	class := Other
	if len(n.Words) == 0 {
		return class
	}
	before, _ := utf8.DecodeLastRune(text[:start])
	// A word that began before the match isn't whole, and nor is one that goes on after it.
	isWhole := !query.InWord(before)
	text = text[:min(len(text), end+utf8.UTFMax)]
	for at := start; at < end && class != WordExactly; isWhole = true {
		wordEnd, next := endOfWord(text, at)
		if isWhole && at < wordEnd && wordEnd <= end {
			class = min(class, n.classOf(text[at:wordEnd], n.Words, WordExactly))
		}
		at = next
	}
	return class
}

// inASCIIWord is query.InWord for the bytes of ASCII. A match of .* may have a megabyte of them.
var inASCIIWord = func() (table [256]bool) {
	for c := range rune(utf8.RuneSelf) {
		table[c] = query.InWord(c)
	}
	return table
}()

// endOfWord returns where the word at an offset ends, which is there if none begins, and where the character after that does.
func endOfWord(text []byte, at int) (end, next int) {
	for at < len(text) {
		if inASCIIWord[text[at]] {
			at++
			continue
		}
		if text[at] < utf8.RuneSelf {
			return at, at + 1
		}
		letter, size := utf8.DecodeRune(text[at:])
		if !query.InWord(letter) {
			return at, at + size
		}
		at += size
	}
	return at, at
}

// Has reports whether a match can be in a class.
func (r *Ranking) Has(class Class) bool { return slices.Contains(r.Classes, class) }
