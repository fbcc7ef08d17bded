package embargo_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/embargo"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold/foldtest"
	"github.com/spur-search/spur/internal/cluster/catalog/state/readerlists"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

func change(l *foldtest.Log, do func(*embargo.Txn)) uint64 {
	return l.Apply(func(e *fold.Entry) {
		do(embargo.NewTxn(e, embargo.Load(l.Rows()), nil, nil, readerlists.NewTxn(e, nil), nil, nil))
	})
}

func view(l *foldtest.Log) *embargo.View { return new(embargo.NewView(embargo.Load(l.Rows()))) }

// open adds readers to a repository, of whose pushes so many are acknowledged and so many are published.
func open(l *foldtest.Log, id uint32, acknowledged, published uint64) {
	repo := &wire.Repo{Id: id, Word: uint32(access.Private(1)), Acknowledged: &wire.Commit{Number: acknowledged}, Indexed: &wire.Commit{Number: published}}
	change(l, func(txn *embargo.Txn) { txn.Begin([]*wire.Repo{repo}, 0) })
}

func TestNewReadersWaitOnlyWhereACommitHasBeenReplaced(t *testing.T) {
	l := foldtest.New(t)
	open(l, 1, 1, 0)
	open(l, 2, 5, 5)
	open(l, 3, 5, 4)
	open(l, 4, 2, 0)
	for repo, want := range map[uint32]uint64{1: 0, 2: 0, 3: 5, 4: 2} {
		require.Equal(t, want, view(l).AwaitedPush(repo), "repository %d", repo)
	}
}

func TestAnEmbargoEndsWithItsPushButNotForEarlierSnapshots(t *testing.T) {
	l := foldtest.New(t)
	open(l, 1, 5, 3)
	change(l, func(txn *embargo.Txn) { txn.End(1, 4) })
	require.EqualValues(t, 5, view(l).AwaitedPush(1))
	ended := change(l, func(txn *embargo.Txn) { txn.End(1, 5) })
	require.Zero(t, view(l).AwaitedPush(1))
	require.Empty(t, slices.Collect(view(l).UnendedAt(ended)))
	require.Len(t, slices.Collect(view(l).UnendedAt(ended-1)), 1)
}
