package follow

import (
	"bytes"
	"regexp"
	"slices"

	"github.com/spur-search/spur/internal/search/symbols"
)

// The readers know the usual ways to declare a name, and not all. So what the scopes give is checked against
// the tokens between it and the use. Any of those that spells the name is a rival, unless it is a known declaration or plainly a use.

// rivalsOf returns the places nearer than what was found that may give a bare name its meaning. They are offered beside it.
func (r *resolver) rivalsOf(u use, found []target) (rivals []target) {
	s := u.in
	if s.grammar == symbols.Go {
		return nil
	}
	from := 0
	isLocal := len(found) > 0 && found[0].in == s && !found[0].isAtTop() && found[0].owner == ""
	if isLocal {
		from = found[0].name + 1
	} else if body := s.outermostFunction(u.at); body != nil {
		from = body.body
	}
	isValue := len(found) > 0 && found[0].namesValue()
	isMethod := len(found) > 0 && found[0].role == function
	// Within a string, a comprehension binds its name after the use.
	last := max(u.at, s.until(u.at, func(i int) bool { return s.kind(i) != embedded })-1)
	for i := last; i >= from && len(rivals) < filesPerName && s.steps >= 0; i-- {
		if !s.is(i, u.name) || s.isMember(i) || len(found) > 0 && found[0].in == s && found[0].name == i {
			continue
		}
		if s.mayBind(i, u.at) || isValue && s.isUnexplained(i, u.at) || isMethod && s.mayHideMethod(i) {
			rivals = append(rivals, target{s, newDeclaration(i, variable, visibility{scope: i})})
		}
	}
	if len(found) > 0 {
		rivals = append(rivals, u.inOtherBuilds(found[0])...)
	}
	if len(found) > 0 && isShared(found[0].declaration) {
		rivals = slices.Concat(rivals, s.extendedInScala(u), r.extendedInSwift(u, found[0]))
	}
	return rivals
}

// namesValue rules out types, whose uses needn't be in expressions.
func (t target) namesValue() bool {
	return t.role == variable && !t.isMacro || (t.role == function || t.role == imported) && !isCapitalized(t.in.spelling(t.name))
}

// isUnexplained reports a token whose braces hold a later one, and which is neither a known declaration nor plainly a use.
func (s *source) isUnexplained(i, used int) bool {
	if !s.checksOperands() || s.kind(i) != word || s.isMember(i+1) {
		return false
	}
	at := s.unprovedAt(i)
	if at == none || used > s.endOfBraces(at) {
		return false
	}
	s.steps -= len(s.declarations) / stepsPerToken
	return s.declaredAt(i) == nil || s.isInConditionOf(i, used)
}

// mayHideMethod reports a name of Ruby that is given a value, which makes it a variable from there on.
func (s *source) mayHideMethod(i int) bool {
	if s.grammar != symbols.Ruby || s.bindsNothing(i) {
		return false
	}
	first := i
	for s.kind(first-1) == ',' && i-first < longestPattern {
		first -= 2
	}
	endsPattern := s.is(i-1, "=>") && s.startsLine(i+1) && s.around(i) == none
	return s.kind(i+1) == '=' && !s.isOperator(i+1) || endsPattern || s.is(first-1, "->") || s.is(s.startOfLine(i), "in")
}

// checksOperands leaves out Go, whose reader knows every declaration, and the languages in which a block is no scope.
func (s *syntax) checksOperands() bool {
	return s.grammar != symbols.Go && s.grammar != symbols.Python && s.grammar != symbols.PHP && s.grammar != symbols.Shell
}

// headOf returns the token before a body, or before the parentheses that lead up to it.
func (s *syntax) headOf(body int) int {
	if s.kind(body-1) == ')' {
		return s.partner(body-1) - 1
	}
	return body - 1
}

func (s *source) outermostFunction(at int) *declaration {
	for _, d := range s.declarations {
		if d.role == function && d.body <= at && at < d.end {
			return d
		}
	}
	return nil
}

