package gateway

import (
	"context"
	"crypto/rand"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/wire"
)

// draft is a list of members that is sent ahead in short commands, so that other writes go on between them.
// The team changes only with the one command that puts it in force.
type draft struct {
	writer   *writer
	call     *call
	id, team string
	// members are those that the catalog has, in order, once begun is set.
	members []string
	begun   bool
}

func (s *Server) newDraft(c *call, team string) *draft {
	return &draft{writer: s.writer, call: c, id: rand.Text(), team: team}
}

// bringTo makes the draft hold these sorted members. It sends only the difference.
func (d *draft) bringTo(members []string) error {
	var steps []*wire.DraftTeam
	for some := range slices.Chunk(fold.Without(members, d.members), identity.MembersAtOnce) {
		steps = append(steps, &wire.DraftTeam{Members: some})
	}
	for some := range slices.Chunk(fold.Without(d.members, members), identity.MembersAtOnce) {
		steps = append(steps, &wire.DraftTeam{Remove: some})
	}
	if len(steps) == 0 && !d.begun {
		steps = append(steps, &wire.DraftTeam{})
	}
	for _, step := range steps {
		step.Id, step.Team, step.Continues = []byte(d.id), d.team, d.begun
		if _, err := d.writer.write(d.call, &wire.Command{Kind: &wire.Command_DraftTeam{DraftTeam: step}}); err != nil {
			return err
		}
		d.begun = true
	}
	d.members = members
	return nil
}

// follow makes the draft hold the team's present members, with a change.
func (d *draft) follow(ctx context.Context, change *wire.ChangeTeam) error {
	found, err := d.writer.cfg.Catalog.GetTeam(ctx, &wire.GetTeamRequest{Name: d.team})
	if err != nil {
		return err
	}
	members := slices.Concat(fold.Without(found.Team.GetMembers(), change.Remove), change.Add)
	slices.Sort(members)
	members = slices.Compact(members)
	if found.More || len(members) > limits.TeamMembers {
		return api.Errorf(api.CodeTooLarge, "Send the change in several requests.",
			"a team of over %d members changes by at most %d at a time", limits.TeamMembers, identity.MembersAtOnce)
	}
	return d.bringTo(members)
}

// command puts the draft in force.
func (d *draft) command() *wire.Command {
	return &wire.Command{Kind: &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: d.team, Roster: d.id}}}
}
