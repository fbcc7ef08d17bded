package rank

import (
	"strings"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/search/query"
)

// Rules say how names are read from a query, and where a word ends. All shards and all pages of a search must use the same.
type Rules uint8

// The rules.
const (
	Current Rules = iota
	// Format5 are those of a cluster that hasn't finished its upgrade to format 6. Words are ASCII, and no name
	// comes from a pattern that spans lines, from over format5Spellings alternatives, or from those that differ in one letter.
	Format5
)

const format5Spellings = 16

func (r Rules) inWord(letter rune) bool {
	return (letter < utf8.RuneSelf || r != Format5) && query.InWord(letter)
}

func (r Rules) isWord(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(letter rune) bool { return !r.inWord(letter) })
}
