package symbols

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
)

var randomTexts = flag.Int("texts", 5000, "how many random texts to check")

func TestPossibleCode(t *testing.T) {
	for _, c := range []struct {
		grammar     Grammar
		lines, want string
	}{
		{Go, "// a\nb // c\n/* d\ne */ f\n\"g\" // h\n// i ` j\n", "// a\nb  \n */ f\n\"g\" // h\n ` j\n"},
		{C, "a \\\n/* b\nc\n/* d\n#endif\ne", "a \\\n/* b\nc\n #endif\ne"},
		{Python, "\n# a {b}\nc // d", "\n {b}\nc // d"},
		{Ruby, "\n# a", "\n# a"},
	} {
		assert.Equal(t, c.want, string(AppendPossibleCode(nil, c.grammar, []byte(c.lines), false)), c.lines)
	}
}

// Each name of these texts is unlike the others, so it is still there if its bytes are.
func TestPossibleCodeAndSkimmingLoseNoNameOfRandomTexts(t *testing.T) {
	pieces := []string{
		"\n", "\n", "\n", "\n", "\n//", "\n/*", "\n#", " ", "//", "/*", "*/", "/", "*", "#", `"`, `"""`, "'", "'''", "`", `\`, "{", "}", "(", ")", "$", "${", `\(`,
		` f"`, ` f"""`, ` R"(`, `)"`, ` r#"`, `"#`, `$"`, `$@"`, "<", "a>", "</", ":", "!", ".", "1", "\n#if 0", "\n#endif", "\n#define", "#!/", "<<A", "\nA\n", "<?", "?", "%", "#{",
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range *randomTexts {
		var text []byte
		for i := range 2 + random.IntN(12) {
			text = append(text, pieces[random.IntN(len(pieces))]...)
			if random.IntN(3) == 0 {
				text = fmt.Appendf(text, "n%dx", i)
			}
		}
		for g := C; g <= Component; g++ {
			checkNames(t, g, text)
			checkPossibleCode(t, g, text)
		}
	}
}

func checkPossibleCode(t *testing.T, g Grammar, text []byte) {
	from := 0
	for line := range bytes.Lines(text) {
		possible := AppendPossibleCode(nil, g, text[from:], from == 0)
		for name := range Names(g, text) {
			if name.Start >= from && !bytes.Contains(possible, text[name.Start:name.End]) {
				t.Fatalf("grammar %d loses %q of %q from %d on", g, text[name.Start:name.End], text, from)
			}
		}
		from += len(line)
	}
}
