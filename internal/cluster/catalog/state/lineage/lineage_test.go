package lineage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold/foldtest"
	"github.com/spur-search/spur/internal/cluster/catalog/state/lineage"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/wire"
)

func TestAHistoryHasOnlyTheEpochsThatEachLeaderWroteInIt(t *testing.T) {
	l := foldtest.New(t)
	writeAs := func(leader string) uint64 {
		return l.Apply(func(e *fold.Entry) {
			e.Batch.Leader = leader
			lineage.NewTxn(e, nil).Record()
		})
	}
	byFirst, bySecond := writeAs("first"), writeAs("second")
	v := lineage.NewView(l.Rows(), l.Meta, nil)
	require.True(t, v.HasEntry(byFirst, "first"))
	require.True(t, v.HasEntry(bySecond, "second"))
	require.False(t, v.HasEntry(bySecond, "first"), "the first leader wrote that epoch in a copy")
	require.True(t, v.Contradicts(archive.Object{Last: bySecond, Writer: archive.WriterOf("first")}))
}

func TestACommandOfAnotherHistoryOrStoreIsRefused(t *testing.T) {
	l := foldtest.New(t)
	l.Meta.StoreMarker = &wire.StoreMarker{Id: 1}
	epoch, hash := l.Meta.Epoch, fold.ShortHash(l.Meta)
	l.Apply(func(e *fold.Entry) {
		txn := lineage.NewTxn(e, nil)
		require.Nil(t, txn.Check(&wire.Command{History: e.Meta.Cluster.History(), MadeAt: epoch, MadeAtHash: hash, Store: new(uint64(1))}))
		require.NotNil(t, txn.Check(&wire.Command{History: e.Meta.Cluster.History() + 1}))
		require.NotNil(t, txn.Check(&wire.Command{MadeAt: epoch, MadeAtHash: hash + 1}))
		require.NotNil(t, txn.Check(&wire.Command{Store: new(uint64(2))}))
	})
}
