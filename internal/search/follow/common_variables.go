package follow

import (
	"slices"

	"github.com/spur-search/spur/internal/search/symbols"
)

// variableReader goes once through a file's tokens, and declares what the outline lacks.
type variableReader struct {
	*source
	common *commonRules
	// open holds the types and functions of the outline that are around the current token.
	open []*declaration
	// declared has each token's declaration, or nil.
	declared []*declaration
	// Where assignments declare, variables has the declarations of each name so far, and openClosures those around the current token.
	variables     map[string][]*declaration
	openClosures  []closure
	closuresBegun int
}

func (c *commonRules) newVariableReader(s *source) *variableReader {
	v := &variableReader{source: s, common: c, declared: make([]*declaration, len(s.list)), variables: map[string][]*declaration{}}
	for _, d := range s.declarations {
		v.declared[d.name] = d
	}
	return v
}

func (v *variableReader) declarationAt(i int) *declaration {
	if v.kind(i) == nothing {
		return nil
	}
	return v.declared[i]
}

// walk calls read for each token.
func (v *variableReader) walk(outline []*declaration, read func(i int)) {
	for i := range v.list {
		for len(v.open) > 0 && v.innermost().end <= i {
			v.open = v.open[:len(v.open)-1]
		}
		for len(outline) > 0 && min(outline[0].name, outline[0].body) <= i {
			if outline[0].role != variable {
				v.open = append(v.open, outline[0])
			}
			outline = outline[1:]
		}
		if v.steps < 0 {
			return
		}
		v.followClosures(i)
		read(i)
	}
}

func (v *variableReader) innermost() *declaration {
	if len(v.open) == 0 {
		return nil
	}
	return v.open[len(v.open)-1]
}

func (v *variableReader) read(i int) {
	c := v.common
	switch {
	case v.unpacksValue(i):
		v.declareBindings(i, v.partner(i), v.blockAt(i))
	case v.kind(i) == '(':
		v.readParameters(i)
	case v.kind(i) == '<' && !c.hasScalaPatterns && !c.assignmentsDeclare, v.kind(i) == '[' && c.hasScalaPatterns:
		v.readTypeParameters(i)
	case v.kind(i) == '{' && c.afterClosureParameters != "":
		v.readClosure(i)
	case v.kind(i) == '{' && v.endsArmPattern(i):
		v.declarePattern(i, v.partner(i), visibility{i, i, v.endOfBody(v.next(i))})
	case c.hasScalaPatterns && v.is(i, "case"):
		v.readCase(i)
	case c.hasScalaPatterns && v.kind(i) == '<' && v.kind(i+1) == '-':
		v.readGenerator(i)
	case v.kind(i) == '|' && v.opensParameters(i):
		end := v.until(i+1, func(j int) bool { return v.kind(j) == '|' || v.startsLine(j) })
		v.declarePattern(i+1, end, visibility{i, i, v.endOfClosure(end)})
	case v.kind(i) != word:
	case v.isMember(i) || isInstanceVariable(v.source, i):
		v.readOwnMember(i)
	case c.assignmentsDeclare && v.is(i, "use", "include", "prepend") && v.beginsStatement(i):
		v.readMixins(i)
	case c.declarers[string(v.bytes(i))]:
		v.readDeclarer(i)
	case v.is(i, "for") && !c.typesComeFirst:
		v.readLoop(i)
	case !v.isName(i):
	case v.kind(i+1) == arrow && c.afterClosureParameters != "" && (v.kind(i-1) == '{' || !c.hasScalaPatterns): // readClosure has judged it.
	case v.kind(i+1) == arrow && v.mayBeginClosure(i) && !c.assignmentsDeclare && !isCapitalized(v.spelling(i)): // a => b
		v.declareVariable(i, visibility{i, i, v.endOfBody(i + 1)})
	case v.isLocalFunction(i):
		v.declare(i, function, visibility{max(wholeFile, v.around(i)), v.around(i), v.endOfGroup(i)})
	case v.isPureVirtual(i):
		v.declareMember(i, function, v.innermost()).typed = typeBefore(v.source, i)
	case c.typesComeFirst && v.followsType(i) && v.mayEndDeclarator(i):
		v.readTypedList(i)
	case c.typesComeFirst && v.namesFunctionPointer(i):
		v.declareVariable(i, v.blockAt(v.around(i)))
	case c.assignmentsDeclare:
		v.readAssignment(i)
	case v.kind(v.around(i)) == '(' && v.kind(i+1) != ':': // an argument of a base's constructor
	case !c.typesComeFirst && v.isInClassBody(i) && v.isAny(i+1, ':', '=', '?', '!') && (v.startsLine(i) || v.isAny(i-1, word, ')', '{', ',', ';')):
		v.declareVariable(i, visibility{})
	}
}

