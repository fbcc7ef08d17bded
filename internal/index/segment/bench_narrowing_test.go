package segment

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
)

var narrowedRegex = flag.String("regex", `func\s+(Read|Write)File\(`, "the regex that BenchmarkNarrowing follows")

// BenchmarkNarrowing counts the text that is left after each step of one search.
// It is the worked example of docs/architecture.md.
func BenchmarkNarrowing(b *testing.B) {
	parsed, err := query.Parse("/" + *narrowedRegex + "/")
	require.NoError(b, err)
	pattern := parsed.Terms[0].Pattern
	refinement := planner.Refine(pattern)
	substrings := Compile(planner.For(pattern), pattern.Multiline)
	refined := substrings.Refined(func() *planner.Plan { return refinement })
	s := corpusSegment(b)
	b.Log("refinement:", refinement)

	anyText := func([]byte) bool { return true }
	steps := []struct {
		name  string
		query *Query
		keep  func(block []byte) bool
	}{
		{"everything", Compile(&planner.Plan{Op: planner.All}, false), anyText},
		{"substrings", substrings, anyText},
		{"refined", refined, anyText},
		{"verified", refined, match.Compile(pattern).Match},
	}
	for _, step := range steps {
		b.Run(step.name, func(b *testing.B) {
			var left amountOfText
			for b.Loop() {
				left = textLeft(s, step.query, step.keep)
			}
			b.ReportMetric(float64(left.files), "files")
			b.ReportMetric(float64(left.blocks), "blocks")
			b.ReportMetric(float64(left.bytes)/1e3, "KB")
		})
	}
}

type amountOfText struct{ files, blocks, bytes int }

// textLeft adds up the query's candidate blocks that keep accepts.
func textLeft(s *Segment, q *Query, keep func(block []byte) bool) (left amountOfText) {
	var text []byte
	candidates := s.Candidates(q)
	for doc := candidates.Seek(0); doc != End; doc = candidates.Seek(doc + 1) {
		before := left.blocks
		for _, block := range candidates.Blocks(doc) {
			text = s.AppendBlock(text[:0], block)
			if keep(text) {
				left.blocks++
				left.bytes += len(text)
			}
		}
		if left.blocks > before {
			left.files++
		}
	}
	return left
}
