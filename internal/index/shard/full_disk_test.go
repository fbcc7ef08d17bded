package shard

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk/disktest"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func worldWithFullDisk(t *testing.T) (w *world, free func()) {
	w, fs := newWorld(t, 1), disktest.New()
	s, err := w.openOn(fs)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	w.shards[0] = s
	for _, u := range w.log {
		require.NoError(t, s.Apply(stepOf(u, 0)))
	}
	w.setWord(1, public)
	fs.BeforeChange = func() error { return syscall.ENOSPC }
	return w, func() { fs.BeforeChange = nil }
}

func TestAShardIsFullUntilItsDiskTakesWhatWaits(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	const size = 1 << 20
	w, free := worldWithFullDisk(t)
	s := w.shards[0]
	for i := 0; !s.Staging.IsFull(); i++ {
		require.LessOrEqual(t, i*size, 32<<20)
		p := w.newPush(1, map[string]string{"a.txt": fmt.Sprintln(i) + strings.Repeat("filler\n", size/7)})
		ops, blobs := w.slice(p, p.ops, 0)
		if err := s.Staging.Stage(t.Context(), p.Push, ops, blobs); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
		}
	}
	free()
	w.settle(s)
	require.False(t, s.Staging.IsFull())
}

func TestStagingThatFailsAgainAndAgainTakesNoMoreMemory(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	for _, files := range []int{maxLooseEvents, 3 * maxLooseEvents} {
		w, free := worldWithFullDisk(t)
		s, copies := w.shards[0], map[string]string{}
		for i := range files {
			copies[fmt.Sprint(i, strings.Repeat("d", 200))] = "alpha\n"
		}
		p := w.newPush(1, copies)
		ops, blobs := w.slice(p, p.ops, 0)
		heldAfter := func(attempts int) []int {
			for range attempts {
				_ = s.Staging.Stage(t.Context(), p.Push, ops, blobs) // Some fit in memory.
			}
			staged := s.Staging.staged[p.Seq]
			return []int{len(staged.pins), len(staged.loose), len(staged.runs)}
		}
		require.Equal(t, heldAfter(2*fanIn), heldAfter(fanIn))

		free()
		w.stage(p, p.ops)
		w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
		w.check(all(w.now("alpha")), admin)
	}
}
