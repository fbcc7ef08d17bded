package symbols

import (
	"bytes"
	"iter"
	"regexp/syntax"
	"strings"
	"unicode/utf8"
)

// Name is a word of code: a name or a keyword, outside comments and strings.
type Name struct {
	// Start and End delimit its bytes in the text. Those include the sign of Ruby's save!, and not that of Rust's print!.
	Start, End int
	// Member says that it follows one of the language's signs for a member: a dot, :: or ->.
	Member bool
	// Qualifier is the name before that sign, such as the cli of cli.Main. It is nil if none stands there, as in f().Main.
	Qualifier []byte
}

// Names yields the names of a decoded text in order. Those in an interpolation and in a macro's body count as code.
// It reads the text once, as far as it is asked to.
func Names(g Grammar, text []byte) iter.Seq[Name] {
	return func(yield func(Name) bool) { readNames(g, text, nil, yield) }
}

// readNames is Names, less some that the skimmer doesn't want, if there is one.
func readNames(g Grammar, text []byte, s *skimmer, yield func(Name) bool) {
	if g == None || g > Component {
		return
	}
	r := &nameReader{lexer: newLexer(g, text), skimmer: s, yield: yield}
	r.names = r
	if g == Component {
		r.readComponent()
	} else {
		r.readCode(r.read)
	}
}

// NameAt returns the name that holds the byte at an offset of a decoded text, if one does.
func NameAt(g Grammar, text []byte, offset int) (Name, bool) {
	for name := range Names(g, text) {
		if name.Start > offset {
			break
		}
		if name.End > offset {
			return name, true
		}
	}
	return Name{}, false
}

// After these, a file holds only data.
const endOfRuby, endOfPHP = "__END__", "__halt_compiler"

// nameReader turns tokens into names. The lexer shows it the tokens within strings too, which it otherwise passes over.
type nameReader struct {
	*lexer
	skimmer *skimmer
	yield   func(Name) bool
	stopped bool
	// last is the latest name, and afterLast the start of the first token after it that isn't a ?, ! or &, or 0.
	last      Name
	afterLast int
	// formats has the calls of Rust's formatting macros that are open.
	formats []formatCall
}

func (r *nameReader) read() {
	for !r.stopped && r.next() {
		r.readToken()
		if r.skimmer != nil && !r.stopped {
			r.stopped = !r.skimmer.skim(r.lexer)
		}
	}
}

func (r *nameReader) readToken() {
	if r.stopped || r.skimmer != nil && !r.skimmer.reach(r.end) {
		r.stopped = true
		r.end = len(r.text) // That ends each string around the token too.
		return
	}
	if r.afterLast == 0 && r.kind != '?' && r.kind != '!' && r.kind != '&' { // as in a?.b, a!.b and a&.b
		r.afterLast = r.start
	}
	if r.grammar == Rust {
		r.followFormats()
	}
	switch {
	case r.kind == word && r.grammar == Shell:
		r.readShellWord()
	case r.kind == word && r.grammar == Ruby && r.at(r.start-1) == '\n' && r.is(endOfRuby):
		r.stopped = true
	case r.kind == word && r.grammar == PHP && r.is(endOfPHP):
		r.stopped = true
	case r.kind == word && r.grammar == C && r.isInHeaderName():
	case r.kind == word && !r.isPartOfLiteral():
		r.readWord()
	case r.kind == literal && r.grammar == Ruby && r.text[r.start] == '$' && r.classes[r.at(r.start+1)] == letter: // a global
		r.emit(Name{Start: r.start, End: r.end})
	}
}

func (r *nameReader) emit(name Name) {
	if r.stopped || name.Start >= name.End || name.Start < r.last.End {
		return
	}
	first := r.text[name.Start]
	isInWord := syntax.IsWordChar(rune(r.at(name.Start-1))) && syntax.IsWordChar(rune(first))
	if !utf8.RuneStart(first) || isInWord && r.grammar != Rust { // the rest of a shell's \ls, but not of {:0width$}
		return
	}
	r.last, r.afterLast = name, 0
	r.stopped = !r.yield(name)
}

func (r *nameReader) readWord() {
	name := Name{Start: r.start, End: r.end, Member: r.followsMemberSign()}
	if name.Member && r.afterLast == r.previous.start && r.last.End > 0 {
		name.Qualifier = r.text[r.last.Start:r.last.End]
	}
	switch {
	case r.text[r.start] == '`':
		name.Start, name.End = r.start+1, r.end-1
	case r.grammar == Ruby && r.hasRubySign():
		name.End++
	case r.grammar == PHP: // as in $$name
		name.Start += max(0, bytes.LastIndexByte(r.bytesOf(r.token), '$'))
	}
	r.emit(name)
}

