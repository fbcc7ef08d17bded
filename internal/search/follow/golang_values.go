package follow

// typeAt takes a parenthesis for the start of a signature.
func (goRules) typeAt(s *source, at, result int) (name, containers int) {
	const longest = 32
	for range longest {
		switch {
		case s.kind(at) == '[' || s.is(at, "chan") || s.kind(at) == '.' && s.kind(at+1) != '.':
			containers++
		case s.isAny(at, '*', '<', '-', '.') || s.is(at, "map", "func"):
		case s.kind(at) == '(':
			at, result = goResult(s, s.next(at), result), 0
			continue
		case s.is(at, "iter") && s.is(at+1, "Seq") && s.kind(at+2) == '[':
			at, containers = at+3, containers+1
			continue
		case s.kind(at) == word:
			return s.lastPart(at), containers
		default:
			return none, containers
		}
		at = s.next(at)
	}
	return none, containers
}

// goResult returns where the type of one of a signature's results begins, given the token after its parameters.
func goResult(s *source, results, wanted int) int {
	if s.startsLine(results) {
		return none
	}
	if s.kind(results) != '(' {
		return results
	}
	for item := range s.items(results) {
		if wanted > 0 {
			wanted--
			continue
		}
		if s.is(item, "_") {
			return item + 1
		}
		if d := s.declaredAt(item); d != nil && d.role == variable {
			return d.typed
		}
		return item
	}
	return none
}

func (goRules) endOfValue(s *source, at int) int {
	return s.until(at, func(i int) bool {
		// Formatted code has a space before a body's brace, and none before a literal's.
		return s.isAny(i, ',', ';', ':') || i > at && s.beginsStatement(i) || s.kind(i) == '{' && !s.touches(i-1) && !s.is(i-1, "struct")
	}) - 1
}

// specialValue evaluates literals, type assertions and the built-in functions.
func (g goRules) specialValue(r *resolver, s *source, last int) (value, bool) {
	opener := s.partner(last)
	switch {
	case s.kind(last) == '}':
		return g.literalType(r, s, opener), true
	case s.kind(last) != ')' || s.isMember(opener-1):
		return value{}, false
	case s.is(opener+1, "type"):
		return r.valueOf(s, opener-2, 0), true
	case s.is(opener-1, ".", "make", "new"):
		return r.typeValue(s, opener+1, 0), true
	case s.is(opener-1, "append"):
		return r.valueOf(s, g.endOfValue(s, opener+1), 0), true
	}
	return value{}, false
}

// literalType returns the type of the literal that a brace opens. One that names none is an element of the literal around it.
func (g goRules) literalType(r *resolver, s *source, brace int) value {
	if s.kind(brace) != '{' || !r.mayStep() {
		return value{}
	}
	if s.isAny(brace-1, '{', ',', ':') {
		if isKey := s.kind(s.partner(brace)+1) == ':'; isKey {
			return value{}
		}
		return r.elementOf(g.literalType(r, s, s.around(brace)))
	}
	start := brace
	for !s.startsLine(start) {
		before := start - 1
		switch {
		case s.isAny(before, ']', '}'):
			start = s.partner(before)
		case s.isName(before) || s.isMember(before) || s.is(before, "map", "struct", "interface") || s.kind(before) == '*' && s.kind(before-1) == ']':
			start = before
		default:
			return r.typeValue(s, start, 0)
		}
	}
	return r.typeValue(s, start, 0)
}

// key resolves labels, and the names of fields in a struct's literal.
func (g goRules) key(r *resolver, s *source, at int) ([]target, bool) {
	name := s.spelling(at)
	if s.is(at-1, "goto", "break", "continue") && !s.startsLine(at) {
		return s.named(name, func(d *declaration) bool { return d.role == label && d.from <= at && at < d.to }), true
	}
	brace := s.around(at)
	if s.kind(brace) != '{' || !s.isAny(at-1, '{', ',') || s.kind(at+1) != ':' || s.kind(at+2) == '=' || s.is(brace+1, "case", "default") {
		return nil, false
	}
	literal := g.literalType(r, s, brace)
	if isMap := r.asContainer(literal).containers > 0; isMap {
		return nil, false
	}
	return r.member(literal, use{name: name}), true
}
