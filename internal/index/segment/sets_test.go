package segment

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/disk/disktest"
	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/search/planner"
)

func TestCachedListsAreTriedBeforeRarerOnesOnDisk(t *testing.T) {
	// The numbers' lists lie between those of "aaa" and "bbb", and that of "___", so they share no page.
	texts := [][]byte{[]byte("aaa\n___\n"), []byte("aaa\n"), []byte("bbb\n"), []byte("bbb\n")}
	for i := range 20_000 {
		texts = append(texts, fmt.Appendf(nil, "%d\n", i*7919))
	}
	s := reopen(t, write(t, docsOf(texts)), 8)
	search := func(op planner.Op, words ...string) (blocks int, reads uint64) {
		plan := &planner.Plan{Op: op}
		for _, word := range words {
			plan.Kids = append(plan.Kids, literal(word))
		}
		var meter disk.Meter
		found := blocksOf(s.Using(&Scratch{Meter: &meter}), Compile(plan, false))
		return len(found), meter.Reads
	}
	blocks, _ := search(planner.Or, "aaa", "bbb")
	require.Equal(t, 4, blocks)

	blocks, reads := search(planner.And, "aaa", "bbb", "___")
	require.Zero(t, blocks)
	require.Zero(t, reads, "the cached lists have no block in common")

	blocks, reads = search(planner.And, "aaa", "___")
	require.Equal(t, 1, blocks)
	require.EqualValues(t, 1, reads)
}

func maskOfAll(s *Segment) *Mask {
	mask := s.NewMask(DocRange{End: s.Len()})
	for doc := range s.Len() {
		mask.Add(s.Extent(doc))
	}
	return &mask
}

func TestListsOnDiskAreAskedForTogether(t *testing.T) {
	var texts [][]byte
	for i := range 20_000 {
		texts = append(texts, fmt.Appendf(nil, "%d\n", i*7919))
	}
	fs := disktest.New()
	stored, err := os.ReadFile(write(t, docsOf(append(texts, []byte("111 444 888\n")))).stored.path.Name)
	require.NoError(t, err)
	require.NoError(t, fs.Disk(8).Path("segment").Write(stored))
	// steps has an "a" for each list that is asked for, and an "r" for each that is read.
	steps := func(op planner.Op, meter disk.Meter) (steps string) {
		s, err := Open(fs.Disk(8).Path("segment"))
		require.NoError(t, err)
		defer s.Release()
		fs.OnPrefetch = func(disk.Span) { steps += "a" }
		fs.AfterRead = func([]byte) error { steps += "r"; return nil }
		plan := &planner.Plan{Op: op, Kids: []*planner.Plan{literal("111"), literal("444"), literal("888")}}
		require.Positive(t, s.Seeing(&Scratch{Meter: &meter}, maskOfAll(s)).Candidates(Compile(plan, false)).Estimate())
		return steps
	}
	require.Equal(t, "aaarrr", steps(planner.Or, disk.Meter{}))
	require.Equal(t, "rrr", steps(planner.Or, disk.Meter{Background: true}))
	require.Equal(t, "rrr", steps(planner.And, disk.Meter{}))
	require.Equal(t, "raarr", steps(planner.And, disk.Meter{Slow: manyWaits}))
}

// No code that the shares come from has the first word, and some has the second. Here it is the other way round.
func TestAWrongShareCostsASampleAndNoWalk(t *testing.T) {
	const docs = 20_000
	texts := slices.Repeat([][]byte{[]byte("qzj\n")}, docs)
	texts[docs/2] = []byte("qzj mux\n")
	s := write(t, docsOf(texts))
	work := 0
	scratch := &Scratch{Spend: func(ns int) bool { work += ns; return true }}
	both := Both(Compile(literal("qzj"), false), Compile(literal("mux"), false))
	found := s.Seeing(scratch, maskOfAll(s)).Candidates(both)
	require.Equal(t, 1, found.Estimate())
	require.Equal(t, "qzj mux\n", string(s.AppendText(nil, found.Seek(0))))
	require.Less(t, work, docs*costOfDecode/10)
}

func TestEverySlotHasAShare(t *testing.T) {
	require.Len(t, sharesInText, grams.Slots)
	require.Len(t, sharesInPaths, grams.Slots)
}
