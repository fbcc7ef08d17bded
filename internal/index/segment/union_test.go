package segment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAUnionFollowsItsMasksAndChangesNeither(t *testing.T) {
	const limit = 10 * numbersPerPage
	random := rand.New(rand.NewPCG(1, 1))
	numbersOf := func(s *Subset) []uint32 { return s.appendRange(nil, 0, limit) }
	// The two masks have pages of their own, and some in common.
	changed := func(v *Mask, firstPage uint32) *Mask {
		next := v.Fork(nil)
		for range random.IntN(4) {
			doc := (firstPage+random.Uint32N(6))*numbersPerPage + random.Uint32N(8)*100
			if extent := (Extent{doc, doc, doc + 2}); next.Has(doc) {
				next.Remove(extent)
			} else {
				next.Add(extent)
			}
		}
		return &next
	}
	first, second := &Mask{docs: NewSubset(limit), blocks: NewSubset(limit)}, &Mask{docs: NewSubset(limit), blocks: NewSubset(limit)}
	var union *Union
	for range 300 {
		first, second = changed(first, 0), changed(second, 4)
		ofFirst, ofSecond := numbersOf(&first.blocks), numbersOf(&second.blocks)
		want := slices.Compact(slices.Sorted(slices.Values(slices.Concat(ofFirst, ofSecond))))
		union = union.Of(first, second)
		require.True(t, union.IsOf(first, second))
		joined := first.Fork(new(Scratch))
		joined.AddMask(second)
		for _, got := range []*Mask{&union.Mask, &joined} {
			require.Equal(t, want, numbersOf(&got.blocks))
			require.Equal(t, []int{len(want), len(want) / 2}, []int{got.blocks.size, got.Len()})
		}

		joined.blocks.AddRange(0, limit)
		require.Equal(t, ofFirst, numbersOf(&first.blocks))
		require.Equal(t, ofSecond, numbersOf(&second.blocks))
	}
}
