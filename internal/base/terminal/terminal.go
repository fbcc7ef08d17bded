// Package terminal keeps other people's text from acting on a user's terminal.
package terminal

import (
	"fmt"
	"io"
	"os"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"
)

// Is reports whether w is a terminal.
func Is(w io.Writer) bool {
	file, ok := w.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// Safe spells out control characters other than the tab, invalid bytes, and the
// marks that reorder text, as \x1b or \u202e. All else stays as it is. A line of
// JSON keeps its value, since JSON leaves unescaped only those spelled with \u.
func Safe(s string) string {
	var out strings.Builder
	copied := 0
	for i, r := range s {
		if (r >= ' ' && r <= '~') || r == '\t' {
			continue
		}
		_, size := utf8.DecodeRuneInString(s[i:])
		switch {
		case size == 1 && r != unicode.MaxASCII:
			fmt.Fprintf(&out, `%s\x%02x`, s[copied:i], s[i])
		case unicode.In(r, unicode.Cc, unicode.Bidi_Control):
			fmt.Fprintf(&out, `%s\u%04x`, s[copied:i], r)
		default:
			continue
		}
		copied = i + size
	}
	if copied == 0 {
		return s
	}
	return out.String() + s[copied:]
}

var dollarEscaper = strings.NewReplacer(`\`, `\\`, `'`, `\'`, "\t", `\t`)

// ShellWord writes s so that it can be shown on a terminal, and pasted into a shell as
// one argument. It uses no double quotes, in which an interactive shell expands "!".
func ShellWord(s string) string {
	if Safe(s) == s && !strings.Contains(s, "\t") {
		return "'" + strings.ReplaceAll(s, "'", `'\''`) + "'"
	}
	// Inside $'…', a shell reads Safe's escapes back.
	return "$'" + Safe(dollarEscaper.Replace(s)) + "'"
}
