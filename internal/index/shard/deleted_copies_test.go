package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/test/knownbug"
)

func TestDeletingPublicCopiesTakesNoRoomButForTombstones(t *testing.T) {
	knownbug.Expect(t, "public copies stop sharing their price once they are deleted")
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
		return held[owner]
	}
	before := heldAfter("text\n")
	require.LessOrEqual(t, heldAfter(deleted), before)
}
