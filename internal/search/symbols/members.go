package symbols

// memberScope says what encloses the declarations of Java or C#.
type memberScope uint8

const (
	outsideTypes memberScope = iota
	inClass
	inInterface // where Java's fields are constants
)

// member is what is known of the declaration being read.
type member struct {
	name                                   token // the last word that could be its name
	isStatic, isFinal, isConst, isDelegate bool
}

// findMembers reads Java or C# to the end of the enclosing braces. Bodies of methods are skipped.
func findMembers(l *lexer, in memberScope) {
	var m member
	for depth := l.depth; l.depth >= depth && l.next() && l.depth >= depth; {
		switch l.kind {
		case word:
			m.readWord(l)
		case '@':
			if l.grammar == Java && !l.hasAt(l.end, "interface ") {
				skipAnnotation(l)
			}
		case '[':
			l.skipGroup()
		case '<':
			skipAngles(l)
		case '?':
			m.name = token{}
		case '(':
			m.readParameters(l, in)
		case '=':
			if m.isConst || m.isStatic && m.isFinal || in == inInterface && l.grammar == Java {
				l.define(m.name, Constant)
			}
			m.skipInitializer(l)
		case arrow:
			skipStatement(l)
		case ';':
			if m.isStatic && m.isFinal {
				l.define(m.name, Constant)
			}
		}
		if l.depth > depth {
			l.skipToDepth(depth)
		}
		if l.kind == ';' || l.kind == '}' {
			m = member{}
		}
	}
}

func (m *member) readWord(l *lexer) {
	m.name = token{}
	isCSharp := l.grammar == CSharp
	switch string(l.bytesOf(l.token)) {
	case "class":
		readType(l, inClass)
	case "interface":
		readType(l, inInterface)
	case "enum":
		readType(l, inClass)
	case "struct", "record":
		m.name = l.token
		if l.classes[l.peek()] == letter && (isCSharp || l.is("record")) {
			readType(l, inClass)
		}
	case "namespace":
		m.name = l.token
		if isCSharp {
			skipHeader(l)
			enterMembers(l, outsideTypes)
		}
	case "import", "package":
		if l.depth == 0 {
			skipStatement(l)
		}
	case "operator":
		m.name = l.token
		if isCSharp {
			skipHeader(l)
		}
	case "static":
		m.isStatic = true
	case "final", "readonly":
		m.isFinal = true
	case "delegate":
		m.name, m.isDelegate = l.token, isCSharp
	case "const":
		m.isConst = true
	case "public", "private", "protected", "internal", "override", "virtual", "abstract", "async", "new", "sealed", "unsafe", "extern", "partial", "required":
		if !isCSharp { // In C#, a tuple may follow, which isn't a list of parameters.
			m.name = l.token
		}
	default:
		m.name = l.token
	}
}

func (m *member) readParameters(l *lexer, in memberScope) {
	l.skipGroup()
	if m.name.kind != word {
		return
	}
	if m.isDelegate {
		l.define(m.name, Type)
	} else if in != outsideTypes {
		l.define(m.name, Function)
	}
	skipHeader(l)
}

// skipInitializer moves to the end of a field's declaration, or to the comma before its next name.
func (m *member) skipInitializer(l *lexer) {
	m.name = token{}
	skipExpression(l)
	for l.kind == ',' && !isAtAssignedName(l) {
		skipExpression(l) // The comma was between type arguments.
	}
}

// skipHeader moves to the { of a body, or to the semicolon that ends a declaration without one.
func skipHeader(l *lexer) {
	depth := l.depth
	for l.next() && l.kind != ';' && l.depth == depth {
		switch l.kind {
		case '(', '[':
			l.skipGroup()
		case arrow:
			skipStatement(l)
			return
		}
	}
}

// readType reads a type from its keyword to its end.
func readType(l *lexer, body memberScope) {
	isEnum := l.is("enum")
	l.next()
	if l.is("class") || l.is("struct") || l.kind == '@' { // record class, or C#'s escape for a keyword
		l.next()
	}
	l.define(l.token, Type)
	skipHeader(l)
	if isEnum && l.kind == '{' {
		findEnumerators(l)
		if l.kind == ';' {
			l.kind = '{' // Ordinary members follow.
		}
	}
	enterMembers(l, body)
}

// enterMembers reads the body that begins at the current token, if one does.
func enterMembers(l *lexer, body memberScope) {
	if l.kind == '{' && l.nesting < maxNesting {
		l.nesting++
		findMembers(l, body)
		l.nesting--
	}
}
