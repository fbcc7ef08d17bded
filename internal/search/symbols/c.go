package symbols

import "bytes"

// cScope is a place where C or C++ declares things: a file, a namespace, a class, or one statement of a function.
type cScope struct {
	*lexer
	class      token // the name of the enclosing class, if it has one
	inClass    bool
	inProtocol bool // It is between Objective-C's @protocol and @end, where no method has a body.
	isLocal    bool // It is a function's statement, where only types count.
	// oldStyle is a function whose parameters may be declared between its ) and its {, as before ANSI C.
	oldStyle            token
	foundBeforeOldStyle int
	cDeclaration
}

// cDeclaration is what is known of the declaration being read.
type cDeclaration struct {
	words int   // how many names and type keywords it has had
	name  token // the last of them

	function       token // the best name so far that has parameters
	functionIsBare bool  // nothing stands before that name: no return type and no class
	functionWords  int   // the value of words there

	tag      token // struct, class, union or enum
	tagWords int   // the value of words there
	isEnum   bool
	hasBody  bool // the type was defined in it

	isTypedef, isConst, isExtern, isStatic, isNamespace bool
	afterColon                                          bool // among base classes or a constructor's initializers
}

func findC(l *lexer) {
	file := cScope{lexer: l}
	file.read()
}

// read goes to the end of the scope.
func (s *cScope) read() {
	depth := s.depth
	for s.next() && s.depth >= depth {
		s.readToken()
		// A helper that met a syntax error may have stopped anywhere.
		switch {
		case s.depth > depth:
			s.skipToDepth(depth)
			s.reset()
		case s.depth < depth, s.kind == ';' && s.isLocal:
			return
		case s.kind == ';':
			s.reset()
		}
	}
}

func (s *cScope) reset() { s.cDeclaration = cDeclaration{} }

func (s *cScope) readToken() {
	switch s.kind {
	case word:
		s.readWord()
	case '(':
		s.readParentheses()
	case '[':
		s.skipGroup()
	case '<':
		skipTemplateArguments(s.lexer)
		if s.kind == '{' {
			s.readBlock()
		}
	case ':':
		s.afterColon = true
	case '=':
		s.readInitializer()
	case ',':
		if !s.afterColon {
			s.endDeclarator(false)
		}
	case ';':
		if s.function.kind == word && s.words > s.functionWords {
			s.oldStyle, s.foundBeforeOldStyle = s.function, len(s.found)
		}
		s.endDeclarator(false)
	case '{':
		s.readBlock()
	case '}', branch:
		s.reset()
	case '@':
		s.readObjectiveCKeyword()
	case '-', '+':
		if s.startsLine && s.peek() == '(' {
			s.readObjectiveCMethod()
		}
	}
}

func (s *cScope) readWord() {
	switch string(s.bytesOf(s.token)) {
	case "typedef":
		s.cDeclaration = cDeclaration{isTypedef: true}
	case "struct", "class", "union", "enum":
		if !s.isEnum {
			s.tag, s.tagWords, s.isEnum = s.token, s.words, s.is("enum")
		}
		s.name, s.afterColon = token{}, false
		if s.function.kind == word && s.words == s.functionWords && !s.looksLikeMacro(s.function) {
			s.oldStyle, s.foundBeforeOldStyle = s.function, len(s.found)
		}
		s.function = token{}
	case "namespace":
		s.cDeclaration = cDeclaration{isNamespace: true}
	case "using":
		s.next()
		name := s.token
		if s.next() && s.kind == '=' {
			s.define(name, Alias)
		}
		if s.kind != ';' {
			skipStatement(s.lexer)
		}
	case "concept":
		s.isTypedef = s.previous.kind == '>'
	case "const", "constexpr":
		s.isConst = true
	case "extern", "friend":
		s.isExtern = true
	case "static":
		s.isStatic = true
	case "operator":
		s.readOperator()
	case "public", "private", "protected", "signals", "slots", "Q_SIGNALS", "Q_SLOTS":
		if s.inClass && s.peek() == ':' {
			s.next()
			s.reset()
		} else if !s.inClass && !s.afterColon {
			s.noteName()
		}
	case "__attribute__", "__attribute", "__declspec", "alignas", "_Alignas", "noexcept", "throw", "requires", "asm", "__asm", "__asm__":
		s.skipArguments()
	case "decltype", "typeof", "__typeof", "__typeof__", "_Atomic":
		s.words++
		s.skipArguments()
	case "final", "override", "volatile", "inline", "explicit", "virtual", "template", "typename", "try":
	case "void", "char", "short", "int", "long", "float", "double", "signed", "unsigned", "bool", "auto":
		s.words++
		if s.isTypedef && s.is("bool") {
			s.name = s.token
		} else if !s.afterColon {
			s.name = token{}
		}
	case "if", "else", "for", "while", "do", "switch", "case", "return", "catch", "goto":
		// This is the body of a function: a file that is included into one, or one that a macro opened.
		s.reset()
		s.skipArguments()
	default:
		s.noteName()
	}
}

