package symbols

// skipTemplateArguments is skipAngles for C++, where an argument may compare or shift, as in enable_if_t<N < 8, bool>.
//
// Only a compiler can tell that N < 8 begins no list of its own. If the brackets turn out not to
// pair, the list is taken to have ended at the first > that a name follows.
func skipTemplateArguments(l *lexer) {
	var atLikelyEnd lexer
	depth := l.depth
	for open := 1; l.depth >= depth && l.next(); {
		switch {
		case l.kind == '(' || l.kind == '[':
			l.skipGroup()
		case (l.kind == '<' || l.kind == '>') && l.at(l.end) == '=', l.kind == '<' && l.at(l.end) == '<':
			l.next()
		case l.kind == '<':
			open++
		case l.kind == '>' && open == 1:
			return
		case l.kind == '>':
			open--
			if atLikelyEnd.kind != '>' && l.start >= l.rereadTo && isBeforeName(l) {
				atLikelyEnd = *l
			}
		case l.kind == '{' || l.kind == ';':
			if atLikelyEnd.kind == '>' {
				atLikelyEnd.rereadTo = l.end
				*l = atLikelyEnd
			}
			return
		}
	}
}

// isBeforeName reports whether a name comes next, on this line or the following one.
func isBeforeName(l *lexer) bool {
	next := l.pastBlanks(l.end)
	if l.at(next) == '\r' {
		next++
	}
	if l.at(next) == '\n' {
		next = l.pastBlanks(next + 1)
	}
	return l.classes[l.at(next)] == letter
}
