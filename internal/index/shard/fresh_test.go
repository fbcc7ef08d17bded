package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func TestATrickleLeavesASmallShardOneSegmentAndFewRunsAndWritesNoFile(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	w.push(1, numbered(100, "filler\n"))
	w.settle(s)
	require.NoError(t, s.Folder.saveNow())
	files := listDir(t, s.Folder.dir.Name)
	for i := range 20 {
		w.clock.Add(int64(minWait + time.Second))
		require.NoError(t, maintainNow(t.Context(), s))
		require.Len(t, w.find("alpha", admin), i)
		if isAnEighth := i == 13; i == 0 || isAnEighth {
			require.Equal(t, 1, s.Stats().Runs)
		} else {
			require.Equal(t, 2, s.Stats().Runs, "the fresh events are merged, and the rest left alone")
		}
		w.push(1, map[string]string{fmt.Sprint(i, ".go"): fmt.Sprintln("alpha", i)})
		require.Equal(t, 1, s.Stats().Segments, "staging has merged it")
	}
	require.Equal(t, files, listDir(t, s.Folder.dir.Name))

	w.clock.Add(int64(idleAfter))
	require.NoError(t, maintainNow(t.Context(), s))
	for p := range s.state.current.parts() {
		require.True(t, p.onDisk)
	}
}

func TestAShardKnowsWhetherItsPartsAreSaved(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	require.True(t, s.Folder.SavedParts())
	w.push(1, map[string]string{"a.go": "alpha\n"})
	require.False(t, s.Folder.SavedParts())
	require.NoError(t, s.Folder.saveNow())
	w.apply(&wire.Update{})
	require.True(t, s.Folder.SavedParts(), "an entry that brings it nothing")
	w.settle(s)
	require.False(t, s.Folder.SavedParts(), "a merge")
	require.True(t, w.open(w.checkpoint(s)).Folder.SavedParts())
}

func TestATrickleDoesNotKeepMuchDeletedTextInASmallShard(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	w.push(1, numbered(10, "filler\n"))
	w.push(2, map[string]string{"large.txt": strings.Repeat("secret\n", smallCopy/2)})
	w.clock.Add(int64(time.Second))
	require.NoError(t, maintainNow(t.Context(), s))
	w.setWord(2, 0)
	w.expire()
	for i := range 2 {
		w.push(1, map[string]string{fmt.Sprint(i, ".go"): fmt.Sprintln("alpha", i)})
		w.clock.Add(int64(time.Second))
		require.NoError(t, maintainNow(t.Context(), s))
	}
	require.Less(t, s.Stats().ContentBytes, uint64(smallCopy))
}

func TestASaveAfterJoiningWritesOneSegmentForTheLastPushes(t *testing.T) {
	t.Parallel()
	const pushes = 8
	w := newWorld(t, 1)
	s := w.shards[0]
	for i := range pushes {
		w.push(1, map[string]string{fmt.Sprint("f", i): fmt.Sprintln("alpha", i)})
	}
	require.Equal(t, pushes, s.Stats().Segments)
	require.NoError(t, s.JoinFresh(t.Context()))
	w.shards[0] = w.open(w.checkpoint(s))
	require.Equal(t, 1, w.shards[0].Stats().Segments)
	require.Len(t, w.find("alpha", admin), pushes)
}

func TestALoadOfALargeShardKeepsOnlyItsComingPieceInMemory(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	const size = 3 * segment.BufferedText / (2 * fanIn) // fanIn of them are worth a merge, and would get an index.
	w := newWorld(t, 1)
	s := w.shards[0]
	for i := range 2 * largestPiece / size {
		w.push(1, map[string]string{fmt.Sprint(i, ".txt"): fmt.Sprintln(i) + strings.Repeat("filler\n", size/7)})
		s.merger.policy.loadPiece.Store(largestPiece) // As in a shard of 2 GB.
		require.NoError(t, maintainNow(t.Context(), s))
		s.merger.policy.loadPiece.Store(largestPiece)
		for _, c := range s.state.current.contents {
			require.Equal(t, c.onDisk, c.Indexed(), "no merge is due to write a segment that has its index")
			require.True(t, !c.onDisk || c.TextBytes() > 2*segment.BufferedText, "an index of %d bytes of text is dear to merge", c.TextBytes())
		}
	}
}
