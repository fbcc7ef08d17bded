package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

func TestAUsersLaterSearchesDoNotReadAllTheirTeamsAgain(t *testing.T) {
	const teams = 200
	h := withRefs(t)
	for i := range teams {
		h.write(&wire.Batch{}, setTeam(fmt.Sprint("t", i), "bob"))
	}
	rowsOfASearch(h, "bob", "needle")
	h.write(&wire.Batch{}, setTeam("t0", "bob", "ann"))
	require.Less(t, rowsOfASearch(h, "bob", "needle"), teams/2)
}

func TestCachedTeamsEqualTheRowsAtEveryEpoch(t *testing.T) {
	h, rng, users := withRefs(t), rand.New(rand.NewPCG(1, 0)), []string{"ann", "bob", "cy"}
	var crowd []string
	for i := range identity.MembersAtOnce + 1 {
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
		uncached := identity.NewView(&v.rows, v.meta, dawn, nil)
		for _, user := range users {
			for _, epoch := range []uint64{rows.Now, v.meta.Epoch, v.meta.Epoch - 1, rng.Uint64N(v.meta.Epoch)} {
				require.Equal(t, fmt.Sprint(uncached.TeamsOf(user, epoch)), fmt.Sprint(v.Identity.TeamsOf(user, epoch)))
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
		for name, cache := range map[string]*identity.TeamCache{"cached": h.teamCache, "read": nil} {
			b.Run(name, func(b *testing.B) {
				v.Identity = identity.NewView(&v.rows, v.meta, dawn, cache)
				for b.Loop() {
					_, err := v.Search.GetRepo(&wire.GetRepoRequest{Credentials: &wire.Credentials{User: "bob"}}, dawn)
					require.NoError(b, err)
				}
			})
		}
	})
}
