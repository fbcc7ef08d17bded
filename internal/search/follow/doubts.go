package follow

import (
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/symbols"
)

// The readers know the usual ways to declare a name, and not all. So what the scopes give is checked against
// the tokens between it and the use. This file has those checks, for the languages of commonRules.

// checkScope notes a doubt if something nearer than a declaration may give a bare name its meaning. It returns such places.
func (r *resolver) checkScope(u use, t target) (rivals []target) {
	s := u.in
	if s.grammar == symbols.Go {
		return nil
	}
	from := 0
	if t.in == s && !t.isAtTop() && t.owner == "" {
		from = t.name + 1
	} else if body := s.outermostFunction(u.at); body != nil {
		from = body.body
	}
	for i := u.at; i >= from && len(rivals) < filesPerName; i-- {
		if s.is(i, u.name) && !s.isMember(i) && s.mayBind(i, u.at) && (t.in != s || t.name != i) {
			rivals = append(rivals, target{s, newDeclaration(i, variable, visibility{scope: i})})
		}
	}
	mayBeEnumerator := s.grammar == symbols.Java && (s.is(u.at-1, "case") || s.is(u.at-1, ",") && s.is(s.startOfLine(u.at), "case"))
	r.doubtIf(len(rivals) > 0 || mayBeEnumerator || s.mayHaveOtherSelf(u, t) || s.mayMeanItsType(u, t))
	return rivals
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
	bindsAfter  = regexp.MustCompile(`^(\s*,\s*\w+)*[\s)\]}]*(=>| ->|\|[^|]| in\b)`)
	macroHeader = regexp.MustCompile(`#\s*define\s+\w+\([\w\s,\\]*$`)
)

// mayBind reports whether a token may declare the name that a later one uses, in a way or with a scope that the readers don't know.
func (s *source) mayBind(i, used int) bool {
	const context = 120
	if s.kind(i) == embedded {
		t := s.at(i)
		if s.kind(used) != embedded || used-i > longestPattern*4 || s.until(i, func(j int) bool { return s.kind(j) != embedded }) < used {
			return false
		}
		if s.grammar == symbols.C {
			return macroHeader.Match(s.text[max(0, t.start-context):t.start])
		}
		return bindsAfter.Match(s.text[t.end:min(len(s.text), int(t.end)+context)]) || s.is(i-1, "as", "then", "catch", "const") || s.is(i-2, "as")
	}
	if s.kind(i) != word || s.isMember(i+1) || used > s.endOfBraces(i) {
		return false
	}
	return s.looksBound(i) && (s.declaredAt(i) == nil || s.hasLooseScope(i))
}

// looksBound goes by the tokens beside a name.
func (s *source) looksBound(i int) bool {
	end := s.endOfPattern(i)
	switch s.grammar {
	case symbols.C, symbols.Java:
		return s.mayFollowType(i)
	case symbols.CSharp:
		endsPattern := s.isAny(i-1, '}', ')') && !s.startsLine(i) && (s.isAny(i+1, '=', arrow) || s.kind(i-1) == '}' || s.is(i+1, "in"))
		return s.mayFollowType(i) || endsPattern
	case symbols.Python:
		return s.is(s.startOfLine(i), "case") && !s.isAny(i+1, '(', '=') && (s.startsLine(end) || s.is(end, "if") || s.kind(end) == '=')
	case symbols.Rust:
		return !isCapitalized(s.spelling(i)) && !s.isAny(i+1, '(', '!', ':') && (s.isAny(end, arrow, '@') || s.is(end, "if") && !s.startsLine(end))
	case symbols.Swift:
		return s.is(i-1, "let", "var") || s.is(i-2, "set", "willSet", "didSet") || s.kind(s.around(i)) == '[' && s.kind(i+1) == '=' || s.mayBeParameter(i, s.is(end, "in"))
	case symbols.Kotlin, symbols.Scala:
		return s.is(i-2, "set") && s.isAny(i+2, '{', '=') || s.mayBeParameter(i, s.isAny(end, arrow, '@') || s.kind(i+1) == ':') ||
			s.grammar == symbols.Scala && s.kind(i+1) == '=' && s.is(s.around(i)-1, "for")
	case symbols.Ruby, symbols.PHP:
		isInList := s.kind(end) == '=' && s.isAny(i+1, ',', ')', ']') && (s.around(i) == s.around(end) || s.startOfLine(i) >= s.around(i)-1)
		return isInList || s.is(s.startOfLine(i), "rescue", "in", "global") && !isCapitalized(s.spelling(i)) || s.is(s.around(i)-1, "->")
	case symbols.Shell:
		return s.is(s.startOfLine(i), "local", "declare", "typeset", "read") && !s.isAfter(i, "$")
	}
	return false
}

