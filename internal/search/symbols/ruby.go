package symbols

import (
	"bytes"
	"strings"
)

func findRuby(l *lexer) {
	for l.next() {
		// A keyword may also be a method's name, a symbol or a key.
		if l.kind != word || l.previous.kind == '.' || l.at(l.start-1) == '@' || l.at(l.start-1) == ':' && l.previous.kind == ':' {
			continue
		}
		if l.at(l.end) == ':' {
			continue
		}
		switch string(l.bytesOf(l.token)) {
		case "def":
			l.next()
			if l.at(l.end) == '.' || l.hasAt(l.end, "::") { // def self.name
				l.next()
				l.next()
			}
			defineRubyMethod(l, Function)
		case "class", "module":
			findRubyClass(l)
		case "attr_reader", "attr_writer", "attr_accessor":
			for defineRubySymbol(l, Property) && l.peek() == ',' {
				l.next()
			}
		case "alias_method", "define_method":
			defineRubySymbol(l, Function)
		case "define_singleton_method":
			defineRubySymbol(l, Function)
		case "alias":
			if !defineRubySymbol(l, Function) && l.kind == word && !l.startsLine {
				defineRubyMethod(l, Function)
			}
		case "__END__":
			if l.startsLine {
				return
			}
		default:
			if l.peekAssignment() && l.isCapitalAt(l.start) {
				l.define(l.token, Constant)
			}
		}
	}
}

// defineRubyMethod records the current word, with the ?, ! or = that ends it.
func defineRubyMethod(l *lexer, kind Kind) {
	if l.kind == word && strings.IndexByte("?!=", l.at(l.end)) >= 0 {
		l.end++
	}
	l.define(l.token, kind)
}

// defineRubySymbol records the :name that follows as a method, and reports whether one does.
func defineRubySymbol(l *lexer, kind Kind) bool {
	l.next()
	if l.kind == '(' {
		l.next()
	}
	if l.kind != ':' {
		return false
	}
	l.next()
	defineRubyMethod(l, kind)
	return true
}

// findRubyClass records the last part of Outer::Name.
func findRubyClass(l *lexer) {
	if !l.precedesCapital() && l.peek() != ':' {
		return
	}
	l.next()
	for l.kind == scope || l.kind == word && l.hasAt(l.end, "::") {
		l.next()
	}
	l.define(l.token, Type)
}

// rubyExpectsOperand reports whether the /, % or ? at i begins a literal, and isn't an operator.
func (l *lexer) rubyExpectsOperand(i int) bool {
	if l.end < i && l.text[l.end] == '\n' {
		return true
	}
	switch l.kind {
	case ')': // as in "def pattern(a) /#{a}/ end"
		line := l.text[max(0, i-maxName):i]
		line = bytes.TrimLeft(line[bytes.LastIndexByte(line, '\n')+1:], " \t")
		return l.end < i && bytes.HasPrefix(line, []byte("def ")) && bytes.Count(line, []byte(")")) == 1 && l.at(i+1) != ' '
	case literal, ']', '}', '.':
		return false
	case ':':
		return l.end < i || l.isWordAt(l.start-1) // not the symbol :/
	case word:
		// As Ruby does, read "name /x" as a call with a regex, and "name / x" as a division.
		return l.end < i && !l.is("def") && (l.at(i+1) != ' ' && l.at(i+1) != '=' || l.precedesRubyOperand())
	}
	return true
}

func (l *lexer) precedesRubyOperand() bool {
	return l.at(l.start-1) != '.' && l.followsWord(l.end, "if", "elsif", "unless", "when", "while", "until", "and", "or", "not", "return", "then", "else")
}

// pastRubyCharacter returns the end of the escape in ?\t, ?\' or ?\M-\C-a.
func (in *input) pastRubyCharacter(i int) int {
	for in.hasAt(i, `\M-`) || in.hasAt(i, `\C-`) {
		i += len(`\M-`)
	}
	if in.at(i) == '\\' {
		i++
	}
	return in.wordEnd(min(i+1, len(in.text)))
}

// opensRubyHeredoc tells one from a shift, given the offsets of its << and its terminator.
func (l *lexer) opensRubyHeredoc(sign, name int) bool {
	first := l.at(name)
	isQuoted := isAnyOf(first, '"', '\'', '`')
	switch {
	case !isQuoted && l.classes[first] != letter:
		return false
	case name > sign+2, isAnyOf(l.kind, '=', '(', ','):
		return true
	case l.is("class"), !l.rubyExpectsOperand(sign) && l.kind != word:
		return false
	case l.kind != word:
		return true
	}
	// After a name, it depends on whether that is a variable. A terminator that follows soon settles it.
	const lookahead = 2048
	terminator := name
	if isQuoted {
		terminator++
	}
	line := "\n" + string(l.text[terminator:l.wordEnd(terminator)]) + "\n"
	return l.end < sign && (isQuoted || isUpper(first)) || bytes.Contains(l.text[name:min(len(l.text), name+lookahead)], []byte(line))
}

func (l *lexer) rubyOpenerAt(i int) (kind byte, end int) {
	c, next := l.text[i], l.at(i+1)
	switch {
	case c == '=' && (i == 0 || l.text[i-1] == '\n') && l.hasAt(i, "=begin"):
		return comment, l.lineEnd(l.past(i, "\n=end"))
	case c == '=':
		return l.operatorAt(i)
	case c == '$' && next > ' ': // a global, such as $' or $/
		return literal, l.wordEnd(i + 2)
	case c == '?' && next == '\\' && l.at(i+2) > ' ' && !l.isWordAt(i-1):
		return literal, l.pastRubyCharacter(i + 1)
	case c == '?' && next > ' ' && !l.isWordAt(i-1) && !l.isWordAt(i+2) && l.rubyExpectsOperand(i): // a character, such as ?"
		return literal, i + 2
	case c == '%' && l.rubyExpectsOperand(i):
		return l.percentLiteralAt(i)
	case c == '<' && next == '<':
		name := i + 2
		if l.at(name) == '~' || l.at(name) == '-' {
			name++
		}
		if l.opensRubyHeredoc(i, name) {
			return literal, l.openHeredoc(name, name > i+2)
		}
		return c, i + 2
	}
	return c, i + 1
}

// percentLiteralAt reads a literal such as %w[a b] or %r{x}.
func (l *lexer) percentLiteralAt(i int) (kind byte, end int) {
	open := i + 1
	if strings.IndexByte("qQwWiIrsx", l.at(open)) >= 0 {
		open++
	}
	c := l.at(open)
	if c <= ' ' || c == '=' && l.kind != '=' && open == i+1 || l.isWordAt(open) {
		return '%', i + 1
	}
	q := quoting{closer: delimiter(closingBracket(c))}
	if closingBracket(c) != c {
		q.nests = c
	}
	if strings.IndexByte("%QWIrx", l.text[open-1]) >= 0 {
		q.expands, q.interpolation = rubyCode, "#{"
	}
	return literal, l.pastString(open+1, q)
}
