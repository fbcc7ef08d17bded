package follow

import (
	"slices"

	"github.com/spur-search/spur/internal/search/symbols"
)

// use is a name that is being looked up. The tokens around it rule out some kinds of declaration.
type use struct {
	name string
	// in and at say where it stands. in is nil for a name that no token spells, such as a constructor's.
	in       *source
	at       int
	position position
}

// position is what the tokens around a name show it to be.
type position uint8

const (
	asOperand position = iota // a value, or a type where the tokens don't tell
	asType
	asTag        // after C's struct, union or enum
	asAnnotation // a type of TypeScript, where no value can stand
	asCall
)

func (s *source) useAt(at int) use {
	return use{name: s.spelling(at), in: s, at: at, position: s.positionOf(at)}
}

func (s *source) positionOf(at int) position {
	before, after := s.firstPart(at)-1, s.pastTypeArguments(at)
	hasArguments := after > at+1
	switch {
	case s.grammar == symbols.C && s.is(before, "struct", "union", "enum", "class"):
		return asTag
	case s.grammar == symbols.JavaScript && s.isAnnotation(at):
		return asAnnotation
	case s.isMember(at + 1):
		if s.is(at+1, "class", "this") && s.grammar == symbols.Java || s.grammar == symbols.C && s.isBefore(at, "::") {
			return asType
		}
	case s.isBare(before) && s.is(before, "new", "extends", "implements", "instanceof", "throws"), s.grammar == symbols.Java && s.kind(before) == '@':
		return asType
	case s.kind(after) == '(' || s.isBefore(at, "("):
		return asCall
	case s.isCLike() && (hasArguments || s.precedesDeclarator(at) || s.isTypeArgument(at) || s.isCast(at)):
		return asType
	}
	return asOperand
}

// isCLike reports the languages in which a type stands before the name that it declares.
func (s *syntax) isCLike() bool {
	return s.grammar == symbols.C || s.grammar == symbols.CSharp || s.grammar == symbols.Java
}

// precedesDeclarator reports the Cart of "Cart a" and "Cart[] a".
func (s *syntax) precedesDeclarator(at int) bool {
	isOperator := s.is(at+1, "when", "with", "where", "select", "orderby", "group", "by", "join", "on", "equals", "into", "from", "let", "and", "or")
	isNullable := s.isBefore(at, "? ") && s.isName(at+2) && s.isAny(at+3, ',', ')', '=', ';', '{')
	return s.kind(at) == word && (isNullable || s.isName(at+1) && !s.startsLine(at+1) && !isOperator || s.kind(at+1) == '[' && s.kind(at+2) == ']')
}

func (s *syntax) isTypeArgument(at int) bool {
	opener := at - 1
	for s.isAny(opener, word, ',') && at-opener < longestPattern {
		opener--
	}
	isLast := s.kind(at+1) == '>' && s.touches(at) && s.otherAngle(at+1) != none
	return isLast || s.kind(opener) == '<' && s.touches(opener-1) && s.otherAngle(opener) != none
}

func (s *syntax) isCast(at int) bool {
	beginsOperand := s.kind(at-2) != word || s.is(at-2, "return")
	return s.kind(at-1) == '(' && s.kind(at+1) == ')' && beginsOperand && s.isName(at+2) && !s.startsLine(at+2)
}

func (s *source) isAnnotation(at int) bool {
	if s.is(at-1, "typeof") || s.isMember(at) {
		return false
	}
	annotated := s.declaredAt(at - 2)
	return s.is(at-1, "as", "satisfies", "keyof", "implements") || s.isTypeArgument(at) || annotated != nil && annotated.typed == at
}

