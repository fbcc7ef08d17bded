package shard

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestOpsStagedBesideTheirContentAreClassifiedBeforeApply(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	w.setWord(1, public)
	for round := range 50 {
		files := map[string]string{}
		for i := range 6 {
			files[fmt.Sprintf("r%d/f%d.go", round, i)] = fmt.Sprintln("alpha", round)
		}
		p := w.newPush(1, files)
		var staging sync.WaitGroup
		for i, op := range p.ops {
			ops, blobs := w.slice(p, []*wire.Op{op}, 0)
			if i != round%len(p.ops) {
				blobs = nil
			}
			staging.Go(func() {
				if err := s.Staging.Stage(t.Context(), p.Push, ops, blobs); err != nil {
					t.Error(err)
				}
			})
		}
		staging.Wait()
		require.Empty(t, s.Staging.staged[p.Seq].unclassified)
		w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
		require.Len(t, w.find(fmt.Sprintf("lang:go path:r%d/", round), admin), len(files))
	}
}

func TestManyOpsThatWaitForAnotherPushBecomeRunsAndNoneIsLost(t *testing.T) {
	const files = 3 * maxLooseEvents
	w := newWorld(t, 1)
	s := w.shards[0]
	w.setWord(1, public)
	w.setWord(2, public)
	original, fork := w.newPush(1, numbered(files, "alpha")), w.newPush(2, numbered(files, "alpha"))
	fork.sent = nil
	w.stage(fork, fork.ops)
	require.Len(t, s.Staging.staged[fork.Seq].unclassified, files)

	var staging sync.WaitGroup
	for part := range slices.Chunk(original.ops, maxLooseEvents/3) {
		ops, blobs := w.slice(original, part, 0)
		staging.Go(func() { assert.NoError(t, s.Staging.Stage(t.Context(), original.Push, ops, blobs)) })
	}
	staging.Wait()
	for _, p := range []*testPush{original, fork} {
		require.Less(t, len(s.Staging.staged[p.Seq].loose), maxLooseEvents)
	}
	w.apply(&wire.Update{Accepted: []*wire.Push{original.Push, fork.Push}, Published: []uint64{original.Seq, fork.Seq}})
	require.Equal(t, 2*files, s.state.current.stack.Len())
	w.check(all(w.now(`/ 20\d$/`)), admin)
}
