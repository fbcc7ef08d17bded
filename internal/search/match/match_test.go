package match

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/searchtest"
	"github.com/spur-search/spur/test/tier"
)

// compile returns the matchers of a query's patterns.
func compile(t testing.TB, text string) []*Matcher {
	q, err := query.Parse(text)
	require.NoError(t, err)
	var matchers []*Matcher
	for _, term := range q.Terms {
		matchers = append(matchers, Compile(term.Pattern))
	}
	return matchers
}

func findAll(m *Matcher, text []byte) [][]int {
	var matches [][]int
	var s scan
	var work meter
	s.begin(m, text, &work)
	for s.next(&work) {
		matches = append(matches, []int{s.start, s.end})
	}
	s.release()
	return matches
}

func TestMatchesAreGos(t *testing.T) {
	matched := 0
	for seed := range uint64(5000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		c := searchtest.RandomCase(t, rng)
		m := Compile(c.Pattern)
		for _, size := range []int{3, 20, 600} {
			text := searchtest.RandomText(rng, size)
			want := c.Matches(text)
			require.Equal(t, want, findAll(m, text), "seed %d: %s on %q", seed, c.Query, text)
			require.Equal(t, want != nil, m.Match(text), "seed %d: %s on %q", seed, c.Query, text)
			matched += min(len(want), 1)
		}
	}
	require.Greater(t, matched, 3000)
}

func FuzzMatchesAreGos(f *testing.F) {
	f.Add(`\w+Error\(`, "return parseError(s)\n")
	f.Add(`(?s)a.*?k|^$`, "a\n\n\u212A\n")
	f.Fuzz(func(t *testing.T, source, text string) {
		q, err := query.Parse("/" + source + "/")
		if err != nil || q.String() != "/"+source+"/" || len(q.Terms) != 1 {
			t.Skip()
		}
		c, valid := searchtest.NewCase(t, source, false), []byte(strings.ToValidUTF8(text, "?"))
		require.Equal(t, c.Matches(valid), findAll(Compile(c.Pattern), valid))
	})
}

func randomLetters(seed uint64, letters string, n int) []byte {
	rng, text := rand.New(rand.NewPCG(seed, 0)), make([]byte, n)
	for i := range text {
		text[i] = letters[rng.IntN(len(letters))]
	}
	return text
}

func TestFullDFAForgetsAndStaysRight(t *testing.T) {
	c := searchtest.NewCase(t, `a[ab]{17}c|c[ab]{17}a`, true)
	m, text := Compile(c.Pattern), randomLetters(1, strings.Repeat("ab", 40)+"c", 60_000)
	require.Equal(t, c.Matches(text), findAll(m, text))
	d := m.takeForward()
	require.Less(t, d.memory, baseMemory+2*memoryPerInst*len(d.prog.Inst))
	require.Less(t, d.states.count(), 10_000, "the text visits over 30,000 states")
}

func TestManyNeedlesShareBuckets(t *testing.T) {
	for _, count := range []int{2, 9, maxNeedles, 3 * maxNeedles} {
		words := make([]string, count)
		for i := range words {
			words[i] = string(randomLetters(uint64(i), "abcdeks", 3+i%4+min(count/100, 1)))
		}
		c, text := searchtest.NewCase(t, strings.Join(words, "|"), false), randomLetters(0, "abcdeksABKS\n", 30_000)
		want := c.Matches(text)
		require.NotEmpty(t, want)
		require.Equal(t, want, findAll(Compile(c.Pattern), text), count)
	}
}

func TestProbeAgreesWithItsPortableTwin(t *testing.T) {
	for seed := range uint64(3000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var p probe
		for i := range p.offsets {
			p.offsets[i] = rng.IntN(20)
			for range rng.IntN(40) {
				p.allow(i, byte(rng.Uint32()), rng.IntN(bucketCount/2)*2+int(seed%2))
			}
		}
		to := rng.IntN(300)
		text := make([]byte, to+20)
		for i := range text {
			text[i] = byte(rng.Uint32())
		}
		for from := 0; from <= to; from++ {
			require.Equal(t, p.nextPortable(text, from, to), p.next(text, from, to), "seed %d", seed)
		}
	}
}

func TestMatchAcrossYieldBoundary(t *testing.T) {
	for _, m := range compile(t, `needle /ne+dle\b/ /\w[e]\w\w\w\w$/`) {
		for pad := yieldEvery - 8; pad < yieldEvery+2; pad++ {
			text := append(bytes.Repeat([]byte("x"), pad), "needle"...)
			require.Equal(t, [][]int{{pad, pad + 6}}, findAll(m, text))
		}
	}
}

