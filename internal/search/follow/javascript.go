package follow

// javaScriptRules are those of JavaScript and TypeScript. This file finds declarations, and javascript_imports.go finds modules.
type javaScriptRules struct{ commonRules }

// javaScriptReader goes once through a file's tokens.
type javaScriptReader struct {
	*variableReader
	// arrows marks those that follow a list of parameters and a type, which is then no parameter itself.
	arrows map[int]bool
}

func (j *javaScriptRules) declare(s *source) {
	declareJavaScriptImports(s)
	imports := len(s.declarations)
	j.declareOutline(s)
	outline := s.declarations[imports:]
	s.functionBodies = map[int]int{}
	reader := javaScriptReader{j.newVariableReader(s), map[int]bool{}}
	for _, d := range outline {
		reader.placeDefinition(d)
	}
	reader.walk(outline, reader.read)
}

// placeDefinition says where a definition of the outline is seen. An object's method, or a property that is assigned, is seen nowhere.
func (j javaScriptReader) placeDefinition(d *declaration) {
	keyword := d.name - 1 - count(j.kind(d.name-1) == '*')
	if !j.isBare(keyword) || !j.is(keyword, "function", "class", "interface", "type", "enum") {
		d.visibility, d.isAlsoUse = visibility{}, j.kind(d.name+1) == '=' && !j.is(d.name-1, "exports", "prototype")
		if parent := j.declarationAt(d.parent); parent != nil && parent.role == class {
			d.isAlsoUse = j.isMember(d.name)
			if j.around(j.around(d.name)) != j.around(parent.name) {
				d.owner = ""
			}
		}
		return
	}
	d.owner, d.parent, d.visibility = "", none, j.blockAround(keyword)
	if !j.startsDeclaration(keyword - count(j.is(keyword-1, "async"))) {
		body := j.until(d.name, func(i int) bool { return j.kind(i) == '{' })
		d.visibility = visibility{d.name, d.name, j.next(body)}
	}
}

func (s *syntax) startsDeclaration(i int) bool {
	return s.isAny(i-1, nothing, ';', '{', '}') || s.is(i-1, "export", "default", "declare", "abstract", "const") ||
		s.startsLine(i) && s.isAny(i-1, word, literal, embedded, ')', ']', '>')
}

// blockAround returns the whole block that a token is directly in. That of a loop's header goes on through its body.
func (j javaScriptReader) blockAround(i int) visibility {
	around := j.around(i)
	switch j.kind(around) {
	case nothing:
		return j.everywhere()
	case '(':
		return visibility{around, around, j.endOfBody(j.next(around))}
	}
	return visibility{around, around, j.partner(around)}
}

// functionAround returns the scope of a var.
func (j javaScriptReader) functionAround(i int) visibility {
	for brace := range j.groupsAround(i) {
		if _, isBody := j.functionBodies[brace]; isBody || j.is(brace-2, "namespace", "module") {
			return visibility{brace, brace, j.partner(brace)}
		}
	}
	return j.everywhere()
}

func (j javaScriptReader) read(i int) {
	switch {
	case j.is(i, "("):
		j.readParameters(i)
	case j.kind(i) == '<' && j.is(i-2, "class", "interface", "type"):
		j.readTypeParameters(i)
	case j.kind(i) != word || j.at(i).isInTag:
	case j.isMember(i):
		j.readOwnMember(i)
	case j.isInClassBody(i) && j.namesField(i):
		j.declareVariable(i, visibility{})
	case j.is(i, "let", "const", "using") && !j.isAny(i-1, '<', ',') && !j.is(i-1, "as") && !j.is(i+1, "enum"):
		j.readDeclarators(i, j.blockAround(i))
	case j.is(i, "var"):
		j.readDeclarators(i, j.functionAround(i))
	case j.kind(i+1) == arrow && !j.arrows[i+1]:
		j.bind(i, visibility{i, i, j.endOfArrow(i + 1)})
	case j.is(i-1, "infer"):
		j.declareTypeParameter(i, visibility{i, i, j.endOfConditional(i)})
	case j.kind(i-1) == '[' && j.is(i+1, "in") && j.kind(j.around(i-1)) == '{' && j.isAny(j.partner(i-1)+1, ':', '?', '-', '+'):
		j.declareTypeParameter(i, j.blockAround(i-1))
	case j.is(i-1, "namespace") && j.kind(i+1) == '{':
		j.declare(i, class, j.blockAround(i))
	}
}

func (j javaScriptReader) namesField(i int) bool {
	isInBraces := j.kind(j.around(i)) == '{'
	follows := j.isAny(i-1, '{', ',', ';') || j.is(i-1, "public", "private", "protected", "static", "readonly", "declare", "override", "abstract", "accessor") ||
		j.kind(i-1) == ')' || j.startsLine(i) && j.isAny(i-1, word, literal, ']', '}', '>')
	isAlone := j.kind(i-1) != ',' && (j.kind(i+1) == ';' || j.startsLine(i+1) && j.kind(i+1) == word)
	return isInBraces && follows && (j.isAny(i+1, ':', '=', '?', '!') || isAlone)
}

