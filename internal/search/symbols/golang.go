package symbols

// findGo finds the functions, methods, types and constants that start a line.
func findGo(l *lexer) {
	for l.next(); l.kind != endOfText; l.next() {
		switch {
		case !l.startsLine:
		case l.is("func"):
			l.next()
			if l.kind == '(' {
				for l.kind != ')' && l.kind != endOfText {
					l.next()
				}
				l.next()
			}
			l.define(l.token, Function)
		case l.is("type"):
			l.next()
			l.define(l.token, Type)
		case l.is("const"):
			l.next()
			l.define(l.token, Constant)
		}
	}
}
