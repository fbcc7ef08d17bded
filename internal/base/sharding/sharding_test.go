package sharding

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
)

// evenBlobs returns blobs whose hashes are spread evenly, so that each shard of a small layout has several.
func evenBlobs() (ids []blob.ID) {
	for hash := uint64(0); hash < 1<<32; hash += 1 << 23 {
		var id blob.ID
		binary.BigEndian.PutUint32(id[16:], uint32(hash))
		ids = append(ids, id)
	}
	return ids
}

func TestAHalvingMovesOnlyTheLowestShardsBlobs(t *testing.T) {
	for _, roots := range []uint32{1, 2, 3, 5} {
		for halved := range uint32(30) {
			before, after := Even(roots).Halve(halved), Even(roots).Halve(halved+1)
			used := roaring.New()
			for _, id := range evenBlobs() {
				was, is := before.ShardOf(id), after.ShardOf(id)
				used.Add(is)
				if was == halved {
					require.Equal(t, was, (is-roots)/2)
				} else {
					require.Equal(t, was, is)
				}
			}
			require.Equal(t, after.List(), used.ToArray())
			require.Equal(t, after.List(), slices.Collect(after.All()))
		}
	}
}

func TestASetOverlapsExactlyTheShardsThatShareABlobWithIt(t *testing.T) {
	random, blobs := rand.New(rand.NewPCG(1, 0)), evenBlobs()
	for range 2000 {
		first := Even(1 + random.Uint32N(5))
		stored, asked := first.Halve(random.Uint32N(15)), first.Halve(random.Uint32N(15))
		members, want := roaring.New(), roaring.New()
		for shard := range stored.All() {
			if random.IntN(3) == 0 {
				members.Add(shard)
			}
		}
		for _, id := range blobs {
			if members.Contains(stored.ShardOf(id)) {
				want.Add(asked.ShardOf(id))
			}
		}
		require.Equal(t, want.ToArray(), NewSet(members).In(asked.Span).ToArray(), "%v of %v, in %v", members, stored, asked)
	}
}

func TestSetsAreSmallAndComeBack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, n := range []int{0, 1, 2, 30, 240, 300, 20_000} {
		shards := roaring.New()
		for range n {
			shards.Add(random.Uint32N(2000))
		}
		set := NewSet(shards)
		require.LessOrEqual(t, len(set), min(251, 1+2*n))
		require.Equal(t, shards.ToArray(), set.In(Even(2000).Span).ToArray())
	}
}

func TestATableNeedNotBeginAtShardZero(t *testing.T) {
	table := NewTable[string](Even(2).Halve(1).Span)
	table.Set(1, "one")
	table.Set(3, "three")
	table.Clone().Set(2, "only in the clone")
	require.Equal(t, []string{"", "one", "", "three", ""}, []string{table.At(0), table.At(1), table.At(2), table.At(3), table.At(4)})
	for shard, value := range table.All() {
		require.Equal(t, table.At(shard), value)
	}
}

func TestRelativesAreTheShardsWhoseRangesShareABlob(t *testing.T) {
	random, blobs := rand.New(rand.NewPCG(1, 0)), evenBlobs()
	for range 300 {
		layout := Even(1 + random.Uint32N(5)).Halve(random.Uint32N(15))
		span, shard := layout.WithHalves(random.Uint32N(uint32(layout.Len()))), random.Uint32N(60)
		var want []uint32
		for other := range span.All() {
			isShared := func(id blob.ID) bool { return span.RangeOf(shard).Holds(id) && span.RangeOf(other).Holds(id) }
			if slices.ContainsFunc(blobs, isShared) {
				want = append(want, other)
			}
		}
		require.ElementsMatch(t, want, slices.Collect(span.Relatives(shard)), "%d in %v", shard, span)
		for _, id := range blobs {
			for _, holder := range span.Lineage(layout.ShardOf(id)) {
				require.True(t, span.RangeOf(holder).Holds(id))
			}
		}
	}
}