// endOfConditional returns the end of the branch in which the T of "infer T" is seen.
func (j javaScriptReader) endOfConditional(name int) int {
	i := name
	for range longestPattern {
		if j.kind(i) == '?' && j.kind(i+1) != ':' {
			return j.endOfType(i + 1)
		}
		i = j.next(i)
	}
	return name
}

// bind declares a variable, or says where it is seen if the outline or an import has it already.
func (j javaScriptReader) bind(name int, where visibility) {
	if d := j.declarationAt(name); d != nil {
		d.visibility, d.owner, d.parent, d.isAlsoUse = where, "", none, false
		return
	}
	j.declareVariable(name, where)
}

// bindPattern declares a name, or those of "{a, b: [c], d = e, ...f}".
func (j javaScriptReader) bindPattern(first int, where visibility, depth int) {
	const deepest = 16
	if !j.isAny(first, '{', '[') || depth == deepest {
		j.bind(first, where)
		return
	}
	for item := range j.items(first) {
		if j.kind(first) == '{' && j.kind(j.next(item)) == ':' {
			item = j.next(item) + 1
		}
		name := j.until(item, func(i int) bool { return j.kind(i) != '.' })
		j.bindPattern(name, where, depth+1)
		if d := j.declarationAt(name); d != nil {
			d.value = none // A default is one value of many.
		}
	}
}

// readDeclarators reads "let a: T = 1, {b} = c".
func (j javaScriptReader) readDeclarators(keyword int, where visibility) {
	for first := keyword + 1; j.isName(first) || j.isAny(first, '{', '['); {
		j.bindPattern(first, where, 0)
		end := j.next(first)
		if j.kind(end) == ':' {
			end = j.endOfType(end + 1)
		}
		if j.kind(end) == '=' {
			end = j.endOfExpression(end + 1)
		}
		if j.kind(end) != ',' {
			return
		}
		first = end + 1
	}
}

// readParameters declares what is in parentheses, if they are those of a function, of a signature or of a catch.
func (j javaScriptReader) readParameters(opener int) {
	first, after := opener, j.next(opener)
	if j.kind(opener-1) == '>' && j.otherAngle(opener-1) != none {
		first = j.otherAngle(opener - 1)
	}
	name := first - 1
	if j.kind(after) == ':' && (j.touches(after-1) || j.kind(name) != '?') && !j.is(j.firstPart(name)-1, "case") {
		after = j.endOfType(after + 1)
	}
	isCall := j.isAny(name, ')', ']') && !j.startsLine(first) || j.isMember(name)
	where := visibility{opener, first, after}
	switch {
	case j.kind(after) == arrow && !isCall && (!j.isName(name) || j.is(name, "async", "as", "satisfies") || j.startsLine(first)):
		j.arrows[after] = true
		where.to = j.endOfArrow(after)
	case j.kind(after) == '{' && !j.isMember(name) && !j.is(name, "if", "for", "while", "switch", "with", "await", "extends") && !j.is(name-1, "extends"):
		j.functionBodies[after] = name
		where.to = j.partner(after)
	case !j.hasTypedItem(opener):
		return
	}
	if first < opener {
		j.declareTypeParameters(first, visibility{first, first, where.to})
	}
	for item := opener + 1; item < j.partner(opener); item = j.next(j.endOfParameter(item)) {
		j.bindPattern(j.pastModifiers(item), where, 0)
	}
}

func (j javaScriptReader) hasTypedItem(opener int) bool {
	sign := j.next(j.pastModifiers(opener + 1))
	return j.kind(sign+count(j.kind(sign) == '?')) == ':' && sign < j.partner(opener) && j.kind(sign-1) != ')'
}

// pastModifiers returns the name or the pattern of a parameter such as "@Inject(A) private ...a".
func (j javaScriptReader) pastModifiers(first int) int {
	return j.until(first, func(i int) bool {
		isModifier := j.is(i, "public", "private", "protected", "readonly", "override") && j.kind(i+1) == word
		return !isModifier && !j.isAny(i, '.', '@') && j.kind(i-1) != '@' && (j.kind(i) != '(' || j.kind(i-2) != '@')
	})
}

func (j javaScriptReader) endOfArrow(sign int) int {
	if j.kind(sign+1) == '{' {
		j.functionBodies[sign+1] = sign
		return j.partner(sign + 1)
	}
	return j.endOfExpression(sign + 1)
}

