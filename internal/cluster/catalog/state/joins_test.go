package state

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

// The commands are in the order that the leader gives them.
func TestAJoinWaitsForThePushAndTheGrantOfItsOwnEntry(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setReaders("o/r", "team:t"), setTeam("t", "ann"))
	h.publish(h.push("o/r", "c1", 0))
	push := &wire.Accept{Name: "o/r", Repo: 1, PushNumber: 1, Commit: &wire.Commit{Id: "c2"}, Shards: wire.EncodeBitmap(roaring.BitmapOf(0))}
	join := h.resultOf(&wire.Command{Kind: &wire.Command_Accept{Accept: push}}, setReaders("o/r", "team:t", "user:cy"), setTeam("t", "ann", "bob"))
	require.Equal(t, "c1 wait wait", h.sees(0, "ann", "bob", "cy"))
	require.Len(t, join.Awaited, 1)
	require.EqualValues(t, 2, join.Awaited[0].PushNumber)
}
