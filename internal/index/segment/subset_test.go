package segment

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestForksOfASubsetAgreeWithMapsAndLeaveEachOtherAlone(t *testing.T) {
	const limit = 3*numbersPerPage + 70
	random := rand.New(rand.NewPCG(1, 1))
	sets, models := []Subset{NewSubset(limit)}, []map[uint32]bool{{}}
	for range 60 {
		parent := random.IntN(len(sets))
		set, model := sets[parent].Fork([]*Scratch{nil, new(Scratch)}[random.IntN(2)]), maps.Clone(models[parent])
		first := random.Uint32N(limit)
		end := min(limit, first+random.Uint32N(1<<random.IntN(14)))
		switch random.IntN(3) {
		case 0:
			set.AddRange(first, end)
			for n := first; n < end; n++ {
				model[n] = true
			}
		case 1:
			for n := first; n < end; n++ {
				set.Remove(n)
				delete(model, n)
			}
		default:
			var some []uint32
			for n := first; n < end; n += 1 + random.Uint32N(100) {
				some = append(some, n)
				model[n] = true
			}
			set.AddAll(some)
		}
		sets, models = append(sets, set), append(models, model)
	}
	for i, set := range sets {
		want := slices.Sorted(maps.Keys(models[i]))
		require.Equal(t, len(want), set.Estimate())
		require.Equal(t, End, int(set.Seek(End)))
		for range 20 {
			from := random.Uint32N(limit)
			to := from + random.Uint32N(limit-from+1)
			require.True(t, slices.Equal(between(want, from, to), set.appendRange(nil, from, to)), "set %d in [%d, %d)", i, from, to)
			require.Equal(t, append(slices.Clone(between(want, from, End)), End)[0], set.Seek(from))
		}
	}
}

func TestEndingsGiveWhatAnEarlierEpochHad(t *testing.T) {
	const epochs, kept = 1000, 300
	var all, earlier Endings
	for epoch := uint64(1); epoch <= epochs; epoch++ {
		earlier = all
		all = all.With([]Ending{{Since: epoch - min(epoch, 3), Epoch: epoch, Number: uint32(epoch)}}, epoch-min(epoch, kept))
	}
	require.Equal(t, []uint32{703, 702, 701}, slices.Collect(all.At(epochs-kept)))
	require.Equal(t, []uint32{1000, 999}, slices.Collect(all.At(998)))
	require.Equal(t, []uint32{999}, slices.Collect(earlier.At(998)))
	count := 0
	for _, batch := range all {
		count += len(batch.endings)
	}
	require.Less(t, count, 2*kept, "those before the horizon go")
}

func TestUndatedEndingsComeAfterThoseThatWereAddedMeanwhile(t *testing.T) {
	all := Endings{}.With([]Ending{{1, Undated, 1}, {Undated, Undated, 2}, {1, 3, 3}}, 0)
	all = all.With([]Ending{{1, 5, 4}}, 0).Dated(7).With([]Ending{{1, 6, 5}}, 0).With([]Ending{{1, 9, 6}}, 0)
	for epoch, want := range map[uint64][]uint32{2: {6, 1, 5, 4, 3}, 4: {6, 1, 5, 4}, 5: {6, 1, 5}, 6: {6, 1}, 7: {6}, 9: nil} {
		require.Equal(t, want, slices.Collect(all.At(epoch)), "epoch %d", epoch)
	}
}

func TestABatchThatSpansADatedEpochHidesNoneOfItsEndings(t *testing.T) {
	all := Endings{}.With([]Ending{{1, Undated, 1}}, 0).Dated(7).With([]Ending{{1, 5, 2}, {1, 7, 3}}, 0)
	require.ElementsMatch(t, []uint32{1, 3}, slices.Collect(all.At(6)))
	all = all.With([]Ending{{1, 4, 4}, {1, 7, 5}}, 0)
	require.ElementsMatch(t, []uint32{1, 2, 3, 5}, slices.Collect(all.At(4)))
}
