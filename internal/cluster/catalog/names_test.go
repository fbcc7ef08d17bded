package catalog

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func labels(repos []*wire.RepoName) (list []string) {
	for _, repo := range repos {
		list = append(list, fmt.Sprint(repo.Id, " ", repo.Name, "@", repo.Commit))
	}
	return list
}

func (c *cluster) describe(begin *wire.BeginResponse, ids ...uint32) []string {
	repos, err := c.Describe(c.t.Context(), begin, ids)
	require.NoError(c.t, err)
	return labels(repos)
}

func TestDescribeAsksOnlyAboutWhatHasChanged(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.push("o/a", "1")
		c.push("o/b", "1")
		c.describe(c.begin(admin, 0), 1, 2)
		c.push("o/b", "2")
		begin := c.begin(admin, 0)
		c.members[0].pause(true)
		require.Equal(t, []string{"1 o/a@1"}, c.describe(begin, 1))
		c.members[0].pause(false)
		require.Equal(t, []string{"2 o/b@2"}, c.describe(begin, 2))
	})
}

func TestRememberedNamesAgreeWithTheCatalog(t *testing.T) {
	tier.Integration(t)
	ids := []uint32{1, 2, 3, 4, 5, 6, 7, 8}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			run(t, 2, func(t *testing.T, c *cluster) {
				c.report()
				rng := rand.New(rand.NewPCG(seed, 0))
				user := func() string { return fmt.Sprint("u", rng.IntN(2)) }
				searches, at := []*wire.BeginResponse{c.begin(admin, 0)}, []time.Time{time.Now()}
				for step := range 60 {
					changeAtRandom(c, rng, fmt.Sprint(step), user)
					for len(at) > 0 && time.Since(at[0]) > snapshotAge/2 {
						searches, at = searches[1:], at[1:]
					}
					// A first page, a later one, and a slow search that began before the change.
					searches, at = append(searches, c.begin(&wire.Credentials{User: user()}, 0)), append(at, time.Now())
					later := c.begin(&wire.Credentials{User: user()}, searches[0].View.ContentEpoch)
					for _, begin := range []*wire.BeginResponse{searches[len(searches)-1], later, searches[0]} {
						want, err := c.members[0].server.Load().Describe(t.Context(), &wire.DescribeRequest{
							ContentEpoch: begin.View.ContentEpoch, AccessEpoch: begin.View.AccessEpoch, AccessHash: begin.View.AccessHash,
							Admin: begin.View.Reader.Admin, User: begin.User, Repos: ids,
						})
						require.NoError(t, err)
						require.ElementsMatch(t, labels(want.Repos), c.describe(begin, ids...), "step %d", step)
					}
				}
			})
		})
	}
}

func changeAtRandom(c *cluster, rng *rand.Rand, commit string, user func() string) {
	repo := func() string { return fmt.Sprint("o/r", rng.IntN(4)) }
	var cmd wire.Command
	switch rng.IntN(9) {
	case 0, 1, 2:
		c.push(repo(), commit)
		return
	case 3:
		cmd.Kind = &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: repo(), NewName: new(repo())}}
	case 4:
		cmd.Kind = &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: repo()}}
	case 5:
		cmd.Kind = &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: "t", Members: []string{user()}}}
	default:
		readers := &wire.Readers{Principals: []string{"team:t", "user:" + user()}[rng.IntN(2):]}
		cmd.Kind = &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: repo(), Public: new(rng.IntN(2) == 0), Readers: readers}}
	}
	_, err := c.Submit(c.t.Context(), &cmd)
	require.True(c.t, rpc.IsFinal(err), err)
}