func TestYieldStopsEveryKindOfSearch(t *testing.T) {
	stop := errors.New("stop")
	for _, c := range []struct {
		query string
		text  []byte
	}{
		{`needle`, bytes.Repeat([]byte("x"), 1<<20)},
		{`/\d\w\w$/`, bytes.Repeat([]byte("é"), 1<<20)},
		{strings.Repeat("ab", 500) + "ba", bytes.Repeat([]byte("ab"), 5000)},
		{`/a.{500}\d\w/`, randomLetters(1, "ab", 5000)},
	} {
		matchers, calls := compile(t, c.query), 0
		yield := func() error { calls++; return stop }
		matched, _, err := matchers[0].MatchYield(c.text, yield)
		require.ErrorIs(t, err, stop, c.query)
		require.False(t, matched)
		require.Equal(t, 1, calls)

		var collector Collector
		collector.Start(compile(t, c.query), Options{MaxLines: 1, Yield: yield})
		_, err = collector.Add(Chunk{Text: c.text, FirstLine: 1})
		require.ErrorIs(t, err, stop, c.query)
		require.False(t, matchers[0].Match(c.text), "a stopped search must leave the DFA sound")
	}
}

func TestMatcherIsSharedBetweenGoroutines(t *testing.T) {
	c := searchtest.NewCase(t, `\b\w+?(ab|key)\S*`, false)
	m := Compile(c.Pattern)
	var wg sync.WaitGroup
	for seed := range uint64(2 * maxIdle) {
		wg.Go(func() {
			rng := rand.New(rand.NewPCG(seed, 0))
			for range 20 {
				text := searchtest.RandomText(rng, 500)
				assert.Equal(t, c.Matches(text), findAll(m, text), "seed %d", seed)
			}
		})
	}
	wg.Wait()
}

func TestMatchPath(t *testing.T) {
	for _, c := range []struct {
		query   string
		yes, no []string
	}{
		{`path:Main.go`, []string{"cmd/main.go", "domain.gol"}, []string{"main_go"}},
		{`path:*.go`, []string{"a.go", "x/y/A.GO", "a\nb.go"}, []string{"a.go.txt", "a.go\nb"}},
		{`path:src/*.js`, []string{"src/a.js", "app/src/a.js"}, []string{"src/lib/a.js"}},
		{`path:/src/*.js`, []string{"src/a.js"}, []string{"app/src/a.js"}},
		{`path:/src/**/*.js`, []string{"src/a.js", "src/x/y/a.js"}, []string{"srca.js", "lib/src/a.js"}},
		{`path:/src/**`, []string{"src/x/y"}, []string{"src"}},
		{`path:/cmd/main`, []string{"cmd/main.go"}, []string{"x/cmd/main.go"}},
		{`path:a?c`, []string{"abc", "aéc"}, []string{"a/c", "abcd"}},
		{`path:"a?c"`, []string{"xa?cx"}, []string{"abc"}},
		{`path:/^r.s\.txt$/`, []string{"r\xE9s.txt"}, []string{"x/res.txt"}},
		{"path:r\uFFFDs", []string{"r\xE9s.txt"}, []string{"res.txt"}},
		{`path:*.GO case:yes`, []string{"a.GO"}, []string{"a.go"}},
	} {
		m := compile(t, c.query)[0]
		for _, path := range c.yes {
			require.True(t, m.MatchPath([]byte(path)), "%s on %q", c.query, path)
		}
		for _, path := range c.no {
			require.False(t, m.MatchPath([]byte(path)), "%s on %q", c.query, path)
		}
	}
}

func TestADFAThatKeepsBuildingStatesCountsEach(t *testing.T) {
	random, text := rand.New(rand.NewPCG(1, 1)), make([]byte, 100_000)
	for i := range text {
		text[i] = "ab"[random.IntN(2)]
	}
	// Nearly every byte leads to a new state, of about ten threads.
	total := 0
	_, rest, _ := compile(t, `/a[ab]{18}[^ab]/`)[0].MatchYield(text, func() error { total += StepsPerYield; return nil })
	require.Greater(t, (total+rest)/len(text), 10*visitWork+transitionWork)
}

func TestTheDFAsOfOneQueryShareTheirMemory(t *testing.T) {
	tier.Integration(t)
	const patterns = 200
	c, text := searchtest.NewCase(t, `a[ab]{17}c`, true), randomLetters(1, "ab", 10_000)
	text = append(text, "abbbbbbbbbbbbbbbbbc"...)
	large, held := 0, 0
	group := NewGroup(patterns, func() { large++ })
	for range patterns {
		m := group.Compile(c.Pattern)
		require.Equal(t, c.Matches(text), findAll(m, text))
		require.Equal(t, m.takeForward().mostMemory, m.Anew().takeForward().mostMemory)
		held += m.takeForward().mostMemory
	}
	require.Less(t, held, 2*groupMemory)
	require.Zero(t, large)

	for range patterns {
		findAll(group.Compile(c.Pattern), text) // It is as if a second core ran the query.
	}
	require.Equal(t, 1, large)
}
