package symbols

import "bytes"

// This file reads the code that lies within strings, heredocs and directives. It defines nothing, so
// the lexer comes here only when it has a nameReader.

// expansion says how a string holds code, beyond the interpolation that the lexer must follow to find the string's end.
type expansion uint8

const (
	noExpansion     expansion = iota
	dollarNames               // Kotlin's and Scala's $name
	phpVariables              // $name, $name->member and {$code}
	shellExpansions           // $name, ${name}, $(code) and `code`
	rubyCode                  // #{code}, #@name and #$name
	pythonFields              // {code!r:format}
)

// pastExpansion reads the code that begins at i in a string, and returns its end. That is i if none begins there.
func (r *nameReader) pastExpansion(i int, kind expansion) int {
	c, next := r.text[i], r.at(i+1)
	switch {
	case kind == dollarNames && c == '$' && next == '$' && r.grammar == Scala, kind == pythonFields && c == '{' && next == '{':
		return i + 2 // It stands for one of itself.
	case kind == dollarNames && c == '$' && next == '`' && r.grammar == Kotlin && r.at(r.plainNameEnd(i+2)) == '`':
		return r.readVariable(i + 2)
	case kind == dollarNames && c == '$' && next != '{' && next != '"':
		return r.readVariable(i + 1)
	case kind == phpVariables && c == '$' && next == '{':
		return r.pastInterpolation(i + 2)
	case kind == phpVariables && c == '$':
		return r.pastPHPVariable(i)
	case kind == phpVariables && c == '{' && next == '$':
		return r.pastInterpolation(i + 1)
	case kind == shellExpansions:
		return r.pastShellExpansion(i)
	case kind == rubyCode && c == '#' && next == '{':
		return r.pastInterpolation(i + 2)
	case kind == rubyCode && r.hasAt(i, "#@@"):
		return r.readVariable(i + 3)
	case kind == rubyCode && c == '#' && next == '@':
		return r.readVariable(i + 2)
	case kind == rubyCode && c == '#' && next == '$':
		return r.pastDollarName(i + 1)
	case kind == pythonFields && c == '{':
		return r.pastPythonField(i + 1)
	case kind == pythonFields && c == '\\':
		return r.pastPythonEscape(i)
	}
	return i
}

// expansions has the expansion of each grammar's heredocs and strings in double quotes.
var expansions = [Component + 1]expansion{Kotlin: dollarNames, PHP: phpVariables, Ruby: rubyCode, Shell: shellExpansions}

// readHeredoc reads the code in a heredoc's body, which is text[i:end].
func (r *nameReader) readHeredoc(i, end int) {
	whole, heredocs := r.text, r.heredocs
	r.text, r.heredocs.count = whole[:end], 0
	for i < end {
		if r.text[i] == '\\' {
			i += 2
		} else {
			i = max(r.pastExpansion(i, expansions[r.grammar]), i+1)
		}
	}
	r.text, r.heredocs = whole, heredocs
}

// readSpan reads text[start:end] as code.
func (r *nameReader) readSpan(start, end int) {
	if r.nesting == maxNesting || start >= end {
		return
	}
	whole, current, previous, heredocs := r.text, r.token, r.previous, r.heredocs
	r.text, r.token, r.heredocs.count = whole[:end], token{start: start, end: start, kind: ';'}, 0
	r.nesting++
	r.read()
	r.nesting--
	r.text, r.token, r.previous, r.heredocs = whole, current, previous, heredocs
}

// pastDollarName yields a name with the $ before it, if one follows that.
func (r *nameReader) pastDollarName(dollar int) int {
	end := r.plainNameEnd(dollar + 1)
	if end > dollar+1 {
		r.emit(Name{Start: dollar, End: end})
	}
	return end
}

func (r *nameReader) pastPHPVariable(dollar int) int {
	end := r.pastDollarName(dollar)
	if end == dollar+1 || !r.hasAt(end, "->") && !r.hasAt(end, "?->") {
		return end
	}
	start := r.past(end, ">")
	member := Name{Start: start, End: r.plainNameEnd(start), Member: true, Qualifier: r.text[dollar:end]}
	r.emit(member)
	return member.End
}

