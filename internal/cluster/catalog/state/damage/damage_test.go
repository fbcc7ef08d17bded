package damage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/checkpoints"
	"github.com/spur-search/spur/internal/cluster/catalog/state/damage"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold/foldtest"
	"github.com/spur-search/spur/internal/cluster/catalog/state/objects"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

func TestARepositoryIsWithheldFromItsLossUntilAFullPushIsPublished(t *testing.T) {
	l := foldtest.New(t)
	index, queue, bundle := damage.Load(l.Rows()), pushqueue.Load(l.Rows()), l.Object("bundle", 1)
	change := func(do func(*fold.Entry, *damage.Txn)) uint64 {
		return l.Apply(func(e *fold.Entry) {
			names := repos.NewTxn(e, repos.ChangeLog{})
			holds := objects.NewTxn(e, &names.View)
			txn := damage.NewTxn(e, index, &names.View, holds, checkpoints.NewTxn(e, &queue.Backlog, holds, nil), queue)
			do(e, txn)
			index = txn.Index()
		})
	}
	const repo = 1
	lost := &wire.LostPush{Seq: 1, Repo: repo, Bundles: []string{bundle}}
	damaged := change(func(e *fold.Entry, txn *damage.Txn) {
		names := repos.NewTxn(e, repos.ChangeLog{})
		names.Put(names.Create("o/r"))
		objects.NewTxn(e, nil).Hold(bundle, 0)
		e.Meta.LastPush, e.Batch.LostPushes = lost.Seq, []*wire.LostPush{lost}
		require.False(t, txn.GivenUp(lost))
		txn.LosePushes()
		require.True(t, txn.GivenUp(lost))
		require.Equal(t, bundle, txn.KeptBundles(repo)[0].Object)
	})
	full := &wire.Push{Seq: 3, Repo: repo}
	change(func(_ *fold.Entry, txn *damage.Txn) {
		txn.AcceptWhileDamaged(&wire.Push{Seq: 2, Repo: repo}, false)
		require.True(t, txn.NeedsFullPush(repo))
		txn.AcceptWhileDamaged(full, true)
		require.False(t, txn.NeedsFullPush(repo))
		require.True(t, txn.Has(repo, rows.Now))
	})
	healed := change(func(_ *fold.Entry, txn *damage.Txn) { require.True(t, txn.ClearFor(full)) })

	for _, index := range []damage.Index{index, damage.Load(l.Rows())} {
		v := damage.NewView(l.Rows(), l.Meta, index, nil, nil)
		require.True(t, v.Has(repo, damaged-1), "shards may lack its earlier pushes too")
		require.True(t, v.Has(repo, healed-1))
		require.False(t, v.Has(repo, healed))
	}
}
