package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/test/knownbug"
)

func TestDeletingPublicCopiesTakesNoRoomButForTombstones(t *testing.T) {
	const owner = 7
	w := newWorld(t, 1)
	w.setWord(1, access.Public(owner, 0))
	heldAfter := func(content string) uint64 {
		files := map[string]string{}
		for i := range 1000 {
			files[fmt.Sprint("copy", i)] = content
		}
		w.push(1, files)
		w.settle(w.shards[0])
		held, err := w.shards[0].TableBytesByOwner()
		require.NoError(t, err)
		return held[owner].Files
	}
	before := heldAfter("text\n")
	require.LessOrEqual(t, heldAfter(deleted), before)
}

func TestRefiledRowsAndTombstonesArePassingRowsOfTheirOwner(t *testing.T) {
	const owner = 7
	w := newWorld(t, 1)
	held := func() locations.Holding {
		all, err := w.shards[0].TableBytesByOwner()
		require.NoError(t, err)
		require.Len(t, all, 1)
		return all[owner]
	}
	w.setWord(1, access.Public(owner, 0))
	w.push(1, map[string]string{"a": "first\n", "b": "second\n"})
	last := held()
	require.Zero(t, last.Passing)
	for _, word := range []access.Word{access.Public(owner, 100), access.Public(owner, 0), 0} {
		w.setWord(1, word)
		require.Equal(t, last.Files, held().Files)
		w.settle(w.shards[0])
		require.Equal(t, last.Files, held().Files)
		require.Greater(t, held().Passing, last.Passing)
		last = held()
	}
}

func TestTurningPrivateTakesNoRoomThatWasLeftToOthers(t *testing.T) {
	knownbug.Expect(t, "private files take more room than public ones, and closing a repository is never refused", "it took the others' room")
	const owner = 7
	w := newWorld(t, 1)
	w.setWord(1, access.Public(owner, 0))
	files := map[string]string{}
	for i := range 1000 {
		files[fmt.Sprint("f", i)] = fmt.Sprintln("text", i)
	}
	w.push(1, files)
	held := w.shards[0].Stats().TableBytes
	w.setWord(1, access.Private(8))
	w.expire()
	w.settle(w.shards[0])
	require.Less(t, w.shards[0].Stats().TableBytes, held+limits.TableBytesForOthers(held), "it took the others' room")
}
