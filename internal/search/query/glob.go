package query

import (
	"regexp/syntax"
	"strings"
)

// isGlob reports whether an unquoted path: value is more than a substring.
func isGlob(value string) bool {
	return strings.HasPrefix(value, "/") || HasWildcard(value)
}

// HasWildcard reports whether a glob has a * or a ?, or braces that make a choice.
func HasWildcard(glob string) bool {
	return strings.ContainsAny(glob, "*?") || len(braceSyntax(glob)) > 0
}

// braceSyntax returns the offsets of the braces and commas that make choices. Braces that
// are unpaired or hold no comma are text, as in a shell: {{name}} is a common folder in templates.
func braceSyntax(glob string) map[int]bool {
	offsets := map[int]bool{}
	// Each open brace has its own offset, and then those of its commas.
	var open [][]int
	for i := range len(glob) {
		last := len(open) - 1
		switch {
		case glob[i] == '{':
			open = append(open, []int{i})
		case glob[i] == ',' && last >= 0:
			open[last] = append(open[last], i)
		case glob[i] == '}' && last >= 0:
			if len(open[last]) > 1 {
				for _, at := range append(open[last], i) {
					offsets[at] = true
				}
			}
			open = open[:last]
		}
	}
	return offsets
}

var braceExprs = map[byte]string{'{': "(?:", ',': "|", '}': ")"}

// globPattern translates a glob. One with no wildcard is a prefix, and need not reach the end.
func globPattern(glob string, exactCase bool) (*Pattern, error) {
	var b strings.Builder
	rest, anchored := strings.CutPrefix(glob, "/")
	if anchored {
		b.WriteString(`\A`)
	}
	braces := braceSyntax(rest)
	for at := 0; at < len(rest); {
		length, expr := nextGlobPart(rest, at, braces)
		b.WriteString(expr)
		at += length
	}
	if HasWildcard(glob) {
		b.WriteString(`\z`)
	}
	re, err := syntax.Parse(b.String(), parseFlags(exactCase)|syntax.DotNL)
	if err != nil {
		return nil, err
	}
	// A path may hold a newline, and a glob is about the whole path.
	return &Pattern{Regexp: re, Multiline: true, form: globbed, source: glob}, nil
}

// nextGlobPart translates the wildcard, brace or run of text at an offset.
func nextGlobPart(glob string, at int, braces map[int]bool) (length int, expr string) {
	rest := glob[at:]
	folderStart := at == 0 || glob[at-1] == '/' || braces[at-1] && glob[at-1] != '}'
	switch {
	case braces[at]:
		return 1, braceExprs[glob[at]]
	case folderStart && strings.HasPrefix(rest, "**/"):
		return 3, `(?:.*/)?`
	case strings.HasPrefix(rest, "**"):
		return 2, `.*`
	case rest[0] == '*':
		return 1, `[^/]*`
	case rest[0] == '?':
		return 1, `[^/]`
	}
	for length < len(rest) && rest[length] != '*' && rest[length] != '?' && !braces[at+length] {
		length++
	}
	return length, literalRegexp(rest[:length], syntax.Perl).String()
}