// admits reports whether a declaration is of a kind that can stand where the name does.
func (u use) admits(t target) bool {
	if u.in == nil || t.role == imported {
		return true
	}
	s, isCall, isType := u.in, u.position == asCall, t.role == class || t.role == typeParameter
	isConstructor := t.role == function && t.owner == u.name
	switch s.grammar {
	case symbols.JavaScript:
		isOnlyType := t.role == typeParameter || t.role == class && t.in.is(t.name-1, "interface", "type")
		if isOnlyType && (isCall || s.is(u.at-1, "typeof", "new", "instanceof") || s.isMember(u.at+1)) {
			return false
		}
		if u.position == asAnnotation && !isType || u.name == "constructor" && s.isMember(u.at) {
			return false
		}
		return s.isAfter(u.at, "#") == t.in.isAfter(t.name, "#")
	case symbols.C:
		isTag := t.role == class && t.in.is(t.name-1, "struct", "union", "enum")
		if u.position == asTag {
			return isTag || isType && s.Language != "C" && t.typed == none
		}
		return (u.position != asType || t.role != variable) && (!isTag || !s.isPlainC()) && !isConstructor
	case symbols.Java:
		if u.position == asType {
			return isType
		}
		return (t.role == function) == (isCall || s.isAfter(u.at, "::"))
	case symbols.CSharp:
		isGeneric := s.pastTypeArguments(u.at) > u.at+1
		if t.role == class && isGeneric != (t.in.kind(t.name+1) == '<') && s.is(u.at, u.name) {
			return false
		}
		isExplicit := t.in.isMember(t.name) // as IDisposable.Dispose is
		return (u.position != asType || isType) && !isConstructor && !isExplicit
	case symbols.Kotlin:
		if isOnlyParameter := t.owner != "" && t.in.kind(t.in.around(t.name)) == '(' && !t.in.is(t.name-1, "val", "var"); isOnlyParameter {
			return t.in == s && !s.isMember(u.at) && s.outermostFunction(u.at) == nil
		}
		return t.role != function || isCall || s.isAfter(u.at, "::") || s.isAny(u.at+1, '{', word, literal) && !s.startsLine(u.at+1)
	case symbols.Rust:
		if isMacro := s.isBefore(u.at, "!") && !s.isBefore(u.at, "!="); isMacro != t.isMacro {
			return false
		}
		if s.isBefore(u.at, "::") && !s.isBefore(u.at, "::<") {
			return isType
		}
		isField := t.role == variable && t.owner != "" && t.end == none
		return !s.isMember(u.at) || isField == (s.isAfter(u.at, ".") && !isCall && !s.isBefore(u.at, "::"))
	case symbols.PHP:
		isVariable := u.name[0] == '$' || s.isAfter(u.at, "->") && !isCall
		return isVariable == (t.in.bytes(t.name)[0] == '$') && (isVariable || (t.role == function) == isCall)
	case symbols.Ruby:
		return u.admitsInRuby(t)
	case symbols.Shell:
		isVariable := s.isAfter(u.at, "$") || s.isAfter(u.at, "${") || s.isAfter(u.at, "${#") || s.isBefore(u.at, "=")
		return t.role == variable && (isVariable || !s.beginsStatement(u.at)) || t.role != variable && !isVariable
	}
	return true
}

func (u use) admitsInRuby(t target) bool {
	s := u.in
	if t.role != function {
		takesArgument := s.kind(u.at) == word && !s.startsLine(u.at+1) && (s.isName(u.at+1) || s.kind(u.at+1) == literal)
		return !isInstanceVariable(t.in, t.name) && !s.isBefore(u.at, "(") && !takesArgument
	}
	if isCapitalized(u.name) && !s.isAfter(u.at, ".") && u.position != asCall {
		return false
	}
	isWriter := t.in.isBefore(t.name, "=") || t.hasModifier("attr_writer")
	isAttribute := t.in.isAfter(t.name, ":") && !t.hasModifier("attr_reader", "attr_writer")
	return isAttribute || isWriter == (s.isMember(u.at) && s.kind(u.at+1) == '=')
}

// admitted drops the targets that can't stand where the name does.
func (u use) admitted(targets []target) []target {
	return slices.DeleteFunc(targets, func(t target) bool { return !u.admits(t) })
}