func (s *source) mayBeParameter(i int, precedesSign bool) bool {
	return precedesSign && !isCapitalized(s.spelling(i)) && !s.opens(i+1) && !s.is(s.around(i)-1, "when") && !s.is(s.partner(s.around(i)-1)-1, "when")
}

// hasLooseScope reports a variable of a type test, or of a call's result, which may outlast the statement around it.
func (s *source) hasLooseScope(name int) bool {
	return s.isCLike() && s.is(s.firstPart(typeBefore(s, name))-1, "instanceof", "is", "not", "out")
}

// mayFollowType reports the name in "Cart * name" and "int (name)[2]", however they are spaced.
func (s *source) mayFollowType(name int) bool {
	if s.kind(name-1) == '*' && s.partner(name-2) == name+1 && s.kind(name+2) == '[' {
		return typeBefore(s, name-2) != none
	}
	last := typeBefore(s, name)
	if last == none || s.isAny(name+1, '(', '*', '<') || s.isName(name+1) && !s.is(name+1, "when") {
		return false
	}
	if !s.isAny(name-1, '*', '&', '?') {
		return !s.startsLine(name)
	}
	first := s.firstPart(last)
	isInHeader := s.kind(s.around(name)) == '(' && s.kind(s.endOfGroup(name)+1) == '{' && !s.keywords[s.spelling(s.around(name)-1)]
	return s.is(first-1, "const", "struct", "static") || s.builtins[s.spelling(last)] || isInHeader && s.isAny(first-1, '(', ',') || s.kind(name+1) == '='
}

// endOfPattern returns the first token after one that no pattern could hold. It leaves the groups that the token is in.
func (s *source) endOfPattern(i int) int {
	for range longestPattern {
		i = s.next(i)
		endsLine := s.startsLine(i) && !s.closes(i) && !s.isAny(s.around(i), '(', '[')
		if endsLine || s.is(i, "in", "if") || !s.isAny(i, word, literal, ',', ':', '|', '&', '*', '.', '(', '[', ')', ']', '}') {
			break
		}
	}
	return i
}

// plainScopes are the words before Kotlin's braces that leave its receiver as it is.
var plainScopes = wordsOf("if else for while do when try catch finally init get set let also use forEach forEachIndexed map mapNotNull flatMap " +
	"filter any all first firstOrNull repeat lazy synchronized require check")

// mayHaveOtherSelf reports whether a use is in braces that the declaration isn't in, and that see the members of some unknown type.
func (s *source) mayHaveOtherSelf(u use, t target) bool {
	if s.grammar != symbols.Kotlin || t.role == class || t.role == imported || t.owner == "" && !t.isAtTop() {
		return false
	}
	body := s.enclosing(u.at)
	for brace := range s.groupsAround(u.at) {
		before := brace - 1
		if s.kind(before) == ')' {
			before = s.partner(before) - 1
		}
		isOwnBody := body != nil && s.around(brace) <= s.around(body.name)
		if s.kind(brace) == '{' && !isOwnBody && s.kind(before) != arrow && !plainScopes[s.spelling(before)] {
			return true
		}
	}
	return false
}

// mayMeanItsType reports C#'s "Color.Red" beside a property "Color Color", and a call beside a variable that has a method's name.
func (s *source) mayMeanItsType(u use, t target) bool {
	if t.role != variable || !s.overloads || s.grammar == symbols.Java {
		return false
	}
	if u.position == asCall {
		return len(s.named(u.name, func(d *declaration) bool { return d.role == function })) > 0
	}
	isCast := s.kind(u.at-1) == '(' && s.kind(u.at+1) == ')' && (s.is(u.at-2, "typeof", "default", "sizeof") || !s.isBare(u.at-2) && s.isName(u.at+2))
	return isCast || s.is(u.at-1, "is", "as") || t.in.is(t.typed, u.name) && !s.isAny(u.at+1, '=', ';')
}

