package follow

var (
	// pythonWrappers have the members of their first argument.
	pythonWrappers = wordsOf("Optional Union Type type ClassVar Final Annotated Awaitable")
	// pythonLists hold their first argument, and pythonMaps their second.
	pythonLists = wordsOf("list List set Set frozenset Sequence Iterable Iterator Collection Generator deque")
	pythonMaps  = wordsOf("dict Dict Mapping MutableMapping defaultdict")
)

func (pythonRules) typeAt(s *source, at, _ int) (name, containers int) {
	for s.kind(at) == word {
		name = s.lastPart(at)
		switch spelling := s.spelling(name); {
		case s.kind(name+1) != '[':
			return name, containers
		case pythonWrappers[spelling]:
			at = name + 2
		case pythonLists[spelling]:
			at, containers = name+2, containers+1
		case pythonMaps[spelling]:
			at, containers = s.until(name+2, func(i int) bool { return s.kind(i) == ',' })+1, containers+1
		default:
			return name, containers
		}
	}
	return at, containers
}

// endOfValue takes the first choice of "a if b else c".
func (pythonRules) endOfValue(s *source, at int) int {
	return s.until(at, func(i int) bool {
		return s.isAny(i, ',', ';', ':') || s.is(i, "if", "for", "as") || i > at && s.startsLine(i) && s.around(i) == none
	}) - 1
}

// specialValue evaluates typing's cast.
func (pythonRules) specialValue(r *resolver, s *source, last int) (value, bool) {
	if opener := s.partner(last); s.kind(last) == ')' && s.is(opener-1, "cast") {
		return r.typeValue(s, opener+1, 0), true
	}
	return value{}, false
}

// key resolves the name of an argument.
func (pythonRules) key(r *resolver, s *source, at int) ([]target, bool) {
	call := s.around(at)
	if s.kind(at) != word || s.kind(call) != '(' || s.kind(at+1) != '=' || !s.isAny(at-1, '(', ',') {
		return nil, false
	}
	return r.argument(s, at), true
}
