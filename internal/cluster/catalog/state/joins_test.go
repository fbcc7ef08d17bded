package state

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
)

func TestAGrantHoldsBackNobodyWhoJoinedEarlierInItsEntry(t *testing.T) {
	knownbug.Expect(t, "a join, a push and a grant that land in one entry hold the new member back, and the join's answer doesn't say so")
	h := newHistory(t)
	h.write(&wire.Batch{}, setReaders("o/r", "team:t"), setTeam("t", "ann"))
	h.publish(h.push("o/r", "c1", 0))
	push := &wire.Accept{Name: "o/r", Repo: 1, PushNumber: 1, Commit: &wire.Commit{Id: "c2"}, Shards: wire.EncodeBitmap(roaring.BitmapOf(0))}
	h.write(&wire.Batch{}, setTeam("t", "ann", "bob"), &wire.Command{Kind: &wire.Command_Accept{Accept: push}}, setReaders("o/r", "team:t", "user:cy"))
	require.Equal(t, "c1 c1 wait", h.sees(0, "ann", "bob", "cy"))
}
