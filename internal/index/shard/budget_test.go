package shard

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALargeMergeWaitsForMemoryWhileSmallOnesGoOn(t *testing.T) {
	const free, total = 20 << 10, 30 << 10
	w := newWorld(t, 1)
	s := w.shards[0]
	w.push(1, numbered(400, "filler\n"))
	w.settle(s)
	segment, run := s.state.current.contents[0].part, s.state.current.runs[0].part

	s.merger.budget = newMergeBudget(free, total)
	release, ok := s.merger.budget.admit(total)
	require.True(t, ok)
	for i := range 5 {
		w.push(1, map[string]string{fmt.Sprint("new", i, ".go"): fmt.Sprintln("alpha", i)})
		w.settle(s)
	}
	require.Equal(t, []*part{segment, run}, []*part{s.state.current.contents[0].part, s.state.current.runs[0].part})
	require.Equal(t, []int{2, 2}, []int{s.Stats().Segments, s.Stats().Runs})
	require.True(t, s.Stats().Merging)

	release()
	w.settle(s)
	require.Equal(t, []int{1, 1}, []int{s.Stats().Segments, s.Stats().Runs})
	_, ok = s.merger.budget.admit(total)
	require.True(t, ok, "the merges gave their memory back")
}

func TestAMergeThatIsCancelledBeforeItStartsHoldsNothing(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	s.merger.budget = newMergeBudget(0, 1)
	w.push(1, numbered(400, "filler\n"))
	w.push(2, numbered(400, "other\n"))
	w.clock.Add(int64(maxInMemory))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := s.Maintain(ctx)
	require.ErrorIs(t, err, context.Canceled)
	w.settle(s)
	require.Equal(t, []int{1, 1}, []int{s.Stats().Segments, s.Stats().Runs})
}
