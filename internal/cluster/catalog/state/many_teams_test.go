package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

func TestAUsersLaterSearchesDoNotReadAllTheirTeamsAgain(t *testing.T) {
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
	h.write(&wire.Batch{}, setTeam("t0", "bob", "ann"))
	require.Less(t, rowsOfASearch(), teams/2)
}

func TestCachedTeamsEqualTheRowsAtEveryEpoch(t *testing.T) {
	h, rng, users := withRefs(t), rand.New(rand.NewPCG(1, 0)), []string{"ann", "bob", "cy"}
	var crowd []string
	for i := range MembersAtOnce + 1 {
		crowd = append(crowd, fmt.Sprint("u", i))
	}
	change := func() {
		members := slices.DeleteFunc(slices.Clone(users), func(string) bool { return rng.IntN(2) == 0 })
		if rng.IntN(8) == 0 {
			members = append(members, crowd...) // Its next change makes a new roster.
		}
		h.write(&wire.Batch{}, setTeam(fmt.Sprint("t", rng.IntN(3)), members...))
	}
	compare := func(v *View) {
		for _, user := range users {
			for _, epoch := range []uint64{now, v.meta.Epoch, v.meta.Epoch - 1, rng.Uint64N(v.meta.Epoch)} {
				require.Equal(t, fmt.Sprint(v.readTeams(user, epoch)), fmt.Sprint(v.teams(user, epoch)))
			}
		}
	}
	for range 80 {
		h.view(func(older *View) {
			compare(older)
			change()
			compare(older)
			h.view(compare)
		})
	}
}

func BenchmarkRightsOfAUserInManyTeams(b *testing.B) {
	h := newHistory(b)
	for part := range 40 {
		var commands []*wire.Command
		for i := range 500 {
			commands = append(commands, setTeam(fmt.Sprint("t", part, "-", i), "bob"))
		}
		h.write(&wire.Batch{}, commands...)
	}
	h.view(func(v *View) {
		for name, cache := range map[string]*teamCache{"cached": v.teamCache, "read": nil} {
			b.Run(name, func(b *testing.B) {
				v.teamCache = cache
				for b.Loop() {
					v.rightsAt(caller{user: "bob"}, now)
				}
			})
		}
	})
}
