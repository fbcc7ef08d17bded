package follow

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/symbols"
)

// A call that needs more rounds of expansion than mostRounds is a doubt. So is a click whose expansions come to over mostExpanded bytes.
const mostRounds, mostExpanded = 6, 256 << 10

// cCall is what may be a macro's call, as far as it has been expanded.
type cCall struct {
	name int
	text string
	// holdsUse says that the use is among its arguments, and leadsToUse that it is in the statement that goes on after them.
	holdsUse, leadsToUse bool
	// hasBody says that a brace or a word follows it, which follows no function's call.
	hasBody bool
	// isParameter says that it is among the parameters of a body that holds the use.
	isParameter bool
	// isDeeper says that the known declaration is outside its block. In the same block, a second one wouldn't compile.
	isDeeper bool
	// expanded has the macros of earlier rounds, since none expands within itself.
	expanded []string
}

func (r *resolver) declaringCallsOfC(u use, t target) (found []int) {
	macros := u.in.ownMacros()
	calls := u.callsInSight(t, macros)
	for round := 0; round < mostRounds && len(calls) > 0 && r.hasProof(); round++ {
		var texts []*source
		var names []string
		for _, call := range calls {
			text := r.readExpansion(u.in, call.text)
			texts = append(texts, text)
			for i := range text.list {
				isStatement := text.isName(i) && !text.builtins[text.spelling(i)] && text.mayBeginDeclaration(i)
				if isStatement && (call.holdsUse || text.endOfBraces(i) == len(text.list)) || text.isGiven(i, u.name) {
					names = append(names, text.spelling(i))
				}
			}
		}
		r.addMacros(macros, u.in, `define\s+`, names)
		var unfinished []*cCall
		for i, call := range calls {
			switch {
			case r.expand(call, texts[i], macros):
				unfinished = append(unfinished, call)
			case call.mayDeclare(texts[i], u.name):
				found = append(found, call.name)
			}
		}
		calls = unfinished
	}
	r.doubtIf(len(calls) > 0)
	return found
}

// callsInSight returns the possible calls of macros whose declarations a use would see.
func (u use) callsInSight(t target, own map[string][]target) (calls []*cCall) {
	s := u.in
	for i := u.firstRival(t); i < u.at && s.steps >= 0; i++ {
		if !s.isName(i) || s.at(i).namesMacro {
			continue
		}
		end := i + 1
		if s.kind(end) == '(' {
			end = s.next(end)
		}
		isMacro := s.looksLikeMacro(i) || own[s.spelling(i)] != nil
		isHead := isMacro && s.kind(end) == '{' // It may follow a type.
		isStatement := isHead || s.mayBeginDeclaration(i) && (end > i+1 || s.isAny(end, ';', '{') || isMacro && s.startsLine(end))
		if !isStatement && !isMacro {
			continue
		}
		call := &cCall{name: i, holdsUse: u.at < end, isDeeper: t.in != s || t.owner != "" || s.endOfBraces(i)+1 < t.to || t.isAtTop()}
		call.leadsToUse = isStatement && u.isControlledFrom(end)
		call.hasBody = s.mayBeginBody(end)
		call.isParameter = isMacro && call.isDeeper && u.seesParameters(s.around(i))
		isSeen := call.holdsUse || call.leadsToUse || isStatement && s.around(i) != none && u.at < s.endOfBraces(i)
		isNoFunction := isMacro || (call.leadsToUse || call.hasBody) && s.around(i) != none || end == i+1
		if call.isParameter || isSeen && (isStatement || s.isGiven(i, u.name)) && (isNoFunction || call.isDeeper) {
			s.steps -= end - i
			call.text = string(s.text[s.at(i).start:max(s.at(i).end, s.at(end-1).end)])
			calls = append(calls, call)
		}
	}
	return calls
}

// isControlledFrom reports whether a use is in the statement that begins at a token.
func (u use) isControlledFrom(first int) bool {
	return first <= u.at && !u.in.isMember(first) && u.at < u.in.endOfControlled(first)
}

