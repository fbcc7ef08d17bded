package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/wire"
)

func (s *Shard) segmentsSearched(t *testing.T) int {
	snap, err := s.Snapshot(nil)
	require.NoError(t, err)
	defer snap.Release()
	return len(snap.Contents)
}

// stageHuge stages a push in so many slices, and calls between after each.
func (w *world) stageHuge(repo uint32, word string, sliceCount int, between func(slice int)) *testPush {
	const filesPerSlice = 20
	w.setWord(repo, public)
	p := w.newPush(repo, numbered(sliceCount*filesPerSlice, word))
	p.Bundles = make([]*wire.BundleRef, sliceCount)
	w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}})
	for i, ops := range slices.Collect(slices.Chunk(p.ops, filesPerSlice)) {
		w.stage(p, ops)
		between(i)
	}
	return p
}

func TestAHugePushKeepsItsSegmentsFewWithNoOtherMerges(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.stageHuge(1, "huge", 200, func(int) { require.LessOrEqual(t, w.shards[0].Stats().Segments, 2*fanIn+2) })
}

func TestSearchesLookInNoneOfAHugePushsSegmentsUntilItIsPublished(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	s := w.shards[0]
	p := w.stageHuge(1, "huge", 30, func(slice int) {
		w.push(2, map[string]string{fmt.Sprint(slice, ".go"): fmt.Sprintln("small", slice)})
		w.settle(s)
		require.Equal(t, 1, s.segmentsSearched(t))
	})
	require.Empty(t, w.find("huge", admin))

	// Another push may rely on its content before that.
	w.push(3, map[string]string{"copy.go": "huge 7\n"})
	require.Equal(t, []string{"3:copy.go"}, w.find("huge", admin))
	w.apply(&wire.Update{Published: []uint64{p.Seq}})
	require.Len(t, w.find("huge", admin), len(p.ops)+1)
	w.settle(s)
	require.Equal(t, 1, s.Stats().Segments)
}

func TestWhatADiscardedHugePushLeftGoesWhileAnotherIsStaged(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	s := w.shards[0]
	discarded := w.stageHuge(1, "discarded", 12, func(int) {})
	kept := w.stageHuge(2, "kept", 5, func(int) {})
	s.Staging.Discard(discarded.Seq)
	w.settle(s)
	require.EqualValues(t, len(kept.ops), s.Stats().Blobs)
}

func TestAHugePushsEventsBecomeOneRunBeforeItIsPublished(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	p := w.stageHuge(1, "huge", 250, func(int) {})
	staged := w.shards[0].Staging.staged[p.Seq]
	require.Less(t, len(staged.loose), maxLooseEvents)
	require.Len(t, staged.runs, 1)
}

func TestOtherSearchesLookInNoSegmentOfPatches(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	for round := range 20 {
		w.push(1, map[string]string{fmt.Sprint(round, ".go"): fmt.Sprintln("file", round)})
		key := patch.Commit{ID: "c", Place: uint32(round + 1)}.Key([]byte("a.go"))
		w.push(wire.HistoryBits|1, map[string]string{string(key): fmt.Sprintln("@@ -0,0 +1 @@\n+patch", round)})
	}
	w.settle(w.shards[0])
	restored := w.open(w.checkpoint(w.shards[0]))
	for _, s := range []*Shard{w.shards[0], restored} {
		w.settle(s)
		require.Equal(t, []int{2, 1}, []int{s.Stats().Segments, s.segmentsSearched(t)})
	}
}