// opensParameters reports the first of the bars around those of a closure in Rust or Ruby.
func (v *variableReader) opensParameters(bar int) bool {
	if v.grammar == symbols.Rust {
		return v.isAny(bar-1, '(', ',', '{', '=', ':', ';', '&', arrow) || v.is(bar-1, "move", "mut", "return", "async")
	}
	return v.innermostClosure().opener == bar-1
}

// endOfClosure is given the second of those bars.
func (v *variableReader) endOfClosure(bar int) int {
	if v.grammar == symbols.Ruby {
		return v.innermostClosure().end
	}
	angle := none
	return v.until(bar, func(i int) bool {
		if v.kind(i) == '<' && v.touches(i-1) {
			angle = max(angle, v.otherAngle(i))
		}
		return v.isAny(i, ';', ',') && i > angle
	})
}

func (v *variableReader) mayBeginClosure(i int) bool {
	return v.isAny(i-1, '(', ',', '=', '{') || v.common.typesComeFirst && (v.isAny(i-1, arrow, ')', '?', ':') || v.is(i-1, "return", "async", "static"))
}

// readTypeParameters reads "<A, B extends C>", if that follows the name of a type or a function, or leads up to one.
func (v *variableReader) readTypeParameters(opener int) {
	if d := v.declarationAt(opener - 1); d != nil && d.end != none && v.grammar != symbols.C {
		v.declareTypeParameters(opener, visibility{opener, v.startOfLine(d.name), d.end})
		return
	}
	isOfMethod := v.grammar == symbols.Java && (v.isAny(opener-1, ';', '{', '}') || v.keywords[v.spelling(opener-1)] || v.startsLine(opener))
	if isOfMethod || v.is(opener-1, "template", "impl", "fun") {
		body := v.until(opener, func(i int) bool { return v.isAny(i, '{', ';') || v.is(i, "fun") })
		v.declareTypeParameters(opener, visibility{body, opener, v.next(body)})
	}
}

func (v *variableReader) declareTypeParameters(opener int, where visibility) {
	end := v.partner(opener)
	if v.kind(opener) == '<' {
		end = v.otherAngle(opener)
	}
	for item := opener + 1; item < end; item = v.next(v.endOfParameter(item)) {
		name := v.until(item, func(i int) bool {
			return !v.isAny(i, '+', '-', '.') && !v.is(i, "typename", "class", "const", "in", "out", "reified")
		})
		if v.grammar == symbols.C && name == item { // as in "int N"
			name = v.lastPart(name) + 1
		}
		v.declareTypeParameter(name, where)
	}
}

func (v *variableReader) declareTypeParameter(name int, where visibility) {
	if v.isName(name) && v.declared[name] == nil {
		v.declared[name] = v.declare(name, typeParameter, where)
	}
}

// isInClassBody reports whether a token is directly in a type's braces, or in the parentheses of its header.
func (v *variableReader) isInClassBody(i int) bool {
	d := v.innermost()
	if v.grammar == symbols.JavaScript && v.kind(v.around(i)) != '{' {
		return false
	}
	return d != nil && d.role == class && v.around(i) >= min(d.name, d.body) && v.around(v.around(i)) == v.around(d.name)
}

// declareVariable declares a name once. Directly in a type it is a field.
func (v *variableReader) declareVariable(name int, where visibility) *declaration {
	if !v.isName(name) || v.declared[name] != nil || !v.mayNameVariable(name) {
		return &declaration{}
	}
	var d *declaration
	switch owner := v.innermostClass(); {
	case v.kind(name+1) == arrow && v.isAny(name-1, '=', arrow):
		d = v.declare(name, variable, where)
	case v.isInClassBody(name), v.namesFunctionPointer(name) && v.isInClassBody(v.around(name)):
		d = v.declareMember(name, variable, owner)
		if v.impliesSelf {
			d.visibility = visibility{owner.body, min(owner.name, owner.body), owner.end}
		}
	case owner != nil && (v.is(name-1, "private", "public", "protected", "readonly") || v.is(name-2, "private", "public", "protected", "readonly")):
		d = v.declareMember(name, variable, owner) // a constructor's parameter that is a field too
		d.visibility, d.isAlsoLocal = where, true
	default:
		d = v.declare(name, variable, where)
	}
	v.declared[name] = d
	v.common.describe(v.source, d)
	if v.common.assignmentsDeclare {
		v.variables[v.spelling(name)] = append(v.variables[v.spelling(name)], d)
	}
	return d
}

