package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
)

// moveEarlierPatch has a push give a patch without a record another key. In a replay, both pushes are staged before the first is published.
func moveEarlierPatch(t *testing.T, isReplay bool) {
	const history, text = wire.HistoryBits | 1, "@@ -0,0 +1 @@\n+key\n"
	path, commit := []byte("a"), patch.Commit{ID: "c1", Place: 1}
	old := patch.Record{Commit: commit, First: commit}
	moved := patch.Record{Commit: patch.Commit{ID: "c1", Place: 2, Side: true}, First: old.HandedOn(history, path), Arrived: 100}
	w := newWorld(t, 1)
	w.setWord(history, public)
	first := w.newPush(history, map[string]string{string(old.Key(path)): text})
	second := w.newPush(history, map[string]string{string(moved.Key(path)): text})
	w.stage(first, first.ops)
	if isReplay {
		w.stage(second, second.ops)
	}
	w.apply(&wire.Update{Accepted: []*wire.Push{first.Push}, Published: []uint64{first.Seq}})
	arrived := w.epoch()
	if !isReplay {
		w.stage(second, second.ops)
	}
	w.apply(&wire.Update{Accepted: []*wire.Push{second.Push}, Published: []uint64{second.Seq}})

	id, err := blob.Hash([]byte(text))
	require.NoError(t, err)
	snap, err := w.shards[0].state.snapshot()
	require.NoError(t, err)
	defer snap.Release()
	arrivals := map[string]uint64{}
	snap.stack.Find(id, nil).Each(w.epoch(), locations.Everything{}, func(at locations.Ref) { arrivals[string(at.Path())] = at.Arrived() })
	require.Equal(t, arrived, arrivals[string(moved.Key(path))], "the patch has arrived again")
}

func TestAPatchWithoutARecordKeepsItsArrivalUnderANewKey(t *testing.T) { moveEarlierPatch(t, false) }

func TestAPatchWithoutARecordKeepsItsArrivalInAReplay(t *testing.T) {
	knownbug.Expect(t, "a replica that replays the log loses the arrival of a patch that format 7 stored", "the patch has arrived again")
	moveEarlierPatch(t, true)
}
