package match

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/query"
)

// wholeWordsIn tries every range of a line, from the left and the longest first, against a regex of Go's that must match all of it.
func wholeWordsIn(line string, whole *regexp.Regexp) (found [][2]int) {
	isWord := func(r rune, _ int) bool { return r == '_' || unicode.In(r, unicode.L, unicode.Nd, unicode.M) }
	isCut := func(at int) bool { return at == len(line) || utf8.RuneStart(line[at]) }
	for start := 0; start < len(line); start++ {
		if !isCut(start) || isWord(utf8.DecodeLastRuneInString(line[:start])) {
			continue
		}
		for end := len(line); end > start; end-- {
			if isCut(end) && !isWord(utf8.DecodeRuneInString(line[end:])) && whole.MatchString(line[start:end]) {
				found = append(found, [2]int{start, end})
				start = end - 1
				break
			}
		}
	}
	return found
}

func TestWholeWordsAgreeWithTryingEveryRange(t *testing.T) {
	pieces := []string{
		"ber", "BER", "\u00fc", "u\u0308", "caf", "\u00e9", "e\u0301", "-", "2", "\u0664", "$", "total", "_", "k", "\u212a", "(",
		"語", "\u0301", "😀", "—", "\u00a0", " ", " ", " ",
	}
	// No regex here prefers a shorter match to a longer one that is also a whole word.
	for typed, meaning := range map[string]string{
		`ber`: `ber`, `-2`: `-2`, `/-2/`: `-2`, `/\$total/`: `\$total`, `k`: `k`, `"total("`: `total\(`, `語`: `語`, `—`: `—`, `"ber ber"`: `ber ber`,
		"/\u00fcber/": "\u00fcber", "\u00fcber": "(?:\u00fc|u\u0308)ber", "cafe\u0301": "caf(?:\u00e9|e\u0301)",
		`/ber|bertotal/`: `ber|bertotal`, `/(\w)+/`: `\w+`, `/[-$]+/`: `[-$]+`, `/\pL{2,4}/`: `\pL{2,4}`, `/(?-i)BER/`: `(?-i)BER`, `/\Q$/`: `\$`,
	} {
		written, err := query.WholeWords(typed)
		require.NoError(t, err)
		parsed, err := query.Parse(written)
		require.NoError(t, err, written)
		matcher, whole := Compile(parsed.Terms[0].Pattern), regexp.MustCompile(`(?i)^(?:`+meaning+`)$`)
		const seed = 28
		rng, matches := rand.New(rand.NewPCG(seed, 0)), 0
		for range 20000 {
			var line strings.Builder
			for range 1 + rng.IntN(7) {
				line.WriteString(pieces[rng.IntN(len(pieces))])
			}
			var got [][2]int
			_, err := matcher.Each([]byte(line.String()), nil, func(start, end int) bool {
				got = append(got, [2]int{start, end})
				return true
			})
			require.NoError(t, err)
			require.Equal(t, wholeWordsIn(line.String(), whole), got, "seed %d: %s in %+q", seed, written, line.String())
			require.Equal(t, len(got) > 0, matcher.Match([]byte("\u00e9\n"+line.String()+"\n\u00e9")))
			matches += len(got)
		}
		require.Positive(t, matches, typed)
	}
}
