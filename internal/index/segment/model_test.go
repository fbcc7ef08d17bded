package segment

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/test/tier"
)

// seeded runs a test once for each seed, which is in the subtest's name. Only the integration tier tries more than two.
func seeded(t *testing.T, seeds int, test func(*testing.T, *rand.Rand)) {
	for seed := range uint64(tier.Size(seeds, min(seeds, 2))) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

var words = strings.Fields(`func return Error string context Request handler if else for the int nil
	static void const struct import class public self value index buffer ( ) { } := == -> ; , . "
	Kelvin ſtring ΑΒΓ привет 日本語 ~ | @ $ 0x1f 2024 ____`)

// randomText makes code-like lines. A few are long, a few words are unique, and the last newline may be missing.
func randomText(r *rand.Rand, size int) []byte {
	var text []byte
	for len(text) < size {
		count := r.IntN(12)
		if r.IntN(1500) == 0 {
			count = 500 + r.IntN(2000)
		}
		for range count {
			word := words[r.IntN(1+r.IntN(len(words)))]
			if r.IntN(40) == 0 {
				word = fmt.Sprintf("%x", r.Uint32())
			}
			text = append(append(text, word...), []string{" ", "", "\t", "_"}[r.IntN(4)]...)
		}
		text = append(text, '\n')
	}
	if r.IntN(2) == 0 {
		text = bytes.TrimSuffix(text, []byte("\n"))
	}
	return text
}

func randomDocs(r *rand.Rand, count, meanSize int) []Doc {
	docs := make([]Doc, count)
	for i := range docs {
		doc := &docs[i]
		doc.Tier, doc.Flags, doc.RawSize = uint8(r.IntN(4)*85), Flags(r.IntN(4)), r.Uint32N(1<<20)
		for j := range doc.ID {
			doc.ID[j] = byte(r.Uint32())
		}
		if r.IntN(10) > 0 {
			doc.Text = randomText(r, int(r.ExpFloat64()*float64(meanSize)))
		}
	}
	sortDocs(docs)
	return docs
}

func sortDocs(docs []Doc) { slices.SortFunc(docs, func(a, b Doc) int { return a.Compare(b.Key) }) }

func literal(s string) *planner.Plan {
	return &planner.Plan{Op: planner.Literal, Literal: string(planner.Fold(nil, []byte(s)))}
}

// randomPlan takes literals from near one place in the docs, so that conjunctions often hold.
func randomPlan(r *rand.Rand, docs []Doc, depth int) *planner.Plan {
	near := []byte("an absent text")
	if len(docs) > 0 {
		text := docs[r.IntN(len(docs))].Text
		near = text[r.IntN(len(text)+1):]
	}
	var grow func(depth int) *planner.Plan
	grow = func(depth int) *planner.Plan {
		if depth == 0 || r.IntN(3) == 0 {
			piece := near[r.IntN(min(len(near), 1<<r.IntN(13))+1):]
			piece, _, _ = bytes.Cut(piece[:min(len(piece), 3+r.IntN(1<<r.IntN(9)))], []byte("\n"))
			if plan := literal(strings.ToValidUTF8(string(piece), "")); len(plan.Literal) >= planner.MinLiteral {
				return plan
			}
			return literal(words[r.IntN(8)] + " " + words[r.IntN(len(words))])
		}
		plan := &planner.Plan{Op: []planner.Op{planner.And, planner.Or}[r.IntN(2)]}
		for range 2 + r.IntN(2) {
			plan.Kids = append(plan.Kids, grow(depth-1))
		}
		return plan
	}
	return grow(depth)
}

// holds is the naive meaning of a plan.
func holds(plan *planner.Plan, folded []byte) bool {
	switch plan.Op {
	case planner.Literal:
		return bytes.Contains(folded, []byte(plan.Literal))
	case planner.And:
		return !slices.ContainsFunc(plan.Kids, func(kid *planner.Plan) bool { return !holds(kid, folded) })
	case planner.Or:
		return slices.ContainsFunc(plan.Kids, func(kid *planner.Plan) bool { return holds(kid, folded) })
	}
	return plan.Op == planner.All
}

func build(t testing.TB, docs []Doc) *Segment {
	s, err := Build(t.Context(), docs)
	require.NoError(t, err)
	return s
}

func tempPath(t testing.TB) disk.Path { return disk.Local().Path(t.TempDir() + "/segment") }

// bytesOf returns a copy of all of a segment.
func bytesOf(t testing.TB, s *Segment) []byte {
	if s.stored.file == nil {
		return slices.Clone(s.stored.data)
	}
	require.NoError(t, verify(s))
	data, err := os.ReadFile(s.stored.path.Name)
	require.NoError(t, err)
	return data
}

func verify(s *Segment) error {
	return disk.Stored{Path: s.stored.path, Checksums: s.Checksums()}.Verify(context.Background())
}

// write makes a file, which has postings however little text it holds.
func write(t testing.TB, docs []Doc) *Segment {
	s := writeTo(t, tempPath(t), docs)
	t.Cleanup(s.Release)
	return s
}

func writeTo(t testing.TB, path disk.Path, docs []Doc) *Segment {
	w, err := Create(t.Context(), path)
	require.NoError(t, err)
	for _, doc := range docs {
		require.NoError(t, w.Add(doc))
	}
	s, err := w.Finish()
	require.NoError(t, err)
	return s
}

// requireDocs checks that a segment holds exactly docs, by every way of reading it.
func requireDocs(t *testing.T, s *Segment, docs []Doc) {
	require.EqualValues(t, len(docs), s.Len())
	var raw, size int64
	for i, doc := range docs {
		n := uint32(i)
		require.Equal(t, doc.Info, s.Info(n))
		require.Equal(t, n, s.SeekKey(doc.Key))
		found, ok := s.Find(doc.ID)
		require.True(t, ok)
		require.Equal(t, n, found)
		require.Equal(t, "x"+string(doc.Text), string(s.AppendText([]byte("x"), n)))
		var definitions []Definition
		s.AppendDefiningText(nil, n, &definitions)
		require.Equal(t, doc.Definitions, definitions)
		line := 1
		for block, end := s.Blocks(n); block < end; block++ {
			text := s.AppendBlock(nil, block)
			require.EqualValues(t, line, s.FirstLine(block))
			require.True(t, block == end-1 || text[len(text)-1] == '\n', "a block ends within a line")
			line += bytes.Count(text, []byte("\n"))
		}
		raw, size = raw+int64(doc.RawSize), size+int64(len(doc.Text))
	}
	require.Equal(t, raw, s.RawBytes())
	require.Equal(t, size, s.TextBytes())
}

// requireCover checks random plans against a scan, reading candidates in order and with jumps.
func requireCover(t *testing.T, r *rand.Rand, s *Segment, docs []Doc, plans int) {
	foldedDocs, foldedBlocks := make([][]byte, len(docs)), make([][]byte, s.stored.blocks)
	for i, doc := range docs {
		foldedDocs[i] = planner.Fold(nil, doc.Text)
	}
	for block := range s.stored.blocks {
		foldedBlocks[block] = planner.Fold(nil, s.AppendBlock(nil, block))
	}
	for range plans {
		plan, multiline, stride := randomPlan(r, docs, r.IntN(3)), r.IntN(4) == 0, 1<<r.IntN(3)<<r.IntN(5)
		c := s.Candidates(Compile(plan, multiline))
		for doc := uint32(0); doc < s.Len(); doc += 1 + uint32(r.IntN(stride)) {
			if r.IntN(8) == 0 {
				c.SeekBefore(r.Uint32N(s.Len()), r.Uint32N(s.Len())) // Another pass shares it.
			}
			var offered []uint32
			var found bool
			for range 1 + r.IntN(2) {
				if r.IntN(2) == 0 {
					found = c.Has(doc)
				} else {
					found = c.Seek(doc) == doc
				}
			}
			if found {
				offered = c.Blocks(doc)
				require.Positive(t, c.Estimate())
			}
			whole := multiline && holds(plan, foldedDocs[doc])
			for block, end := s.Blocks(doc); block < end; block++ {
				if !slices.Contains(offered, block) && (whole || holds(plan, foldedBlocks[block]) && holdsOnALine(plan, foldedBlocks[block])) {
					t.Fatalf("plan %v (multiline %v) misses block %d of doc %d", plan, multiline, block, doc)
				}
			}
		}
		require.EqualValues(t, uint32(End), c.Seek(s.Len()))
	}
}

func holdsOnALine(plan *planner.Plan, folded []byte) bool {
	return slices.ContainsFunc(bytes.Split(folded, []byte("\n")), func(line []byte) bool { return holds(plan, line) })
}
