package symbols

import "bytes"

// jsBracket says what an open bracket of JavaScript or TypeScript holds. Rules compare these: from jsObject on, they hold members.
type jsBracket uint8

const (
	jsBlock jsBracket = iota // statements, or a type's fields
	jsGroup                  // ( or [
	jsObject
	jsClass
	jsInterface // also the braces of a type's alias
)

// jsFrame is an open bracket.
type jsFrame struct {
	holds jsBracket
	// method is the name before this (. It is an object's method if a body follows the ).
	method token
	// assigned is the name whose value begins with this (. The value is an arrow function if => follows the ).
	assigned assignment
	// wrapped is the name whose value is the call that this ( belongs to. It is a definition if that wraps a function.
	wrapped token
	// isKept marks a bracket outside all blocks, one that is returned or assigned, and the brackets within those.
	// An object in any other is being passed to a call, so its functions are callbacks.
	isKept bool
	// isExported marks the object that is assigned to module.exports.
	isExported bool
	// nextBrace is what the next { directly inside this bracket will hold, if that is known.
	nextBrace jsBracket
	// signature is 1 more than the index in found of the last function here, until its body begins.
	signature int
	// declares is the kind of the names in the declaration that is being read at the top of a file, or 0.
	declares Kind
}

// jsReader reads every token, since a file's functions often lie within one that wraps them.
type jsReader struct {
	*lexer
	frames [maxNesting]jsFrame
	open   int // It may exceed the number of frames.
	// upcoming is for the bracket that is about to open.
	upcoming jsFrame
	// exportsValue is the offset of the last value that was assigned to module.exports.
	exportsValue int
	chain        exportChain
}

func findJavaScript(l *lexer) {
	r := jsReader{lexer: l}
	r.top().isKept = true
	for r.next() {
		// A rule that stops at a token which it can't use has that token read again.
		lastRead := -1
		for lastRead != r.start {
			lastRead = r.start
			r.readToken()
		}
	}
}

func (r *jsReader) top() *jsFrame { return &r.frames[min(r.open, maxNesting-1)] }

func (r *jsReader) push(frame jsFrame) {
	isResult := r.previous.kind == arrow || r.previous.kind == '=' || r.follows("return")
	frame.isKept = frame.holds != jsBlock && (isResult || r.top().isKept)
	r.open++
	*r.top() = frame
	r.upcoming = jsFrame{}
}

func (r *jsReader) readToken() {
	switch r.kind {
	case word:
		r.readWord()
	case literal:
		r.readQuotedMember()
	case '(', '[':
		r.upcoming.holds = jsGroup
		r.push(r.upcoming)
		if name := r.top().wrapped; name.kind == word {
			r.readWrapped(name)
		}
	case '{':
		if !r.followsTypeOperator() {
			r.top().signature = 0
		}
		r.push(jsFrame{holds: r.braceHolds(), isExported: r.start == r.exportsValue})
	case ')', ']':
		if r.top().holds == jsGroup {
			r.closeGroup()
		}
	case '}':
		// Brackets that were left open end here too.
		for r.open > 0 && r.top().holds == jsGroup {
			r.open--
		}
		r.open = max(r.open-1, 0)
	case '<':
		// Among members, these are type arguments, whose commas don't separate members.
		// So they are in "extends Base(a)<{b: B}>", where the braces aren't the body.
		isInHeader := r.top().nextBrace == jsClass
		if isInHeader || r.top().holds >= jsClass && r.previous.kind == word && r.previous.end == r.start {
			skipAngles(r.lexer)
		}
	case ';':
		r.top().nextBrace, r.top().declares = jsBlock, 0
	}
}

func (r *jsReader) braceHolds() jsBracket {
	top := r.top()
	if top.nextBrace != jsBlock {
		holds := top.nextBrace
		top.nextBrace = jsBlock
		return holds
	}
	switch r.previous.kind {
	case '(', '[', ',', '=', '?', '.':
		return jsObject
	case '|', '&':
		if r.at(r.previous.start-1) == r.previous.kind {
			return jsObject
		}
		return jsInterface // a part of a union or an intersection of types
	case ':':
		if top.holds == jsObject {
			return jsObject
		}
	case word:
		if r.follows("return") || r.follows("default") {
			return jsObject
		}
	}
	return jsBlock
}

func (r *jsReader) closeGroup() {
	group := *r.top()
	r.open = max(r.open-1, 0)
	if group.method.kind != word && group.assigned.name.kind != word {
		return
	}
	r.next()
	if r.kind == '{' || r.kind == ':' {
		r.define(group.method, Property)
	}
	if r.kind == arrow || r.kind == ':' {
		r.defineArrow(group.assigned)
	} else {
		r.define(group.assigned.name, group.assigned.otherwise)
	}
}