// These match the text around a name that a closure or a loop binds, where it is inside a string and so has no tokens for signs.
var (
	bindsAfter   = regexp.MustCompile(`^(\s*,\s*\w+)*[\s)\]}]*(=>| ->|\|[^|]| in\b)`)
	markupBinder = regexp.MustCompile(`(\{#snippet |\{#each .* as |\{:then |\{:catch |let:|v-slot\S*=|slot-scope=|\s#\S+=)[^>}]*$|v-for=.[\w\s,({\[]*$`)
	macroHeader  = regexp.MustCompile(`#\s*define\s+\w+\([\w\s,\\]*$`)
)

// mayBind reports whether a token may declare the name that a later one uses, in a way or with a scope that the readers don't know.
func (s *source) mayBind(i, used int) bool {
	const context = 120
	if s.kind(i) == embedded {
		t := s.at(i)
		if s.grammar == symbols.Scala && s.isInPatternOfCase(i) {
			return used < s.endOfBraces(i)
		}
		if s.kind(used) != embedded || used-i > longestPattern*4 || s.until(i, func(j int) bool { return s.kind(j) != embedded }) < used {
			return false
		}
		if s.grammar == symbols.C {
			return macroHeader.Match(s.text[max(0, t.start-context):t.start])
		}
		isInMarkup := s.isComponent() && (markupBinder.Match(s.text[max(0, t.start-context):t.start]) || s.is(i-1, "then", "const"))
		return isInMarkup || bindsAfter.Match(s.text[t.end:min(len(s.text), int(t.end)+context)])
	}
	if s.mayBeTypeParameter(i) && used < s.endOfBraces(i) || s.mayOutlastItsGroup(i, used) {
		return true
	}
	if s.kind(i) != word || s.isMember(i+1) || used > s.endOfBraces(i) && !s.isInEnum(i) {
		return false
	}
	if !s.looksBound(i) {
		return false
	}
	s.steps -= len(s.declarations) / stepsPerToken // That is about what declaredAt takes.
	return s.declaredAt(i) == nil || s.hasLooseScope(i) || s.isInConditionOf(i, used) || s.isInEnum(i) && used > s.endOfBraces(i)
}

// isInConditionOf reports whether a token is in the condition of an if or a while whose body holds another.
// What a condition declares is usually seen there, whatever a reader made of it.
func (s *syntax) isInConditionOf(i, used int) bool {
	head := s.until(s.startOfStatement(i), func(j int) bool { return j >= i || s.is(j, "if", "while") })
	if head >= i || !s.checksOperands() {
		return false
	}
	last := s.until(head, func(j int) bool { return j > i && s.isAny(j, '{', ';') })
	body := last
	if s.kind(head+1) == '(' {
		body = s.next(head + 1)
	}
	return i < body && body <= used && used < s.next(last)
}

// mayBeTypeParameter reports the T of Kotlin's "val <A, T>" and of Swift's "init<T>".
func (s *syntax) mayBeTypeParameter(name int) bool {
	if s.grammar != symbols.Kotlin && s.grammar != symbols.Swift || !s.isAny(name-1, '<', ',') {
		return false
	}
	opener := s.until(s.startOfLine(name), func(i int) bool { return i >= name || s.kind(i) == '<' })
	keyword := opener - 1 - count(s.kind(opener-1) == '?')
	return opener < name && s.is(keyword, "val", "var", "init", "subscript") && name < s.otherAngle(opener)
}

// mayOutlastItsGroup reports a declaration that may be seen after the brackets around it: one within the
// pattern of a type test or of Swift's guard, and one in the body of Kotlin's do, which its while sees.
func (s *source) mayOutlastItsGroup(name, used int) bool {
	if s.kind(name) != word || s.kind(name-1) != word && !s.isAny(name-1, '>', ']') {
		return false
	}
	if s.grammar == symbols.Kotlin {
		end := s.endOfGroup(name)
		return s.is(name-1, "val", "var") && s.is(s.around(name)-1, "do") && end < used && used < s.next(end+2)
	}
	if s.grammar != symbols.Java && s.grammar != symbols.CSharp && s.grammar != symbols.Swift || !s.looksBound(name) {
		return false
	}
	for group := range s.groupsAround(name) {
		if s.kind(group) == '{' && s.grammar != symbols.CSharp {
			break
		}
		first := group
		if s.followsOperand(group) || s.isName(group-1) {
			first = s.firstPart(group - 1)
		}
		if s.is(first-1, "instanceof", "is", "not") || s.is(s.startOfStatement(group), "guard") {
			return used < s.endOfBraces(group)
		}
	}
	return false
}

