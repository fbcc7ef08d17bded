package query

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
)

// Passage is a query's text without the qualifiers around it, such as "no such file" in "lang:go no such file".
// A query has one only if that is all that it looks for in files, and no operator or qualifier interrupts it.
// So every result has each of its terms.
type Passage struct {
	// It is the bytes of the query from At to End.
	At, End int
	// Tokens are its terms, and the parentheses among them.
	Tokens []Token
}

// Passage returns the query's passage, if it has one.
func (q *Query) Passage() (p Passage, ok bool) {
	first := slices.IndexFunc(q.Tokens, Token.IsText)
	if first < 0 {
		return p, false
	}
	last := first
	for i, t := range q.Tokens {
		if t.IsText() {
			last = i
		}
	}
	// lowest is negative if the text closes groups that opened before it.
	depth, lowest := 0, 0
	for _, t := range q.Tokens[first : last+1] {
		switch {
		case t.Kind == TokenOpen:
			depth++
		case t.Kind == TokenClose:
			depth--
			lowest = min(lowest, depth)
		case !t.IsText():
			return p, false
		}
	}
	// Groups that open before its first term, or close after its last, belong to it too.
	for range -lowest {
		first--
		depth++
		if q.Tokens[first].Kind != TokenOpen {
			return p, false
		}
	}
	for range depth {
		last++
		if q.Tokens[last].Kind != TokenClose {
			return p, false
		}
	}
	isText := func(term int) bool { return q.Terms[term].Kind == Text }
	isOutside := func(t Term) bool {
		return t.Kind == Content || t.Kind == Symbol || t.Kind == Uses || t.Kind == Text && !t.Positive
	}
	if slices.ContainsFunc(q.Terms, isOutside) || !q.Requires(isText) {
		return p, false
	}
	return Passage{At: q.Tokens[first].At, End: q.Tokens[last].End, Tokens: q.Tokens[first : last+1]}, true
}

// Words returns the passage's terms that have no quotes or slashes.
func (p Passage) Words() (words []string) {
	for _, t := range p.Tokens {
		if t.IsWord() {
			words = append(words, t.Value)
		}
	}
	return words
}

// Phrase returns a passage of several bare words as one literal, and those words. Otherwise it returns nil.
func (q *Query) Phrase() (phrase *Pattern, words []string) {
	if len(q.Terms) < 2 {
		return nil, nil
	}
	p, _ := q.Passage()
	words = p.Words()
	if len(words) < 2 {
		return nil, nil
	}
	return literalPattern(unescape(oneLine.Replace(q.Source[p.At:p.End])), q.ExactCase), words
}

// EndingAWord returns a pattern for the places where a literal is followed by no letter, digit or underscore.
func (p *Pattern) EndingAWord() *Pattern {
	boundary := &syntax.Regexp{Op: syntax.OpWordBoundary}
	re := &syntax.Regexp{Op: syntax.OpConcat, Sub: []*syntax.Regexp{p.Regexp, boundary}}
	return &Pattern{Regexp: re, form: Slashed, source: literalEscaper.Replace(regexp.QuoteMeta(p.source)) + `\b`}
}

var oneLine = strings.NewReplacer("\r\n", " ", "\n", " ", "\t", " ")
