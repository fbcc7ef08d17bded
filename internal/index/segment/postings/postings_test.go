package postings

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// randomList has runs and gaps of every scale, and sometimes the universe's first and last values.
func randomList(r *rand.Rand, universe uint32) (values []uint32) {
	gap := uint32(1) << r.IntN(14)
	for v := r.Uint32N(min(gap, universe)); v < universe; v += 1 + r.Uint32N(gap) {
		values = append(values, v)
		if r.IntN(200) == 0 {
			gap = 1 << r.IntN(16)
		}
	}
	if r.IntN(3) == 0 {
		values = slices.Compact(append(values, universe-1))
	}
	return values
}

// withSlack adds bytes that would show if they were taken as part of the list.
func withSlack(r *rand.Rand, data []byte) []byte {
	return append(data, slices.Repeat([]byte{byte(r.IntN(2) * 255)}, Slack)...)
}

// stored is a Source that panics if it is asked for bytes that it doesn't have.
type stored []byte

func (s stored) Fill(dst []byte, at, _, _ uint64) { copy(dst, slices.Clip(s)[at:][:len(dst)]) }

func valuesOf(w *Window) (values []uint32) {
	for v, ok := w.Next(0); ok; v, ok = w.Next(v + 1) {
		values = append(values, v)
	}
	return values
}

func TestALayoutByteByByte(t *testing.T) {
	// 3 values below 100 have 5 low bits each: 3, 8 and 13. Buckets 0 to 3 hold 1, 2, 0 and 0.
	require.Equal(t, []byte{0b000_00011, 0b1_01101_01, 0b000110}, Append(nil, []uint32{3, 40, 45}, 100))
	require.Equal(t, []byte{0b1000_0001, 0b10}, Append(nil, []uint32{0, 7, 9}, 10))
}

func TestListsDecodeToWhatWasEncoded(t *testing.T) {
	for seed := range uint64(600) {
		r := rand.New(rand.NewPCG(seed, 0))
		universe := 1 + r.Uint32N(1<<r.IntN(19))
		values := randomList(r, universe)
		count := uint32(len(values))
		data := Append([]byte("x"), values, universe)[1:]
		require.Len(t, data, Size(count, universe), "seed %d", seed)

		sorter := NewSorter(universe)
		for range 2 {
			shuffled := slices.Clone(values)
			r.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
			require.Equal(t, data, sorter.Append(nil, shuffled), "seed %d", seed)
		}
		require.True(t, slices.Equal(values, AppendValues(nil, withSlack(r, data), count, universe)), "seed %d", seed)
	}
}

func TestWindowsAgreeWithSets(t *testing.T) {
	for seed := range uint64(600) {
		r := rand.New(rand.NewPCG(seed, 0))
		universe, jump := 1+r.Uint32N(1<<r.IntN(18)), uint32(1)<<r.IntN(15)
		var sets [2][]uint32
		var lists [2]List
		for i := range sets {
			sets[i] = randomList(r, universe)
			lists[i].Open(stored(Append([]byte("x"), sets[i], universe)), 1, uint32(len(sets[i])), universe)
		}
		var first, both Window
		for from := r.Uint32N(jump); from < universe; {
			end := first.Fill(from, min(from+1+r.Uint32N(2*WindowSize>>r.IntN(8)), universe))
			lists[0].Intersect(&first)
			both.Copy(&first)
			lists[1].Intersect(&both)
			first.Subtract(&both)

			var want [2][]uint32 // only in the first, and in both
			start, _ := slices.BinarySearch(sets[0], from)
			stop, _ := slices.BinarySearch(sets[0], end)
			for _, v := range sets[0][start:stop] {
				if _, found := slices.BinarySearch(sets[1], v); found {
					want[1] = append(want[1], v)
				} else {
					want[0] = append(want[0], v)
				}
			}
			require.Equal(t, want, [2][]uint32{valuesOf(&first), valuesOf(&both)}, "seed %d", seed)
			require.Equal(t, want[1] == nil, both.Empty(), "seed %d", seed)
			from = end + r.Uint32N(jump)
		}
	}
}

func TestGarbageStaysWithinTheWindow(t *testing.T) {
	for seed := range uint64(1000) {
		r := rand.New(rand.NewPCG(seed, 0))
		universe := 1 + r.Uint32N(1<<r.IntN(16))
		count := 1 + r.Uint32N(universe)>>r.IntN(12)
		data, mask := make([]byte, Size(count, universe)+Slack), byte(r.Uint32()>>r.IntN(40))
		for i := range data {
			data[i] = byte(r.Uint32()) & mask
		}
		AppendValues(nil, data, count, universe)
		var list List
		list.Open(stored(data[:len(data)-Slack]), 0, count, universe)
		var w Window
		for from := uint32(0); from < universe; {
			end := w.Fill(from, universe)
			list.Intersect(&w)
			require.False(t, slices.ContainsFunc(valuesOf(&w), func(v uint32) bool { return v < from || v >= end }), "seed %d", seed)
			from = end + r.Uint32N(1<<r.IntN(14))
		}
	}
}
