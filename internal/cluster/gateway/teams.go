package gateway

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/wire"
)

func (c *call) teamName() (string, error) {
	name := c.r.PathValue("name")
	return name, limits.CheckName("a team's name", name)
}

// checkJoinable refuses members to a team whose name some clients would turn into another team's. One that an earlier release made can still be emptied.
func checkJoinable(name string, joining []string) error {
	if len(joining) > 0 && !limits.StaysInURL(name) {
		return api.Errorf(api.CodeInvalidRequest, "Use a name that has no empty, . or .. part.", "%.80q is not a team's name", name)
	}
	return nil
}

func (s *Server) getTeam(c *call) error {
	name, err := c.teamName()
	p := c.params()
	if err := cmp.Or(err, p.err); err != nil {
		return err
	}
	ctx, cancel := c.briefly()
	defer cancel()
	found, err := s.cfg.Catalog.GetTeam(ctx, &wire.GetTeamRequest{Name: name, After: strings.ToValidUTF8(p.Get("cursor"), "")})
	if err != nil {
		return err
	}
	if found.Team == nil {
		return api.Errorf(api.CodeNotFound, "Check the name, or create the team with PUT.", "there is no team %q", name)
	}
	team := api.TeamState{Name: name, Members: found.Team.Members, Version: formatVersion(found.Team.Version)}
	if found.More {
		team.Cursor = team.Members[len(team.Members)-1]
	}
	c.setETag(team.Version)
	return c.answer(team)
}

func (s *Server) listTeams(c *call) error {
	p := c.params()
	if p.err != nil {
		return p.err
	}
	ctx, cancel := c.briefly()
	defer cancel()
	page, err := s.cfg.Catalog.ListTeams(ctx, &wire.ListTeamsRequest{After: strings.ToValidUTF8(p.Get("cursor"), "")})
	if err != nil {
		return err
	}
	list := api.TeamList{Teams: page.Names}
	if page.More {
		list.Cursor = page.Names[len(page.Names)-1]
	}
	return c.answer(list)
}

func (s *Server) putTeam(c *call) error {
	var team api.Team
	name, err := c.teamName()
	if err := cmp.Or(err, c.decode(&team), checkJoinable(name, team.Members), checkAccounts(name, team.Members)); err != nil {
		return err
	}
	members, err := nameSet(team.Members, "members", limits.TeamMembers, checkUser)
	if err != nil {
		return err
	}
	note, err := s.noteMembers(c, name, members)
	if err != nil {
		return err
	}
	if len(members) <= identity.MembersAtOnce {
		return s.writer.changeAfter(c, &wire.Command{Kind: &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: name, Members: members}}}, note)
	}
	next := s.newDraft(c, name)
	if err := next.bringTo(members); err != nil {
		return err
	}
	return s.writer.changeAfter(c, next.command(), note)
}

func (s *Server) patchTeam(c *call) error {
	var patch api.TeamPatch
	name, err := c.teamName()
	if err := cmp.Or(err, c.decode(&patch), checkJoinable(name, patch.Add), checkAccounts(name, patch.Add)); err != nil {
		return err
	}
	change := &wire.ChangeTeam{Name: name}
	if change.Add, err = nameSet(patch.Add, "members", limits.TeamMembers, checkUser); err != nil {
		return err
	}
	if change.Remove, err = nameSet(patch.Remove, "members", limits.TeamMembers, checkUser); err != nil {
		return err
	}
	for _, user := range change.Add {
		if _, both := slices.BinarySearch(change.Remove, user); both {
			return api.Errorf(api.CodeInvalidRequest, "Leave the name out of one of the lists.", "%q is both added and removed", user)
		}
	}
	c.trail.Added, c.trail.Removed = change.Add, change.Remove
	command := &wire.Command{Kind: &wire.Command_ChangeTeam{ChangeTeam: change}}
	if err := checkSize(command); err != nil {
		return err
	}
	if len(change.Add)+len(change.Remove) <= identity.MembersAtOnce {
		return s.writer.change(c, command)
	}
	return s.patchByDraft(c, change)
}

// patchByDraft replaces a team with a changed copy. The copy is brought up to date before each attempt,
// and an attempt is dropped if the team is written after that. So it undoes no other write.
func (s *Server) patchByDraft(c *call, change *wire.ChangeTeam) error {
	if err := s.door.takeTeamRoom(c); err != nil {
		return err
	}
	next := s.newDraft(c, change.Name)
	follow := func(ctx context.Context) error { return next.follow(ctx, change) }
	ctx, cancel := c.briefly()
	defer cancel()
	if err := follow(ctx); err != nil {
		return err
	}
	command := next.command()
	command.GetSetTeam().OnlyRemoves = len(change.Add) == 0
	return s.writer.changeAfter(c, command, follow)
}
