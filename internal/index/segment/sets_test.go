package segment

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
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