// mayNameVariable rules out the types and paths that stand where a variable could, as in "(Int) -> Cart" and "catch (Error)".
func (v *variableReader) mayNameVariable(at int) bool {
	name := v.spelling(at)
	if v.selves[name] {
		return false
	}
	switch v.grammar {
	case symbols.Rust:
		return !isCapitalized(name) && !v.isBefore(at, "::")
	case symbols.PHP:
		return name[0] == '$'
	case symbols.Kotlin, symbols.Scala, symbols.Swift:
		return !isCapitalized(name) || v.kind(at+1) == ':' || v.common.declarers[v.spelling(at-1)] && !v.isAny(at+1, '<', '?')
	}
	return true
}

func (v *variableReader) innermostClass() *declaration {
	const furthest = 4 // A method may have functions within it.
	for i := len(v.open) - 1; i >= max(0, len(v.open)-furthest); i-- {
		if v.open[i].role == class {
			return v.open[i]
		}
	}
	return nil
}

// describe finds a variable's type and its value.
func (c *commonRules) describe(s *source, d *declaration) {
	sign := d.name + 1 + count(s.isAny(d.name+1, '?', '!'))
	switch {
	case s.kind(sign) == '=':
		d.value = sign + 1
	case s.kind(sign) == ':' && !c.typesComeFirst && !c.assignmentsDeclare:
		d.typed = sign + 1
	case s.is(sign, "of", "in") && !c.typesComeFirst:
		d.value, d.iterates = sign+1, true
	}
	if isPHP := s.text[s.at(d.name).start] == '$' && c.assignmentsDeclare; isPHP || c.typesComeFirst {
		d.typed = typeBefore(s, d.name)
	}
}

// typeBefore returns the last name of the type in "Cart<T>[] *name", or none.
func typeBefore(s *source, name int) int {
	i := name - 1
	for name-i < longestAngles && (s.isAny(i, '*', '&', '?', '.') || s.is(i, "const") || s.kind(i) == ']' && s.kind(i-1) == '[') {
		i -= 1 + count(s.kind(i) == ']')
	}
	if s.kind(i) == '>' {
		i = s.otherAngle(i) - 1
	}
	if !s.isName(i) && !s.isMember(i) || s.is(i, "new", "delete") || s.at(i).namesMacro {
		return none
	}
	return i
}

// noTypes are the words that stand before a name as a type would, and that are no keywords everywhere.
var noTypes = map[symbols.Grammar]words{
	symbols.C:      wordsOf("and class co_await co_return co_yield not or private protected public virtual"),
	symbols.CSharp: wordsOf("by equals on orderby select when where"),
	symbols.Java:   wordsOf("permits super yield"),
}

// followsType tells "Cart *cart" from the product "a * b", by the spaces around the sign and by what comes before.
func (v *variableReader) followsType(name int) bool {
	last := typeBefore(v.source, name)
	if last == none || noTypes[v.grammar][v.spelling(last)] || v.isExtern(name) {
		return false
	}
	if !v.isAny(name-1, '*', '&', '?') {
		return true
	}
	if v.kind(name-1) == '?' {
		return v.touches(name-2) && v.kind(name-2) != '?' && !v.touches(name-1)
	}
	if v.isInExpression(v.firstPart(last)) {
		return false
	}
	sign := name - 1
	for v.isAny(sign-1, '*', '&') {
		sign--
	}
	return v.touches(sign-1) != v.touches(name-1) || v.isAny(last-1, ';', '{', '}')
}

// isInExpression reports whether a token follows an operator, or is an argument of a call in a function's body.
func (v *variableReader) isInExpression(i int) bool {
	call, d := v.around(i), v.innermost()
	isInBody := d != nil && d.role == function && v.around(call) > d.name
	isArgument := isInBody && v.kind(call) == '(' && v.isName(call-1) && !v.isAny(v.partner(call)+1, '{', word)
	return isArgument || v.isAny(i-1, '=', '+', '-', '/', '[') || v.is(i-1, "return")
}

