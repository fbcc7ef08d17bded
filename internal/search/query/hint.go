package query

import (
	"errors"
	"fmt"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/spur-search/spur/api"
)

// invalid makes a refusal about the byte at offset at. Columns count characters, from 1.
func invalid(src string, at int, hint, format string, args ...any) error {
	column := utf8.RuneCountInString(src[:at]) + 1
	return api.Errorf(api.CodeInvalidQuery, hint, "column %d: %s", column, fmt.Sprintf(format, args...))
}

func tooDeep(src string, at int) error {
	return invalid(src, at, "Use fewer parentheses and NOTs.", "the query nests more than %d deep", MaxDepth)
}

// invalidRegex explains why the regex in t doesn't parse.
func invalidRegex(src string, t token, err error) error {
	var fault *syntax.Error
	if !errors.As(err, &fault) {
		return invalid(src, t.at, "Use Go (RE2) syntax.", "%v", err)
	}
	start := t.at + strings.IndexByte(src[t.at:], '/') + 1
	at := max(strings.Index(t.value, fault.Expr), 0)
	hint := "Use Go (RE2) syntax, or put the text in quotes to search for it as it stands."
	switch fault.Code {
	case syntax.ErrMissingParen, syntax.ErrUnexpectedParen, syntax.ErrMissingBracket, syntax.ErrMissingRepeatArgument, syntax.ErrInvalidRepeatOp:
		if strays := strayOperators(t.value); len(strays) > 0 {
			at = strays[0]
			hint = fmt.Sprintf(`To match %c itself, escape it as \%[1]c, like this: /%s/`, t.value[at], escapeAt(t.value, strays))
		}
	case syntax.ErrInvalidPerlOp, syntax.ErrInvalidNamedCapture:
		hint = "Go (RE2) syntax has no lookahead or lookbehind. To exclude files, add NOT and a second term."
	case syntax.ErrInvalidEscape:
		hint = `Go (RE2) syntax has no such escape, and no backreferences. Write \\ to match a backslash.`
	case syntax.ErrInvalidRepeatSize:
		hint = "A repeat goes up to 1000, nested ones multiplied, and its minimum comes first."
	}
	return invalid(src, start+at, hint, "bad regex: %s", fault.Code)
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
				if unclosed = end > len(source); !unclosed {
					i = end - 1
				}
			}
			stray[i] = unclosed
		case '(':
			open, repeatable = append(open, i), false
		case ')':
			stray[i] = len(open) == 0
			open = open[:max(len(open)-1, 0)]
		case '|':
			repeatable = false
		case '*', '+':
			stray[i], repeatable = !wasRepeatable, !wasRepeatable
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

// advice finds names that no file can satisfy.
func (q *Query) advice() string {
	for _, t := range q.Terms {
		if t.Kind == Repo && !strings.Contains(t.Name, "/") {
			return fmt.Sprintf("repo: takes a full name, as in repo:owner/%s. For all of an owner's repositories, use org:%[1]s.", t.Name)
		}
	}
	return q.contradiction(q.Root)
}

// contradiction finds two names of one kind that an AND requires together.
func (q *Query) contradiction(e *Expr) string {
	var required [Language + 1]*Term
	for _, kid := range e.Kids {
		if kid.Op != Leaf {
			if hint := q.contradiction(kid); hint != "" {
				return hint
			}
			continue
		}
		t := &q.Terms[kid.Term]
		if e.Op != And || t.Name == "" {
			continue
		}
		if other := required[t.Kind]; other != nil && other.Name != t.Name {
			return fmt.Sprintf("No file has both %s and %s. To search both, use OR: (%[1]s OR %[2]s)", other, t)
		}
		required[t.Kind] = t
	}
	return ""
}