// fitting chooses among overloads, by whether the name is called, and with how many arguments.
func (u use) fitting(targets []target) []target {
	if len(targets) == 0 || len(targets) > mostNamesakes {
		return targets
	}
	if !u.in.overloads {
		return u.onSameSide(targets)
	}
	opener := u.in.pastTypeArguments(u.at)
	if u.position != asCall || u.in.kind(opener) != '(' {
		return targets
	}
	takesLambda := (u.in.grammar == symbols.Kotlin || u.in.grammar == symbols.Swift && !u.in.is(u.in.startOfStatement(u.at), "if", "for", "while", "switch")) &&
		u.in.kind(u.in.partner(opener)+1) == '{'
	arguments := u.in.countItems(opener) + count(takesLambda)
	takesThem := func(t target) bool { return t.takes(arguments) }
	targets = preferring(targets, takesThem)
	isExact := func(t target) bool { return t.role == function && t.in.countItems(t.parameters()) == arguments }
	slices.SortStableFunc(targets, func(a, b target) int { return count(isExact(b)) - count(isExact(a)) })
	return targets
}

// parameters returns the parenthesis after a function's name.
func (t target) parameters() int {
	if t.in.grammar == symbols.Scala && t.in.kind(t.name+1) == '[' {
		return t.in.next(t.name + 1)
	}
	return t.in.pastTypeArguments(t.name)
}

// takes reports whether a target may be called with so many arguments.
func (t target) takes(arguments int) bool {
	if t.role != function {
		return true
	}
	all, optional, isOpenEnded := t.in.countItems(t.parameters()), 0, false
	for i := range t.in.onward(t.parameters() + 1) {
		optional += count(t.in.kind(i) == '=' || t.in.is(i, "this") || t.in.is(i, "void") && t.in.kind(i+1) == ')')
		isOpenEnded = isOpenEnded || t.in.kind(i) == '.' || t.in.is(i, "params", "vararg") && t.in.kind(i+1) == word
	}
	if t.in.family == onTheJVM && t.hasModifier("override") { // It inherits its default values.
		optional = all
	}
	return arguments >= all-optional-count(isOpenEnded) && (arguments <= all || isOpenEnded)
}

// signature returns the types of a function's parameters, as they are spelled.
func (t target) signature() (types []string) {
	for i := range t.in.onward(t.parameters() + 1) {
		isName := t.in.kind(i+1) == ':' || t.in.isCLike() && t.in.isAny(i+1, ',', ')')
		isAnnotation := t.in.kind(i) == '@' || t.in.kind(i-1) == '@'
		if !isName && !isAnnotation && !t.in.is(i, "final") {
			types = append(types, t.in.spelling(i))
		}
	}
	return types
}

// hasModifier reports whether one of some words stands before a declaration's name, in its own statement.
func (t target) hasModifier(modifiers ...string) bool {
	const longestHead = 32
	for i := t.name - 1; i >= max(0, t.name-longestHead) && !t.in.isAny(i, ';', '{', '}'); i-- {
		if t.in.is(i, modifiers...) {
			return true
		}
		if t.in.startsLine(i) && !t.in.isCLike() {
			break
		}
	}
	return false
}

// onSameSide keeps the members of a class, or those of its instances, where a language keeps them apart.
func (u use) onSameSide(members []target) []target {
	s := u.in
	if s.grammar != symbols.JavaScript && s.grammar != symbols.Ruby || u.name == "new" || len(members) == 0 {
		return members
	}
	wantsStatic := u.wantsStatic()
	fits := func(t target) bool {
		hasSides := t.in.is(t.parent-1, "class") && (t.role == function || s.grammar == symbols.JavaScript)
		return !hasSides || t.isStatic() == wantsStatic
	}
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

func (t target) isStatic() bool {
	return t.hasModifier("static") || t.in.isMember(t.name) && t.in.grammar == symbols.Ruby || t.in.is(t.in.closureAround(t.name).opener, "class")
}