func (r *jsReader) readWord() {
	holds := r.top().holds
	switch {
	case r.jsx.isInTag():
		return
	case holds >= jsObject && r.startsMember(holds):
		r.readMember(holds)
		return
	case r.previous.kind == '.':
		if r.peekAssignment() {
			r.readAssignedMember()
		}
		return
	}
	switch string(r.bytesOf(r.token)) {
	case "function":
		if r.peek() == '*' {
			r.next()
		}
		if r.takeName() && (r.peek() == '(' || r.peek() == '<') {
			r.defineFunction(r.token)
		}
	case "class":
		c := r.peek()
		if r.classes[c] == letter || c == '{' {
			r.readTypeHeader(jsClass)
		}
	case "interface":
		if r.classes[r.peek()] == letter && r.startsStatement() {
			r.readTypeHeader(jsInterface)
		}
	case "enum":
		if r.takeName() && r.peek() == '{' {
			r.define(r.token, Type)
			r.next()
			findEnumerators(r.lexer)
			r.push(jsFrame{}) // for the current }
		}
	case "type":
		if r.classes[r.peek()] == letter && r.startsStatement() {
			r.readAlias()
		}
	case "const", "let", "var":
		if r.classes[r.peek()] == letter && !r.precedesEnum() && !r.follows("as") {
			r.readVariable()
		} else if r.follows("export") && (r.peek() == '{' || r.peek() == '[') {
			r.readExportedPattern()
		}
	default:
		if holds != jsBlock || !r.peekAssignment() {
			return
		}
		if r.previous.kind == ',' { // a later name of a declaration, as in "const a = 1, B = 2"
			r.readDeclarator(r.token, r.top().declares)
		} else {
			r.readProperty(assignment{name: r.token, ifFunction: Function, ifArrow: Variable})
		}
	}
}

func (r *jsReader) precedesEnum() bool {
	next := r.pastBlanks(r.end)
	return r.hasAt(next, "enum ") || r.hasAt(next, "enum") && r.wordEnd(next) == next+len("enum")
}

// takeName moves to the next token if that is a name, and reports whether it did.
func (r *jsReader) takeName() bool { return r.classes[r.peek()] == letter && r.next() }

// defineFunction records a function or a class's method. If the one before it has that name and no
// body, it was the signature of an overload, and this one takes its place.
func (r *jsReader) defineFunction(name token) {
	top, last := r.top(), len(r.found)
	r.define(name, Function)
	if len(r.found) == last {
		return
	}
	if top.signature > 0 {
		earlier := &r.found[top.signature-1]
		if bytes.Equal(r.text[earlier.Start:earlier.End], r.bytesOf(name)) {
			*earlier = r.found[last]
			r.found = r.found[:last]
			return
		}
	}
	top.signature = last + 1
}

// followsTypeOperator reports whether a { after a function's name begins an object's type, and not the body.
func (r *jsReader) followsTypeOperator() bool {
	switch r.previous.kind {
	case ':', '|', '&', '<', ',', '?', arrow:
		return true
	}
	return r.follows("extends") || r.follows("is")
}

func (r *jsReader) startsStatement() bool {
	return r.startsLine || r.previous.kind == ';' || r.previous.kind == '{' || r.previous.kind == '}' ||
		r.follows("export") || r.follows("declare") || r.follows("default")
}

// startsMember reports whether the current word may name a member of an object, a class or an interface.
func (r *jsReader) startsMember(holds jsBracket) bool {
	switch r.previous.kind {
	case '{', ',', '#':
		return true
	case '*':
		return r.peek() == '(' || r.at(r.end) == '<'
	case word:
		switch string(r.bytesOf(r.previous)) {
		case "async", "get", "set", "static", "public", "private", "protected", "abstract", "override":
			return !r.is("function")
		case "readonly":
			return r.peek() != '<' // not the type readonly List<T>[]
		case "new", "await", "typeof":
			return false
		}
		isDecorator := r.at(r.previous.start-1) == '@'
		return holds != jsObject && (r.startsLine || isDecorator)
	case ';', '}', ')':
		return holds != jsObject
	case literal, ']', '>':
		return holds != jsObject && r.startsLine
	}
	return false
}

// readQuotedMember reads an object's member whose name is in quotes, as in {"init": function () {}}.
func (r *jsReader) readQuotedMember() {
	if r.top().holds != jsObject || r.previous.kind != '{' && r.previous.kind != ',' {
		return
	}
	quote, name := r.text[r.start], token{start: r.start + 1, end: r.end - 1, kind: word}
	if quote != '"' && quote != '\'' || name.start >= name.end || r.classes[r.text[name.start]] != letter || !r.isWordsToEnd(name) {
		return
	}
	switch r.peek() {
	case '(':
		r.upcoming.method = name
	case ':':
		r.readObjectMember(name)
	}
}

