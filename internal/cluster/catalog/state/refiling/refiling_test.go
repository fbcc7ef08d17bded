package refiling_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold/foldtest"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

func TestOnlyAHugeRepositoryIsRefiledLaterAndNoHorizonStopsWithinThat(t *testing.T) {
	l := foldtest.New(t)
	change := func(do func(*fold.Entry, *refiling.Txn)) uint64 {
		return l.Apply(func(e *fold.Entry) {
			do(e, refiling.NewTxn(e, refiling.Load(l.Rows()), nil, nil, nil, nil, pushqueue.Load(l.Rows())))
		})
	}
	view := func() *refiling.View { return new(refiling.NewView(l.Meta, refiling.Load(l.Rows()), nil, nil, nil)) }
	before, after := uint32(access.Private(1)), uint32(access.Private(2))
	changeReaders := func(files uint64) (told *wire.AccessChange) {
		repo := &wire.Repo{Id: 7, Word: before, Indexed: &wire.Commit{Tree: []*wire.Run{{Entries: files}}}}
		told = &wire.AccessChange{Repo: repo.Id, Word: after}
		change(func(e *fold.Entry, txn *refiling.Txn) {
			txn.ChangeWords([]*wire.Repo{repo}, func() { e.Update.Access = append(e.Update.Access, told) })
		})
		return told
	}
	huge := refiling.HugeFiles * uint64(l.Meta.Cluster.Shards)
	require.Zero(t, changeReaders(huge-1).StaysFiled)
	require.Equal(t, before, changeReaders(huge).StaysFiled)
	began := l.Meta.Epoch

	endThrough := func(epoch uint64) uint64 {
		return change(func(e *fold.Entry, txn *refiling.Txn) {
			e.Batch.RefileThrough = epoch
			txn.EndReady()
		})
	}
	endThrough(began - 1)
	require.Len(t, view().Running(), 1, "shards haven't prepared for it")
	ended := endThrough(began)
	require.Empty(t, view().Running())
	require.Equal(t, began-1, view().LastWithNone(ended-1))
	require.Equal(t, ended, view().LastWithNone(ended))
}