// isInPatternOfCase reports the name in Scala's case s"a$name" =>.
func (s *syntax) isInPatternOfCase(name int) bool {
	first := s.startOfLine(name)
	for i := name; i >= first && !s.is(i, "=>", "if"); i-- {
		if s.is(i, "case") {
			return true
		}
	}
	return false
}

func (s *syntax) isComponent() bool { return symbols.GrammarOf(s.Language) == symbols.Component }

// looksBound goes by the tokens beside a name.
func (s *source) looksBound(i int) bool {
	end := s.endOfPattern(i)
	switch s.grammar {
	case symbols.C:
		return s.mayFollowType(i) || s.mayBeOddDeclarator(i)
	case symbols.Java:
		return s.mayFollowType(i)
	case symbols.CSharp:
		endsPattern := s.closes(i-1) && !s.startsLine(i) && (s.isAny(i+1, '=', arrow) || s.kind(i-1) != ')' || s.is(i+1, "in"))
		return s.mayFollowType(i) || endsPattern || s.is(i-1, "into")
	case symbols.Python:
		return s.is(s.startOfLine(i), "case") && !s.isAny(i+1, '(', '=') && (s.startsLine(end) || s.is(end, "if") || s.kind(end) == '=')
	case symbols.Rust:
		return !isCapitalized(s.spelling(i)) && !s.isAny(i+1, '(', '!', ':') && !s.isInGuard(i) &&
			(s.is(end, "=>", "@") || s.is(end, "if") && (!s.startsLine(end) || s.kind(end-1) != '}') || s.isAfter(i, "|") && s.isAny(i+1, '|', ','))
	case symbols.Swift:
		return s.is(i-1, "let", "var") || s.is(i-2, "set", "willSet", "didSet") || s.kind(s.around(i)) == '[' && s.kind(i+1) == '=' || s.mayBeParameter(i, s.is(end, "in"))
	case symbols.Kotlin, symbols.Scala:
		return s.is(i-2, "set") && s.isAny(i+2, '{', '=') || s.mayBeParameter(i, s.isAny(end, arrow, '@') || s.kind(i+1) == ':') ||
			s.grammar == symbols.Scala && s.kind(i+1) == '=' && s.is(s.around(i)-1, "for")
	case symbols.Ruby, symbols.PHP:
		isInList := s.kind(end) == '=' && s.isAny(i+1, ',', ')', ']') && (s.around(i) == s.around(end) || s.startOfStatement(i) >= s.around(i)-1)
		return isInList || s.isBefore(i, " ||=") || s.is(s.startOfLine(i), "rescue", "in", "global", "def") && !isCapitalized(s.spelling(i)) || s.is(s.around(i)-1, "->")
	case symbols.Shell:
		return s.is(s.startOfLine(i), "local", "declare", "typeset", "read") && !s.isAfter(i, "$") && !s.is(i-1, "-p", "<", ">")
	}
	return false
}

func (s *syntax) mayBeParameter(i int, precedesSign bool) bool {
	return precedesSign && !isCapitalized(s.spelling(i)) && !s.opens(i+1) && !s.is(s.around(i)-1, "when") && !s.is(s.partner(s.around(i)-1)-1, "when")
}

// hasLooseScope reports a variable of a type test, or of a call's result, which may outlast the statement around it.
func (s *source) hasLooseScope(name int) bool {
	isUnpacked := s.grammar == symbols.CSharp && s.kind(s.around(name)) == '(' && s.kind(s.endOfGroup(name)+1) == '='
	return isUnpacked || s.isCLike() && s.is(s.firstPart(typeBefore(s, name))-1, "instanceof", "is", "not", "out")
}

