package gateway

import (
	"cmp"
	"crypto/rand"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

// draftBytes of names leave room in a command for the team's name and the ids of its drafts.
const draftBytes = limits.CommandBytes - 4<<10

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
	if err != nil {
		return err
	}
	ctx, cancel := c.briefly()
	defer cancel()
	found, err := s.cfg.Catalog.GetTeam(ctx, &wire.GetTeamRequest{Name: name})
	if err != nil {
		return err
	}
	if found.Team == nil {
		return api.Errorf(api.CodeNotFound, "Check the name, or create the team with PUT.", "there is no team %q", name)
	}
	team := api.TeamState{Name: name, Members: found.Team.Members, Version: formatVersion(found.Team.Version)}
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

// putTeam sends a long list of members ahead in drafts. The team changes only with the last command.
func (s *Server) putTeam(c *call) error {
	var team api.Team
	name, err := c.teamName()
	if err := cmp.Or(err, c.decode(&team), checkJoinable(name, team.Members)); err != nil {
		return err
	}
	members, err := nameSet(team.Members, "members", limits.TeamMembers, checkUser)
	if err != nil {
		return err
	}
	set := &wire.SetTeam{Name: name}
	for {
		set.Members, members = cutDraft(members)
		if len(members) == 0 {
			break
		}
		draft := &wire.DraftTeam{Id: []byte(rand.Text()), Members: set.Members}
		if _, err := s.write(c, &wire.Command{Kind: &wire.Command_DraftTeam{DraftTeam: draft}}); err != nil {
			return err
		}
		set.Drafts = append(set.Drafts, draft.Id)
	}
	return s.change(c, &wire.Command{Kind: &wire.Command_SetTeam{SetTeam: set}})
}

// cutDraft returns as many of the first names as one command has room for, and the rest.
func cutDraft(names []string) (first, rest []string) {
	const framing = 3 // a field's tag and length
	size := 0
	for i, name := range names {
		size += framing + len(name)
		if size > draftBytes {
			return names[:i], names[i:]
		}
	}
	return names, nil
}

func (s *Server) patchTeam(c *call) error {
	var patch api.TeamPatch
	name, err := c.teamName()
	if err := cmp.Or(err, c.decode(&patch), checkJoinable(name, patch.Add)); err != nil {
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
	return s.change(c, &wire.Command{Kind: &wire.Command_ChangeTeam{ChangeTeam: change}})
}