// isExtern reports C's "extern int a;", which defines nothing.
func (s *source) isExtern(name int) bool {
	return s.kind(s.around(name)) != '(' && target{s, &declaration{name: name}}.hasModifier("extern")
}

// isLocalFunction reports one that C# declares within another.
func (v *variableReader) isLocalFunction(name int) bool {
	if v.grammar != symbols.CSharp || v.declared[name] != nil || v.isInClassBody(name) {
		return false
	}
	parameters := v.pastTypeArguments(name)
	return v.kind(parameters) == '(' && v.isAny(v.partner(parameters)+1, '{', arrow) && v.followsType(name)
}

// mayEndDeclarator reports whether a word after a type can be a variable's name. That of "unsigned int" can't.
func (v *variableReader) mayEndDeclarator(name int) bool {
	isInTypeTest := v.hasLooseScope(name) || v.grammar == symbols.CSharp && v.kind(name+1) == arrow
	hasAttribute := v.grammar == symbols.C && v.isInClassBody(name) && v.isMacroCall(name+1) && v.kind(v.partner(name+2)+1) == ';'
	inner := v.innermost()
	isConstructed := v.grammar == symbols.C && v.Language != "C" && v.kind(name+1) == '(' && inner != nil && inner.role == function && name > inner.name
	ends := v.isAny(name+1, '=', ';', ',', ')', ':', '[', '{') || v.is(name+1, "in", "when") && !v.isAny(name+2, ',', ')', ';', '=')
	return !v.builtins[string(v.bytes(name))] && (ends || isInTypeTest || isConstructed || hasAttribute)
}

func (s *syntax) isMacroCall(i int) bool {
	return s.isBare(i) && s.kind(i+1) == '(' && isCapitalized(s.spelling(i)) && !looksLikeType(s.spelling(i))
}

// isPureVirtual reports the f of C++'s "virtual void f() = 0;", which has no other definition.
func (v *variableReader) isPureVirtual(name int) bool {
	if v.grammar != symbols.C || v.kind(name+1) != '(' || !v.isInClassBody(name) {
		return false
	}
	end := v.until(name, func(i int) bool { return v.isAny(i, ';', '{') })
	return v.kind(end-2) == '=' && v.is(end-1, "0")
}

// readTypedList reads "int a = 1, *b;" from its first name.
func (v *variableReader) readTypedList(first int) {
	where := v.blockAt(first)
	if call := v.around(first); v.is(first-2, "out") && v.is(first-1, "var") { // It outlasts its call, and the condition around that.
		if v.kind(v.around(call)) == '(' {
			call = v.around(call)
		}
		where = v.blockAt(call)
	}
	if v.kind(first+1) == arrow { // an arm of C#'s switch
		v.declareVariable(first, visibility{first, first, v.endOfBody(first + 1)})
		return
	}
	v.declareVariable(first, where)
	typed := typeBefore(v.source, first)
	if v.kind(v.around(first)) == '(' && !v.is(v.around(first)-1, "for") || v.declared[first] != nil && v.declared[first].role == typeParameter {
		return
	}
	angle := none
	for i := range v.onward(first) {
		switch {
		case v.kind(i) == ';', v.kind(i) == '{' && v.kind(v.partner(i)+1) != ',':
			return
		case v.kind(i) == '<':
			angle = max(angle, v.otherAngle(i))
		case v.kind(i) == ',' && i > angle:
			name := v.until(i+1, func(j int) bool { return !v.isAny(j, '*', '&') })
			if v.kind(name+1) != word {
				v.declareVariable(name, where).typed = typed
			}
		}
	}
}

// blockAt returns where a variable is seen that is declared at a token. One in parentheses is seen in the body after them.
func (v *variableReader) blockAt(i int) visibility {
	around := v.around(i)
	switch d := v.innermost(); {
	case d != nil && around < d.name:
		return visibility{d.body, i, d.end}
	case around == none:
		return v.everywhere()
	case v.kind(around) == '(':
		after := v.next(around)
		isInMacro := v.grammar == symbols.C && v.isName(around-1) && v.kind(after) == ')' && v.kind(after+1) == '{'
		end := v.endOfBody(after + count(isInMacro))
		if d != nil { // The branches of an #if may leave a brace open.
			end = min(end, d.end)
		}
		return visibility{around, i, end}
	case d != nil:
		return visibility{around, i, min(d.end, v.partner(around))}
	}
	return visibility{around, i, v.partner(around)}
}

