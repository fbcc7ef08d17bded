package segment

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/disk/disktest"
	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/searchtest"
)

// A charge goes by a query's candidates, so those must not depend on what happens to be cached.
func TestCandidatesAreTheSameWhateverIsCached(t *testing.T) {
	seeded(t, 4, func(t *testing.T, r *rand.Rand) {
		var queries []*Query
		var texts [][]byte
		for _, doc := range randomDocs(r, 200, 2000) {
			texts = append(texts, doc.Text)
		}
		for range 60 {
			c := searchtest.RandomShapedCase(t, r)
			texts, queries = append(texts, c.Example(r), c.Example(r)), append(queries, refined(c.Pattern))
		}
		docs := docsOf(texts)
		for range 200 {
			queries = append(queries, Compile(randomPlan(r, docs, r.IntN(4)), false))
		}
		cached := write(t, docs)
		outgrown, inspections := reopen(t, cached, 4+r.Int64N(60)), 0
		for _, q := range queries {
			mask, scratch := []*Mask{nil, maskOfAll(cached)}[r.IntN(2)], &Scratch{Meter: &disk.Meter{Slow: r.Uint64N(2) * manyWaits}}
			require.Equal(t, allBlocks(cached.Seeing(new(Scratch), mask).Candidates(q)), allBlocks(outgrown.Seeing(scratch, mask).Candidates(q)))
			inspections += scratch.inspector.next
		}
		require.Positive(t, inspections)
	})
}

// coldSteps searches a segment of which nothing is cached, and which has some lines far apart among many numbers.
// It returns an "a" for each range that is asked for, and an "r" for each that is read.
func coldSteps(t *testing.T, lines []string, plan *planner.Plan) (steps string, found int) {
	var texts [][]byte
	for i := range 20_000 {
		texts = append(texts, fmt.Appendf(nil, "%x\n", uint64(i)*0x9e3779b97f4a7c15))
	}
	for i, line := range lines {
		texts[i*len(texts)/len(lines)] = []byte(line)
	}
	stored, err := os.ReadFile(write(t, docsOf(texts)).stored.path.Name)
	require.NoError(t, err)
	fs := disktest.New()
	path := fs.Disk(64).Path("segment")
	require.NoError(t, path.Write(stored))
	s, err := Open(path)
	require.NoError(t, err)
	defer s.Release()
	mask := maskOfAll(s)
	fs.OnPrefetch = func(disk.Span) { steps += "a" }
	fs.AfterRead = func([]byte) error { steps += "r"; return nil }
	found = len(allBlocks(s.Seeing(&Scratch{Meter: new(disk.Meter)}, mask).Candidates(Compile(plan, false))))
	return steps, found
}

func TestABlocksTextTakesThePlaceOfListsOnDisk(t *testing.T) {
	const name = "0z1z2z3z4z5z6z7z8z9z"
	steps, found := coldSteps(t, []string{name}, literal(name))
	require.Equal(t, 1, found)
	require.Equal(t, "rr", steps, "the first list, and the text")

	steps, found = coldSteps(t, slices.Repeat([]string{name}, 2*fewToInspect), literal(name))
	require.Equal(t, 2*fewToInspect, found)
	require.Greater(t, strings.Count(steps, "r"), 2, "the text of so many would take more reads than the lists")
	require.Less(t, strings.Count(steps, "r"), 2*fewToInspect)
}

func TestAlternativesWaitForTheDiskTogether(t *testing.T) {
	names := []string{"0x1x2x", "4y5y6y", "8z9zaz"}
	plan := &planner.Plan{Op: planner.Or}
	for _, name := range names {
		plan.Kids = append(plan.Kids, literal(name))
	}
	steps, found := coldSteps(t, names, plan)
	require.Equal(t, len(names), found)
	require.Regexp(t, "^a+r+aaarrr$", steps, "the first lists, and then the texts")
}
