package state

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/cluster/catalog/state/scope"
	"github.com/spur-search/spur/internal/wire"
)

func TestAShortPageWalksPastNoHiddenName(t *testing.T) {
	requireNoWalk(t, scope.AlwaysSorted)
}

func TestAReaderOfVeryManyRepositoriesWalksPastNoHiddenName(t *testing.T) {
	requireNoWalk(t, scope.AlwaysSorted+1)
}

func requireNoWalk(t *testing.T, readable int) {
	h := newHistory(t)
	commands := []*wire.Command{setReaders("acme/0-merger", "user:bob")}
	for i := range readable {
		commands = append(commands, setReaders(fmt.Sprint("acme/", i), "user:ann"))
	}
	h.write(&wire.Batch{}, commands...)
	walks := new(nameWalks)
	require.NoError(t, h.Read(func(v *View) error {
		walks.Reader, v.rows = v.edition.rows, rows.NewReader(walks)
		page, err := v.Search.ListReadable(context.Background(), &wire.ListReadableRequest{Credentials: &wire.Credentials{User: "ann"}, Limit: 1}, dawn)
		require.Len(t, page.GetRepos(), 1)
		return err
	}))
	require.Zero(t, walks.count)
}
