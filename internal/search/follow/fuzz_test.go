package follow

import (
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/symbols"
)

// FuzzFind clicks in any text, as any language. The gateway does that with whatever was pushed.
func FuzzFind(f *testing.F) {
	eachCase(f, func(_, all string) {
		code := parseMarks(f, all)
		for i, file := range code.files {
			f.Add(string(code.texts[file]), uint8(i))
		}
	})
	f.Fuzz(func(t *testing.T, text string, language uint8) {
		const clicks = 40
		text = strings.ReplaceAll(strings.ToValidUTF8(text, "\uFFFD"), "\x00", "")
		lines := strings.Split(text, "\n")
		code := newMemoryCode(t)
		file := code.add("o/r/a."+extensions[int(language)%len(extensions)], text)
		names := slices.Collect(symbols.Names(symbols.GrammarOf(file.Language), []byte(text)))
		for i := 0; i < len(names); i += 1 + len(names)/clicks {
			answer := code.click(file, names[i].Start)
			require.True(t, utf8.ValidString(answer.Name))
			for _, d := range answer.Definitions {
				require.Contains(t, lines[d.Number-1], d.Text)
			}
		}
	})
}
