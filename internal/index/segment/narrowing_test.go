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

// coldDisk has segments of which nothing is cached.
type coldDisk struct {
	*disktest.FS
	disk *disk.Disk
	// steps has an "a" for each range that is asked for, and an "r" for each that is read.
	steps string
}

func newColdDisk() *coldDisk {
	d := &coldDisk{FS: disktest.New()}
	d.disk = d.Disk(64)
	d.OnPrefetch = func(disk.Span) { d.steps += "a" }
	d.AfterRead = func([]byte) error { d.steps += "r"; return nil }
	return d
}

// add makes a segment that has some lines far apart among many numbers.
func (d *coldDisk) add(t *testing.T, name string, lines ...string) *Segment {
	var texts [][]byte
	for i := range 20_000 {
		texts = append(texts, fmt.Appendf(nil, "%x\n", uint64(i)*0x9e3779b97f4a7c15))
	}
	for i, line := range lines {
		texts[i*len(texts)/len(lines)] = []byte(line)
	}
	stored, err := os.ReadFile(write(t, docsOf(texts)).stored.path.Name)
	require.NoError(t, err)
	require.NoError(t, d.disk.Path(name).Write(stored))
	s, err := Open(d.disk.Path(name))
	require.NoError(t, err)
	t.Cleanup(s.Release)
	d.steps = ""
	return s
}

// coldSteps searches one such segment.
func coldSteps(t *testing.T, lines []string, plan *planner.Plan) (steps string, found int) {
	d := newColdDisk()
	s := d.add(t, "segment", lines...)
	found = len(allBlocks(s.Seeing(&Scratch{Meter: new(disk.Meter)}, maskOfAll(s)).Candidates(Compile(plan, false))))
	return d.steps, found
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

func TestAListOnDiskIsAskedForInEachSegmentThatTheCallerReads(t *testing.T) {
	d := newColdDisk()
	first, second, hidden := d.add(t, "first"), d.add(t, "second"), d.add(t, "hidden")
	scratch, none := &Scratch{Meter: &disk.Meter{Slow: someWaits}}, hidden.NewMask(DocRange{})
	view := first.Seeing(scratch, maskOfAll(first))
	second.Seeing(scratch, maskOfAll(second))
	hidden.Seeing(scratch, &none)
	require.Positive(t, view.Candidates(Compile(literal("123"), false)).Estimate())
	require.Equal(t, "ar", d.steps)
}

func TestAFewDocsAreTriedOnTheCachedListsFirst(t *testing.T) {
	d := newColdDisk()
	s := d.add(t, "segment", "xyz\n", "qzj\n")
	search := func(within Within, words ...string) []uint32 {
		plan := &planner.Plan{Op: planner.And}
		for _, word := range words {
			plan.Kids = append(plan.Kids, literal(word))
		}
		return allBlocks(s.Seeing(new(Scratch), maskOfAll(s)).CandidatesWithin(Compile(plan, false), within))
	}
	withDigits := search(nil, "123")
	var others []uint32
	for doc := uint32(0); len(others) < 300; doc++ {
		if !slices.Contains(withDigits, doc) {
			others = append(others, doc)
		}
	}
	d.steps = ""
	require.Empty(t, search(Within{{s.SetOf(others)}}, "qzj", "123"))
	require.Empty(t, d.steps)
}
