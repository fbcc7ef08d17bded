package follow

import "slices"

// pythonRules are Python's. This file finds declarations, python_values.go reads types and expressions, and python_imports.go finds modules.
type pythonRules struct{}

// pythonReader goes once through a file's statements.
type pythonReader struct {
	*source
	// suites holds the functions and classes around the current statement, the innermost last.
	suites []*pythonSuite
	// attributes are those that methods other than __init__ assign. They are declared last, since they define a member only if nothing else does.
	attributes []func()
	// endOfImport is the token after the last import.
	endOfImport int
	// afterWith is where the value begins that the next as names.
	afterWith int
}

// pythonSuite is the body of a function or a class.
type pythonSuite struct {
	*declaration
	indent int
	// locals are seen up to the body's end, which isn't known until it comes.
	locals []*declaration
	// outer has the names that are global or nonlocal here.
	outer words
	// In a method, and in the functions within it, self names the instance of the class selfClass.
	self      string
	selfClass *declaration
}

func (pythonRules) declare(s *source) {
	p := pythonReader{source: s}
	for i := range s.list {
		if p.beginsLine(i) {
			p.endSuites(p.indentOf(i), i)
		}
		if p.beginsLine(i) || s.around(i) == none && s.kind(i-1) == ';' {
			p.readStatement(i)
		}
		p.readExpression(i)
	}
	p.endSuites(0, len(s.list))
	for _, declare := range p.attributes {
		declare()
	}
}

// beginsLine reports whether a token starts a line that doesn't continue another.
func (p *pythonReader) beginsLine(i int) bool {
	return p.startsLine(i) && p.around(i) == none && !p.closes(i) && p.kind(i-1) != '\\'
}

// find returns the first token of a kind in the rest of a statement, or else the token after the statement.
func (p *pythonReader) find(from int, kind byte) int {
	return p.until(from, func(i int) bool { return p.isAny(i, kind, ';') || i > from && p.beginsLine(i) })
}

// endSuites ends, before a token, the bodies that a line with some indentation is outside.
func (p *pythonReader) endSuites(indent, end int) {
	for suite := p.innermost(); suite != nil && suite.indent >= indent; suite = p.innermost() {
		suite.end = end
		for _, d := range suite.locals {
			d.to = end
		}
		p.suites = p.suites[:len(p.suites)-1]
	}
}

func (p *pythonReader) innermost() *pythonSuite {
	if len(p.suites) == 0 {
		return nil
	}
	return p.suites[len(p.suites)-1]
}

// bind declares a name in the current scope. A function sees its locals everywhere, and a class's body only after their statements.
func (p *pythonReader) bind(name int, role role) *declaration {
	suite := p.innermost()
	var d *declaration
	switch {
	case suite == nil:
		return p.declare(name, role, p.everywhere())
	case suite.outer[string(p.bytes(name))] || p.isFull():
		return &declaration{}
	case suite.role == class:
		d = p.declareMember(name, role, suite.declaration)
		d.visibility = visibility{scope: suite.body, from: p.find(name, ';')}
	default:
		d = p.declare(name, role, visibility{scope: suite.body, from: suite.body})
	}
	suite.locals = append(suite.locals, d)
	return d
}

func (p *pythonReader) readStatement(first int) {
	keyword := first + count(p.is(first, "async"))
	switch string(p.bytes(keyword)) {
	case "def":
		p.readFunction(first, keyword+1)
	case "class":
		p.readClass(first, keyword+1)
	case "import":
		p.readImport(keyword)
	case "from":
		p.readFromImport(keyword)
	case "global", "nonlocal":
		p.readOuterNames(keyword)
	case "if", "elif", "else", "for", "while", "with", "try", "except", "finally":
		if body := p.find(keyword, ':') + 1; p.kind(body-1) == ':' && !p.beginsLine(body) {
			p.readAssignment(body)
		}
	default:
		p.readAssignment(first)
	}
}

func (p *pythonReader) readOuterNames(keyword int) {
	suite := p.innermost()
	if suite == nil {
		return
	}
	if suite.outer == nil {
		suite.outer = words{}
	}
	for name := keyword + 1; p.isBare(name) && (name == keyword+1 || p.kind(name-1) == ','); name += 2 {
		suite.outer[p.spelling(name)] = true
	}
}

// beginSuite declares a function or a class, and returns its body and the parenthesis after its name.
func (p *pythonReader) beginSuite(first, name int, role role) (suite *pythonSuite, parenthesis int) {
	suite = &pythonSuite{declaration: p.bind(name, role), indent: p.indentOf(first)}
	suite.name, suite.role, suite.body = name, role, p.find(name, ':')
	if outer := p.innermost(); outer != nil {
		suite.self, suite.selfClass = outer.self, outer.selfClass
	}
	p.suites = append(p.suites, suite)
	if p.kind(name+1) == '[' {
		for item := range p.items(name + 1) {
			parameter := p.until(item, func(i int) bool { return p.kind(i) != '*' })
			suite.locals = append(suite.locals, p.declare(parameter, typeParameter, visibility{scope: name, from: name}))
		}
		return suite, p.next(name + 1)
	}
	return suite, name + 1
}

func (p *pythonReader) readClass(first, name int) {
	suite, bases := p.beginSuite(first, name, class)
	if p.kind(bases) != '(' {
		return
	}
	for base := range p.items(bases) {
		if p.isName(base) && p.kind(base+1) != '=' {
			suite.bases = append(suite.bases, p.lastPart(base))
		}
	}
}

