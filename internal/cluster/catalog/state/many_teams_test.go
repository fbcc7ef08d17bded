package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
)

func TestAUsersLaterSearchesDoNotReadAllTheirTeamsAgain(t *testing.T) {
	knownbug.Expect(t, "each search reads a row for each of its user's teams, and nothing admits that work")
	const teams = 200
	h := withRefs(t)
	for i := range teams {
		h.write(&wire.Batch{}, setTeam(fmt.Sprint("t", i), "bob"))
	}
	q, err := query.Parse("needle")
	require.NoError(t, err)
	rowsOfASearch := func() (rows int) {
		h.view(func(v *View) {
			reader := &countingReader{Reader: v.from}
			v.from = reader
			_, err := v.Begin(&wire.BeginRequest{Credentials: &wire.Credentials{User: "bob"}}, q, dawn)
			require.NoError(t, err)
			rows = reader.rows
		})
		return rows
	}
	rowsOfASearch()
	h.write(&wire.Batch{})
	require.Less(t, rowsOfASearch(), teams/2)
}
