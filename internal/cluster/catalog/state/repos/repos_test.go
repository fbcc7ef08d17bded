package repos_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold/foldtest"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/wire"
)

func change(l *foldtest.Log, do func(*repos.Txn)) uint64 {
	return l.Apply(func(e *fold.Entry) { do(repos.NewTxn(e, repos.ChangeLog{})) })
}

func view(l *foldtest.Log) *repos.View {
	return new(repos.NewView(l.Rows(), l.Meta, repos.ChangeLog{}))
}

func TestANameThatIsUsedAgainGetsANewIDAndKeepsItsPast(t *testing.T) {
	l := foldtest.New(t)
	create := func(txn *repos.Txn) { txn.Put(txn.Create("Acme/API")) }
	created := change(l, create)
	first := view(l).ID("acme/api")
	deleted := change(l, func(txn *repos.Txn) { txn.Remove(txn.Named("acme/api")) })
	require.Nil(t, view(l).Named("acme/api"))
	change(l, create)
	require.Greater(t, view(l).ID("acme/api"), first)
	require.Equal(t, "Acme/API", view(l).At(first, created).GetName())
	require.Nil(t, view(l).At(first, deleted))
}

func TestRefsAreFoundUnderTheirParentsPresentName(t *testing.T) {
	l := foldtest.New(t)
	change(l, func(txn *repos.Txn) {
		parent := txn.Create("o/old")
		txn.Put(txn.AddRef(parent, "refs/tags/v1"))
		txn.SetName("o/old", 0)
		txn.SetName("o/new", parent.Id)
	})
	require.True(t, wire.IsRef(view(l).ID("o/new:refs/tags/v1")))
	require.Zero(t, view(l).ID("o/old:refs/tags/v1"))
	require.Zero(t, view(l).ID("o/new:refs/tags/V1"))
}

func TestA404OvertakesAnEarlierWriteToThatName(t *testing.T) {
	l := foldtest.New(t)
	before := l.Meta.Epoch
	refused := change(l, func(txn *repos.Txn) { require.Equal(t, api.CodeNotFound, txn.RefuseAbsent("o/r").Code) })
	change(l, func(txn *repos.Txn) {
		require.True(t, txn.WrittenAfter("o/r", before, false))
		require.False(t, txn.WrittenAfter("o/r", refused, false))
		require.False(t, txn.WrittenAfter("o/other", before, false))
	})
}
