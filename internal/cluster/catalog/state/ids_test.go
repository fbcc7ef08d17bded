package state

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

func TestOnlyAChangeThatNeedsAnIDIsRefusedWhenThereIsNone(t *testing.T) {
	for name, c := range map[string]struct {
		useUp   func(*wire.Meta)
		refused *wire.Command
	}{
		"owners":       {func(m *wire.Meta) { m.LastOwner = access.MaxOwner }, setReaders("new/a")},
		"repositories": {func(m *wire.Meta) { m.LastRepo, m.PopularityThrough = math.MaxUint32, math.MaxUint32 }, setReaders("o/new")},
		"reader lists": {func(m *wire.Meta) { m.LastList = access.MaxID }, setReaders("o/a", "user:new")},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t)
			h.write(&wire.Batch{}, setReaders("o/a", "user:u"), setReaders("o/closed"))
			c.useUp(h.Meta())
			require.NotNil(t, h.resultOf(c.refused).Refusal)
			h.push("o/a", "c1", 0)
			h.write(&wire.Batch{}, setReaders("o/a"))
			require.False(t, h.canRead("u", "o/a"))
		})
	}
}

func TestAnOwnersIDIsReusedOnceNoSnapshotCanMeetIt(t *testing.T) {
	h := newHistory(t)
	idOf := func(owner string) (id uint32) {
		h.write(&wire.Batch{}, setPublic(owner+"/r"))
		h.view(func(v *View) { id = v.Repos.OwnerID(owner) })
		return id
	}
	first := idOf("first")
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: "first/r"}}})
	require.NotNil(t, h.resultOf(&wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: "never/r"}}}).Refusal)
	h.forgetThePast()
	require.NotEqual(t, first, idOf("second"))
	h.forgetThePast()
	require.Equal(t, []uint32{first, 3}, []uint32{idOf("third"), idOf("fourth")})
	require.Equal(t, 3, h.rowsIn(rows.TableName), "a 404 leaves no row for good")
}
