package advice

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

// explainRegex says better than the parser can why a regex is refused, and returns it mended.
func explainRegex(src string, fault *query.Fault) (explained query.Fault, mended string) {
	t := fault.Token
	explained, mended = *fault, inGoSyntax(t.Value)
	switch fault.Regex {
	case syntax.ErrMissingParen, syntax.ErrUnexpectedParen, syntax.ErrMissingBracket, syntax.ErrMissingRepeatArgument, syntax.ErrInvalidRepeatOp:
		strays := strayOperators(t.Value)
		if len(strays) > 0 {
			mended = escapeAt(t.Value, strays)
			hint := fmt.Sprintf(`To match %c itself, escape it as \%[1]c, like this: /%s/`, t.Value[strays[0]], mended)
			explained = *query.Invalid(src, t.ValueAt+1+strays[0], hint, "bad regex: %s", fault.Regex)
		}
	case syntax.ErrInvalidPerlOp, syntax.ErrInvalidNamedCapture:
		explained.Hint = "Go (RE2) syntax has no lookahead or lookbehind. To exclude files, add NOT and a second term."
	case syntax.ErrInvalidEscape:
		explained.Hint = `Go (RE2) syntax has no such escape, and no backreferences. Write \\ to match a backslash.`
	case syntax.ErrInvalidRepeatSize:
		explained.Hint = "A repeat goes up to 1000, nested ones multiplied, and its minimum comes first."
	}
	return explained, mended
}

var (
	// perlSyntax maps what other regex engines have to the nearest in Go's. An escaped backslash maps to itself, so that it starts no escape.
	perlSyntax    = strings.NewReplacer(`\\`, `\\`, `(?=`, `(?:`, `(?<=`, `(?:`, `(?>`, `(?:`, `\h`, `[ \t]`, `\Z`, `$`, `\R`, `\n`, `\e`, `\x1b`, `\K`, ``)
	unicodeEscape = regexp.MustCompile(`\\u\{?([0-9a-fA-F]{4})\}?`)
)

// inGoSyntax rewrites a regex of Perl, Java or JavaScript, as far as Go has something like it.
func inGoSyntax(source string) string {
	return unicodeEscape.ReplaceAllString(perlSyntax.Replace(source), `\x{$1}`)
}

// strayOperators returns, in order, the offsets of the characters that keep a regex from
// parsing unless they are escaped: unpaired brackets, and repeats of nothing.
func strayOperators(source string) []int {
	stray := make([]bool, len(source))
	var open []int
	repeatable, unclosed := false, false
	for i := 0; i < len(source); i++ {
		c, wasRepeatable := source[i], repeatable
		repeatable = true
		switch c {
		case '\\':
			i++
		case '[':
			if !unclosed {
				end := i + query.ClassLength(source[i:])
				unclosed = end > len(source)
				if !unclosed {
					i = end - 1
				}
			}
			stray[i] = unclosed
		case '(':
			open = append(open, i)
			repeatable = false
		case ')':
			stray[i] = len(open) == 0
			open = open[:max(len(open)-1, 0)]
		case '|':
			repeatable = false
		case '*', '+':
			stray[i], repeatable = !wasRepeatable, !wasRepeatable
			if stray[i] && i > 0 && source[i-1] == c {
				stray[i-1] = true // c++ and x**2 mean both characters
			}
		case '?':
			stray[i], repeatable = i == 0, i == 0
		}
	}
	for _, i := range open {
		stray[i] = true
	}
	var offsets []int
	for i, is := range stray {
		if is {
			offsets = append(offsets, i)
		}
	}
	return offsets
}

func escapeAt(source string, offsets []int) string {
	var b strings.Builder
	done := 0
	for _, at := range offsets {
		b.WriteString(source[done:at] + `\`)
		done = at
	}
	return b.String() + source[done:]
}