func (r *nameReader) pastShellExpansion(i int) int {
	switch {
	case r.text[i] == '`':
		return r.pastShellBackquotes(i)
	case r.text[i] != '$':
		return i
	case r.hasAt(i, "$$"): // the process's id
		return i + 2
	case r.hasAt(i, "$("):
		return r.pastInterpolation(i + 2)
	case r.hasAt(i, "${"):
		return r.pastShellBraces(i + 2)
	}
	return r.readVariable(i + 1)
}

// pastShellParameter reads the name and the arithmetic that begin ${#name[index]} and ${name:offset}.
func (r *nameReader) pastShellParameter(i int) int {
	if isAnyOf(r.at(i), '#', '!') {
		i++
	}
	i = r.readVariable(i)
	hasOffset := r.at(i) == ':' && !isAnyOf(r.at(i+1), '-', '=', '?', '+')
	if r.at(i) != '[' && !hasOffset {
		return i
	}
	end := i + 1
	for byteClasses[None][r.at(end)] <= digit || isAnyOf(r.at(end), ' ', '+', '-', '*', '/', '%', ':') {
		end++
	}
	r.readArithmetic(i+1, end)
	return end
}

func (r *nameReader) pastShellBackquotes(i int) int {
	end := r.pastString(i+1, quoting{closer: "`"})
	r.readSpan(i+1, end-1)
	return end
}

// readArithmetic reads the shell's ((a + $b)), where the signs that a word may otherwise hold are operators.
func (r *nameReader) readArithmetic(i, end int) {
	for ; i < end; i++ {
		switch {
		case r.hasAt(i, "$(") && r.at(i+2) != '(':
			closer := r.pastString(i+2, quoting{closer: ")", nests: '('}) - 1
			r.readSpan(i+2, closer)
			i = closer
		case byteClasses[None][r.text[i-1]] > digit && (r.text[i-1] != '#' || r.at(i-2) == '{'): // not the digits of 16#ff
			i = max(i, r.readVariable(i)-1)
		}
	}
}

// opensFormattedString reports whether a quote opens one of Python's f"" or t"".
func (r *nameReader) opensFormattedString(quote int) bool {
	prefix := r.bytesOf(r.token)
	return r.kind == word && r.end == quote && r.isStringPrefix(prefix) && bytes.ContainsAny(prefix, "fFtT")
}

// pastPythonField reads the code that begins at i, after a { of a formatted string, and returns the end of the field.
func (r *nameReader) pastPythonField(i int) int {
	if r.nesting == maxNesting {
		return i
	}
	current, previous := r.token, r.previous
	r.token = token{start: i - 1, end: i, kind: '{'}
	r.nesting++
	for open := 0; r.next() && (open > 0 || !r.endsPythonExpression()); {
		switch r.kind {
		case '(', '[', '{':
			open++
		case ')', ']', '}':
			open--
		}
		r.readToken()
	}
	// A conversion and a format may follow. They are text, but for the fields in them.
	end := r.start
	for end < len(r.text) && !isAnyOf(r.text[end], '}', '\n') {
		end++
		if r.text[end-1] == '{' {
			end = r.pastPythonField(end)
		}
	}
	r.nesting--
	r.token, r.previous = current, previous
	if r.at(end) == '}' {
		end++
	}
	return end
}

func (r *nameReader) endsPythonExpression() bool {
	return isAnyOf(r.kind, '}', ':', scope) || r.kind == '!' && r.at(r.end) != '='
}

// pastPythonEscape returns the end of what a backslash at i hides in a formatted string, whose prefix is the current token.
func (r *nameReader) pastPythonEscape(i int) int {
	switch {
	case r.at(i+1) == '{':
		return i + 1
	case r.hasAt(i, `\N{`) && !bytes.ContainsAny(r.bytesOf(r.token), "rR"): // a character's name
		return i + 3
	}
	return i + 2
}

// isDirectiveWithCode reports whether code follows a directive of C or C# that has this name.
func isDirectiveWithCode(name []byte) bool {
	switch string(name) {
	case "define", "undef", "if", "ifdef", "ifndef", "elif", "elifdef", "elifndef":
		return true
	}
	return false
}
