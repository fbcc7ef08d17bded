package readerlists_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold/foldtest"
	"github.com/spur-search/spur/internal/cluster/catalog/state/readerlists"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
)

func TestAListIsSharedWithinItsOwnerAndItsIDOutlastsEveryReader(t *testing.T) {
	l, cache := foldtest.New(t), readerlists.NewCache()
	change := func(do func(*readerlists.Txn)) {
		var txn *readerlists.Txn
		l.Apply(func(e *fold.Entry) {
			txn = readerlists.NewTxn(e, cache)
			do(txn)
		})
		txn.Publish()
	}
	use := func(owner uint32, principal string) (id uint32) {
		change(func(txn *readerlists.Txn) { id = txn.Use(owner, []string{principal}) })
		return id
	}
	passHorizon := func() {
		l.PassHorizon(func(e *fold.Entry, _ byte, list rows.Key) { readerlists.NewTxn(e, cache).EndUse(list) })
		change((*readerlists.Txn).Sweep)
	}
	annsLists := func() []uint32 { return new(readerlists.NewView(l.Rows(), l.Meta, cache)).Naming("user:ann").ToArray() }

	shared, ofAnother := use(1, "user:ann"), use(2, "user:ann")
	require.Equal(t, shared, use(1, "user:ann"))
	require.Equal(t, []uint32{shared, ofAnother}, annsLists())

	change(func(txn *readerlists.Txn) { txn.Release(shared) })
	passHorizon()
	require.Contains(t, annsLists(), shared, "it has one use left")
	change(func(txn *readerlists.Txn) { txn.Release(shared) })
	require.Contains(t, annsLists(), shared, "a snapshot may still need it")
	passHorizon()
	require.Equal(t, []uint32{ofAnother}, annsLists())

	require.NotEqual(t, shared, use(1, "user:bob"), "a slow read may still take the id for Ann's")
	passHorizon()
	require.Equal(t, shared, use(1, "user:cy"))
}