// seesParameters reports whether a group stands between a name and a body that holds a use.
func (u use) seesParameters(opener int) bool {
	s, after := u.in, u.in.partner(opener)+1
	return s.kind(opener) == '(' && s.isName(opener-1) && s.mayBeginBody(after) && u.isControlledFrom(after)
}

func (s *source) mayBeginBody(i int) bool { return s.kind(i) == '{' || s.isBare(i) }

func (s *source) looksLikeMacro(i int) bool {
	name := strings.TrimLeft(s.spelling(i), "_")
	return s.isName(i) && isCapitalized(name) && !looksLikeType(name)
}

func (s *source) mayBeginDeclaration(i int) bool {
	if s.isAny(s.around(i), '(', '[') {
		return s.is(i-2, "for")
	}
	followsHeader := s.followsCondition(i) || s.kind(i-1) == ')' && s.isName(s.headOf(i))
	return s.isAny(i-1, ';', '{', '}', ':', embedded, nothing) || s.beginsStatement(i) || followsHeader || s.is(i-1, "static", "const", "do")
}

// endOfControlled returns the token after the statement that begins at one, with any else.
func (s *source) endOfControlled(first int) int {
	for {
		first = s.next(s.until(first, func(i int) bool { return s.isAny(i, '{', ';') }))
		if !s.is(first, "else") {
			return first
		}
	}
}

// leavesBodyOpen reports whether the statement that begins at a token has a brace that is never closed.
func (s *source) leavesBodyOpen(first int) bool {
	return s.partner(s.until(first, func(i int) bool { return s.isAny(i, '{', ';') })) == len(s.list)
}

// isGiven reports a call with an argument that is a name, or that begins as its declarator would.
func (s *source) isGiven(call int, name string) bool {
	if !s.isName(call) || s.kind(call+1) != '(' {
		return false
	}
	for first := range s.items(call + 1) {
		first += count(s.kind(first) == '*')
		if s.is(first, name) && s.isAny(first+1, ',', ')', '=', '[') && !s.isOperator(first+1) {
			return true
		}
	}
	return false
}

// readExpansion returns a text with its tokens, and no declarations.
func (r *resolver) readExpansion(in *source, text string) *source {
	s := &source{File: in.File, language: in.language, grammar: in.grammar}
	if r.mayExpand(len(text)) {
		r.code.Work(len(text)*tokenWork, func() {
			s.tokens = readTokens(symbols.C, []byte(text), 0)
		})
	}
	return s
}

// mayExpand counts some bytes of expansions, and reports whether they are within the limit.
func (r *resolver) mayExpand(size int) bool {
	const least = 32 // So the number of expansions has a limit too.
	r.expandedBytes += max(size, least)
	fits := r.expandedBytes <= mostExpanded && r.code.Hold(size*tokenMemory/2)
	r.doubtIf(!fits)
	return fits
}

// expand replaces the outermost macros in a call's text, and reports whether it had any. One with several definitions gives them all.
func (r *resolver) expand(call *cCall, s *source, macros map[string][]target) bool {
	var out strings.Builder
	earlier, copied := call.expanded, int32(0)
	for i := 0; i < len(s.list); i++ {
		name := s.spelling(i)
		if !s.isBare(i) || len(macros[name]) == 0 || slices.Contains(earlier, name) {
			continue
		}
		var bodies []string
		last := i
		for _, macro := range macros[name][:min(len(macros[name]), mostNamesakes)] {
			switch {
			case !macro.in.isBefore(macro.name, "("):
				bodies = append(bodies, r.substitute(macro, nil))
			case s.kind(i+1) == '(' && s.closes(s.partner(i+1)):
				bodies, last = append(bodies, r.substitute(macro, s.arguments(i+1))), s.partner(i+1)
			}
		}
		if len(bodies) > 0 {
			out.Write(s.text[copied:max(copied, s.at(i).start)])
			out.WriteString(strings.Join(bodies, ";"))
			call.expanded, copied, i = append(call.expanded, name), s.at(last).end, last
		}
	}
	call.text = out.String() + string(s.text[copied:])
	return len(call.expanded) > len(earlier)
}

