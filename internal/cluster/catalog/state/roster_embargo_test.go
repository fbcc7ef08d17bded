package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/wire"
)

func (h *history) awaitedBy(cmd *wire.Command) (awaited []*wire.AwaitedPush) {
	h.write(&wire.Batch{}, cmd)
	h.view(func(v *View) { awaited = v.ResultOf(cmd.Id).Awaited })
	return awaited
}

// draftedTeam returns the command that gives a team its members as a large change does.
func draftedTeam(h *history, team string, members ...string) *wire.Command {
	id := fmt.Sprint("draft", h.Meta().Epoch)
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_DraftTeam{DraftTeam: &wire.DraftTeam{Id: []byte(id), Team: team, Members: members}}})
	return &wire.Command{Kind: &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: team, Roster: id}}}
}

func TestANewcomerToTheRosterSeesNoReplacedCommit(t *testing.T) {
	for _, reader := range []string{identity.SignedIn, "user:host:7", "team:t"} {
		for _, isLarge := range []bool{false, true} {
			h := newHistory(t)
			h.write(&wire.Batch{}, setTeam(api.RosterTeam, "host:1"), setTeam("t", "host:7"), setReaders("o/r", reader, "user:host:1"))
			h.publish(h.push("o/r", "secret", 0))
			snapshot := h.Meta().Visible
			removal := h.push("o/r", "clean", 0)

			join := setTeam(api.RosterTeam, "host:1", "host:7")
			if isLarge {
				join = draftedTeam(h, api.RosterTeam, "host:1", "host:7")
			}
			require.Len(t, h.awaitedBy(join), 1)
			commitFor := func(user string) string { return h.begin(user, "repo:o/r", 0).Named[0].Commit }
			require.Equal(t, []string{"secret", ""}, []string{commitFor("host:1"), commitFor("host:7")})
			require.Empty(t, h.begin("host:7", "repo:o/r", snapshot).Named)
			h.publish(removal)
			require.Equal(t, "clean", commitFor("host:7"))
		}
	}
}

func TestALargeChangeOfATeamWaitsForARefiling(t *testing.T) {
	h := newHistory(t)
	h.withFiles(refiling.HugeFiles)
	h.write(&wire.Batch{}, setReaders("o/r", "team:new"))
	require.Len(t, h.awaitedBy(setTeam("new", "ann")), 1)
	require.Len(t, h.awaitedBy(draftedTeam(h, "new", "ann", "bob")), 1)
}
