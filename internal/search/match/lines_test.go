package match

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/searchtest"
	"github.com/spur-search/spur/internal/wire"
)

func collect(t testing.TB, matchers []*Matcher, options Options, chunks ...Chunk) Result {
	var c Collector
	c.Start(matchers, options)
	for _, chunk := range chunks {
		_, err := c.Add(chunk)
		require.NoError(t, err)
	}
	return c.Finish()
}

func describe(lines []wire.Line) []string {
	var out []string
	for _, line := range lines {
		out = append(out, fmt.Sprintf("%d %s %v", line.Number, line.Text, line.Ranges))
	}
	return out
}

func TestLines(t *testing.T) {
	for _, c := range []struct {
		query, text string
		want        []string
	}{
		{`/(tok){2,}/`, "tok\ntoktok\n", []string{"2 toktok [0 6]"}},
		{`tok`, "toktok", []string{"1 toktok [0 3 3 6]"}},
		{`abc bcd b`, "abcd", []string{"1 abcd [0 4]"}},
		{`/key|class/`, "\u212Aey=1\ncla\u017Fs\n", []string{"1 \u212Aey=1 [0 5]", "2 cla\u017Fs [0 6]"}},
		{`key`, "\u212Aey KEY", []string{"1 \u212Aey KEY [0 5 6 9]"}},
		{`És`, "cafés\n", []string{"1 cafés [3 6]"}},
		{`/\bLoad\b/`, "LoadAll()\nLoad()\n", []string{"2 Load() [0 4]"}},
		{`/^$/`, "a\n\nb\n", []string{"2  [0 0]"}},
		{`/^/`, "", nil},
		{`/a\s*=\s*b/`, "a =\nb\n", nil},
		{`/left,\nright/`, "x left,\nright y\n", []string{"1 x left, [2 7]", "2 right y [0 5]"}},
		{`/a\n/`, "a\nb\n", []string{"1 a [0 1]"}},
		{`/\n\nb/`, "a\n\nb\n", []string{"1 a [1 1]", "2  [0 0]", "3 b [0 1]"}},
	} {
		got := collect(t, compile(t, c.query), Options{MaxLines: 10}, Chunk{Text: []byte(c.text), FirstLine: 1})
		require.Equal(t, c.want, describe(got.Lines), c.query)
	}
}

// slowLines builds every matching line of a text whose lines are all short.
func slowLines(cases []searchtest.Case, text []byte) []wire.Line {
	var matches [][]int
	for _, c := range cases {
		matches = append(matches, c.Matches(text)...)
	}
	var lines []wire.Line
	start := 0
	for i, raw := range slices.Collect(bytes.Lines(text)) {
		line := wire.Line{Number: uint32(i + 1), Text: bytes.TrimSuffix(raw, newline)}
		end := start + len(line.Text)
		var spans [][]uint32
		for _, m := range matches {
			if m[0] <= end && (m[0] >= start || m[1] > start) {
				spans = append(spans, []uint32{uint32(max(m[0], start) - start), uint32(min(m[1], end) - start)})
			}
		}
		slices.SortFunc(spans, slices.Compare)
		for _, s := range slices.CompactFunc(spans, slices.Equal) {
			if n := len(line.Ranges); n > 0 && s[0] < line.Ranges[n-1] {
				line.Ranges[n-1] = max(line.Ranges[n-1], s[1])
			} else {
				line.Ranges = append(line.Ranges, s...)
			}
		}
		if line.Ranges != nil {
			lines = append(lines, line)
		}
		start += len(raw)
	}
	return lines
}

func randomChunks(rng *rand.Rand, text []byte) []Chunk {
	var chunks []Chunk
	for i, line := range slices.Collect(bytes.Lines(text)) {
		if i == 0 || rng.IntN(3) == 0 {
			chunks = append(chunks, Chunk{FirstLine: uint32(i + 1)})
		}
		last := &chunks[len(chunks)-1]
		last.Text = append(last.Text, line...)
	}
	return chunks
}

func TestLinesAgreeWithASlowTwin(t *testing.T) {
	for seed := range uint64(4000) {
		rng := rand.New(rand.NewPCG(seed, 1))
		text := searchtest.RandomText(rng, 300)
		chunks := randomChunks(rng, text)
		var cases []searchtest.Case
		var matchers []*Matcher
		for range 1 + rng.IntN(3) {
			c := searchtest.RandomCase(t, rng)
			cases, matchers = append(cases, c), append(matchers, Compile(c.Pattern))
			if c.Pattern.Multiline {
				chunks = []Chunk{{Text: text, FirstLine: 1}}
			}
		}
		options := Options{MaxLines: uint32(rng.IntN(12)), AfterLine: uint32(rng.IntN(2) * rng.IntN(8))}
		want := slices.DeleteFunc(slowLines(cases, text), func(l wire.Line) bool { return l.Number <= options.AfterLine })
		got := collect(t, matchers, options, chunks...)
		require.Equal(t, describe(want[:min(len(want), int(options.MaxLines))]), describe(got.Lines), "seed %d", seed)
		require.Equal(t, len(want) > int(options.MaxLines), got.More, "seed %d", seed)
		checkContext(t, seed, text, chunks, got.Lines)
	}
}

