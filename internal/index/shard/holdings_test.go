package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/room"
)

func TestHoldingsCountEachOwnersLiveFilesAndDistinctBytes(t *testing.T) {
	const few, many, copying, gone = 1, 2, 3, 4
	w := newWorld(t, 1)
	huge := strings.Repeat("one of a few huge files\n", 40_000)
	tiny := map[string]string{}
	for n := range 3 * holdingSamples {
		tiny[fmt.Sprintf("%05d", n)] = ""
	}
	for owner, files := range map[uint32]map[string]string{
		few: {"a": huge, "b": huge + "b"}, many: tiny, copying: {"a": huge, "copy": huge}, gone: {"a": huge + "gone"},
	} {
		w.setWord(owner, access.Public(owner, 0))
		w.push(owner, files)
	}
	w.push(gone, map[string]string{"a": deleted})
	held, err := w.shards[0].Holdings(w.epoch())
	require.NoError(t, err)
	require.InEpsilon(t, 2*len(huge), held[few], 0.01)
	require.InEpsilon(t, len(huge), held[copying], 0.01)
	require.InEpsilon(t, len(tiny)*(room.RowBytes+5), held[many], 0.01)
	require.Zero(t, held[gone])
}

func TestOnlyAShardThatHasChangedIsSampledAgain(t *testing.T) {
	const owner = 1
	w := newWorld(t, 1)
	w.setWord(owner, access.Public(owner, 0))
	w.push(owner, map[string]string{"a": "text\n"})
	sampleAt := func(epoch uint64) *holdingsSample {
		_, err := w.shards[0].Holdings(epoch)
		require.NoError(t, err)
		return w.shards[0].holdings.Load()
	}
	first := sampleAt(w.epoch())
	require.Positive(t, first.byOwner[owner])
	require.Same(t, first, sampleAt(w.epoch()+1))

	before := w.epoch()
	w.push(owner, map[string]string{"a": deleted})
	require.Positive(t, sampleAt(before).byOwner[owner])
	require.Zero(t, sampleAt(w.epoch()).byOwner[owner])
}
