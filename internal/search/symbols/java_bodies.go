package symbols

// skipJavaCode is skipCode, but reads the members of anonymous and local classes on its way.
// Finding each "new T() {" would take every token, so it goes by words that begin no statement.
func skipJavaCode(l *lexer, depth int) {
	for l.nesting < maxNesting && l.skipCode(depth, startsJavaDeclaration) {
		l.nesting++
		if startsJavaType(l, l.end) {
			readLocalJavaType(l)
		} else {
			findMembers(l, inClass)
		}
		l.nesting--
	}
	l.skipCode(depth, nil)
}

func readLocalJavaType(l *lexer) {
	l.next()
	if l.is("final") || l.is("abstract") {
		l.next()
	}
	readType(l, inClass)
}

func startsJavaDeclaration(l *lexer, i int) bool {
	switch l.at(i) {
	case '@':
		return l.hasAt(i, "@Override")
	case 'p':
		return l.hasAt(i, "public ") || l.hasAt(i, "protected ") || l.hasAt(i, "private ")
	case 'v':
		return l.hasAt(i, "void ")
	}
	return startsJavaType(l, i)
}

func startsJavaType(l *lexer, i int) bool {
	switch l.at(i) {
	case 'c', 'e', 'i':
		return l.hasAt(i, "class ") || l.hasAt(i, "enum ") || l.hasAt(i, "interface ")
	case 'a', 'f':
		return l.hasAt(i, "final class ") || l.hasAt(i, "abstract class ")
	case 'r':
		return l.hasAt(i, "record ") && isJavaRecordName(l, i+len("record "))
	}
	return false
}

// isJavaRecordName tells "record point(int x)" from a variable's "record instanceof Row".
func isJavaRecordName(l *lexer, i int) bool {
	return isUpper(l.at(i)) || l.classes[l.at(i)] == letter && isAnyOf(l.at(l.wordEnd(i)), '(', '<')
}
