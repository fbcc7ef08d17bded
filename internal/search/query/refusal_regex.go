package query

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
)

// invalidRegex explains why the regex in t doesn't parse.
func invalidRegex(src string, t token, err error) error {
	var fault *syntax.Error
	if !errors.As(err, &fault) {
		return invalid(src, t.at, "Use Go (RE2) syntax.", "%v", err)
	}
	start := t.at + strings.IndexByte(src[t.at:], '/') + 1
	at := max(strings.Index(t.value, fault.Expr), 0)
	hint := "Use Go (RE2) syntax, or put the text in quotes to search for it as it stands."
	mended := inGoSyntax(t.value)
	switch fault.Code {
	case syntax.ErrMissingParen, syntax.ErrUnexpectedParen, syntax.ErrMissingBracket, syntax.ErrMissingRepeatArgument, syntax.ErrInvalidRepeatOp:
		if strays := strayOperators(t.value); len(strays) > 0 {
			at = strays[0]
			mended = escapeAt(t.value, strays)
			hint = fmt.Sprintf(`To match %c itself, escape it as \%[1]c, like this: /%s/`, t.value[at], mended)
		}
	case syntax.ErrInvalidPerlOp, syntax.ErrInvalidNamedCapture:
		hint = "Go (RE2) syntax has no lookahead or lookbehind. To exclude files, add NOT and a second term."
	case syntax.ErrInvalidEscape:
		hint = `Go (RE2) syntax has no such escape, and no backreferences. Write \\ to match a backslash.`
	case syntax.ErrInvalidRepeatSize:
		hint = "A repeat goes up to 1000, nested ones multiplied, and its minimum comes first."
	}
	return invalid(src, start+at, hint, "bad regex: %s", fault.Code).mend(edit{t.valueAt, t.end, "/" + mended + "/"})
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
				end := i + classLength(source[i:])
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
