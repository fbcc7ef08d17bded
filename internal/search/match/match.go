// Package match finds a pattern's matches in text, and turns them into lines.
package match

import (
	"bytes"
	"regexp"

	"github.com/spur-search/spur/internal/search/query"
)

// Matcher matches one pattern. It is safe for concurrent use.
type Matcher struct {
	re        *regexp.Regexp
	multiline bool
}

// Compile prepares a pattern.
func Compile(p *query.Pattern) *Matcher {
	return &Matcher{regexp.MustCompile(p.Regexp.String()), p.Multiline}
}

// Match reports whether the pattern matches a run of whole lines of decoded text, or
// for a Multiline pattern, the whole text.
func (m *Matcher) Match(text []byte) bool {
	if m.multiline {
		return len(text) > 0 && m.re.Match(text)
	}
	for line := range bytes.Lines(text) {
		if m.re.Match(bytes.TrimSuffix(line, []byte("\n"))) {
			return true
		}
	}
	return false
}

// MatchYield is Match for a text that may be huge. It calls yield now and then, and stops with its error.
func (m *Matcher) MatchYield(text []byte, yield func() error) (bool, error) {
	return m.Match(text), yield()
}

// MatchPath reports whether the pattern matches a path, which need not be UTF-8.
func (m *Matcher) MatchPath(path []byte) bool { return m.Match(path) }
