package symbols

// formatCall is a call of one of Rust's formatting macros.
type formatCall struct {
	// arguments is how many must still pass before the format string, or -1 after it. open and angles count the brackets since the macro's name.
	arguments, open, angles int
	// isAtArgument says that the next token begins one.
	isAtArgument bool
}

// formatMacros has the number of arguments before the format string, for the standard library, and for the usual crates of logs and errors.
var formatMacros = map[string]int{
	"format": 0, "format_args": 0, "print": 0, "println": 0, "eprint": 0, "eprintln": 0, "panic": 0, "todo": 0, "unimplemented": 0, "unreachable": 0,
	"trace": 0, "debug": 0, "info": 0, "warn": 0, "error": 0, "log": 0, "event": 0, "anyhow": 0, "bail": 0, "eyre": 0, "format_err": 0,
	"write": 1, "writeln": 1, "assert": 1, "debug_assert": 1, "ensure": 1,
	"assert_eq": 2, "assert_ne": 2, "debug_assert_eq": 2, "debug_assert_ne": 2,
}

// followFormats takes each token of Rust, and reads the names that a format string captures.
func (r *nameReader) followFormats() {
	if r.kind == '!' && isAnyOf(r.peek(), '(', '[', '{') && len(r.formats) < maxNesting {
		end := r.start - r.countBefore(r.start, ' ')
		name := end
		for r.isWordAt(name - 1) {
			name--
		}
		if arguments, formats := formatMacros[string(r.text[name:end])]; formats {
			r.formats = append(r.formats, formatCall{arguments: arguments})
			return
		}
	}
	last := len(r.formats) - 1
	if last < 0 {
		return
	}
	call := &r.formats[last]
	if r.kind == '#' || r.is("r") { // the start of a raw string
		return
	}
	if call.isAtArgument && call.arguments == 0 && r.text[r.start] == '"' {
		r.readFormat()
		call.arguments = -1
	}
	call.isAtArgument = false
	switch {
	case isAnyOf(r.kind, '(', '[', '{'):
		call.open++
		call.isAtArgument = call.open == 1
	case isAnyOf(r.kind, ')', ']', '}'):
		call.open--
	case r.kind == '<' && (r.previous.kind == scope || call.angles > 0):
		call.angles++
	case r.kind == '>' && call.angles > 0:
		call.angles--
	case r.kind == ',' && call.open == 1 && call.angles == 0:
		call.isAtArgument = true
		if call.arguments > 0 {
			call.arguments--
		}
	}
	if call.open <= 0 {
		r.formats = r.formats[:last]
	}
}

// readFormat reads the fields of the current string, such as {name:>width$.precision$}.
func (r *nameReader) readFormat() {
	isRaw := isAnyOf(r.at(r.start-1), 'r', '#')
	isInField := false
	for i := r.start + 1; i < r.end; i++ {
		switch c := r.text[i]; {
		case !isRaw && r.hasAt(i, `\u{`):
			i += 2
		case !isRaw && c == '\\', !isInField && r.hasAt(i, "{{"):
			i++
		case c == '{':
			isInField = true
			i = r.readVariable(i+1) - 1
		case c == '}':
			isInField = false
		case isInField && r.plainNameEnd(i) > i:
			end := r.plainNameEnd(i)
			if r.at(end) == '$' {
				r.readVariable(i)
			}
			i = end - 1
		}
	}
}
