package follow

import "github.com/spur-search/spur/internal/search/symbols"

// A language has many ways to bind a name, and gains more. It has few ways to write an expression. So this file lists the latter,
// and a name that stands anywhere else may be bound there.

var (
	// beforeValue are the words that only an expression follows.
	beforeValue = wordsOf("and assert by co_await co_return delete do elsif else guard if instanceof lock match new not of or return sizeof switch " +
		"synchronized then throw typeof unless until when while yield")
	// afterValue are the words that may follow an expression on its line.
	afterValue = wordsOf("and as do else end instanceof is or rescue satisfies then unless until while")
)

// unprovedAt returns none if the tokens around a name prove that it is part of an expression. An item of a group is that if the group is,
// so it works outwards until a sign or a statement's start settles it. Otherwise it returns the name or the group at which that failed.
func (s *source) unprovedAt(name int) int {
	switch {
	case s.bindsNothing(name):
		return none
	case s.followsTypeSign(name), s.precedesType(name), s.mayBindByAssigning(name):
		return name
	}
	for at := name; ; at = s.around(at) {
		isValue, isItem := s.placeOfOperand(at, name)
		if isValue {
			return none
		}
		if !isItem || s.around(at) == none || s.steps < 0 {
			return at
		}
	}
}

// placeOfOperand takes a name, or a group that holds it. It says whether a value must stand there, or else an item of the group around it.
func (s *syntax) placeOfOperand(at, name int) (isValue, isItem bool) {
	first, end := s.startOfOperands(at), s.endOfOperands(at)
	isInBraces := !s.isAny(s.around(at), '(', '[')
	switch {
	case s.precedesValue(first - 1):
		mayHaveType := first == at && s.kind(at) != '[' && s.kind(name+1) == ':' && s.touches(name)
		return !mayHaveType && !s.mayEndParameters(at, first), false
	case !s.endsValue(end, at == name && (first == name || !s.isOperand(first))):
		return false, false
	case isInBraces && s.grammar == symbols.Ruby: // Its calls need no parentheses.
		isLoneName := s.startsStatement(name) && end == name+1 && s.kind(end) != ','
		return (s.startsStatement(first) || s.kind(first-1) == ',') && s.endsValue(s.endOfList(end), isLoneName), false
	case s.startsStatement(first) && s.kind(end) != ',' && s.kind(at+1) != ':' && !s.isInPatternsBraces(at):
		return !s.mayBeTyped(first, at), false
	}
	return false, s.isAny(first-1, '(', '[', '{', ',') && (!isInBraces || s.closes(s.endOfList(end)))
}

// mayBindByAssigning reports "name =" in the braces of a macro of Rust, and after a generator of Scala.
func (s *syntax) mayBindByAssigning(name int) bool {
	if s.kind(name+1) != '=' || s.isOperator(name+1) {
		return false
	}
	for i := max(s.around(name), name-longestPattern); i < name && s.grammar == symbols.Scala; i++ {
		if s.isGenerator(i) && s.around(i) == s.around(name) {
			return true
		}
	}
	return s.grammar == symbols.Rust && s.kind(s.around(name)) == '{' && s.kind(s.around(name)-1) == '!'
}

// isGenerator reports the first half of Scala's <-.
func (s *syntax) isGenerator(i int) bool {
	return s.grammar == symbols.Scala && s.kind(i) == '<' && s.kind(i+1) == '-'
}

// bindsNothing reports the places that need no look at what is around them.
func (s *source) bindsNothing(name int) bool {
	isWholeItem := s.isAny(name-1, '(', ',') && s.isAny(name+1, ')', ',')
	isArgument := isWholeItem && s.kind(s.around(name)) == '(' && s.followsOperand(s.around(name)) && s.kind(s.endOfGroup(name)+1) != arrow
	isKey := s.kind(s.around(name)) == '{' && s.isAny(name-1, '{', ',') && s.kind(name+1) == ':'
	switch s.grammar {
	case symbols.C, symbols.CSharp, symbols.Java: // A parameter would have a type.
		return isArgument && !s.is(s.around(name)-1, "var") || s.isAny(name-1, ':', ',') && s.initializesMember(name)
	case symbols.Kotlin:
		return isArgument && !s.is(name-2, "set") || s.is(s.headOf(s.around(name)), "when") && !s.is(name-1, "val")
	case symbols.JavaScript:
		return isKey || s.at(name).isInTag || s.isBefore(name, " ? ")
	case symbols.Ruby:
		return s.isAfter(name, "@") || s.isAfter(name, ":")
	}
	return false
}