func (s *cScope) skipArguments() {
	if s.peek() == '(' {
		s.next()
		s.skipGroup()
	}
}

func (s *cScope) noteName() {
	if s.afterColon {
		return
	}
	s.words++
	// An attribute may follow a name, as in "int count __read_mostly".
	isAttribute := s.name.kind == word && s.words > 2 && s.hasAt(s.start, "__") && s.previous == s.name &&
		!s.looksLikeMacro(s.name) && !s.isTypedef && s.tag.kind != word && s.peek() != '('
	followsArray := s.name.kind == word && s.previous.kind == ']' && s.peekAssignment()
	if !isAttribute && !followsArray {
		s.name = s.token
	}
}

// looksLikeMacro reports whether a name before parentheses is more likely an attribute than a function.
func (s *cScope) looksLikeMacro(t token) bool { return s.isAllCaps(t) || s.hasAt(t.start, "__") }

func (s *cScope) readParentheses() {
	name, before := s.name, s.previous
	if s.afterColon {
		s.skipGroup()
		return
	}
	isPointer := s.peek() == '*'
	returner := s.nameThatReturnsPointer()
	if returner.kind == word && !s.isTypedef {
		s.skipGroup()
		s.skipArguments()
		s.words++
		s.function, s.functionWords, s.functionIsBare = returner, s.words, false
		return
	}
	inner := s.skipGroup()
	if s.peek() == '(' || isPointer && s.function.kind != word {
		// The name is inside, as in "void (*handler)(int)" or "int (isalpha)(int c)".
		s.name = inner
		s.words++
		if isPointer || s.isTypedef {
			s.skipArguments()
		} else if s.function.kind != word || s.looksLikeMacro(s.function) {
			s.function, s.functionWords, s.functionIsBare = inner, s.words, false
		}
		return
	}
	if name.kind != word || before != name && before.kind != '>' {
		return
	}
	if s.tag.kind == word && s.words == s.tagWords+1 { // class EXPORTED(x) Name
		s.words--
		s.name = token{}
		return
	}
	if s.function.kind == word && s.looksLikeMacro(name) && !s.functionIsMacroCall() {
		s.words--
		return
	}
	s.functionIsBare = s.words == s.functionWords+1
	s.function, s.functionWords = name, s.words
}

// nameThatReturnsPointer looks past a ( for the signal of "void (*signal(int number))(int)".
func (s *cScope) nameThatReturnsPointer() token {
	if s.peek() != '*' || s.function.kind == word && !s.looksLikeMacro(s.function) {
		return token{}
	}
	start := s.pastBlanks(s.pastBlanks(s.end) + 1)
	if s.at(start) == '\n' {
		start = s.pastBlanks(start + 1)
	}
	name := token{start: start, end: s.wordEnd(start), kind: word}
	if s.classes[s.at(start)] != letter || s.at(s.pastBlanks(name.end)) != '(' {
		return token{}
	}
	return name
}

// functionIsMacroCall tells TEST(a, b) from a constructor or from a function with a name in capitals.
func (s *cScope) functionIsMacroCall() bool {
	name := s.bytesOf(s.function)
	isConstructor := len(name) <= maxName && bytes.Equal(name, s.bytesOf(s.class))
	return s.looksLikeMacro(s.function) && s.functionIsBare && !isConstructor
}

// readOperator skips an overloaded operator, which has no name to search for.
func (s *cScope) readOperator() {
	c := s.peek()
	if c == ';' || c == ',' || c == ')' { // In C it is an ordinary name.
		s.noteName()
		return
	}
	skipToBody(s.lexer)
}

