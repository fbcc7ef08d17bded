package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestAShortPageWalksPastNoHiddenName(t *testing.T) {
	requireNoWalk(t, alwaysSorted)
}

func TestAReaderOfVeryManyRepositoriesWalksPastNoHiddenName(t *testing.T) {
	requireNoWalk(t, alwaysSorted+1)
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
		walks.Reader, v.from = v.from, walks
		page, err := v.ListReadable(&wire.ListReadableRequest{Credentials: &wire.Credentials{User: "ann"}, Limit: 1}, dawn)
		require.Len(t, page.GetRepos(), 1)
		return err
	}))
	require.Zero(t, walks.count)
}
