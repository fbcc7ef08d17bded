package query

import (
	"cmp"
	"slices"
	"strings"
)

const spaces = " \t\r\n"

// edit replaces the bytes of a query from start to end. The zero edit changes nothing.
type edit struct {
	start, end int
	text       string
}

// apply makes the edits, and leaves the rest of the query as it was typed.
// Of two edits that overlap, it makes the one that starts first.
func apply(src string, edits []edit) string {
	edits = slices.Clone(edits)
	slices.SortStableFunc(edits, func(a, b edit) int { return cmp.Compare(a.start, b.start) })
	var b strings.Builder
	done := 0
	for _, e := range edits {
		if e == (edit{}) || e.start < done {
			continue
		}
		b.WriteString(src[done:e.start])
		b.WriteString(e.text)
		done = e.end
	}
	b.WriteString(src[done:])
	return strings.Trim(b.String(), spaces)
}

// removal takes token i out of a query, with the operators and parentheses that only it needed.
func removal(tokens []token, i int) edit {
	first, last := i, i
	for {
		before, after := tokenAt(tokens, first-1), tokenAt(tokens, last+1)
		switch {
		case before.kind == tokenNot:
			first--
		case before.kind == tokenOpen && after.kind == tokenClose:
			first, last = first-1, last+1
		case before.kind == tokenAnd, before.kind == tokenOr && !after.startsTerm() && after.kind != tokenAnd:
			return edit{tokenAt(tokens, first-2).end, tokens[last].end, ""}
		case before.endsTerm():
			return edit{before.end, tokens[last].end, ""}
		case after.kind == tokenAnd, after.kind == tokenOr:
			return edit{tokens[first].at, tokenAt(tokens, last+2).at, ""}
		default:
			return edit{tokens[first].at, after.at, ""}
		}
	}
}

// tokenAt returns the zero token before the first, and the end token after the last.
func tokenAt(tokens []token, i int) token {
	if i < 0 {
		return token{}
	}
	return tokens[min(i, len(tokens)-1)]
}

// indexOf finds the token that starts at an offset.
func indexOf(tokens []token, at int) int {
	i, _ := slices.BinarySearchFunc(tokens, at, func(t token, at int) int { return cmp.Compare(t.at, at) })
	return i
}

func (t token) startsTerm() bool {
	return t.kind == tokenTerm || t.kind == tokenCase || t.kind == tokenOpen || t.kind == tokenNot
}

func (t token) endsTerm() bool {
	return t.kind == tokenTerm || t.kind == tokenCase || t.kind == tokenClose
}

// isText reports whether t is a literal or a regex with no qualifier.
func (t token) isText() bool { return t.kind == tokenTerm && t.qualifier == "" }

// isWord reports whether t is a literal with no qualifier and no quotes.
func (t token) isWord() bool { return t.isText() && t.form == bare }

func (t token) sign() string {
	if t.negated {
		return "-"
	}
	return ""
}

// asValue quotes text if it couldn't stand after a colon as it is.
func asValue(text string) string {
	if strings.ContainsAny(text, spaces+`"()`) {
		return Quote(text)
	}
	return text
}
