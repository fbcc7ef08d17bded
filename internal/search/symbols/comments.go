package symbols

import (
	"slices"
)

// returnsToCode has the bytes by which a grammar can come back to code from something that spans lines, other than a block
// comment: a string's quote, an interpolation's sign, the # that ends an #if 0, or the < after JSX's prose. It also has the
// bracket that ends an interpolation in a string of one line, since the next newline ends that string. A heredoc
// can end at any line, so grammars that have those aren't here.
var returnsToCode = [Component + 1]string{
	C: `"#`, CSharp: `"#{}`, Go: "`", Java: `"`, Kotlin: `"$}`, Scala: `"$}`, Swift: `"\)`, JavaScript: "`$<", Python: `"'{`, Rust: `"`,
}

// AppendPossibleCode appends some whole lines of a text, less the comments that hold no Names whatever came before
// those lines. So a search can rule a file out from a few of its lines. atStart says that nothing came before.
//
// If nothing opens on a line before a comment's sign, then the sign either opens a comment, or lies in a comment or a
// string that began earlier. Either way no code follows it, until a */ or a byte of returnsToCode.
func AppendPossibleCode(dst []byte, g Grammar, lines []byte, atStart bool) []byte {
	if returnsToCode[g] == "" {
		return append(dst, lines...)
	}
	l := lexer{grammar: g, classes: &byteClasses[g], text: lines}
	kept, line := 0, 0
	if !atStart || l.hasAt(0, "#!") {
		line = l.lineEnd(0) + 1
	}
	for line < len(lines) {
		start, end := l.sureComment(line)
		if start < end {
			dst, kept = append(append(dst, lines[kept:start]...), ' '), end
		}
		line = l.lineEnd(end) + 1
	}
	return append(dst, lines[kept:]...)
}

// sureComment returns the comment that begins in the line at an offset, as far as it is sure. That may be empty.
func (l *lexer) sureComment(line int) (start, end int) {
	start = line + slices.IndexFunc(l.text[line:], func(c byte) bool { return l.classes[c] == opener || c == '\n' })
	continuesLine := l.at(line-2) == '\\'
	switch {
	case start < line, continuesLine, l.at(start-1) == '*':
		return line, line
	case l.grammar == Python && l.text[start] == '#', l.hasAt(start, "//"):
		end = l.lineEnd(start)
	case l.hasAt(start, "/*"):
		end = len(l.text)
	default:
		return start, start
	}
	return start, max(start, l.firstReturnToCode(line, end))
}

func (l *lexer) firstReturnToCode(i, end int) int {
	returns := &returnsByByte[l.grammar]
	for i < end && !returns[l.text[i]] && (l.text[i] != '*' || l.at(i+1) != '/') {
		i++
	}
	return i
}

var returnsByByte = func() (all [Component + 1][256]bool) {
	for g, members := range returnsToCode {
		for _, c := range []byte(members) {
			all[g][c] = true
		}
	}
	return all
}()
