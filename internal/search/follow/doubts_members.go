package follow

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/symbols"
)

// A value says less than a compiler knows of an expression. This file finds where that may matter to which member is meant.

// mayMeanOtherMember reports whether a.b may not be the member that was found in the type of a.
func (r *resolver) mayMeanOtherMember(u use, of value, member target) bool {
	s := u.in
	switch {
	case s.isAfter(u.at, "->"):
		return of.overloads("operator->")
	case s.grammar == symbols.Python && strings.HasPrefix(u.name, "__") && !strings.HasSuffix(u.name, "__"): // Each class has its own.
		self := r.self(s, u.at)
		return self.class == nil || self.in != member.in || self.class.name != member.parent
	case of.isWrapped && !s.isAfter(u.at, "?."), s.grammar == symbols.Rust && s.isAfter(u.at, ".") && unwrappers[u.name]:
		return true
	case s.grammar == symbols.Rust && s.is(u.at, "from", "into", "try_from", "try_into"): // Every type has some from the library.
		return true
	case of.isOptional && s.is(u.at, "Value", "HasValue", "map", "flatMap"), s.grammar == symbols.Java && u.name == "length" && u.position != asCall:
		return true // It may be an optional's own, or an array's.
	}
	return s.isNarrowed(u.at-1) || r.mayCallExtension(u, member) || r.mayCallOverload(u, member)
}

// overloads reports whether a class of C++ may give an operator a meaning of its own.
func (v value) overloads(operator string) bool {
	return !v.isWrapped && v.class != nil && bytes.Contains(target{v.in, v.class}.wholeText(), []byte(operator))
}

// mayGiveOther reports where it matters whether a name is called: a function that isn't, and an object that is.
func (s *source) mayGiveOther(at int, t target, v value) bool {
	isCalled := s.isBefore(at, "(")
	switch {
	case t.role == function:
		return s.grammar == symbols.JavaScript && s.isMember(at+1) && s.kind(at) == word && !t.hasModifier("get")
	case s.grammar == symbols.Ruby: // A variable may hold the class itself.
		return t.value != none && !isCapitalized(s.spelling(at)) && isCapitalized(t.in.spelling(t.in.endOfValue(t.in, t.value)))
	case s.grammar == symbols.Go:
		return isCalled && t.role == variable && v.class != nil && v.in.is(v.class.typed, "func")
	}
	isObject := t.role == variable && !s.is(at, "cls") || t.role == class && t.in.is(t.name-1, "object")
	return isObject && isCalled && s.grammar != symbols.JavaScript
}

// hasDefault reports a parameter with no type, whose value is one of many that it may get.
func (t target) hasDefault() bool {
	s := t.in
	return s.kind(s.around(t.name)) == '(' && s.isAny(t.name-1, '(', ',') && s.kind(t.name+1) == '=' && s.grammar != symbols.Go
}

// isVariadic reports "vararg a: A", "a: A*" and "a: A...", which hold many.
func (t target) isVariadic() bool {
	s := t.in
	if t.role != variable || s.kind(t.name+1) != ':' || t.typed == none {
		return false
	}
	return s.is(t.name-1, "vararg") || s.is(t.name-2, "vararg") || s.isAny(s.pastTypeArguments(s.lastPart(t.typed)), '*', '.')
}

// plainDecorators leave a function's result as it is.
var plainDecorators = wordsOf("property cached_property staticmethod classmethod abstractmethod overload override final cache lru_cache")

// isDecorated reports a function of Python that something may have replaced.
func (t target) isDecorated() bool {
	s := t.in
	return s.grammar == symbols.Python && t.role == function &&
		slices.ContainsFunc(s.decoratorsOf(s.startOfLine(t.name)), func(name string) bool { return !plainDecorators[name] })
}

// decoratorsOf returns their last names, given the first token of a def.
func (s *source) decoratorsOf(first int) (names []string) {
	for len(names) < mostNamesakes {
		last := first - 1
		if s.kind(last) == ')' {
			last = s.partner(last) - 1
		}
		first = s.firstPart(last) - 1
		if s.kind(first) != '@' || !s.startsLine(first) {
			break
		}
		names = append(names, s.spelling(last))
	}
	return names
}

// isInUnnamedClass reports a token in the body of PHP's "new class".
func (s *source) isInUnnamedClass(at int) bool {
	for brace := range s.groupsAround(at) {
		for i := brace - 1; i > brace-longestPattern && s.kind(brace) == '{' && !s.isAny(i, '{', '}', ';'); i-- {
			if s.is(i, "class") && s.is(i-1, "new") {
				return true
			}
		}
	}
	return false
}

// wholeText returns that of a type or a function.
func (t target) wholeText() []byte {
	start := t.in.at(t.name).start
	return t.in.text[start:max(start, t.in.at(t.end-1).end)]
}

var returnsSelf = regexp.MustCompile(`return self\s*$`)

// mayEnterOther reports the b of Python's "with a as b", unless entering a gives itself.
func (r *resolver) mayEnterOther(t target, a value) bool {
	if t.in.grammar != symbols.Python || !t.in.is(t.name-1, "as") || t.in.is(t.value-1, "except", "case") {
		return false
	}
	enters := slices.Concat(r.member(a, use{name: "__enter__"}), r.member(a, use{name: "__aenter__"}))
	return len(enters) == 0 || !returnsSelf.Match(enters[0].wholeText())
}

// onSameSide keeps the members of a class, or those of its instances, where a language keeps them apart.
func (r *resolver) onSameSide(u use, members []target) []target {
	s := u.in
	if s.grammar != symbols.JavaScript && s.grammar != symbols.Ruby || u.name == "new" || len(members) == 0 {
		return members
	}
	wantsStatic := u.wantsStatic()
	fits := func(t target) bool {
		hasSides := t.in.is(t.parent-1, "class") && (t.role == function || s.grammar == symbols.JavaScript)
		return !hasSides || t.isStatic() == wantsStatic
	}
	r.doubtIf(!slices.ContainsFunc(members, fits))
	return preferring(members, fits)
}

func (u use) wantsStatic() bool {
	s := u.in
	if s.isMember(u.at) && !s.selves[s.spelling(u.at-1)] && !s.supers[s.spelling(u.at-1)] {
		return s.kind(u.at-1) != ')' && isCapitalized(s.spelling(u.at-1))
	}
	body := s.enclosing(u.at)
	return body != nil && (target{s, body}.isStatic() || s.grammar == symbols.Ruby && body.role == class)
}

// mixesIntoOtherSide reports a module that Ruby's extend gives to a class, while a use wants an instance's method, or the reverse.
func (s *source) mixesIntoOtherSide(base int, u use) bool {
	keyword := s.firstPart(base) - 1
	if s.grammar != symbols.Ruby || u.in == nil || isCapitalized(u.name) || !s.is(keyword, "extend", "include") {
		return false
	}
	return s.is(keyword, "extend") != u.wantsStatic()
}

func (t target) isStatic() bool {
	return t.hasModifier("static") || t.in.isMember(t.name) && t.in.grammar == symbols.Ruby || t.in.is(t.in.closureAround(t.name).opener, "class")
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
