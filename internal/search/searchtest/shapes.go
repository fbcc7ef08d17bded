package searchtest

import (
	"math/rand/v2"
	"regexp/syntax"
	"strings"
	"testing"
	"unicode"
)

// Random text seldom has a long run or a number of some shape. So these regexes come with text made to match them.
var (
	shapedWords = []string{
		"key", "Key", "KEYS", "Secret", "ask", "RETURNS", "Task_1", "0x", "dead", "4", "1.0", "00", "-", ".", ":", "/", " ", "  ", "=",
		`\(`, `\)\)`, "é", "\u212A", "\u017F", `\t`, `\r`, `\b`, `\b`, `\B`, "^", "$", `\s+`, `\s+`, `\s*`, `\s`, `[ \t]*`, `\W+`, `\n`,
		`\d+\.`, `\d{1,3}\.\d+\.`, `\d{4}-\d\d`, `[0-9a-f]{4}-`,
	}
	shapedClasses = []string{
		`\d`, `\d`, "[0-9a-f]", "[0-9A-F]", "[0-9A-Z]", "[A-Za-z0-9]", `[\w-]`, `[A-Za-z0-9+\/]`, "[ks]", "[ -]", "[.:]", "[()]",
		`[^\x00-\x7F]`, `\p{Han}`, ".", `\S`, `[\s\S]`, "[^a]",
	}
	shapedRepeats = []string{"", "", "+", "*", "?", "{2}", "{3}", "{4}", "{1,3}", "{0,9}", "{7,9}", "{8}", "{15}", "{16,}", "{31}", "{32}", "{64}", "{127}", "{130}"}
	neighbours    = []string{"", "", "", " ", "\t", "a", "Z", "7", "_", "-", ".", "\n", "é", "\u212A", "\f", "       "}
)

func shapedRegex(rng *rand.Rand, nested bool) string {
	var b strings.Builder
	for range 1 + rng.IntN(5) {
		switch n := rng.IntN(10); {
		case n < 6:
			b.WriteString(pick(rng, shapedWords))
		case n < 9 || nested:
			b.WriteString(pick(rng, shapedClasses) + pick(rng, shapedRepeats))
		default:
			b.WriteString(pick(rng, groups) + shapedRegex(rng, true))
			if rng.IntN(2) == 0 {
				b.WriteString("|" + shapedRegex(rng, true))
			}
			b.WriteString(")" + pick(rng, shapedRepeats[:7]))
		}
	}
	return strings.ReplaceAll(strings.ReplaceAll(b.String(), `\/`, "/"), "/", `\/`)
}

// RandomShapedCase makes a random regex of words, gaps, numbers and long runs.
func RandomShapedCase(t testing.TB, rng *rand.Rand) Case {
	source := shapedRegex(rng, false)
	if rng.IntN(8) == 0 {
		source += "|" + shapedRegex(rng, true)
	}
	return NewCase(t, source, rng.IntN(2) == 0)
}

// Example makes a text that the pattern is likely to match. It takes no account of ^, $ and \b.
func (c Case) Example(rng *rand.Rand) []byte {
	var b strings.Builder
	b.WriteString(pick(rng, neighbours))
	writeExample(&b, rng, c.Pattern.Regexp)
	b.WriteString(pick(rng, neighbours))
	return []byte(b.String())
}

func writeExample(b *strings.Builder, rng *rand.Rand, re *syntax.Regexp) {
	copies := 1
	switch re.Op {
	case syntax.OpLiteral:
		for _, r := range re.Rune {
			for re.Flags&syntax.FoldCase != 0 && rng.IntN(3) == 0 {
				r = unicode.SimpleFold(r)
			}
			b.WriteRune(r)
		}
	case syntax.OpCharClass:
		ends := re.Rune[rng.IntN(len(re.Rune)/2)*2:]
		b.WriteRune(ends[0] + rng.Int32N(min(ends[1]-ends[0]+1, 100)))
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		b.WriteString(pick(rng, []string{"a", "7", " ", "é"}))
	case syntax.OpAlternate:
		writeExample(b, rng, re.Sub[rng.IntN(len(re.Sub))])
		return
	case syntax.OpQuest:
		copies = rng.IntN(2)
	case syntax.OpStar:
		copies = rng.IntN(4)
	case syntax.OpPlus:
		copies = 1 + rng.IntN(3)
	case syntax.OpRepeat:
		copies = re.Min + rng.IntN(3)
		if re.Max >= 0 {
			copies = min(copies, re.Max)
		}
	}
	for range copies {
		for _, sub := range re.Sub {
			writeExample(b, rng, sub)
		}
	}
}