func (r *nameReader) followsMemberSign() bool {
	switch r.previous.kind {
	case '.': // PHP joins strings with it, and several make a range or a spread.
		return r.grammar != PHP && r.at(r.previous.start-1) != '.'
	case scope: // Python and Go have it only in slices, and Scala builds lists with it.
		return r.grammar != Python && r.grammar != Go && r.grammar != Scala
	case arrow: // In PHP's $a->$b, $b is a variable.
		return (r.grammar == C || r.grammar == PHP && r.text[r.start] != '$') && r.text[r.previous.start] == '-'
	case '\\':
		return r.grammar == PHP
	case '#':
		return r.grammar == JavaScript && r.at(r.previous.start-1) == '.'
	}
	return false
}

// isInHeaderName reports a word of "__has_include(<a/b.h>)" or "import <a>".
func (r *nameReader) isInHeaderName() bool {
	const longestPath = 64
	start := r.start
	for r.start-start < longestPath && (r.isWordAt(start-1) || isAnyOf(r.at(start-1), '/', '.', '-')) {
		start--
	}
	before := r.text[:start]
	return r.at(start-1) == '<' && (bytes.HasSuffix(before, []byte("__has_include(<")) || bytes.HasSuffix(before, []byte("import <")))
}

// hasRubySign reports whether a ? or a ! after the current word is the end of a method's name.
func (r *nameReader) hasRubySign() bool {
	isOperator := r.at(r.end+1) == '=' && !isAnyOf(r.at(r.end+2), '=', '~', '>') // a!=b
	return isAnyOf(r.at(r.end), '?', '!') && !isOperator && r.at(r.start-1) != '@'
}

// isPartOfLiteral reports whether the current word is a string's prefix, as in r"a", or the end of a regex or a number, as in /a/g and 1.e5.
func (r *nameReader) isPartOfLiteral() bool {
	if after := r.at(r.end); after == '"' || after == '\'' || after == '#' && r.grammar == Rust {
		return r.isStringPrefix(r.bytesOf(r.token))
	}
	if r.previous.kind == literal && r.previous.end == r.start && (r.grammar == JavaScript || r.grammar == Ruby) {
		return r.at(r.start-1) == '/' || r.at(r.previous.start) == '%'
	}
	if r.at(r.start-1) == '"' && (r.grammar == C && (r.is("s") || r.is("sv")) || r.grammar == CSharp && (r.is("u8") || r.is("U8"))) {
		return true
	}
	if r.previous.kind != '.' || r.previous.end != r.start || r.afterLast == r.previous.start || !r.isWordAt(r.start-2) {
		return r.grammar == PHP && r.is("php") && r.at(r.start-1) == '?'
	}
	switch r.grammar {
	case C, Go, Java:
		return true
	case Python, JavaScript: // Their numbers have members too, as in 1.5.real.
		return strings.IndexByte("eEjJ", r.text[r.start]) >= 0 && r.classes[r.at(r.start+1)] != letter
	}
	return false
}

func (in *input) isStringPrefix(letters []byte) bool {
	const longestPrefix = len("u8R")
	prefixLetters := [Component + 1]string{C: "u8ULR", Python: "rRbBuUfFtT", Rust: "bcr", PHP: "bB"}
	return len(letters) <= longestPrefix && len(bytes.Trim(letters, prefixLetters[in.grammar])) == 0
}

// readShellWord yields the variables in a word such as $HOME/$NAME, or else the whole word, which may be a command.
func (r *nameReader) readShellWord() {
	if bytes.IndexByte(r.bytesOf(r.token), '$') < 0 {
		r.emit(Name{Start: r.start, End: r.start + len(bytes.TrimSuffix(r.bytesOf(r.token), []byte("+")))}) // as in list+=(a)
	}
	for i := r.start; i < r.end; i++ {
		if r.text[i] == '$' {
			r.readVariable(i + 1)
		}
	}
}

// readVariable yields the name of letters, digits and underscores that begins at i, if one does, and returns its end.
func (r *nameReader) readVariable(i int) int {
	end := r.plainNameEnd(i)
	r.emit(Name{Start: i, End: end})
	return end
}

// plainNameEnd returns the end of the name at i, which has none of the signs that some grammars take for letters.
func (in *input) plainNameEnd(i int) int {
	plain := &byteClasses[None]
	if plain[in.at(i)] != letter {
		return i
	}
	for plain[in.at(i)] <= digit {
		i++
	}
	return i
}
