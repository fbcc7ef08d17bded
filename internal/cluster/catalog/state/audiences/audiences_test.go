package audiences_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/cluster/catalog/state/embargo"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold/foldtest"
	"github.com/spur-search/spur/internal/cluster/catalog/state/readerlists"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

func TestTheIndexesAndTheAccessTableFollowARepositorysWord(t *testing.T) {
	l := foldtest.New(t)
	repo := &wire.Repo{Id: 1, Name: "o/r", Readers: []string{"user:ann"}}
	applySettings := func() (access.Word, uint64) {
		epoch := l.Apply(func(e *fold.Entry) {
			txn := audiences.NewTxn(e, repos.NewTxn(e, repos.ChangeLog{}), readerlists.NewTxn(e, nil), &embargo.View{})
			txn.SetWord(repo, txn.WordOf(repo))
		})
		return access.Word(repo.Word), epoch
	}
	private, whilePrivate := applySettings()
	repo.Public = true
	public, whilePublic := applySettings()
	require.False(t, private.IsPublic())
	require.True(t, public.IsPublic())

	table := audiences.LoadTable(l.Rows(), l.Meta)
	require.Equal(t, table.Owner(public), table.Owner(private))
	for epoch, own := range map[uint64]access.Word{whilePrivate: private, whilePublic: public} {
		require.Equal(t, own, table.Word(repo.Id, epoch))
		for _, word := range []access.Word{private, public} {
			byID := l.Rows().ValueAt(audiences.Key(word).ID(repo.Id), epoch)
			byName := l.Rows().ValueAt(audiences.ListedKey(word.List(), repos.NameKey(repo.Name)), epoch)
			require.Equal(t, word == own, len(byID) > 0)
			require.Equal(t, word == own, len(byName) > 0)
		}
	}
}
