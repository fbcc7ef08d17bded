package follow

import (
	"bytes"
	"iter"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/symbols"
)

// A token's kind is one of these, or else the punctuation character itself.
const (
	nothing byte = 0 // outside the text
	word         = symbols.WordToken
	literal      = symbols.LiteralToken
	arrow        = symbols.ArrowToken
	// embedded is a name inside a string or a macro. It is looked up as a word is, but declares nothing.
	embedded byte = 'e'
)

// none stands for no token. Its neighbours are outside the text too.
const none = -8

// token is a symbols.Token that knows its brackets. The sign before a member has none: a.b is two tokens, and b is a member.
type token struct {
	start, end int32
	// partner is a bracket's other half, and around is the innermost open bracket. Either may be none.
	partner, around      int32
	kind                 byte
	startsLine, isMember bool
	// isInTag marks the name of an element or an attribute of JSX.
	isInTag bool
	// namesMacro marks the name in a #define, which is no part of the statement after it.
	namesMacro bool
}

// tokens is a text's code. Methods take and return indexes of tokens, and any index is safe.
type tokens struct {
	text []byte
	list []token
	// steps is how many more tokens the loops over them may pass. After that, next leads out of the text, so no text takes more than linear time.
	steps int
}

// stepsPerToken is several times what real files take. leastSteps lets names be looked up in a tiny one.
const stepsPerToken, leastSteps = 16, 100_000

// countTokens returns no less than the length of a text's list.
func countTokens(g symbols.Grammar, text []byte) (count int) {
	for t := range symbols.Tokens(g, text) {
		switch t.Kind {
		case word:
		case literal:
			count += 2
		default:
			count++
		}
	}
	for range symbols.Names(g, text) {
		count++
	}
	return count
}

// readTokens merges a text's names with its signs. A string with names in it stands before them and again after them.
func readTokens(g symbols.Grammar, text []byte, count int) tokens {
	ts := tokens{text: text, list: make([]token, 0, count), steps: leastSteps + count*stepsPerToken}
	var names []token
	for name := range symbols.Names(g, text) {
		names = append(names, token{start: int32(name.Start), end: int32(name.End), kind: embedded, isMember: name.Member})
	}
	for outer := range symbols.Tokens(g, text) {
		t := token{start: int32(outer.Start), end: int32(outer.End), kind: outer.Kind, startsLine: outer.StartsLine}
		for ; len(names) > 0 && names[0].start < t.start; names = names[1:] {
			ts.addName(names[0])
		}
		if g == symbols.Scala && t.kind == arrow && text[t.start] == '-' { // It makes a pair.
			t.kind = '-'
		}
		isPartOfName := t.start < ts.at(len(ts.list)-1).end // as in Ruby's save!
		if t.kind != word && !isPartOfName {
			ts.list = append(ts.list, t)
		}
		for ; len(names) > 0 && names[0].start < t.end; names = names[1:] {
			if t.kind == word {
				names[0].kind, names[0].startsLine, names[0].isInTag = word, t.startsLine, outer.InTag
			}
			t.startsLine = false
			ts.addName(names[0])
		}
		if t.kind == literal && ts.kind(len(ts.list)-1) == embedded {
			ts.list = append(ts.list, t)
		}
	}
	for _, name := range names {
		ts.addName(name)
	}
	ts.pairBrackets(g)
	return ts
}

// addName puts a member in the place of its sign, and of the mark before that in a?.b.
func (ts *tokens) addName(name token) {
	last := len(ts.list) - 1
	if ts.kind(last) == '#' && ts.at(last).end == name.start { // JavaScript's #name
		ts.list, name.startsLine = ts.list[:last], ts.startsLine(last)
		last--
	}
	if name.isMember && ts.isAny(last, '.', '\\', arrow, symbols.ScopeToken) {
		if ts.isAny(last-1, '?', '!', '&') && ts.touches(last-1) {
			last--
		}
		ts.list, name.startsLine = ts.list[:last], false
	}
	ts.list = append(ts.list, name)
}

// pairBrackets takes any closer for that of the last opener. One that is never closed lasts to the text's end.
func (ts *tokens) pairBrackets(g symbols.Grammar) {
	open := int32(none)
	for i := range ts.list {
		t := &ts.list[i]
		t.partner, t.around = none, open
		switch {
		case ts.opens(i):
			t.partner, open = int32(len(ts.list)), int32(i)
		case g == symbols.Shell && t.kind == ')' && ts.kind(int(open)) != '(': // It ends a pattern of a case.
			t.kind = ';'
		case ts.closes(i) && open != none:
			opener := &ts.list[open]
			opener.partner = int32(i)
			t.partner, t.around = open, opener.around
			open = opener.around
		}
	}
}

func (ts *tokens) at(i int) token {
	if i < 0 || i >= len(ts.list) {
		return token{partner: none, around: none, startsLine: true}
	}
	return ts.list[i]
}

