package match

import (
	"bytes"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
)

var benchQueries = [][2]string{
	{"rare", `concatenatedModuleInfo`},
	{"common", `return`},
	{"alternation", `/pullImages|criImageService|WithTimeout|GetExitCode/`},
	{"strong", `/func \(\w+ \*?\w+\) Close\(/`},
	{"weak", `/\w+Error\(/`},
	{"date", `/\d{4}-\d{2}-\d{2}/`},
	{"no_literal", `/\b[0-9a-f]{40}\b/`},
}

// benchBlocks cuts the source of net/http into blocks of about 2 KB, as the index does.
func benchBlocks(b *testing.B) (blocks [][]byte, size int64) {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(b, err)
	names, _ := filepath.Glob(filepath.Join(strings.TrimSpace(string(root)), "src/net/http/*.go"))
	for _, name := range names {
		text, err := os.ReadFile(name)
		require.NoError(b, err)
		size += int64(len(text))
		for len(text) > 0 {
			_, end := lineAround(text, 0, min(2048, len(text)-1))
			blocks, text = append(blocks, text[:end+1]), text[end+1:]
		}
	}
	return blocks, size
}

// BenchmarkLines finds every line and range, against Go's regexp on each line.
func BenchmarkLines(b *testing.B) {
	blocks, size := benchBlocks(b)
	for _, q := range benchQueries {
		matchers := compile(b, q[1])
		b.Run(q[0]+"/spur", func(b *testing.B) {
			b.SetBytes(size)
			var c Collector
			for b.Loop() {
				for _, block := range blocks {
					c.Start(matchers, Options{MaxLines: 1000})
					_, _ = c.Add(Chunk{Text: block, FirstLine: 1})
					c.Finish()
				}
			}
		})
		b.Run(q[0]+"/regexp", func(b *testing.B) {
			b.SetBytes(size)
			re := regexp.MustCompile(matchers[0].pattern.Regexp.String())
			for b.Loop() {
				for _, block := range blocks {
					for line := range bytes.Lines(block) {
						re.FindAllIndex(line, -1)
					}
				}
			}
		})
	}
}

// BenchmarkSetup is what a query costs each shard process: "prepare" always, and "first"
// in all if there is a block to verify and to build lines from.
func BenchmarkSetup(b *testing.B) {
	block := []byte("func (c *conn) Close() error {\n\tctx := context.WithTimeout(parent) // since 2024-01-31\n\treturn parseError(err)\n}\n")
	for _, q := range benchQueries {
		prepare := func() *Matcher {
			parsed, _ := query.Parse(q[1])
			planner.For(parsed.Terms[0].Pattern)
			return Compile(parsed.Terms[0].Pattern)
		}
		b.Run(q[0]+"/prepare", func(b *testing.B) {
			for b.Loop() {
				prepare()
			}
		})
		b.Run(q[0]+"/first", func(b *testing.B) {
			var c Collector
			for b.Loop() {
				c.Start([]*Matcher{prepare()}, Options{MaxLines: 10})
				_, _ = c.Add(Chunk{Text: block, FirstLine: 1})
			}
		})
	}
}

// BenchmarkEndlessStates runs a regex that has more states than a DFA can keep. A step is priced at a nanosecond.
func BenchmarkEndlessStates(b *testing.B) {
	random, text := rand.New(rand.NewPCG(1, 2)), make([]byte, 256<<10)
	for i := range text {
		text[i] = "abcdefghijklmnopqrstuvwxyz     \n"[random.IntN(32)]
	}
	m, steps := compile(b, `/[a-m][a-z ]{18}[n-z] [0-9a-f]{3}\d[a-z]/`)[0], 0
	for b.Loop() {
		_, last, _ := m.Anew().MatchYield(text, func() error { steps += StepsPerYield; return nil })
		steps += last
	}
	b.ReportMetric(float64(b.Elapsed())/float64(steps), "ns/step")
	b.ReportMetric(float64(steps)/float64(b.N), "steps/op")
}
