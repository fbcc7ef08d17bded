package match

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// inPieces collects a text's lines a piece at a time, and counts the yields, which measure the work.
func inPieces(t *testing.T, matchers []*Matcher, text string, maxBytes int) (lines []string, yields int) {
	options := Options{MaxLines: 1 << 30, MaxBytes: maxBytes, Yield: func() error {
		yields++
		return nil
	}}
	for {
		piece := collect(t, matchers, options, Chunk{Text: []byte(text), FirstLine: 1})
		lines = append(lines, describe(piece.Lines)...)
		if piece.Place == nil {
			return lines, yields
		}
		options.Place, options.AfterLine = piece.Place, piece.Lines[len(piece.Lines)-1].Number
	}
}

func TestPiecesAddUpToTheWhole(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, query := range []string{`/a\n/`, `/a\n\nb/ k`, `/(?s)a.*?b/ /b*/`, `/\n?/`, `/\Aa|b\n+a/ ab`, `/(?s)k.*/ /^$/`, `/a\n*/ /\bb/`} {
		matchers := compile(t, query)
		for range 300 {
			var text strings.Builder
			for range random.IntN(40) {
				text.WriteString([]string{"a", "b", "k", "é", " ", "\n", "\n"}[random.IntN(7)])
			}
			whole, _ := inPieces(t, matchers, text.String(), 0)
			pieces, _ := inPieces(t, matchers, text.String(), 1+random.IntN(150))
			require.Equal(t, whole, pieces, "%s in %q", query, &text)
		}
	}
}

func TestPiecesSearchATextOnce(t *testing.T) {
	matchers, text := compile(t, `/o+k\n/`), strings.Repeat(strings.Repeat(" ", 200)+"ok\n", 20_000)
	whole, once := inPieces(t, matchers, text, 0)
	pieces, yields := inPieces(t, matchers, text, 256<<10)
	require.Equal(t, len(whole), len(pieces))
	require.Positive(t, once)
	require.LessOrEqual(t, yields, 2*once)
}
