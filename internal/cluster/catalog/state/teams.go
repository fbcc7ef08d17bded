package state

import (
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

// A membership has a row under its user, which keeps its history, and one under its team's roster.
// So a change costs only the members that it changes.

func teamKey(name string) key               { return in(tableTeam).text(name) }
func membersOf(roster string) key           { return in(tableMember).text(roster) }
func membershipKey(user, roster string) key { return in(tableMembership).text(user).text(roster) }

// withoutEnd returns the name that key.text appended.
func withoutEnd(text key) string { return string(text[:len(text)-1]) }

// teamRow returns nil for a team that was never written.
func (v *View) teamRow(name string) *wire.SetTeam {
	team := &wire.SetTeam{}
	if !v.get(teamKey(name), team) {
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
	page := &wire.GetTeamResponse{Team: v.teamRow(req.Name)}
	members := membersOf(rosterOf(req.Name, page.Team))
	for k := range v.between(members.text(req.After).end(), members.end()) {
		if len(page.Team.Members) == limits.TeamMembers {
			page.More = true
			break
		}
		page.Team.Members = append(page.Team.Members, withoutEnd(k[len(members):]))
	}
	return page
}

// ListTeams returns the next names in order.
func (v *View) ListTeams(req *wire.ListTeamsRequest) *wire.ListTeamsResponse {
	resp := &wire.ListTeamsResponse{}
	table := in(tableTeam)
	for k := range v.between(table.text(req.After).end(), table.end()) {
		if len(resp.Names) == maxListed {
			resp.More = true
			break
		}
		resp.Names = append(resp.Names, withoutEnd(k[len(table):]))
	}
	return resp
}

// readTeams is View.teams without the cache.
func (v *View) readTeams(user string, epoch uint64) (teams []string, changed uint64) {
	prefix := in(tableMembership).text(user)
	for k, stamped := range v.between(prefix, prefix.end()) {
		roster := v.roster(withoutEnd(k[len(prefix):]))
		if roster.Draft == nil {
			changed = max(changed, writtenAt(stamped), roster.From, roster.Until)
		}
		if inForce(roster, epoch) && len(v.version(k, stamped, epoch)) > 0 {
			teams = append(teams, "team:"+roster.Team)
		}
	}
	return teams, changed
}

// teamsChanged returns the newest epoch that changed a user's teams.
func (v *View) teamsChanged(user string) uint64 {
	_, changed := v.teams(user, now)
	return changed
}

func sortedSet(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

// Without returns the names of one sorted list that another lacks.
func Without(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, found := slices.BinarySearch(others, name)
		return found
	})
}

func (t *txn) setTeam(c *wire.SetTeam, required *wire.Precondition, result *wire.Result) *api.Error {
	row := t.teamRow(c.Name)
	if err := checkPrecondition(required, "team:"+c.Name, row != nil, row.GetVersion()); err != nil {
		return err
	}
	if c.Roster != "" || row.GetSize() > MembersAtOnce {
		return t.switchRoster(c, result)
	}
	members := sortedSet(c.Members)
	before := t.Team(c.Name).GetMembers()
	joining, leaving := Without(members, before), Without(before, members)
	// One that changes nothing may be the retry of one that added members.
	if len(joining) > 0 || len(leaving) == 0 && len(members) > 0 {
		t.holdBack(c.Name, members, joining, t.teamsChanged, result)
	}
	t.stampReplacement(c.Name)
	result.Version = t.moveMembers(c.Name, joining, leaving)
	return nil
}

func (t *txn) changeTeam(c *wire.ChangeTeam, required *wire.Precondition, result *wire.Result) *api.Error {
	row := t.teamRow(c.Name)
	if err := checkPrecondition(required, "team:"+c.Name, row != nil, row.GetVersion()); err != nil {
		return err
	}
	isMember := func(user string) bool { return t.isMember(c.Name, row, user) }
	joining := slices.DeleteFunc(sortedSet(c.Add), isMember)
	leaving := slices.DeleteFunc(sortedSet(c.Remove), func(user string) bool { return !isMember(user) })
	if err := t.checkTeamSize(int(row.GetSize()) + len(joining) - len(leaving)); err != nil {
		return err
	}
	if len(c.Add) > 0 {
		t.holdBack(c.Name, c.Add, joining, t.teamsChanged, result)
	}
	t.stampChange(c.Name, row, slices.Concat(Without(c.Add, joining), Without(c.Remove, leaving)))
	result.Version = t.moveMembers(c.Name, joining, leaving)
	return nil
}

func (t *txn) checkTeamSize(members int) *api.Error {
	most := limits.TeamSize
	if !t.HasFormat(6) {
		most = limits.TeamMembers
	}
	if members > most {
		return api.Errorf(api.CodeTooLarge, "Spread them over several teams.", "a team may have at most %d members", most)
	}
	return nil
}

// isMember takes the team's row, which may be nil.
func (v *View) isMember(team string, row *wire.SetTeam, user string) bool {
	_, hasRow := v.bytes(membersOf(rosterOf(team, row)).text(user))
	return hasRow
}

// moveMembers adds users who aren't members, removes some who are, and returns the team's new version.
func (t *txn) moveMembers(team string, joining, leaving []string) uint64 {
	row := t.teamRow(team)
	size := int(row.GetSize()) + len(joining) - len(leaving)
	roster := rosterOf(team, row)
	for _, user := range joining {
		t.endSessionsOnReturn(team, row, user)
		t.set(membersOf(roster).text(user), nil)
		t.setVersion(membershipKey(user, roster), []byte{1})
	}
	for _, user := range leaving {
		t.delete(membersOf(roster).text(user))
		t.setVersion(membershipKey(user, roster), nil)
	}
	return t.putTeam(team, row.GetRoster(), size)
}

// putTeam returns the team's new version. An empty team keeps its row, so that no write from before can fill it again.
func (t *txn) putTeam(team, draftID string, size int) uint64 {
	t.put(teamKey(team), &wire.SetTeam{Version: t.version(), Size: uint32(size), Roster: draftID})
	t.meta.LastChange = t.meta.Epoch
	return t.version()
}