// followsTypeSign reports the name in "List<A> name", "Cart? name", "(int, int) name" and "void (*name)(int)".
func (s *source) followsTypeSign(name int) bool {
	if !s.isCLike() {
		return false
	}
	switch s.kind(name - 1) {
	case '>', '?':
		return s.touches(name-2) && !s.touches(name-1) && typeBefore(s, name) != none
	case ')':
		return s.grammar == symbols.CSharp && !s.followsCondition(name) && s.countItems(s.partner(name-1)) > 1
	case '*', '&', '^':
		return s.kind(name+1) == ')' && s.isAny(name+2, '(', '[') && s.followsOperand(s.around(name))
	}
	return false
}

// precedesType reports TypeScript's "(name: A" and "(name?: A". Its arguments have no labels.
func (s *syntax) precedesType(name int) bool {
	return s.grammar == symbols.JavaScript && s.isAny(name-1, '(', ',') && (s.isBefore(name, ":") || s.isBefore(name, "?:"))
}

// startsStatement is also true in a loop's header, and after a condition or a label.
func (s *syntax) startsStatement(i int) bool {
	if s.isAny(s.around(i), '(', '[') {
		return s.kind(i-1) == ';' || s.is(i-2, "for") && s.kind(i+1) == '='
	}
	return s.beginsStatement(i) || s.followsCondition(i) || s.kind(i-1) == ':' && s.startsLine(i)
}

// startOfOperands returns the first token of the run that holds another: of operands, and of signs that types and patterns have too.
func (s *syntax) startOfOperands(at int) int {
	first := at
	for range longestPattern {
		s.steps--
		before := first - 1
		if s.startsStatement(first) && !s.isAny(first, '?', ':') || s.precedesValue(before) || s.standsApart(first) || !s.isOperand(before) && !s.joinsOperands(before) {
			break
		}
		first = before
		if s.closes(before) {
			first = s.partner(before)
		}
	}
	return first
}

// endOfOperands returns the token after that run.
func (s *syntax) endOfOperands(at int) int {
	length := 0
	return s.until(s.next(at), func(i int) bool {
		length++
		isPart := s.isOperand(i) || s.opens(i) || s.joinsOperands(i)
		return !isPart || s.standsApart(i) || s.startsStatement(i) && !s.isAny(i, '?', ':') || length > longestPattern
	})
}

// endOfList goes on from there, past commas.
func (s *syntax) endOfList(end int) int {
	const mostItems = 16
	for range mostItems {
		if s.kind(end) == ',' {
			end = s.endOfOperands(end)
		}
	}
	return end
}

// isOperand takes a group by its closer.
func (s *syntax) isOperand(i int) bool {
	return s.isName(i) && !afterValue[s.spelling(i)] || s.isMember(i) || s.isAny(i, literal, embedded) || s.closes(i) ||
		s.grammar == symbols.Swift && s.isBare(i) && s.kind(i+1) == ':' || s.is(i, "_", "true", "false", "null", "nil", "nullptr")
}

func (s *syntax) joinsOperands(i int) bool {
	isBar := s.kind(i) == '|' && !s.hasBarsAroundParameters()
	isSign := s.isAny(i, '*', '&', '<', '>', '?', '!', ':', '.', '^', '-', '\\', symbols.ScopeToken) || isBar
	isPrefix := s.is(i, "mut") && s.kind(i-1) == '&' || s.grammar == symbols.CSharp && s.is(i, "ref", "out") || s.grammar == symbols.Ruby && s.kind(i) == '@'
	return (isSign || isPrefix) && !s.isGenerator(i) && !s.isOperator(i)
}

func (s *syntax) hasBarsAroundParameters() bool {
	return s.grammar == symbols.Ruby || s.grammar == symbols.Rust
}

// isOperator reports a sign that no type or pattern has, or either half of one.
func (s *syntax) isOperator(i int) bool {
	isPair := func(first int) bool {
		if !s.touches(first) {
			return false
		}
		isLogical := s.isAny(first, '&', '|', '<', '?') && s.kind(first) == s.kind(first+1) && !s.touches(first-1) && !s.touches(first+1)
		return isLogical || s.isAny(first, '=', '!', '<', '>', '-', '*', '&', '|', '^') && s.kind(first+1) == '='
	}
	return s.isAny(i, '+', '/', '%', '~') || s.is(i, "==", "!=", "===", "!==", "<=", ">=") || isPair(i) || isPair(i-1)
}