// endOfBody returns the end of the first braces from a token on, or of the statement, the closure or the match's arm if it has none.
func (v *variableReader) endOfBody(from int) int {
	if v.kind(from) == arrow && v.grammar == symbols.Scala && v.kind(v.around(from)) == '(' {
		return v.endOfParameter(from)
	}
	if v.grammar == symbols.Rust && v.is(from, "=>", "if") && !v.startsLine(from) {
		return v.endOfArm(from)
	}
	if v.kind(from) == arrow && v.kind(from+1) != '{' && (v.isCLike() && v.grammar != symbols.C || v.grammar == symbols.PHP) {
		return v.endOfExpression(from + 1)
	}
	for {
		end := v.next(v.until(from, func(i int) bool {
			endsArm := v.common.shadows && v.kind(i) == ',' && v.startsLine(i+1)
			return v.isAny(i, '{', ';') || endsArm || !v.common.typesComeFirst && i > from && v.beginsStatement(i) && !v.followsCondition(i)
		}))
		if !v.is(end, "else") || !v.is(from, "if", "else") && !v.common.typesComeFirst {
			return end
		}
		from = end
	}
}

func (s *syntax) followsCondition(i int) bool {
	return s.kind(i-1) == ')' && s.is(s.partner(i-1)-1, "if", "for", "while") || s.is(i-1, "else")
}

// readDeclarer reads "let a", "let mut a", "let {a, b: c}" and "let Some(a)".
func (v *variableReader) readDeclarer(keyword int) {
	where := v.blockAt(keyword)
	end := v.until(keyword+1, func(i int) bool {
		return v.isAny(i, '=', ':', ';') || v.is(i, "of", "in", "by") || i > keyword+1 && (v.beginsStatement(i) || v.kind(i) == '{' && !v.common.shadows)
	})
	head := v.startOfStatement(keyword)
	switch {
	case v.is(keyword-1, "if", "while", "catch"), v.grammar == symbols.Swift && v.is(head, "if", "while") && v.endOfBraces(head) == v.endOfBraces(keyword):
		start := end
		if !v.is(keyword-1, "if", "while", "catch") {
			start = head
		}
		body := v.until(start, func(i int) bool { return v.kind(i) == '{' })
		where = visibility{keyword, v.until(end, func(i int) bool { return v.isAny(i, '{', ',') || v.isBefore(i, "&") }), v.next(body)}
	case v.common.shadows:
		where.scope, where.from = keyword, v.until(end, func(i int) bool { return v.kind(i) == ';' })
	case v.grammar == symbols.Swift && v.is(head, "case"):
		where = visibility{head, end, v.until(head+1, func(i int) bool { return v.is(i, "case", "default") && v.startsLine(i) })}
	case v.grammar != symbols.Scala && v.around(keyword) != none && !v.isInClassBody(keyword): // Its value may use a namesake.
		sign := v.until(end, func(i int) bool { return v.isAny(i, '=', ';', '{') || v.beginsStatement(i) })
		if v.kind(sign) == '=' {
			where.from = v.endOfExpression(sign + 1)
		}
	}
	v.declarePattern(keyword+1, end, where)
}

// readLoop reads "for a in b" and "for (a in b)".
func (v *variableReader) readLoop(keyword int) {
	for _, first := range []int{keyword + 1, keyword + 2} {
		in := v.until(first, func(i int) bool { return v.is(i, "in", "{", ";") || v.startsLine(i) })
		if v.is(in, "in") {
			where := visibility{keyword, keyword, v.endOfBody(keyword + 1)}
			if v.common.assignmentsDeclare {
				where.to = v.blockAt(keyword).to
			}
			v.declarePattern(first, in, where)
			return
		}
	}
}

// longestPattern is the tokens that are read of a pattern, so that nested ones don't take quadratic time.
const longestPattern = 128

// declarePattern declares the names between two tokens, but not keys, types and default values.
func (v *variableReader) declarePattern(first, end int, where visibility) {
	for i := first; i < min(end, first+longestPattern); i++ {
		v.steps--
		isNested := v.around(i) >= first
		hasKeys := isNested && v.family != onTheJVM
		isKey := hasKeys && v.kind(i+1) == ':'
		isTypeOrValue := v.kind(i-1) == '=' && i > first || v.isMember(i+1) || i+1 < end && v.opens(i+1)
		if v.kind(i) == ':' && !hasKeys {
			i = v.until(i, func(j int) bool { return j >= end || v.kind(j) == ',' })
		} else if v.kind(i) == word && !isKey && !isTypeOrValue {
			v.declareVariable(i, where)
		}
	}
}

