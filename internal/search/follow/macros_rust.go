package follow

import "slices"

var (
	// preludeMacros need no import and declare nothing. They are too common to be looked up in other files.
	preludeMacros = wordsOf("assert assert_eq assert_ne dbg debug_assert debug_assert_eq debug_assert_ne eprint eprintln " +
		"format format_args panic print println todo unimplemented unreachable vec write writeln")
	// usualMacros are those of the usual libraries. They declare nothing, unless the repository has its own.
	usualMacros = wordsOf("anyhow bail debug ensure error info ready trace warn")
	// bindingFragments are the kinds of argument that a macro can declare a name with.
	bindingFragments = wordsOf("ident item pat pat_param stmt tt")
)

// rustCall is a macro's call, which may be given the name of a use.
type rustCall struct {
	name    int
	isGiven bool
}

func (r *resolver) declaringCallsOfRust(u use, t target) (found []int) {
	s, macros := u.in, u.in.ownMacros()
	var calls []rustCall
	var names []string
	for i := u.firstRival(t); i < u.at && s.steps >= 0; i++ {
		if s.kind(i) != word || s.kind(i+1) != '!' || !s.opens(i+2) {
			continue
		}
		name, end := s.spelling(i), s.partner(i+2)
		if s.keywords[name] || preludeMacros[name] && macros[name] == nil {
			continue
		}
		isStatement := s.isAny(s.firstPart(i)-1, ';', '{', '}', ']') || s.startsLine(s.firstPart(i))
		if u.at < end || isStatement && s.kind(s.around(i)) == '{' && u.at < s.endOfGroup(i) {
			calls, names = append(calls, rustCall{i, u.mayBePatternIn(i+3, min(end, u.at))}), append(names, name)
		}
	}
	if t.role == variable && !isCapitalized(u.name) { // A macro's own variables are hidden from its caller.
		calls = slices.DeleteFunc(calls, func(call rustCall) bool { return !call.isGiven })
	}
	if len(calls) == 0 {
		return nil
	}
	r.addMacros(macros, s, `macro_rules!\s*`, names)
	for _, call := range calls {
		definitions := macros[s.spelling(call.name)]
		mayDeclare := func(macro target) bool { return macro.mayDeclareInRust(u.name, call.isGiven) }
		if call.isGiven && len(definitions) == 0 && !usualMacros[s.spelling(call.name)] || slices.ContainsFunc(definitions, mayDeclare) {
			found = append(found, call.name)
		}
	}
	return found
}

// mayBePatternIn reports whether some tokens have a use's name, other than as the receiver of a member or after an operator.
func (u use) mayBePatternIn(first, last int) bool {
	s := u.in
	for i := first; i <= last; i++ {
		s.steps--
		if s.isBare(i) && s.is(i, u.name) && !s.isMember(i+1) && !s.isOperator(i-1) {
			return true
		}
	}
	return false
}

// mayDeclareInRust reports whether a macro has an item of some name, or can make a pattern of a name that it is given. An expression never becomes one.
func (t target) mayDeclareInRust(name string, isGiven bool) bool {
	s := t.in
	for i := t.name + 1; i < t.end && s.steps >= 0; i++ {
		s.steps--
		takesPattern := s.kind(i-1) == ':' && bindingFragments[s.spelling(i)]
		if isGiven && takesPattern || s.is(i, name) && (s.is(i-1, "const", "static", "fn") || s.is(i-2, "static")) {
			return true
		}
	}
	return false
}
