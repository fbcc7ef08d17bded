package query

import (
	"iter"
	"regexp/syntax"
	"strings"
	"unicode/utf8"
)

// Pattern is a literal, a regex or a glob, as a regex.
type Pattern struct {
	// Regexp holds the case rule in its flags. Its repeats are not yet written out.
	Regexp *syntax.Regexp
	// Multiline means that the pattern applies to the whole text, not to each line alone.
	Multiline bool

	form   Form
	source string
}

// Form is how a value was written.
type Form uint8

// The forms. A pattern that was typed bare counts as Quoted.
const (
	Bare Form = iota
	Quoted
	Slashed
	globbed
)

var quoteEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// Quote writes any text as one literal of the query language.
func Quote(text string) string { return `"` + quoteEscaper.Replace(text) + `"` }

// String gives the pattern in the query language, without its case rule.
func (p *Pattern) String() string {
	switch p.form {
	case Slashed:
		return "/" + p.source + "/"
	case globbed:
		return p.source
	default:
		return Quote(p.source)
	}
}

// parseFlags makes ^ and $ work per line.
func parseFlags(exactCase bool) syntax.Flags {
	flags := syntax.Perl &^ syntax.OneLine
	if !exactCase {
		flags |= syntax.FoldCase
	}
	return flags
}

// literalPattern builds the syntax tree directly, which is ten times quicker than parsing.
func literalPattern(literal string, exactCase bool) *Pattern {
	re := literalRegexp(literal, parseFlags(exactCase))
	return &Pattern{Regexp: re, form: Quoted, source: literal}
}

func regexPattern(source string, exactCase bool) (*Pattern, error) {
	re, err := parseRegex(source, parseFlags(exactCase))
	if err != nil {
		return nil, err
	}
	return &Pattern{Regexp: re, Multiline: spansLines(source), form: Slashed, source: source}, nil
}

var slashResolver = strings.NewReplacer(`\\`, `\\`, `\/`, `/`)

// parseRegex reads Go's syntax with two additions. One is the edges of words. The other is
// that \/ is a slash between \Q and \E, where Go would keep the backslash: a bare slash there ends the regex.
func parseRegex(source string, flags syntax.Flags) (*syntax.Regexp, error) {
	var b strings.Builder
	b.Grow(len(source))
	for part := range regexParts(source) {
		switch {
		case strings.HasPrefix(part, `\Q`):
			part = slashResolver.Replace(part)
		case part == WordStart, part == WordEnd:
			part = "(?P<" + edgeGroups[part] + ">)"
		}
		b.WriteString(part)
	}
	re, err := syntax.Parse(b.String(), flags)
	if err == nil && strings.Contains(source, "-half}") {
		markEdges(re)
	}
	return re, err
}

// regexParts cuts a regex into runs from \Q to \E, edges of words, escapes and single bytes.
func regexParts(source string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for rest := source; rest != ""; {
			length := partLength(rest)
			if !yield(rest[:length]) {
				return
			}
			rest = rest[length:]
		}
	}
}

func partLength(s string) int {
	switch {
	case s[0] != '\\':
		return 1
	case strings.HasPrefix(s, `\Q`):
		_, after, _ := strings.Cut(s, `\E`)
		return len(s) - len(after)
	case strings.HasPrefix(s, WordStart):
		return len(WordStart)
	case strings.HasPrefix(s, WordEnd):
		return len(WordEnd)
	}
	return min(2, len(s))
}

// spansLines reports whether a valid regex holds the escape \n or sets the s flag.
func spansLines(source string) bool {
	classEnd := 0
	for i := 0; i < len(source); i++ {
		rest := source[i:]
		switch {
		case strings.HasPrefix(rest, `\n`):
			return true
		case strings.HasPrefix(rest, `\Q`):
			verbatim, _, _ := strings.Cut(rest, `\E`)
			i += len(verbatim) + 1
		case rest[0] == '\\':
			i++
		case i < classEnd:
		case rest[0] == '[':
			classEnd = i + ClassLength(rest)
		case strings.HasPrefix(rest, "(?"):
			flags := rest[2:]
			set := flags[:len(flags)-len(strings.TrimLeft(flags, "imsU"))]
			if strings.Contains(set, "s") {
				return true
			}
		}
	}
	return false
}

// ClassLength measures the character class that opens s. One that never closes
// is longer than s, so that no caller measures the same text twice.
func ClassLength(s string) int {
	first := 1
	if strings.HasPrefix(s, "[^") {
		first = 2
	}
	for i := first; i < len(s); i++ {
		switch {
		case s[i] == '\\':
			i++
		case strings.HasPrefix(s[i:], "[:"):
			end := strings.Index(s[i+2:min(i+len("[:^xdigit:]"), len(s))], ":]")
			if end >= 0 {
				i += end + 3
			}
		case s[i] == ']' && i > first:
			return i + 1
		}
	}
	return len(s) + 1
}

// size is what the pattern counts toward MaxProgram. A literal counts as it was typed:
// its other Unicode forms add instructions, but a text can follow only one form at a time.
func (p *Pattern) size() int {
	if p.form == Quoted {
		return utf8.RuneCountInString(p.source)
	}
	return programSize(p.Regexp)
}

// programSize bounds from above the instructions that re compiles to. The regex parser
// limits nested repeats to 1,000 in all, so it can't overflow.
func programSize(re *syntax.Regexp) int {
	size := 1
	if re.Op == syntax.OpLiteral {
		size = len(re.Rune)
	}
	for _, sub := range re.Sub {
		size += programSize(sub)
	}
	switch re.Op {
	case syntax.OpRepeat:
		return size * max(re.Min, re.Max, 1)
	case syntax.OpAlternate:
		return size + len(re.Sub)
	default:
		return size
	}
}

// WideClasses counts, before parsing, a regex's \p classes and its ranges that end beyond ASCII.
func WideClasses(source string) int {
	count := 0
	classEnd := 0
	for i := 0; i+1 < len(source); i++ {
		c, rest := source[i], source[i+1:]
		switch {
		case c == '\\' && rest[0] == 'Q':
			verbatim, _, _ := strings.Cut(rest, `\E`)
			i += len(verbatim)
		case c == '\\':
			i++
			if rest[0] == 'p' || rest[0] == 'P' {
				count++
			}
		case c == '[' && i >= classEnd:
			classEnd = i + ClassLength(source[i:])
		case c == '-' && i < classEnd && (rest[0] >= utf8.RuneSelf || strings.HasPrefix(rest, `\x{`)):
			count++
		}
	}
	return count
}