// readParameters declares what is in parentheses, if they are a function's, a closure's or those of a catch.
func (v *variableReader) readParameters(opener int) {
	if !v.holdsParameters(opener) {
		return
	}
	where := visibility{opener, opener, v.endOfBody(v.next(opener))}
	if d := v.innermost(); d != nil && d.name == v.nameBefore(opener) {
		where.to = d.end
	}
	for first := opener + 1; first < v.partner(opener); first = v.endOfParameter(first) + 1 {
		end := v.until(first, func(i int) bool { return v.isAny(i, ',', ':', '=', '<') })
		last := end - 1 - count(v.kind(end-1) == '?')
		switch {
		case v.common.typesComeFirst && last > first: // Its type declares it.
		case v.closes(last):
			v.declarePattern(first, end, where)
		default:
			v.declareVariable(last, where)
		}
	}
}

// nameBefore returns the f of "f(" and "f<T>(", and of Scala's "f[T](a)(".
func (v *variableReader) nameBefore(opener int) int {
	const mostEarlierLists = 4
	for range mostEarlierLists {
		if v.common.hasScalaPatterns && v.isAny(opener-1, ')', ']') {
			opener = v.partner(opener - 1)
		}
	}
	if v.kind(opener-1) == '>' && v.otherAngle(opener-1) != none {
		return v.otherAngle(opener-1) - 1
	}
	return opener - 1
}

func (v *variableReader) holdsParameters(opener int) bool {
	name, after := v.nameBefore(opener), v.partner(opener)+1
	keyword := name - count(v.kind(name) == '&')
	mayBeType := v.grammar == symbols.Kotlin || v.grammar == symbols.Swift && !v.isAny(opener-1, '{', ']') // as in "(Int) -> Cart"
	switch d := v.innermost(); {
	case v.grammar == symbols.Rust:
		return v.endsArmPattern(opener) || v.is(name-1, "fn")
	case v.grammar == symbols.PHP && (v.beginsClosure(keyword, "function") || v.beginsClosure(keyword, "fn")):
		return true
	case v.kind(after) == arrow && !v.followsOperand(opener) && !v.is(name, "typeof") && !mayBeType:
		return true
	case v.common.typesComeFirst, v.grammar == symbols.Ruby && v.startsLine(opener):
		return false
	case d != nil && d.name == name, v.isKeyword(name, "function", "fun", "catch"), v.isKeyword(name-1, "function", "func", "fun", "def"):
		return true
	case v.grammar == symbols.Swift && v.isBare(name) && v.is(name, "init", "subscript"), v.grammar == symbols.Kotlin && v.is(name, "constructor"):
		return true
	}
	return v.kind(name) != word && (v.isKeyword(name-2, "func", "def") || v.isKeyword(name-3, "func", "def")) && !v.closes(name) // an operator
}

// isKeyword reports one of some words, unless it is an ordinary name in this language.
func (s *syntax) isKeyword(i int, spellings ...string) bool {
	return s.isBare(i) && s.is(i, spellings...) && s.keywords[s.spelling(i)]
}

// readMixins reads PHP's "use A, B;" and Ruby's "include A" in a class.
func (v *variableReader) readMixins(keyword int) {
	d := v.innermost()
	for first := keyword + 1; d != nil && d.role == class && v.kind(first) == word && len(d.bases) < mostNamesakes; {
		last := v.lastPart(first)
		switch {
		case slices.Contains(d.bases, last):
		case v.lastBaseWins:
			d.bases = append(d.bases, last)
		default:
			d.bases = slices.Insert(d.bases, 0, last)
		}
		if v.kind(last+1) != ',' {
			return
		}
		first = last + 2
	}
}

// readOwnMember reads "this.name = value" and "@name = value".
func (v *variableReader) readOwnMember(name int) {
	owner := v.innermostClass()
	if owner == nil || v.declared[name] != nil && !v.declared[name].isAlsoUse || v.kind(name+1) != '=' || v.isMember(name) && !v.selves[string(v.bytes(name-1))] {
		return
	}
	if fieldsNeedNoDeclaration := v.grammar == symbols.JavaScript && !v.rebindsThis(name, owner) || !v.isMember(name); fieldsNeedNoDeclaration {
		d := v.declareMember(name, variable, owner)
		d.value, d.isAlsoUse = name+2, true
	}
}