// arguments returns the texts between the commas of a group that is closed.
func (s *source) arguments(opener int) (texts []string) {
	for before := opener; s.isAny(before, '(', ','); {
		end := s.until(before+1, func(i int) bool { return s.kind(i) == ',' })
		start := s.at(before).end
		texts, before = append(texts, strings.TrimSpace(string(s.text[start:max(start, s.at(end).start)]))), end
	}
	return texts
}

var (
	// macroDefinition matches what follows a macro's name: its parameters, and its body.
	macroDefinition = regexp.MustCompile(`^(?:\(([^)]*)\))?((?:\\\r?\n|"(?:\\.|[^"\\\n])*"|/\*(?s:.*?)(?:\*/|$)|.)*)`)
	// macroPart matches a string, a comment, a sign that pastes, or a word with any sign that quotes it.
	macroPart = regexp.MustCompile(`"(?:\\.|[^"\\])*"?|'(?:\\.|[^'\\]){1,4}'|/\*(?s:.*?)(?:\*/|$)|//.*|\s*##\s*|(?:#\s*)?[\pL\w]+`)
	joinLines = strings.NewReplacer("\\\n", " ", "\\\r\n", " ")
)

// substitute returns a macro's body, with some arguments in the places of its parameters.
func (r *resolver) substitute(macro target, arguments []string) string {
	if r.expandedBytes > mostExpanded {
		return ""
	}
	parts := macroDefinition.FindSubmatch(macro.in.text[macro.in.at(macro.name).end:])
	if !r.mayExpand(len(parts[0])) {
		return ""
	}
	values := map[string]string{"##": ""}
	for i, parameter := range strings.Split(joinLines.Replace(string(parts[1])), ",") {
		rest := arguments[min(i, len(arguments)):]
		name, takesRest := strings.CutSuffix(strings.TrimSpace(parameter), "...")
		if !takesRest {
			rest = rest[:min(1, len(rest))]
		}
		values[cmp.Or(strings.TrimSpace(name), "__VA_ARGS__")] = strings.Join(rest, ", ")
	}
	return macroPart.ReplaceAllStringFunc(joinLines.Replace(string(parts[2])), func(part string) string {
		value, isParameter := values[strings.TrimSpace(part)]
		switch {
		case isParameter && r.mayExpand(len(value)):
			return value
		case part[0] == '#':
			return `""`
		case part[0] == '/':
			return " "
		}
		return part
	})
}

// mayDeclare judges a call's whole expansion. A macro that is left in it is from outside the repository, and may declare any name that it is given.
func (c *cCall) mayDeclare(s *source, name string) bool {
	for i := range s.list {
		isUnknown := s.isGiven(i, name) && s.mayBeginDeclaration(i) && !slices.Contains(c.expanded, s.spelling(i))
		if !isUnknown && (!s.isBare(i) || !s.is(i, name) || s.isMember(i+1)) {
			continue
		}
		isInBlock, isInHeader := s.endOfBraces(i) < len(s.list) && !s.isInEnum(i), s.is(s.around(i)-1, "for", "if", "while", "switch")
		switch {
		case c.isParameter:
			return true
		case !c.holdsUse && (isInBlock || isInHeader && !c.leadsToUse && !s.leavesBodyOpen(s.around(i))):
		case s.kind(i-1) == '(' && s.kind(i+1) == ')' && s.isAny(i-2, '(', ';', '{', nothing): // as in "(name) = 0"
		case !isUnknown && s.unprovedAt(i) != none:
			return true
		case isUnknown && (c.isDeeper && s.looksLikeMacro(i) || c.leadsToUse && c.hasBody && s.next(i+1) == len(s.list)):
			return true
		}
	}
	return s.steps < 0
}