func checkContext(t *testing.T, seed uint64, text []byte, chunks []Chunk, lines []wire.Line) {
	n := int(seed % 4)
	_, err := AddContext(lines, uint32(n), 0, func(line uint32) (Chunk, error) {
		if i := slices.IndexFunc(chunks, func(c Chunk) bool { return c.FirstLine > line }); i > 0 {
			return chunks[i-1], nil
		}
		return chunks[len(chunks)-1], nil
	})
	require.NoError(t, err)
	all := bytes.Split(bytes.TrimSuffix(text, newline), newline)
	for _, line := range lines {
		i := int(line.Number) - 1
		want := fmt.Sprintf("%q %q", all[max(i-n, 0):i], all[i+1:min(i+1+n, len(all))])
		require.Equal(t, want, fmt.Sprintf("%q %q", line.Before, line.After), "seed %d", seed)
	}
}

func TestLongLineIsAWindow(t *testing.T) {
	for _, matchers := range [][]*Matcher{compile(t, `needle`), compile(t, `/ne+dle/`), compile(t, `/(?s)n.edle/`)} {
		for _, around := range [][2]int{{700_000, 0}, {0, 1000}, {1000, 1000}, {85, 300}, {86, 300}, {340, 0}} {
			before := strings.Repeat("世", around[0])
			long := before + "needle" + strings.Repeat("界", around[1])
			got := collect(t, matchers, Options{MaxLines: 5}, Chunk{Text: []byte(long + "\nneedle"), FirstLine: 1}).Lines
			require.Len(t, got, 2)
			line := got[0]
			require.True(t, utf8.Valid(line.Text))
			require.InDelta(t, MaxLine-2, len(line.Text), 2)
			require.Equal(t, long[line.Offset:][:len(line.Text)], string(line.Text))
			require.Equal(t, []uint32{uint32(len(before)) - line.Offset, uint32(len(before)) - line.Offset + 6}, line.Ranges)
		}
	}
}

func TestRangesStopAtTheWindow(t *testing.T) {
	text := Chunk{Text: []byte(strings.Repeat("abc", 100_000) + "\nabc"), FirstLine: 1}
	for _, query := range []string{`abc`, `/a.c/`, `/(?s)a.c/`} {
		lines := collect(t, compile(t, query), Options{MaxLines: 5}, text).Lines
		require.Len(t, lines[0].Ranges, 2*342, query)
		require.Equal(t, []uint32{1023, 1024}, lines[0].Ranges[2*341:], query)
		require.Equal(t, []string{"2 abc [0 3]"}, describe(lines[1:]), query)
	}
	lines := collect(t, compile(t, `/c.*/`), Options{MaxLines: 5}, text).Lines
	require.EqualValues(t, 2, lines[0].Offset)
	require.Equal(t, []uint32{0, MaxLine}, lines[0].Ranges)

	lines = collect(t, compile(t, `/$/`), Options{MaxLines: 5}, text).Lines
	require.Equal(t, []uint32{MaxLine, MaxLine}, lines[0].Ranges)
	_, err := AddContext(lines, 1, 0, func(uint32) (Chunk, error) { return text, nil })
	require.NoError(t, err)
	require.Equal(t, [][]byte{text.Text[:MaxLine]}, lines[1].Before)
}

func TestDefinedNamesMarkTheirLinesAndLinesCanBeChosen(t *testing.T) {
	chunk := Chunk{Text: []byte("name\nother\nname\nname\nfunc name\nname\n"), FirstLine: 1, Names: []Name{{Start: 5, End: 10}, {Start: 26, End: 30}}}
	var c Collector
	c.Start(compile(t, `name`), Options{MaxLines: 3})
	_, err := c.Add(chunk)
	require.NoError(t, err)
	require.Equal(t, []uint32{5}, c.Narrow([]uint32{1, 2, 5}))
	_, err = c.Add(chunk)
	require.NoError(t, err)
	require.Equal(t, Result{More: true, Lines: []wire.Line{
		{Number: 1, Text: []byte("name"), Ranges: []uint32{0, 4}},
		{Number: 2, Text: []byte("other"), Ranges: []uint32{0, 5}, Definition: true},
		{Number: 5, Text: []byte("func name"), Ranges: []uint32{5, 9}, Definition: true},
	}}, c.Finish())
}
