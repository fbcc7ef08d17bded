package segment

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/searchtest"
	"github.com/spur-search/spur/test/tier"
)

func refined(p *query.Pattern) *Query {
	return Compile(planner.For(p), p.Multiline).Refined(func() *planner.Plan { return planner.Refine(p) })
}

func docsOf(texts [][]byte) []Doc {
	docs := make([]Doc, len(texts))
	for i, text := range texts {
		binary.BigEndian.PutUint32(docs[i].ID[:], uint32(i))
		docs[i].Text = text
	}
	return docs
}

// padded adds blocks that match nothing, until the segment's lists are read as a large one's are.
func padded(texts [][]byte) [][]byte {
	for range 32_000 {
		texts = append(texts, []byte("\x01"))
	}
	return texts
}

func TestNoMatchIsRefinedAway(t *testing.T) {
	seeded(t, 8, func(t *testing.T, r *rand.Rand) {
		const examples = 24
		patterns := tier.Size(400, 100)
		var cases []searchtest.Case
		var texts [][]byte
		for range patterns {
			c := searchtest.RandomShapedCase(t, r)
			cases = append(cases, c)
			for range examples {
				texts = append(texts, c.Example(r))
			}
			// A long line has a filter.
			texts[len(texts)-1] = append(texts[len(texts)-1], bytes.Repeat([]byte("~"), longBlock)...)
		}
		for _, texts := range [][][]byte{texts, padded(texts)} {
			docs := docsOf(texts)
			s, err := copyAll(write(t, docs), docs)
			require.NoError(t, err)
			matched := 0
			for i, c := range cases {
				candidates := s.Candidates(refined(c.Pattern))
				for doc := i * examples; doc < (i+1)*examples; doc++ {
					if len(c.Matches(texts[doc])) > 0 {
						require.True(t, candidates.Has(uint32(doc)), "%s matches %q, but is refined to %s", c.Query, texts[doc], planner.Refine(c.Pattern))
						matched++
					}
				}
			}
			require.Greater(t, matched, patterns*examples/4)
		}
	})
}

func TestRefinementsRuleOutNearMisses(t *testing.T) {
	for _, c := range []struct{ query, match, miss string }{
		{`/\bload\b/`, "x.Load()", "reload loads"},
		{`/\bkey\b/`, "x\u212Aey", "monkey"},
		{`/\bload\b/ case:yes`, "load()", "Load()"},
		{`/func\s+name/`, "func\fname", "func f(name)"},
		{`/func\s+name/`, "func\rname" + strings.Repeat("~", longBlock), "func f(name)"},
		{`/static\s+string/`, "static \tstring", "static int f(string)"},
		{`sTring case:yes`, "sTring", "String"},
		{`RETURNS case:yes`, "RETURNS", "returns"},
		{`/\d{3}-\d{2}-\d{4}/`, "123-45-6789", "2024-01-02"},
		{`/(\d+\.){3}\d+/`, "10.0.255.1", "1.22.3"},
		{`/[0-9a-f]{40}/`, "da39a3ee5e6b4b0d3255bfef95601890afd80709", "da39a3ee5e6b4b0d 3255bfef95601890afd80709"},
		{`/key-[a-z]{16}/`, "key-abcdefghij\u212Almnop", "key-value"},
	} {
		q, err := query.Parse(c.query)
		require.NoError(t, err)
		texts := [][]byte{[]byte(c.match)}
		for range 16 {
			texts = append(texts, bytes.Repeat([]byte(c.miss+"\n"), 2))
		}
		for _, texts := range [][][]byte{texts, padded(texts)} {
			candidates := write(t, docsOf(texts)).Candidates(refined(q.Terms[0].Pattern))
			require.Zero(t, candidates.Seek(0), c.query)
			require.EqualValues(t, uint32(End), candidates.Seek(1), c.query)
		}
	}
}
