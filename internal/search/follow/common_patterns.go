package follow

import "github.com/spur-search/spur/internal/search/symbols"

// This file reads the variables that closures and patterns bind. If one were missed, its uses would lead to a namesake further out.

// readClosure reads the parameters that begin some braces: Kotlin's "{ a, b ->", Scala's "{ a =>" and Swift's "{ [captures] a, b in".
func (v *variableReader) readClosure(brace int) {
	isSign := func(i int) bool { return v.is(i, v.common.afterClosureParameters) }
	first := brace + 1
	if v.kind(first) == '[' {
		first = v.next(first)
	}
	end := v.until(first, func(i int) bool {
		fitsParameters := v.isName(i) || v.isMember(i) || v.is(i, "_", "implicit") || v.isAny(i, ',', ':', '(', '?', '<', '>', arrow)
		return isSign(i) || !fitsParameters || i > first && v.beginsStatement(i)
	})
	holdsConditions := v.is(brace-1, "when") || v.is(v.partner(brace-1)-1, "when")
	if isSign(end) && !holdsConditions {
		outsideBody := brace - 1 // The body may declare the name again.
		v.declareBindings(first, end, visibility{outsideBody, brace, v.partner(brace)})
	}
}

// readCase reads Scala's "case Some(a) =>", whose variables last until the next case.
func (v *variableReader) readCase(keyword int) {
	end := v.until(keyword+1, func(i int) bool { return v.is(i, "=>", "if", "class", "object", "case") })
	if v.is(end, "=>", "if") {
		nextCase := v.until(end, func(i int) bool { return v.is(i, "case") })
		v.declareBindings(keyword+1, end, visibility{keyword, keyword, nextCase})
	}
}

// readGenerator reads "a <- all" and "(a, b) <- all" in Scala's for, given the sign's first half.
func (v *variableReader) readGenerator(sign int) {
	first := sign - 1
	if v.partner(first) != none {
		first = v.partner(first)
	}
	if generators := v.around(sign); v.is(generators-1, "for") {
		source := sign + 2
		end := v.until(source, func(i int) bool { return i > source && (v.is(i, "if", ";") || v.beginsStatement(i)) })
		v.declareBindings(first, sign, visibility{first, end, v.endOfBody(v.next(generators))})
	}
}

// declareBindings declares the names between two tokens, but for those of types, constants and calls.
func (v *variableReader) declareBindings(first, end int, where visibility) {
	for i := first; i < min(end, first+longestPattern); i++ {
		v.steps--
		if v.isBare(i) && !isCapitalized(v.spelling(i)) && !v.isMember(i+1) && !v.opens(i+1) && !v.isAfter(i, "`") {
			v.declareVariable(i, where)
		}
	}
}

// endsArmPattern reports whether a group is the last of a pattern in Rust's match, as in "Some(a) if ready =>" and "Cart { a } =>".
func (v *variableReader) endsArmPattern(opener int) bool {
	after := v.partner(opener) + 1
	return v.grammar == symbols.Rust && (v.is(after, "=>") || v.is(after, "if") && !v.startsLine(after)) && !v.isInGuard(opener)
}

// isInGuard reports whether an if stands between a token and the start of its arm.
func (s *syntax) isInGuard(at int) bool {
	for i := at - 1; i > at-longestPattern && !s.isAny(i, '{', ';', arrow, nothing); i-- {
		switch {
		case s.is(i, "if"):
			return true
		case s.kind(i) == '}', s.kind(i) == ',' && s.kind(s.around(i)) == '{':
			return false
		}
	}
	return false
}

// endOfArm is given the token after its pattern.
func (v *variableReader) endOfArm(from int) int {
	sign := v.until(from, func(i int) bool { return v.is(i, "=>") })
	if v.kind(sign) == arrow && v.kind(sign+1) == '{' {
		return v.next(sign + 1)
	}
	return v.until(sign, func(i int) bool {
		return i > sign && v.is(i, "=>") || v.kind(i) == ',' && (v.startsLine(i+1) || !v.startsLine(v.around(i)+1))
	})
}

// unpacksValue reports whether a group is that of C#'s "var (a, b)" or C++'s "auto& [a, b]".
func (v *variableReader) unpacksValue(opener int) bool {
	return v.common.typesComeFirst && v.isAny(opener, '(', '[') && v.is(typeBefore(v.source, opener), "var", "auto")
}

// namesFunctionPointer reports the f of C's "void (*f)(int)".
func (v *variableReader) namesFunctionPointer(name int) bool {
	opener := name - 2
	return v.kind(name-1) == '*' && v.partner(opener) == name+1 && v.kind(name+2) == '(' && typeBefore(v.source, opener) != none
}