func (ts *tokens) kind(i int) byte       { return ts.at(i).kind }
func (ts *tokens) partner(i int) int     { return int(ts.at(i).partner) }
func (ts *tokens) around(i int) int      { return int(ts.at(i).around) }
func (ts *tokens) startsLine(i int) bool { return ts.at(i).startsLine }
func (ts *tokens) isMember(i int) bool   { return ts.at(i).isMember }
func (ts *tokens) opens(i int) bool      { return ts.isAny(i, '(', '[', '{') }
func (ts *tokens) closes(i int) bool     { return ts.isAny(i, ')', ']', '}') }

func (ts *tokens) isAny(i int, kinds ...byte) bool { return slices.Contains(kinds, ts.kind(i)) }

// isBare reports whether a token is a word with no qualifier.
func (ts *tokens) isBare(i int) bool { return ts.kind(i) == word && !ts.isMember(i) }

// touches reports whether no space is between a token and the next.
func (ts *tokens) touches(i int) bool { return ts.at(i).end == ts.at(i+1).start }

func (ts *tokens) bytes(i int) []byte { return ts.text[ts.at(i).start:ts.at(i).end] }

// spelling returns a token's text. That of a long one is cut, and so is no name.
func (ts *tokens) spelling(i int) string {
	text := ts.bytes(i)
	return string(text[:min(len(text), longestName+1)])
}

// unquoted returns what a string holds.
func (ts *tokens) unquoted(i int) string { return strings.Trim(ts.spelling(i), "\"'`") }

func (ts *tokens) is(i int, spellings ...string) bool {
	text := ts.bytes(i)
	for _, spelling := range spellings {
		if string(text) == spelling {
			return true
		}
	}
	return false
}

// tokenAt returns the name that starts at an offset of the text, or none.
func (ts *tokens) tokenAt(offset int) int {
	for i, t := range ts.list {
		if int(t.start) == offset && ts.isAny(i, word, embedded) {
			return i
		}
	}
	return none
}

// next returns the token after one, or after the group that it opens.
func (ts *tokens) next(i int) int {
	ts.steps--
	switch {
	case ts.steps < 0:
		return len(ts.list)
	case ts.opens(i):
		return ts.partner(i) + 1
	}
	return i + 1
}

// onward yields the tokens from one to the end of the group that it is in. Of a group within that, it yields only the opener.
func (ts *tokens) onward(from int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := from; ts.kind(i) != nothing && !ts.closes(i); i = ts.next(i) {
			if !yield(i) {
				return
			}
		}
	}
}

// until returns the first of the onward tokens at which stop holds, or else the group's end.
func (ts *tokens) until(from int, stop func(int) bool) int {
	i := from
	for ts.kind(i) != nothing && !ts.closes(i) && !stop(i) {
		i = ts.next(i)
	}
	return i
}

// items yields the first token of each part of a group, between its commas.
func (ts *tokens) items(opener int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range ts.onward(opener + 1) {
			if (i == opener+1 || ts.kind(i-1) == ',') && !yield(i) {
				return
			}
		}
	}
}

// endOfGroup returns the closer of the group that a token is in, or the text's end.
func (ts *tokens) endOfGroup(i int) int {
	if ts.around(i) == none {
		return len(ts.list)
	}
	return ts.partner(ts.around(i))
}

// lastPart returns the c of a.b.c, given its a.
func (ts *tokens) lastPart(i int) int {
	return ts.until(i+1, func(j int) bool { return !ts.isMember(j) }) - 1
}

// beginsStatement reports whether a token follows a semicolon or an opener, or starts a line after one that could be whole.
func (ts *tokens) beginsStatement(i int) bool {
	return ts.isAny(i-1, ';', nothing) || ts.opens(i-1) || ts.startsLine(i) && (ts.isAny(i-1, word, literal) || ts.closes(i-1))
}

// endOfStatement returns the token after the statement that another is in.
func (ts *tokens) endOfStatement(i int) int {
	return ts.until(i, func(j int) bool { return ts.kind(j) == ';' || j > i && ts.beginsStatement(j) })
}

// longestAngles is the tokens that a list of type arguments may have. Any < may be a comparison, which has no partner.
const longestAngles = 256

// otherAngle returns the partner of a < or a > around type arguments, or none.
func (ts *tokens) otherAngle(i int) int {
	step, depth := 1, 0
	if ts.kind(i) == '>' {
		step = -1
	}
	for range longestAngles {
		isDoubled := ts.kind(i) == ts.kind(i+1) && ts.touches(i)
		switch {
		case ts.isAny(i, ';', nothing), ts.isAny(i, '<', '&', '|') && isDoubled && !ts.isAny(i+2, '>', ',', '.'), ts.kind(i) == '<' && ts.kind(i+1) == '=':
			return none
		case ts.kind(i) == '<':
			depth++
		case ts.kind(i) == '>':
			depth--
		case ts.opens(i) || ts.closes(i):
			opener := min(i, ts.partner(i))
			isBlock := ts.kind(opener) == '{' && ts.isAny(opener-1, word, ')', '>') && !ts.is(opener-1, "extends", "keyof", "readonly")
			if ts.opens(i) != (step > 0) || isBlock {
				return none
			}
			i = ts.partner(i)
		}
		if depth == 0 {
			return i
		}
		i += step
	}
	return none
}