// isWordsToEnd reports whether a name is words that are joined as in "no-shadow" and "Program:exit".
func (r *jsReader) isWordsToEnd(name token) bool {
	end := r.wordEnd(name.start)
	for (r.at(end) == '-' || r.at(end) == ':') && r.isWordAt(end+1) {
		end = r.wordEnd(end + 1)
	}
	return end == name.end
}

func (r *jsReader) readMember(holds jsBracket) {
	isAbstract := r.follows("abstract")
	name := r.token
	if holds != jsObject && r.peek() == '?' {
		r.next()
	}
	c := r.peek()
	switch {
	case r.is("new"): // the signature of a constructor, in a type
	case (c == '(' || c == '<') && holds == jsClass:
		r.defineFunction(name)
	case (c == '(' || c == '<') && holds == jsInterface:
		r.define(name, Property)
	case c == '(':
		r.upcoming.method = name
	case c == '<':
		r.next()
		skipAngles(r.lexer)
		if r.peek() == '(' {
			r.upcoming.method = name
		}
	case c == ':' && holds == jsObject:
		r.readObjectMember(name)
	case c == ':' && (holds == jsInterface || isAbstract) && r.precedesFunctionType():
		r.readProperty(assignment{name: name, ifFunction: Property, ifArrow: Property})
	case holds == jsClass && (c == ':' || c == '='):
		r.readDeclarator(name, 0)
	}
}

// precedesFunctionType reports whether the type after the next token, a colon, begins as a function's does.
func (r *jsReader) precedesFunctionType() bool {
	return isAnyOf(r.at(r.pastBlanks(r.pastBlanks(r.end)+1)), '(', '<')
}

// readTypeHeader reads the name of a class or an interface. What it extends is read as ordinary code.
func (r *jsReader) readTypeHeader(body jsBracket) {
	r.next()
	if r.kind == word && !r.is("extends") && !r.is("implements") {
		name := r.token
		r.next()
		if r.kind != '{' && r.kind != '<' && !r.is("extends") && !r.is("implements") {
			return
		}
		r.define(name, Type)
	}
	for r.kind == word || r.kind == '.' || r.kind == ',' || r.kind == '<' {
		if r.kind == '<' {
			skipAngles(r.lexer)
		}
		r.next()
	}
	r.top().nextBrace = body
}

func (r *jsReader) readAlias() {
	r.next()
	name := r.token
	r.next()
	if r.kind == '<' {
		skipAngles(r.lexer)
		r.next()
	}
	if r.kind != '=' {
		return
	}
	if r.peek() != '{' {
		r.define(name, Alias)
		return
	}
	r.define(name, Type)
	r.top().nextBrace = jsInterface
}

// expectsOperand reports whether a / after the current token of JavaScript begins a regex.
func (l *lexer) expectsOperand() bool {
	switch l.kind {
	case literal, ')', ']', '}':
		return false
	case '<': // </ closes a JSX element.
		return l.at(l.start-1) == ' ' && l.at(l.end) == ' ' && l.at(l.end+1) == '/'
	case '+', '-':
		return l.at(l.start-1) != l.kind // not i++ / 2
	case '!':
		return !l.isWordAt(l.start-1) && !isAnyOf(l.at(l.start-1), ')', ']') || l.follows("return") // not TypeScript's x! / 2
	case word:
		switch string(l.bytesOf(l.token)) {
		case "return", "typeof", "case", "in", "of", "else", "void", "throw", "yield", "await", "default", "delete", "do":
			return l.at(l.start-1) != '.'
		}
		return false
	}
	return true
}

// beginsRegexStatement reports whether a / begins a statement after a block or a condition, where expectsOperand sees a division.
func (l *lexer) beginsRegexStatement(slash int) bool {
	if isAnyOf(l.at(slash+1), ' ', '=', '>') {
		return false
	}
	if l.kind == '}' {
		return isAnyOf(l.at(l.end), '\n', '\r')
	}
	return l.endsCondition()
}

// endsCondition reports whether the current token closes that of an if.
func (l *lexer) endsCondition() bool {
	const longestCondition = 200
	open := 0
	for i := l.start; l.kind == ')' && i >= max(0, l.start-longestCondition); i-- {
		switch l.text[i] {
		case ')':
			open++
		case '(':
			open--
		}
		if open == 0 {
			before := bytes.TrimSuffix(l.text[:i], []byte(" "))
			return bytes.HasSuffix(before, []byte("if")) && !l.isWordAt(len(before)-3)
		}
	}
	return false
}

// pastRegex returns the end of a regex literal, or of its line.
func (in *input) pastRegex(i int) int {
	inClass := false
	for i++; i < len(in.text); i++ {
		switch in.text[i] {
		case '\\':
			i++
		case '[':
			inClass = true
		case ']':
			inClass = false
		case '\n':
			return i
		case '/':
			if !inClass {
				return i + 1
			}
		}
	}
	return len(in.text)
}
