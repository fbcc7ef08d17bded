package origins_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold/foldtest"
	"github.com/spur-search/spur/internal/cluster/catalog/state/origins"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/wire"
)

func TestAPushFromAnotherSourceMustTakeTheRepositoryOver(t *testing.T) {
	repo := &wire.Repo{Name: "o/r", Source: "first", Origin: &wire.Origin{}}
	require.Nil(t, origins.CheckSource(repo, &wire.Accept{Source: "first", Origin: &wire.Origin{}}))
	require.Equal(t, api.CodeOtherSource, origins.CheckSource(repo, &wire.Accept{Source: "second"}).Code)
	require.Nil(t, origins.CheckSource(repo, &wire.Accept{Source: "second", TakeOver: true}))
}

func TestAGuessIsTakenOnlyWhereNobodyElseReads(t *testing.T) {
	guess := &wire.Accept{Guess: true, Commit: &wire.Commit{Id: "c1"}}
	require.Nil(t, origins.CheckSource(&wire.Repo{}, guess))
	for _, shared := range []*wire.Repo{{Public: true}, {Readers: []string{"user:ann"}}} {
		require.Equal(t, api.CodeHasReaders, origins.CheckSource(shared, guess).Code)
	}
}

func TestOnlyTheAdminWritesWhatASyncTrusts(t *testing.T) {
	foldtest.New(t).Apply(func(e *fold.Entry) {
		v := origins.NewView(e.Meta, &repos.NewTxn(e, repos.ChangeLog{}).View)
		for _, origin := range []*wire.Origin{{HostId: "7"}, {Sync: "s"}, {Trusted: true}} {
			push := &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{Name: "o/r", Source: "place", Origin: origin}}}
			require.Nil(t, v.CheckOrigin(push), origin)
			push.ByToken = []byte("hook")
			require.Equal(t, api.CodeForbidden, v.CheckOrigin(push).Code, origin)
		}
	})
}
