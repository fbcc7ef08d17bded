package advice

import (
	"cmp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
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
func removal(tokens []query.Token, i int) edit {
	first, last := i, i
	for {
		before, after := query.TokenAt(tokens, first-1), query.TokenAt(tokens, last+1)
		switch {
		case before.Kind == query.TokenNot:
			first--
		case before.Kind == query.TokenOpen && after.Kind == query.TokenClose:
			first, last = first-1, last+1
		case before.Kind == query.TokenAnd, before.Kind == query.TokenOr && !after.StartsTerm() && after.Kind != query.TokenAnd:
			return edit{query.TokenAt(tokens, first-2).End, tokens[last].End, ""}
		case before.EndsTerm():
			return edit{before.End, tokens[last].End, ""}
		case after.Kind == query.TokenAnd, after.Kind == query.TokenOr:
			return edit{tokens[first].At, query.TokenAt(tokens, last+2).At, ""}
		default:
			return edit{tokens[first].At, after.At, ""}
		}
	}
}

// asValue quotes text if it couldn't stand after a colon as it is.
func asValue(text string) string {
	if strings.ContainsAny(text, spaces+`"()`) {
		return query.Quote(text)
	}
	return text
}
