package follow

// goRules are Go's. This file finds declarations, golang_values.go reads types and expressions, and golang_imports.go finds packages.
type goRules struct{}

// goReader goes once through a file's tokens.
type goReader struct {
	*source
	// blocks holds the scopes around the current token that no braces mark: statements with a header, and their cases.
	blocks []goBlock
	// namedTypes has the declaration for each struct and interface keyword that follows a type's name.
	namedTypes map[int]*declaration
	// switched has, for the body of each "switch v := x.(type)", its v.
	switched map[int]int
}

// goBlock is the scope of what is declared directly in the brackets around, from the token from up to the token to.
type goBlock struct{ around, from, to int }

func (goRules) declare(s *source) {
	g := goReader{source: s, namedTypes: map[int]*declaration{}, switched: map[int]int{}}
	for i := range s.list {
		for len(g.blocks) > 0 && g.blocks[len(g.blocks)-1].to <= i {
			g.blocks = g.blocks[:len(g.blocks)-1]
		}
		switch {
		case s.kind(i) == ':' && s.kind(i+1) == '=':
			g.readShortDeclaration(i)
		case s.isBare(i):
			g.readWord(i)
		}
	}
}

func (g *goReader) readWord(i int) {
	switch string(g.bytes(i)) {
	case "package":
		g.packageName = g.spelling(i + 1)
		g.declare(i+1, variable, visibility{})
	case "import":
		g.eachSpec(i, g.readImport)
	case "var", "const":
		g.eachSpec(i, func(first int) { g.readVariables(i, first) })
	case "type":
		g.eachSpec(i, func(name int) { g.readType(i, name) })
	case "func":
		g.readFunction(i)
	case "struct", "interface":
		g.readMembers(i)
	case "if", "for", "switch":
		g.readHeader(i)
	case "case", "default":
		g.readCase(i)
	default:
		if g.startsLine(i) && g.kind(i+1) == ':' && g.startsLine(i+2) && g.kind(i-1) != ',' {
			g.declare(i, label, visibility{g.around(i), g.around(i), g.endOfGroup(i)})
		}
	}
}

// eachSpec calls read with the token after a keyword, or with the first of each line of the group there.
func (g *goReader) eachSpec(keyword int, read func(first int)) {
	if g.kind(keyword+1) != '(' {
		read(keyword + 1)
		return
	}
	for i := range g.onward(keyword + 2) {
		if g.beginsStatement(i) {
			read(i)
		}
	}
}

// scopeAt returns where a name is seen that a statement at a token declares, if it begins to count at another.
func (g *goReader) scopeAt(statement, from int) visibility {
	around := g.around(statement)
	if around == none {
		return g.everywhere()
	}
	if last := len(g.blocks) - 1; last >= 0 && g.blocks[last].around == around {
		return visibility{g.blocks[last].from, from, g.blocks[last].to}
	}
	return visibility{around, from, g.partner(around)}
}

// isGoBody reports whether a brace in a statement's header opens its body. A literal's is followed by more of the header.
func isGoBody(s *source, i int) bool {
	after := s.partner(i) + 1
	return s.kind(i) == '{' && (s.startsLine(after) || s.is(after, "else", "}"))
}

func (g *goReader) bodyAfter(i int) int {
	return g.until(i, func(j int) bool { return isGoBody(g.source, j) })
}

// readHeader begins the scope of an if, a for or a switch, which lasts through every else.
func (g *goReader) readHeader(keyword int) {
	end := g.next(g.bodyAfter(keyword))
	for g.is(end, "else") {
		end = g.next(g.bodyAfter(end))
	}
	g.blocks = append(g.blocks, goBlock{g.around(keyword), keyword, end})
}

func (g *goReader) readCase(keyword int) {
	end := g.until(keyword+1, func(i int) bool { return g.is(i, "case", "default") })
	g.blocks = append(g.blocks, goBlock{g.around(keyword), keyword, end})
	if name, isTypeSwitch := g.switched[g.around(keyword)]; isTypeSwitch {
		colon := g.until(keyword, func(i int) bool { return g.isAny(i, ':', ',') })
		if g.kind(colon) == ':' && colon > keyword+1 {
			g.declare(name, variable, visibility{keyword, colon, end}).typed = keyword + 1
		}
	}
}

// readShortDeclaration reads "a, b := …", given its colon.
func (g *goReader) readShortDeclaration(colon int) {
	first := colon - 1
	for g.kind(first-1) == ',' && g.isBare(first-2) {
		first -= 2
	}
	end := g.endOfStatement(colon)
	switch {
	case g.is(first-1, "case"):
		end = g.until(colon+1, func(i int) bool { return g.kind(i) == ':' })
	case g.is(first-1, "if", "for", "switch"):
		end = min(end, g.bodyAfter(colon))
	}
	if g.is(end-2, "type") {
		g.switched[end] = first
	}
	g.declareList(first, g.scopeAt(colon, end), none, colon+2)
}

// readVariables reads "a, b T = …".
func (g *goReader) readVariables(keyword, first int) {
	end := g.endOfStatement(first)
	typed, value := g.pastNames(first), none
	if sign := g.until(first, func(i int) bool { return i >= end || g.kind(i) == '=' }); sign < end {
		value = sign + 1
	}
	if typed >= end || g.kind(typed) == '=' {
		typed = none
	}
	g.declareList(first, g.scopeAt(keyword, end), typed, value)
}