// isNarrowed reports whether the function around a variable tests its type, which may give it a subtype's members.
func (s *source) isNarrowed(at int) bool {
	if s.grammar != symbols.JavaScript && s.grammar != symbols.Kotlin || s.kind(at) != word {
		return false
	}
	groups := slices.Collect(s.groupsAround(at))
	if len(groups) == 0 {
		return false
	}
	name := s.spelling(at)
	for i := slices.Min(groups); i < at; i++ {
		if s.is(i, name) && (s.is(i+1, "instanceof", "is", "as") && s.grammar == symbols.Kotlin || s.is(i+1, "instanceof") || s.is(i+2, "is")) {
			return true
		}
	}
	return false
}

// isOneOperand reports whether the tokens from first to last have no operator between them, so that the last one's type is that of all.
func (s *source) isOneOperand(first, last int) bool {
	first = s.until(first, func(i int) bool { return !s.isAny(i, '&', '*') && !s.is(i, "new", "await", "try", "mut") })
	for i := s.next(first); i <= last; i = s.next(i) {
		switch {
		case s.kind(i) == '<' && s.otherAngle(i) != none:
			i = s.otherAngle(i)
		case s.isAny(i, '?', '!') && s.touches(i-1) && (i == last || s.isMember(i+1)):
		case !s.isMember(i) && !s.opens(i):
			return false
		}
	}
	return s.grammar != symbols.Python || !s.is(last+1, "if") || s.startsLine(last+1)
}

// isPartOfType reports whether the type that a name begins goes on, as a union, an index or a condition does.
func (s *source) isPartOfType(name int) bool {
	after := s.pastTypeArguments(name)
	switch s.grammar {
	case symbols.Python:
		if s.kind(after) == '[' {
			after = s.next(after)
		}
		isInUnion := s.kind(after) == '|' || s.kind(after) == ',' && s.is(s.around(name)-1, "Union")
		return isInUnion && (!s.is(after+1, "None") || s.kind(after+2) == '|')
	case symbols.Java: // as in Outer.@Nullable Inner
		return s.kind(name-2) == '@' && s.kind(name-3) == '.'
	case symbols.JavaScript:
		for s.kind(after) == '|' && s.is(after+1, "null", "undefined") {
			after += 2
		}
		return s.isAny(after, '|', '&') || s.is(after, "extends", "is") || s.kind(after) == '[' && s.kind(after+1) != ']' && !s.startsLine(after)
	}
	return false
}

// isReassigned reports whether a variable of JavaScript is given another value, which may be of another type.
func (s *source) isReassigned(d *declaration) bool {
	if s.grammar != symbols.JavaScript || s.is(d.name-1, "const") {
		return false
	}
	name := s.spelling(d.name)
	for i := d.from; i < d.to; i++ {
		if i != d.name && s.kind(i+1) == '=' && s.isBare(i) && s.is(i, name) {
			return true
		}
	}
	return false
}

// mayCallExtension reports whether a call may mean another method than a member: the member is a property,
// or C# has an extension of that name, which the types of the arguments might choose.
func (r *resolver) mayCallExtension(u use, member target) bool {
	if u.position != asCall || !u.in.overloads {
		return false
	}
	if u.in.grammar != symbols.CSharp || member.role != function {
		return member.role == variable
	}
	mayExtend := func(line Line) bool {
		return strings.Contains(line.Text, "static ") && (strings.Contains(line.Text, "(this ") || strings.HasSuffix(strings.TrimSpace(line.Text), "("))
	}
	hits, more := r.trySearch(u.in.queryFor("", u.name))
	return more && u.in.kind(u.at+2) != ')' || slices.ContainsFunc(hits, func(hit Hit) bool { return slices.ContainsFunc(hit.Lines, mayExtend) })
}