func (p *pythonReader) readFunction(first, name int) {
	outer := p.innermost()
	suite, parameters := p.beginSuite(first, name, function)
	if p.kind(parameters) != '(' {
		return
	}
	if after := p.next(parameters); p.kind(after) == arrow {
		suite.typed = after + 1
	}
	for item := range p.items(parameters) {
		parameter := p.until(item, func(i int) bool { return p.kind(i) != '*' })
		d := p.bind(parameter, variable)
		switch {
		case parameter == parameters+1 && outer != nil && outer.role == class && !slices.Contains(p.decoratorsOf(first), "staticmethod"):
			suite.self, suite.selfClass = p.spelling(parameter), outer.declaration
			d.typed = outer.name
		case p.kind(item+1) == ':':
			d.typed = item + 2
		case p.kind(item+1) == '=':
			d.value = item + 2
		}
	}
}

// readAssignment reads "a = b = value", "a, b = value" and "a: T = value", if the statement is one of those.
func (p *pythonReader) readAssignment(first int) {
	if last := p.lastPart(first); p.isName(first) && p.kind(last+1) == ':' {
		value := p.find(first, '=') + 1
		if p.kind(value-1) != '=' {
			value = none
		}
		p.bindTarget(last, func(d *declaration) { d.typed, d.value = last+2, value })
		return
	}
	for {
		sign := p.endOfTargets(first)
		if p.kind(sign) != '=' || sign == first || p.kind(sign-1) == '*' {
			return
		}
		p.bindTargets(first, sign, func(d *declaration) { d.value = sign + 1 })
		first = sign + 1
	}
}

// endOfTargets returns the token after what may be a list of targets.
func (p *pythonReader) endOfTargets(first int) int {
	return p.until(first, func(i int) bool {
		return i > first && p.beginsLine(i) || !p.isName(i) && !p.isMember(i) && !p.isAny(i, ',', '*', '(', '[')
	})
}

// bindTargets binds each name of "a, (b, c.d)". If there is only one, describe says what it holds.
func (p *pythonReader) bindTargets(first, end int, describe func(*declaration)) {
	if p.lastPart(first) == end-1 {
		p.bindTarget(end-1, describe)
		return
	}
	for i := first; i < min(end, len(p.list)); {
		if p.kind(i) == word && !p.isMember(i+1) && !p.opens(i+1) {
			p.bindTarget(i, func(*declaration) {})
		}
		if isTuple := p.opens(i) && (i == first || !p.followsOperand(i)); isTuple {
			i++
		} else {
			i = p.next(i)
		}
	}
}

// bindTarget binds a variable, or the attribute of "self.a".
func (p *pythonReader) bindTarget(name int, describe func(*declaration)) {
	finish := func(d *declaration) {
		d.isAlsoUse = d.owner == "" || p.isMember(name)
		describe(d)
	}
	suite := p.innermost()
	switch {
	case p.isName(name):
		finish(p.bind(name, variable))
	case suite != nil && suite.selfClass != nil && p.isMember(name) && p.isBare(name-1) && p.is(name-1, suite.self):
		declare := func() { finish(p.declareMember(name, variable, suite.selfClass)) }
		if p.is(suite.name, "__init__") {
			declare()
		} else {
			p.attributes = append(p.attributes, declare)
		}
	}
}

// readExpression reads what binds a name in the middle of a statement.
func (p *pythonReader) readExpression(i int) {
	switch {
	case !p.isBare(i):
	case p.is(i, "for"):
		p.readFor(i)
	case p.is(i, "lambda"):
		p.readLambda(i)
	case p.is(i, "as") && i >= p.endOfImport:
		value := p.afterWith
		p.bindTargets(i+1, p.next(i+1), func(d *declaration) { d.value = value })
		p.afterWith = p.next(i+1) + 1
	case p.is(i, "with", "except", "case"):
		p.afterWith = i + 1
	case p.kind(i+1) == ':' && p.kind(i+2) == '=' && p.touches(i+1):
		p.bindTarget(i, func(d *declaration) { d.value = i + 3 })
	}
}

// readFor reads a loop or a comprehension, whose names are seen only within its brackets.
func (p *pythonReader) readFor(keyword int) {
	in := p.endOfTargets(keyword + 1)
	iterate := func(d *declaration) { d.value, d.iterates = in+1, true }
	brackets := p.around(keyword)
	if brackets == none {
		p.bindTargets(keyword+1, in, iterate)
		return
	}
	for name := keyword + 1; name < in && !p.is(name, "for"); name++ {
		d := p.declare(name, variable, visibility{brackets, brackets, p.partner(brackets)})
		if in == keyword+2 {
			iterate(d)
		}
	}
}

func (p *pythonReader) readLambda(keyword int) {
	colon := p.find(keyword, ':')
	body := visibility{colon, colon, p.find(colon, ',')}
	for i := range p.onward(keyword + 1) {
		if i >= colon {
			break
		}
		if i == keyword+1 || p.isAny(i-1, ',', '*') {
			p.declare(i, variable, body)
		}
	}
}

// decoratorsOf returns their last names, given the first token of a def.
func (s *syntax) decoratorsOf(first int) (names []string) {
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