// pastNames returns the token after "a, b, c".
func (g *goReader) pastNames(first int) int {
	return g.until(first+1, func(i int) bool { return g.kind(i) != ',' && (g.kind(i-1) != ',' || !g.isBare(i)) })
}

// declareList declares the names of "a, b, c". Each has its own value, or else one of the results of the only value.
func (g *goReader) declareList(first int, where visibility, typed, value int) {
	iterates := g.is(value, "range")
	result, end := uint8(0), g.pastNames(first)
	for name := first; name < end && g.isBare(name); name += 2 {
		d := g.declare(name, variable, where)
		d.isAlsoUse = g.kind(end) == ':'
		switch {
		case typed != none || value == none:
			d.typed = typed
		case iterates && name+2 < end: // a key
		case iterates:
			d.value, d.iterates = value+1, true
		case g.is(value, "func"):
			d.typed, d.result = value, result
		default:
			d.value, d.result, d.iterates = value, result, g.kind(value) == '<'
			result++
			if after := g.endOfValue(g.source, value) + 1; g.kind(after) == ',' {
				value, result = after+1, 0
			}
		}
	}
}

func (g *goReader) readType(keyword, name int) {
	if !g.isName(name) {
		return
	}
	d := g.declare(name, class, g.scopeAt(keyword, name))
	definition := name + 1
	if hasParameters := g.kind(definition) == '[' && g.isName(definition+1) && g.partner(definition) > definition+2 && !g.isMember(definition+2); hasParameters {
		g.declareEach(definition, visibility{definition, definition, g.endOfStatement(name)})
		definition = g.next(definition)
	}
	if g.kind(definition) == '=' {
		definition++
	}
	if g.is(definition, "struct", "interface") {
		g.namedTypes[definition] = d
	} else {
		d.typed = definition
	}
}

// declareEach declares type parameters, each of which has its constraint's members.
func (g *goReader) declareEach(opener int, where visibility) {
	for name := range g.items(opener) {
		g.declare(name, variable, where).typed = g.pastNames(name)
	}
}

// readMembers reads a struct or an interface. One with no name is declared at its keyword.
func (g *goReader) readMembers(keyword int) {
	if g.kind(keyword+1) != '{' {
		return
	}
	owner := g.namedTypes[keyword]
	delete(g.namedTypes, keyword)
	if owner == nil {
		owner = g.declare(keyword, class, visibility{})
	}
	for first := range g.onward(keyword + 2) {
		if g.beginsStatement(first) {
			g.readMember(owner, first)
		}
	}
}

func (g *goReader) readMember(owner *declaration, first int) {
	last := g.lastPart(first + count(g.kind(first) == '*'))
	after := last + 1
	if g.kind(after) == '[' && g.touches(last) {
		after = g.next(after)
	}
	switch {
	case g.startsLine(after) || g.isAny(after, '}', ';', literal):
		owner.bases = append(owner.bases, last)
		if g.is(g.around(first)-1, "struct") {
			field := g.declareMember(last, variable, owner)
			field.typed, field.isAlsoUse = first, true
		}
	case g.kind(first+1) == '(':
		g.declareMember(first, function, owner).typed = first + 1
		g.readSignature(first+1, visibility{})
	default:
		typed := g.pastNames(first)
		for name := first; name < typed && g.isBare(name); name += 2 {
			g.declareMember(name, variable, owner).typed = typed
		}
	}
}

// readFunction reads a function's declaration, a literal or a type.
func (g *goReader) readFunction(keyword int) {
	body := g.until(keyword+1, func(i int) bool {
		return g.beginsStatement(i) || g.isAny(i, ',', '=', ';') || g.kind(i) == '{' && !g.is(i-1, "struct", "interface")
	})
	var inBody, inAll visibility
	if g.kind(body) == '{' {
		inBody, inAll = visibility{body, body, g.partner(body)}, visibility{keyword, keyword, g.partner(body)}
	}
	name, owner := keyword+1, ""
	if g.around(keyword) != none || !g.beginsStatement(keyword) {
		g.readSignature(keyword+1, inBody)
		return
	}
	if receiver := keyword + 1; g.kind(receiver) == '(' {
		g.readParameters(receiver, inBody)
		last := g.partner(receiver) - 1
		if g.kind(last) == ']' {
			g.declareEach(g.partner(last), inAll)
			last = g.partner(last) - 1
		}
		name, owner = g.next(receiver), g.spelling(last)
	}
	d := g.declare(name, function, g.everywhere())
	if owner != "" {
		d.owner, d.visibility = owner, visibility{}
	}
	d.typed = name + 1
	if g.kind(d.typed) == '[' {
		g.declareEach(d.typed, inAll)
		d.typed = g.next(d.typed)
	}
	g.readSignature(d.typed, inBody)
}

func (g *goReader) readSignature(parameters int, where visibility) {
	g.readParameters(parameters, where)
	if results := g.next(parameters); !g.startsLine(results) {
		g.readParameters(results, where)
	}
}

// readParameters reads "(a, b T, c U)". In "(T, U)" no type follows, so those are no names.
func (g *goReader) readParameters(opener int, where visibility) {
	if g.kind(opener) != '(' {
		return
	}
	for name := range g.items(opener) {
		typed := g.pastNames(name)
		isGeneric := g.kind(typed) == '[' && g.isAny(g.partner(typed)+1, ',', ')')
		hasType := !g.closes(typed) && !g.isMember(typed) && !isGeneric && (g.isName(typed-1) || g.is(typed-1, "_"))
		if g.isName(name) && hasType {
			g.declare(name, variable, where).typed = typed
		}
	}
}