// endOfType returns the token after the type of TypeScript that begins at one.
func (s *syntax) endOfType(i int) int {
	conditions := 0
	for s.steps >= 0 {
		i = s.until(i, func(k int) bool {
			return !s.isAny(k, '|', '&', '-') && !s.is(k, "keyof", "typeof", "readonly", "infer", "asserts", "unique", "new", "abstract", "import")
		})
		if s.kind(i) == '<' {
			i = max(i, s.otherAngle(i)) + 1
		}
		if !s.isAny(i, word, literal, '(', '[', '{') {
			return i
		}
		isSignature := s.kind(i) == '(' && (s.isAny(i+1, ')', '.') || s.isAny(s.next(i+1), ':', '?', ','))
		i = s.pastTypeSuffixes(s.next(i))
		switch {
		case s.is(i, "extends"):
			conditions++
		case s.kind(i) == ':' && conditions > 0:
			conditions--
		case s.kind(i) == '?' && conditions > 0, s.kind(i) == arrow && isSignature, s.isAny(i, '|', '&'), s.is(i, "is"):
		default:
			return i
		}
		i++
	}
	return i
}

// pastTypeSuffixes passes the members, arguments and indexes after a type's first token, and the rest of a template.
func (s *syntax) pastTypeSuffixes(i int) int {
	for {
		switch {
		case s.isMember(i), s.kind(i) == '[' && !s.startsLine(i), s.kind(i) == embedded, s.kind(i) == literal && s.kind(i-1) == embedded:
			i = s.next(i)
		case s.kind(i) == '<' && s.otherAngle(i) != none:
			i = s.next(s.otherAngle(i))
		default:
			return i
		}
	}
}

// key resolves the key of an object, a label, and the names in a tag of JSX. None is looked up in scopes, but for a component's.
func (*javaScriptRules) key(_ *resolver, s *source, at int) ([]target, bool) {
	if s.at(at).isInTag {
		isElement := s.isAfter(at, "<") || s.isAfter(at, "</")
		startsSmall := 'a' <= s.bytes(at)[0] && s.bytes(at)[0] <= 'z'
		return nil, !isElement || startsSmall && !s.isMember(at+1)
	}
	if s.kind(at) == embedded {
		return nil, s.isBefore(at, ":")
	}
	beginsItem := s.isAny(at-1, '{', ',', ';', '[') || s.is(at-1, "readonly", "async", "get", "set", "static", "abstract") ||
		s.startsLine(at) && s.isAny(at-1, word, literal, ')', ']', '}', '>')
	after := s.next(s.pastTypeArguments(at))
	isMethod := s.kind(s.pastTypeArguments(at)) == '(' && s.isAny(after, ':', '{') && s.kind(s.around(at)) == '{'
	isKey := s.kind(at+1+count(s.kind(at+1) == '?')) == ':'
	return nil, beginsItem && (isKey || isMethod) || s.is(at-1, "break", "continue") && !s.startsLine(at) || s.isAfter(at, "#")
}

// rebindsThis reports whether a token is in a function that has a this of its own, and is no method of a class.
func (s *source) rebindsThis(at int, class *declaration) bool {
	for brace := range s.groupsAround(at) {
		name, isBody := s.functionBodies[brace]
		if isBody && brace > class.name && s.kind(name) != arrow {
			return s.around(s.around(brace)) != s.around(class.name)
		}
	}
	return false
}

// keysBehind returns the keys of a name in the objects that are written in the declaration of an expression: a function's body,
// or a variable's value. If there are none, it goes on to what that value, or the expression's qualifier, is made from.
func (r *resolver) keysBehind(s *source, last int, name string, depth int) []target {
	const deepest = 4
	if s.kind(last) == ')' {
		last = s.partner(last) - 1
	}
	if depth == deepest {
		return nil
	}
	found := r.resolve(s, last)
	if len(found) == 0 && s.isMember(last) {
		return r.keysBehind(s, last-1, name, depth+1)
	}
	if len(found) == 0 {
		return nil
	}
	t := found[0]
	switch {
	case t.name == none: // a whole module
		return t.in.keysBetween(0, len(t.in.list), name)
	case t.value == none:
		return t.in.keysBetween(t.name, t.end, name)
	}
	end := t.in.endOfExpression(t.value)
	if keys := t.in.keysBetween(t.name, end, name); len(keys) > 0 {
		return keys
	}
	return r.keysBehind(t.in, end-1, name, depth+1)
}

func (s *source) keysBetween(first, end int, name string) (keys []target) {
	for i := first; i < end && len(keys) < filesPerName; i++ {
		if s.is(i, name) && s.kind(s.around(i)) == '{' && s.isAny(i-1, '{', ',') && s.isAny(i+1, ':', ',', '}', '(') {
			keys = append(keys, target{s, newDeclaration(i, variable, visibility{scope: i})})
		}
	}
	return keys
}