// pastTypeArguments returns the token after "name" or "name<A, B>".
func (ts *tokens) pastTypeArguments(name int) int {
	if ts.kind(name+1) == '<' && ts.touches(name) {
		return max(name, ts.otherAngle(name+1)) + 1
	}
	return name + 1
}

// isAfter and isBefore report whether some text stands right before a token, and right after it. Names in strings have no other neighbours.
func (ts *tokens) isAfter(i int, sign string) bool {
	return bytes.HasSuffix(ts.text[:ts.at(i).start], []byte(sign))
}

func (ts *tokens) isBefore(i int, sign string) bool {
	return bytes.HasPrefix(ts.text[ts.at(i).end:], []byte(sign))
}

// firstPart returns the a of a.b.c, given its c.
func (ts *tokens) firstPart(last int) int {
	first := last
	for ts.isMember(first) && last-first < longestPattern {
		first--
	}
	return first
}

// startOfLine returns the first token of the line that another is on, or one that is far before it.
func (ts *tokens) startOfLine(i int) int {
	first := i
	for !ts.startsLine(first) && i-first < longestPattern {
		first--
	}
	return first
}

// startOfStatement returns the first token of the statement that another is in, outside any parentheses.
func (ts *tokens) startOfStatement(i int) int {
	for range longestPattern {
		ts.steps--
		if ts.beginsStatement(i) && !ts.isAny(ts.around(i), '(', '[') {
			break
		}
		i--
		if ts.closes(i) {
			i = ts.partner(i)
		}
	}
	return i
}

// indentOf is given a token that starts a line.
func (ts *tokens) indentOf(i int) (indent int) {
	for at := int(ts.at(i).start) - 1; at >= 0 && ts.text[at] != '\n'; at-- {
		indent += count(ts.text[at] == ' ' || ts.text[at] == '\t')
	}
	return indent
}

// groupsAround yields the openers of the groups that a token is in, the innermost first.
func (ts *tokens) groupsAround(i int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for opener := ts.around(i); opener != none && ts.steps >= 0; opener = ts.around(opener) {
			ts.steps--
			if !yield(opener) {
				return
			}
		}
	}
}

// endOfBraces returns the end of the innermost braces around a token, or of the text.
func (ts *tokens) endOfBraces(i int) int {
	for opener := range ts.groupsAround(i) {
		if ts.kind(opener) == '{' {
			return ts.partner(opener)
		}
	}
	return len(ts.list)
}

// endOfExpression returns the token after the expression that begins at one. A new line ends it where a semicolon could be left out.
func (ts *tokens) endOfExpression(first int) int {
	angle, conditions := none, 0
	return ts.until(first, func(i int) bool {
		if ts.kind(i) == '<' && i > angle && (ts.touches(i-1) || ts.touches(i) || ts.startsLine(i+1)) {
			angle = ts.otherAngle(i)
		}
		if i <= angle {
			return false
		}
		conditions += count(ts.kind(i) == '?' && ts.kind(i-1) != '?' && !ts.isAny(i+1, '?', '.')) - count(ts.kind(i) == ':')
		followsType := i == angle+1 && ts.startsLine(i) && ts.kind(i) == word
		isNewStatement := i > first && ts.beginsStatement(i) && (ts.kind(i) == word || ts.kind(i) == '!' && !ts.isBefore(i, "=")) &&
			!ts.is(i, "as", "in", "instanceof", "satisfies") && !ts.is(i-1, "new", "await")
		closesArguments := ts.kind(i) == '>' && (ts.touches(i-1) || ts.startsLine(i)) && ts.otherAngle(i) != none
		return ts.isAny(i, ',', ';') || conditions < 0 || followsType || isNewStatement || closesArguments
	})
}

// endOfParameter returns the next comma that isn't among a type's arguments.
func (ts *tokens) endOfParameter(first int) int {
	angle := none
	return ts.until(first, func(i int) bool {
		if ts.kind(i) == '<' && i > angle {
			angle = ts.otherAngle(i)
		}
		return ts.kind(i) == ',' && i > angle
	})
}

// countItems returns the number of parameters or arguments in a group.
func (ts *tokens) countItems(opener int) (items int) {
	for first := opener + 1; first < ts.partner(opener); first = ts.next(ts.endOfParameter(first)) {
		items++
	}
	return items
}
