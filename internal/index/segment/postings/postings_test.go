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
			require.Equal(t, values, sorter.Sort(shuffled), "seed %d", seed)
		}
		renumber := make([]uint32, universe)
		var want []uint32
		for _, v := range values {
			renumber[v] = Dropped
			if r.IntN(9) > 0 {
				renumber[v] = r.Uint32N(Dropped)
				want = append(want, renumber[v])
			}
		}
		got, ok := AppendRenumbered(nil, withSlack(r, data), count, renumber)
		require.True(t, ok && slices.Equal(want, got), "seed %d", seed)
	}
}

func TestListsAgreeWithSets(t *testing.T) {
	var buffers Buffers
	for seed := range uint64(600) {
		r := rand.New(rand.NewPCG(seed, 0))
		universe := 1 + r.Uint32N(1<<r.IntN(21))
		var sets [2][]uint32
		var lists [2]List
		for i := range sets {
			sets[i] = randomList(r, universe)
			lists[i] = Open(stored(Append([]byte("x"), sets[i], universe)), 1, uint32(len(sets[i])), universe)
		}
		for range 30 {
			from := r.Uint32N(universe)
			to := min(from+1+r.Uint32N(1<<r.IntN(21)), universe)
			start, _ := slices.BinarySearch(sets[0], from)
			stop, _ := slices.BinarySearch(sets[0], to)
			first := lists[0].AppendRange(&buffers, nil, from, to)
			require.True(t, slices.Equal(sets[0][start:stop], first), "seed %d", seed)
			require.True(t, slices.Equal(sets[0][start:stop], lists[0].Keep(&buffers, slices.Clone(first))), "seed %d", seed)

			both := slices.DeleteFunc(slices.Clone(first), func(v uint32) bool {
				_, found := slices.BinarySearch(sets[1], v)
				return !found
			})
			require.True(t, slices.Equal(both, lists[1].Keep(&buffers, first)), "seed %d", seed)
			if lists[0].bitmap && lists[1].bitmap {
				var bitmap Bitmap
				bitmap.Fill(from, to)
				lists[0].Intersect(&buffers, &bitmap)
				lists[1].Intersect(&buffers, &bitmap)
				require.True(t, slices.Equal(both, bitmap.AppendTo(nil)), "seed %d", seed)
				require.Equal(t, len(both) == 0, bitmap.Empty(), "seed %d", seed)
			}
		}
	}
}

func TestGarbageStaysInOrderAndWithinItsRange(t *testing.T) {
	for seed := range uint64(1000) {
		r := rand.New(rand.NewPCG(seed, 0))
		universe := 1 + r.Uint32N(1<<r.IntN(16))
		count := 1 + r.Uint32N(universe)>>r.IntN(12)
		data, mask := make([]byte, Size(count, universe)+Slack), byte(r.Uint32()>>r.IntN(40))
		for i := range data {
			data[i] = byte(r.Uint32()) & mask
		}
		AppendRenumbered(nil, data, count, make([]uint32, universe))
		list := Open(stored(data[:len(data)-Slack]), 0, count, universe)
		var buffers Buffers
		for from := uint32(0); from < universe; {
			end := min(from+1+r.Uint32N(1<<r.IntN(14)), universe)
			values := list.AppendRange(&buffers, nil, from, end)
			require.False(t, slices.ContainsFunc(values, func(v uint32) bool { return v < from || v >= end }), "seed %d", seed)
			require.True(t, slices.IsSorted(values), "seed %d", seed)
			from = end + r.Uint32N(1<<r.IntN(14))
		}
		asked := randomList(r, universe)
		require.True(t, slices.IsSorted(list.Keep(&buffers, asked)), "seed %d", seed)
	}
}

func TestKeepAmongAgreesWithASearchForEach(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	some := func() (values []uint32) {
		oneIn := 1 << random.IntN(11)
		for value := range uint32(1000) {
			if random.IntN(oneIn) == 0 {
				values = append(values, value<<22)
			}
		}
		return values
	}
	for range 300 {
		values, others := some(), some()
		want := slices.DeleteFunc(slices.Clone(values), func(value uint32) bool { return !slices.Contains(others, value) })
		require.Equal(t, append([]uint32{7}, want...), AppendShared([]uint32{7}, values, others))
		require.True(t, slices.Equal(want, KeepAmong(values, others)))
	}
}
