package symbols

// conditionals holds the depth of braces at each open #if. Every branch starts from that depth, because two
// branches often open the same block in two ways.
type conditionals struct {
	depths [maxNesting]int
	open   int
	// unbalanced says that one has ended with more braces open than it began with.
	unbalanced bool
}

// directiveAt reads a line of the preprocessor of C or C#, and records the macro that it defines.
func (l *lexer) directiveAt(hash int) (kind byte, end int) {
	before := hash - 1
	for l.classes[l.at(before)] == space && before >= 0 {
		before--
	}
	followsComment := l.at(before) == '/' && l.at(before-1) == '*' && l.hasAt(hash, "#include")
	if before >= 0 && l.text[before] != '\n' && !followsComment {
		return '#', hash + 1
	}
	start := l.pastBlanks(hash + 1)
	end = l.wordEnd(start)
	argument := l.pastBlanks(end)
	isNever := l.isNever(argument)
	if l.names != nil {
		if l.at(before-1) == '\\' { // In a macro's body, it makes a string of a parameter.
			return '#', hash + 1
		}
		includesByMacro := l.hasAt(start, "include") && l.classes[l.at(argument)] == letter
		if isDirectiveWithCode(l.text[start:end]) && !isNever || includesByMacro {
			return '#', end
		}
	}
	c := &l.conditionals
	kind = comment
	switch string(l.text[start:end]) {
	case "define":
		if l.classes[l.at(argument)] == letter {
			l.define(token{start: argument, end: l.wordEnd(argument), kind: word}, Macro)
		}
	case "if", "ifdef", "ifndef":
		if c.open < maxNesting {
			c.depths[c.open] = l.depth
		}
		c.open++
		if isNever {
			return comment, l.pastDisabled(argument)
		}
	case "else", "elif", "elifdef", "elifndef":
		if c.open > 0 && c.open <= maxNesting && l.depth != c.depths[c.open-1] {
			l.depth = c.depths[c.open-1]
			kind = branch
		}
		if isNever {
			return kind, l.pastDisabled(argument)
		}
	case "endif":
		c.unbalanced = c.unbalanced || c.open > 0 && c.open <= maxNesting && l.depth > c.depths[c.open-1]
		c.open = max(c.open-1, 0)
	}
	if l.grammar == CSharp {
		return kind, l.lineEnd(end)
	}
	return kind, l.directiveEnd(end)
}

// isNever reports whether a condition is 0 or (0), with no alternative.
func (in *input) isNever(condition int) bool {
	end := in.wordEnd(condition)
	if in.hasAt(condition, "(0)") {
		end = condition + len("(0)")
	} else if in.at(condition) != '0' || end > condition+1 {
		return false
	}
	return !isAnyOf(in.at(in.pastBlanks(end)), '|', '=', '!', '<', '>', '+', '?')
}

// directiveEnd returns the end of a directive, which backslashes and comments may continue over several lines.
func (l *lexer) directiveEnd(i int) int {
	for i < len(l.text) {
		c := l.text[i]
		switch {
		case c == '\n':
			return i
		case c == '\\':
			i = l.pastEscape(i)
		case c == '"' || c == '\'':
			_, i = l.openAt(i)
		case c == '/' && l.at(i+1) == '*':
			i = l.pastBlockComment(i)
		case c == '/' && l.at(i+1) == '/':
			return l.splicedLineEnd(i)
		default:
			i++
		}
	}
	return len(l.text)
}

// pastDisabled returns the start of the line that ends an #if 0, which is a comment in all but name.
func (in *input) pastDisabled(i int) int {
	open := 1
	for i < len(in.text) {
		i = in.past(i, "\n")
		if start := in.pastBlanks(i); in.grammar == C && in.hasAt(start, "/*") {
			i = in.pastBlockComment(start)
			continue
		}
		hash := in.pastBlanks(i)
		if in.at(hash) != '#' {
			continue
		}
		name := in.pastBlanks(hash + 1)
		switch {
		case in.hasAt(name, "if"):
			open++
		case open == 1 && (in.hasAt(name, "endif") || in.hasAt(name, "el")):
			return i - 1
		case in.hasAt(name, "endif"):
			open--
		}
	}
	return i
}