func (s *cScope) readInitializer() {
	if s.functionIsMacroCall() && s.words > s.functionWords {
		s.function = token{}
	}
	// Unlike a prototype, a pure virtual function has no body elsewhere.
	isPureVirtual := s.inClass && s.function.kind == word && !s.functionIsMacroCall() && s.peek() == '0'
	if isPureVirtual {
		s.define(s.function, Function)
	}
	s.endDeclarator(true)
	skipExpression(s.lexer)
	// What follows a comma could be another declarator, or the rest of a template's arguments.
	for s.kind == ',' && !isAtAssignedName(s.lexer) {
		skipExpression(s.lexer)
	}
}

// endDeclarator records a type's alias, a constant or a global variable.
func (s *cScope) endDeclarator(initialized bool) {
	name := s.name
	s.name = token{}
	switch {
	case s.isTypedef:
		// In "typedef LIST(int) name", the name follows what looked like a function.
		if s.function.kind == word && (name.kind != word || s.looksLikeMacro(name) && !s.looksLikeMacro(s.function)) {
			name = s.function
		}
		kind := Alias
		if s.hasBody {
			kind = Type
		}
		s.define(name, kind)
	case s.function.kind == word, s.isNamespace, s.isLocal, s.words < 2:
	case s.tag.kind == word && s.words <= s.tagWords+1: // a forward declaration
	case s.inClass:
		if s.isStatic && s.isConst && initialized {
			s.define(name, Constant)
		}
	case s.isConst && initialized:
		s.define(name, Constant)
	case initialized, s.isStatic, !s.isExtern && !s.afterColon && s.previous.kind != '>' && !s.looksLikeMacro(name):
		s.define(name, Variable)
	}
}

func (s *cScope) readBlock() {
	switch {
	case s.isNamespace, s.isExtern && s.previous.kind == literal:
		s.enter(cScope{lexer: s.lexer})
		s.reset()
	case s.function.kind == word && s.afterColon && (s.previous.kind == word || s.previous.kind == '>'):
		s.skipBlock() // a constructor's member{value}
	case s.function.kind == word && !s.isTypedef:
		if !s.functionIsMacroCall() {
			s.define(s.function, Function)
		}
		s.oldStyle = token{}
		s.readFunctionBody()
		s.reset()
	case s.tag.kind == word:
		s.readTypeBody()
	case s.previous.kind == ';':
		// What looked like variables were its parameters.
		for s.oldStyle.kind == word && len(s.found) > s.foundBeforeOldStyle && s.found[len(s.found)-1].Kind == Variable {
			s.found = s.found[:len(s.found)-1]
		}
		s.define(s.oldStyle, Function)
		s.oldStyle = token{}
		s.skipBlock()
	default:
		if s.previous == s.name || s.previous.kind == ']' {
			s.endDeclarator(true)
		}
		s.skipBlock()
		s.reset()
	}
}

// readFunctionBody finds the local types, and skips the rest.
func (s *cScope) readFunctionBody() {
	depth := s.depth - 1
	s.conditionals.unbalanced = false
	for s.nesting < maxNesting && s.skipCode(depth, interruptsBody) {
		if s.at(s.end) == '}' {
			s.depth = depth + 1
			s.next()
		} else {
			s.enter(cScope{lexer: s.lexer, isLocal: true})
		}
	}
}

// interruptsBody also stops at a } at the margin, if conditionals may have opened one block twice. That ends the function.
func interruptsBody(l *lexer, i int) bool {
	return l.conditionals.unbalanced && l.at(i) == '}' && l.at(i-1) == '\n' || startsLocalType(l, i)
}

func startsLocalType(l *lexer, i int) bool {
	switch l.at(i) {
	case 's', 'c', 'e', 'u', 't':
		switch string(l.text[i:l.wordEnd(i)]) {
		case "struct", "class", "enum", "union", "typedef", "using":
			return true
		}
	}
	return false
}

func (s *cScope) readTypeBody() {
	s.define(s.name, Type)
	if s.isEnum {
		findEnumerators(s.lexer)
	} else {
		s.enter(cScope{lexer: s.lexer, class: s.name, inClass: true})
	}
	// Declarators may follow, as in "typedef struct { ... } Name".
	s.cDeclaration = cDeclaration{words: 1, hasBody: true, isTypedef: s.isTypedef, isConst: s.isConst, isStatic: s.isStatic}
}

func (s *cScope) enter(inner cScope) {
	if s.nesting == maxNesting {
		s.skipBlock()
		return
	}
	s.nesting++
	inner.read()
	s.nesting--
}
