package identity

import (
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// A membership has a row under its user, which keeps its history, and one under its team's roster.
// So a change costs only the members that it changes.

func teamKey(name string) rows.Key     { return rows.In(rows.TableTeam).Text(name) }
func membersOf(roster string) rows.Key { return rows.In(rows.TableMember).Text(roster) }
func membershipKey(user, roster string) rows.Key {
	return rows.In(rows.TableMembership).Text(user).Text(roster)
}

// TeamRow returns nil for a team that was never written.
func (v *View) TeamRow(name string) *wire.SetTeam {
	team := &wire.SetTeam{}
	if !v.rows.Get(teamKey(name), team) {
		return nil
	}
	return team
}

// Team returns the first page of a team. It is nil if that was never written.
func (v *View) Team(name string) *wire.SetTeam {
	return v.TeamPage(&wire.GetTeamRequest{Name: name}).Team
}

// TeamPage returns a team's version and its next members, in order.
func (v *View) TeamPage(req *wire.GetTeamRequest) *wire.GetTeamResponse {
	page := &wire.GetTeamResponse{Team: v.TeamRow(req.Name)}
	members := membersOf(rosterOf(req.Name, page.Team))
	for k := range v.rows.Between(members.Text(req.After).End(), members.End()) {
		if len(page.Team.Members) == limits.TeamMembers {
			page.More = true
			break
		}
		page.Team.Members = append(page.Team.Members, rows.TrimText(k[len(members):]))
	}
	return page
}

// ListTeams returns the next names in order.
func (v *View) ListTeams(req *wire.ListTeamsRequest) *wire.ListTeamsResponse {
	resp := &wire.ListTeamsResponse{}
	table := rows.In(rows.TableTeam)
	for k := range v.rows.Between(table.Text(req.After).End(), table.End()) {
		if len(resp.Names) == fold.MaxListed {
			resp.More = true
			break
		}
		resp.Names = append(resp.Names, rows.TrimText(k[len(table):]))
	}
	return resp
}

// readTeams is View.TeamsOf without the cache.
func (v *View) readTeams(user string, epoch uint64) (teams []string, changed uint64) {
	prefix := rows.In(rows.TableMembership).Text(user)
	for k, stamped := range v.rows.Between(prefix, prefix.End()) {
		roster := v.roster(rows.TrimText(k[len(prefix):]))
		if roster.Draft == nil {
			changed = max(changed, rows.WrittenAt(stamped), roster.From, roster.Until)
		}
		if inForce(roster, epoch) && len(v.rows.Version(k, stamped, epoch)) > 0 {
			teams = append(teams, "team:"+roster.Team)
		}
	}
	return teams, changed
}

// teamsChanged returns the newest epoch that changed a user's teams.
func (v *View) teamsChanged(user string) uint64 {
	_, changed := v.TeamsOf(user, rows.Now)
	return changed
}

// SetTeam replaces a team's members, with the users that the command names or with a drafted roster.
func (t *Txn) SetTeam(c *wire.SetTeam, required *wire.Precondition, result *wire.Result) *api.Error {
	row := t.TeamRow(c.Name)
	if err := fold.CheckPrecondition(required, "team:"+c.Name, row != nil, row.GetVersion()); err != nil {
		return err
	}
	if c.Roster != "" || row.GetSize() > MembersAtOnce {
		return t.switchRoster(c, result)
	}
	members := fold.SortedSet(c.Members)
	before := t.Team(c.Name).GetMembers()
	joining, leaving := fold.Without(members, before), fold.Without(before, members)
	// A command that changes nothing may be the retry of a command that added members.
	if len(joining) > 0 || len(leaving) == 0 && len(members) > 0 {
		t.embargoes.HoldBack(c.Name, members, joining, t.teamsChanged, result)
	}
	t.stampReplacement(c.Name)
	result.Version = t.moveMembers(c.Name, joining, leaving)
	return nil
}

// ChangeTeam adds and removes some members.
func (t *Txn) ChangeTeam(c *wire.ChangeTeam, required *wire.Precondition, result *wire.Result) *api.Error {
	row := t.TeamRow(c.Name)
	if err := fold.CheckPrecondition(required, "team:"+c.Name, row != nil, row.GetVersion()); err != nil {
		return err
	}
	isMember := func(user string) bool { return t.isMember(c.Name, row, user) }
	joining := slices.DeleteFunc(fold.SortedSet(c.Add), isMember)
	leaving := slices.DeleteFunc(fold.SortedSet(c.Remove), func(user string) bool { return !isMember(user) })
	if err := t.checkTeamSize(int(row.GetSize()) + len(joining) - len(leaving)); err != nil {
		return err
	}
	if len(c.Add) > 0 {
		t.embargoes.HoldBack(c.Name, c.Add, joining, t.teamsChanged, result)
	}
	t.stampChange(c.Name, row, slices.Concat(fold.Without(c.Add, joining), fold.Without(c.Remove, leaving)))
	result.Version = t.moveMembers(c.Name, joining, leaving)
	return nil
}

func (t *Txn) checkTeamSize(members int) *api.Error {
	most := limits.TeamSize
	if !t.meta.HasFormat(6) {
		most = limits.TeamMembers
	}
	if members > most {
		return api.Errorf(api.CodeTooLarge, "Spread them over several teams.", "a team may have at most %d members", most)
	}
	return nil
}

// isMember takes the team's row, which may be nil.
func (v *View) isMember(team string, row *wire.SetTeam, user string) bool {
	_, hasRow := v.rows.Bytes(membersOf(rosterOf(team, row)).Text(user))
	return hasRow
}

// moveMembers adds users who aren't members, removes some who are, and returns the team's new version.
func (t *Txn) moveMembers(team string, joining, leaving []string) uint64 {
	row := t.TeamRow(team)
	size := int(row.GetSize()) + len(joining) - len(leaving)
	roster := rosterOf(team, row)
	for _, user := range joining {
		t.endSessionsOnReturn(team, row, user)
		t.rows.Set(membersOf(roster).Text(user), nil)
		t.rows.SetVersion(membershipKey(user, roster), []byte{1})
	}
	for _, user := range leaving {
		t.rows.Delete(membersOf(roster).Text(user))
		t.rows.SetVersion(membershipKey(user, roster), nil)
	}
	return t.putTeam(team, row.GetRoster(), size)
}

// putTeam returns the team's new version. An empty team keeps its row, so that no write from before can fill it again.
func (t *Txn) putTeam(team, draftID string, size int) uint64 {
	t.rows.Put(teamKey(team), &wire.SetTeam{Version: t.entry.Version(), Size: uint32(size), Roster: draftID})
	t.meta.LastChange = t.meta.Epoch
	return t.entry.Version()
}