// standsApart reports a word or a body that follows an operand with no sign between them, where that makes no call.
func (s *syntax) standsApart(i int) bool {
	if !s.isOperand(i-1) || !s.isBare(i) && s.kind(i) != '{' {
		return false
	}
	switch s.grammar {
	case symbols.Ruby:
		return false
	case symbols.Kotlin, symbols.Scala: // as in "a to b", and unlike "vararg a: A"
		return s.isBare(i) && s.isAny(i+1, ':', '=')
	case symbols.Swift, symbols.Rust:
		return s.isBare(i)
	}
	followsCast := s.isName(i) && s.kind(i-1) == ')' && !s.followsOperand(s.partner(i-1))
	return !followsCast
}

// precedesValue reports a token that no pattern follows, unless it is a closure's.
func (s *syntax) precedesValue(i int) bool {
	switch {
	case s.isKeyword(i-1, "def", "fn", "fun", "func", "function"), s.is(s.firstPart(i-1)-1, "def") && s.touches(i-1), s.kind(i+1) == ':' && s.touches(i): // a function's name, or a label
		return false
	case s.is(i, "in", "->"):
		return s.grammar != symbols.Ruby
	case s.is(i, "try", "await"):
		return s.grammar != symbols.Java && !s.is(i-1, "for") && !s.is(i-2, "for")
	case s.is(i, "case"):
		return s.grammar == symbols.Ruby || s.grammar == symbols.C || s.grammar == symbols.JavaScript
	case s.is(s.around(i)-1, "for") && (s.kind(i) == ':' && s.isCLike() || s.isGenerator(i-1)):
		return true
	case s.isBare(i):
		return beforeValue[s.spelling(i)]
	}
	endsParameters := s.hasBarsAroundParameters() && s.kind(i) == '|' && s.touches(i-1) && !s.touches(i)
	return s.isAny(i, '=', arrow) || s.isOperator(i) || endsParameters
}

// mayEndParameters reports whether a name or a group, where a value is due, may be the head of a closure.
func (s *syntax) mayEndParameters(at, first int) bool {
	after := s.next(at)
	if s.is(first-1, "if", "while", "switch", "when", "synchronized", "lock", "new") { // An object's method may be called so.
		brace := s.around(at)
		isInObject := s.kind(brace) == '{' && (s.isAny(brace-1, '=', '(', '[', ',') || s.is(brace-1, "return"))
		return s.grammar == symbols.JavaScript && isInObject && s.kind(after) == '{'
	}
	hasResult := s.grammar == symbols.JavaScript && s.kind(at) == '(' && s.kind(after) == ':' && s.kind(s.endOfOperands(at)) == arrow
	return s.kind(after) == arrow || hasResult || s.kind(at) == '(' && s.standsApart(after) && !s.endsValue(after, false)
}

// endsValue is given the token after some operands. Only a lone name may be assigned, since a list of them could be new.
func (s *syntax) endsValue(end int, isLoneName bool) bool {
	switch {
	case s.isOperator(end), s.closes(end), s.isAny(end, ',', ';', nothing):
		return true
	case s.kind(end) == '=':
		return isLoneName || s.isMember(end-1) || s.kind(end-1) == ']' && s.isOperand(s.partner(end-1)-1) && s.touches(s.partner(end-1)-1)
	case s.is(end, "in"):
		return s.is(s.around(end)-1, "if")
	case s.isAny(end, arrow, '{'):
		return false
	}
	return s.startsLine(end) || afterValue[s.spelling(end)] || s.joinsOperands(end-1) && s.precedesValue(end) ||
		s.grammar == symbols.Ruby && s.is(end, "if") || s.grammar == symbols.Scala && s.is(end, "match")
}

// isInPatternsBraces reports the a of "{a} = b" and of "Cart { a } =>".
func (s *syntax) isInPatternsBraces(at int) bool {
	followsBinder := s.isAny(at-2, '(', '[', ',', ':', '.') || s.keywords[s.spelling(at-2)] && !s.at(at-2).isInTag
	hasPatterns := s.grammar == symbols.JavaScript && followsBinder || s.grammar == symbols.Rust && isCapitalized(s.spelling(at-2))
	return hasPatterns && s.kind(at-1) == '{' && s.kind(at+1) == '}'
}

// mayBeTyped reports whether a statement that begins with some operands may declare the last, as "Cart * a;" and "List<A> a;" do.
func (s *syntax) mayBeTyped(first, at int) bool {
	beginsType := s.isOperand(first) || s.grammar == symbols.CSharp && s.kind(first) == '('
	return s.isCLike() && beginsType && first < at && s.isAny(at-1, '*', '&', '>', '?', ')') && s.kind(at) == word
}
