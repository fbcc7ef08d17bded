package objects_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold/foldtest"
	"github.com/spur-search/spur/internal/cluster/catalog/state/objects"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

func txnOf(e *fold.Entry) *objects.Txn {
	return objects.NewTxn(e, &repos.NewTxn(e, repos.ChangeLog{}).View)
}

func view(l *foldtest.Log) *objects.View { return new(objects.NewView(l.Rows(), l.Meta, nil, nil)) }

func passHorizons(l *foldtest.Log) {
	l.PassHorizon(func(e *fold.Entry, _ byte, hold rows.Key) { txnOf(e).EndHold(hold) })
	l.Meta.ObjectHorizon = l.Meta.Epoch
}

func TestAnObjectLivesUntilTheHorizonPassesItsLastRelease(t *testing.T) {
	l := foldtest.New(t)
	bundle := l.Object("bundle", 1)
	require.False(t, view(l).Collectable(bundle), "a command may yet name it")
	l.Apply(func(e *fold.Entry) {
		txnOf(e).Hold(bundle, 9)
		txnOf(e).HoldForRepair(bundle, 7, 9)
		txnOf(e).Release(bundle)
	})
	passHorizons(l)
	require.True(t, view(l).IsOnlyKeptForRefill(bundle))

	l.Apply(func(e *fold.Entry) { txnOf(e).ReleaseForRepair(bundle, 7) })
	require.False(t, view(l).Collectable(bundle), "a reader may still use it")
	passHorizons(l)
	require.True(t, view(l).Collectable(bundle))
	require.Equal(t, []string{bundle}, view(l).Garbage("", 10))
}

func TestOnlyThisClustersObjectsAreCollected(t *testing.T) {
	l := foldtest.New(t)
	own := l.Object("bundle", 1)
	passHorizons(l)
	require.True(t, view(l).Stray(own))
	require.False(t, view(l).Collectable("other"+own))
	require.False(t, view(l).Collectable("notes.txt"))
}

func TestATreeObjectThatIsMostlyDeadIsOfferedForRewriting(t *testing.T) {
	l := foldtest.New(t)
	object := l.Object("tree", 1)
	large := []*wire.Run{{Object: object, Length: 90, ObjectSize: 100}}
	small := []*wire.Run{{Object: object, Offset: 90, Length: 10, ObjectSize: 100}}
	l.Apply(func(e *fold.Entry) {
		txnOf(e).HoldTree(1, large)
		txnOf(e).HoldTree(2, small)
		txnOf(e).ReleaseTree(1, large)
	})
	passHorizons(l)
	sparse, holders := view(l).Sparse("")
	require.Equal(t, object, sparse)
	require.Equal(t, []uint32{2}, holders)
	require.False(t, view(l).Collectable(object))
}
