package segment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/search/planner"
)

func allBlocks(c *Candidates) (blocks []uint32) {
	for doc := c.Seek(0); doc != End; doc = c.Seek(doc + 1) {
		blocks = append(blocks, c.Blocks(doc)...)
	}
	return blocks
}

// randomDocsOf returns about one in so many of a segment's.
func randomDocsOf(r *rand.Rand, s *Segment, oneIn int) (docs []uint32) {
	for doc := range s.Len() {
		if r.IntN(oneIn) == 0 {
			docs = append(docs, doc)
		}
	}
	return docs
}

func TestEvaluatingWholeFindsWhatStretchesDo(t *testing.T) {
	seeded(t, 6, func(t *testing.T, r *rand.Rand) {
		shape := [][2]int{{3, 3000}, {150, 5000}, {4000, 100}}[r.IntN(3)]
		docs := randomDocs(r, shape[0], shape[1])
		wholes := 0
		for _, s := range []*Segment{build(t, docs), write(t, docs)} {
			mask := s.NewMask(DocRange{End: r.Uint32N(s.Len())})
			for _, doc := range randomDocsOf(r, s, 1+r.IntN(3)) {
				mask.Add(s.Extent(doc))
			}
			for range 100 {
				seen, refinement := []*Mask{nil, &mask}[r.IntN(2)], randomPlan(r, docs, 1)
				root := randomPlan(r, docs, r.IntN(3))
				if r.IntN(4) == 0 { // This isn't plain, so its refinement goes first.
					root = &planner.Plan{Op: planner.Or, Kids: slices.Repeat([]*planner.Plan{root}, mostPlainUses+1)}
				}
				q := Compile(root, false).Refined(func() *planner.Plan { return refinement })
				other := Compile(randomPlan(r, docs, 1), false)
				within := Within{{s.SetOf(randomDocsOf(r, s, 2)), s.SetOf(randomDocsOf(r, s, 100))}}
				plain, lazy := s.Seeing(&Scratch{IsPlain: true}, seen), s.Seeing(new(Scratch), seen)

				c, wanted := plain.Candidates(q), allBlocks(lazy.CandidatesWithin(q, within))
				require.Equal(t, allBlocks(lazy.Candidates(q)), allBlocks(c))
				require.Equal(t, wanted, allBlocks(plain.CandidatesWithin(q, within)))
				if kept, ok := c.Within(within); ok && refinement.Op != planner.All {
					require.Equal(t, wanted, allBlocks(kept))
					wholes++
				}
				if both, ok := c.Narrowed(plain.Candidates(other), q.Narrowed(other)); ok {
					require.Equal(t, allBlocks(lazy.Candidates(q.Narrowed(other))), allBlocks(both))
				}
			}
		}
		require.Positive(t, wholes)
	})
}

func TestNoPlainQueryMultipliesTheReadsOfAHiddenList(t *testing.T) {
	texts := slices.Repeat([][]byte{[]byte("other\n")}, 4000)
	texts[7] = []byte("qzj\n")
	s := write(t, docsOf(texts))
	mask := s.NewMask(DocRange{End: s.Len()})
	mask.Add(s.Extent(0))
	reads := func(alternatives, queries, times int) uint64 {
		scratch := &Scratch{IsPlain: true, Meter: new(disk.Meter)}
		for range queries {
			q := Compile(&planner.Plan{Op: planner.Or, Kids: slices.Repeat([]*planner.Plan{literal("qzj")}, alternatives)}, false)
			for range times {
				require.Zero(t, s.Seeing(scratch, &mask).SharedCandidates(q).Estimate())
			}
		}
		return scratch.Meter.Hits + scratch.Meter.Reads
	}
	once := reads(1, 1, 1)
	require.Positive(t, once)
	require.Equal(t, once, reads(100, 1, 1), "a query that repeats a list")
	require.Equal(t, once, reads(1, 1, 100), "a request that repeats a query")
	require.Equal(t, reads(1, 200, 1), reads(1, 400, 10), "a request with more queries than are shared")
}