// mayFollowType reports the name in "Cart * name", however that is spaced.
func (s *source) mayFollowType(name int) bool {
	last := typeBefore(s, name)
	if last == none || noTypes[s.grammar][s.spelling(last)] || s.isAny(name+1, '(', '*', '<') || s.isName(name+1) && !s.is(name+1, "when", "__attribute__") && !s.isMacroCall(name+1) {
		return false
	}
	if !s.isAny(name-1, '*', '&', '?') {
		return !s.startsLine(name)
	}
	first := s.firstPart(last)
	isInHeader := s.kind(s.around(name)) == '(' && s.kind(s.endOfGroup(name)+1) == '{' && !s.keywords[s.spelling(s.around(name)-1)]
	return s.is(first-1, "const", "struct", "static") || s.builtins[s.spelling(last)] || isInHeader && s.isAny(first-1, '(', ',') || s.kind(name+1) == '='
}

// mayBeOddDeclarator reports C's name in "struct {…} name", "LIST(a) *name", "int a, (*name)[2]", "enum { name }" and "[name = 1]".
func (s *source) mayBeOddDeclarator(name int) bool {
	before, around := name-1, s.around(name)
	for s.isAny(before, '*', '&') && name-before < longestPattern {
		before--
	}
	switch s.kind(before) {
	case '}':
		return !s.startsLine(before+1) && s.isAny(name+1, ';', ',', '[', '=')
	case ')':
		return s.isName(s.partner(before)-1) && s.isAny(s.partner(before)-2, ';', '{', '}') && s.isAny(name+1, ';', ',', '=')
	case '(':
		return before < name-1 && (typeBefore(s, before) != none && s.opens(s.next(before)) || s.kind(before-1) == ',' && s.kind(s.around(before)) == '{')
	}
	return s.isAny(before, '{', '[', ',') && (s.isInEnum(name) || s.kind(around) == '[' && s.kind(name+1) == '=')
}

func (s *syntax) isInEnum(i int) bool {
	return s.is(s.around(i)-1, "enum") || s.is(s.around(i)-2, "enum")
}

// endOfPattern returns the first token after one that no pattern could hold. It leaves the groups that the token is in.
func (s *syntax) endOfPattern(i int) int {
	for range longestPattern {
		i = s.next(i)
		endsLine := s.startsLine(i) && !s.closes(i) && !s.isAny(s.around(i), '(', '[')
		if endsLine || s.is(i, "in", "if") || !s.isAny(i, word, literal, ',', ':', '|', '&', '*', '.', '(', '[', ')', ']', '}') {
			break
		}
	}
	return i
}

// extendedInScala returns the a of the last "extension (a: A)" before a use of that name.
func (s *source) extendedInScala(u use) []target {
	if s.grammar != symbols.Scala || !bytes.Contains(s.text, []byte("extension")) {
		return nil
	}
	for i := u.at; i >= 0 && s.steps >= 0; i-- {
		s.steps--
		if !s.is(i, "extension") {
			continue
		}
		name := s.until(i+1, func(j int) bool { return s.kind(j) != '[' }) + 1
		if s.is(name, u.name) {
			return []target{{s, newDeclaration(name, variable, visibility{scope: name})}}
		}
	}
	return nil
}

// extendedInSwift returns what an extension's type has of a name that was found outside it.
func (r *resolver) extendedInSwift(u use, t target) []target {
	s, body := u.in, none
	if s.grammar != symbols.Swift || !t.isAtTop() {
		return nil
	}
	for opener := range s.groupsAround(u.at) {
		body = opener
	}
	keyword := s.until(s.startOfStatement(body), func(i int) bool { return i >= body || s.is(i, "extension") })
	if !s.is(keyword, "extension") {
		return nil
	}
	extended := r.valueOf(s, s.lastPart(keyword+1), 0)
	if extended.class == nil {
		return nil
	}
	isParameter := func(d *declaration) bool { return d.role == typeParameter && d.scope == extended.class.name+1 }
	return append(extended.in.named(u.name, isParameter), r.member(extended, u)...)
}

// inOtherBuilds returns the declarations that a let hides, if a #[cfg] may leave that out.
func (u use) inOtherBuilds(t target) []target {
	s := u.in
	if s.grammar != symbols.Rust || t.in != s || !s.is(t.scope, "let") {
		return nil
	}
	for end := t.scope - 1; s.kind(end) == ']'; end = s.partner(end) - 2 {
		if s.is(s.partner(end)+1, "cfg") {
			return s.named(u.name, func(d *declaration) bool { return d != t.declaration && d.from <= u.at && u.at < d.to })
		}
	}
	return nil
}
