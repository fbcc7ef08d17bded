package state

import (
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

// A membership has a row under its user, which keeps its history, and one under its team's roster.
// So a change costs only the members that it changes. Format 1 kept a list in each team's row
// and in each user's instead. A team is moved out of those lists when it is next written.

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

// Team returns a team's members, in order, and its version. It is nil if it was never written.
func (v *View) Team(name string) *wire.SetTeam {
	team := v.teamRow(name)
	for user := range v.under(membersOf(rosterOf(name, team))) {
		team.Members = append(team.Members, withoutEnd(user))
	}
	return team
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

// teams returns the principals of a user's teams at an epoch, and the newest epoch that changed them.
func (v *View) teams(user string, epoch uint64) (teams []string, changed uint64) {
	teams, changed = v.listedTeams(user, epoch)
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

func sortedSet(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

// Without returns the names of one sorted list that another lacks.
func Without(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, found := slices.BinarySearch(others, name)
		return found
	})
}

func (t *txn) draftTeam(c *wire.DraftTeam) *api.Error {
	if t.since(4) {
		return t.draftRoster(c)
	}
	k := in(tableDraft).raw(c.Id)
	t.put(k, c)
	t.later(tableAtHorizon, choreDelete, k)
	return nil
}

func (t *txn) setTeam(c *wire.SetTeam, required *wire.Precondition, result *wire.Result) *api.Error {
	if !t.since(2) {
		t.listMembers(c.Name, sortedSet(c.Members))
		return nil
	}
	row := t.teamRow(c.Name)
	if err := checkPrecondition(required, "team:"+c.Name, row != nil, row.GetVersion()); err != nil {
		return err
	}
	if t.since(4) && (c.Roster != "" || row.GetSize() > MembersAtOnce) {
		return t.switchRoster(c, result)
	}
	members := c.Members
	for _, id := range c.Drafts {
		draft := &wire.DraftTeam{}
		if !t.get(in(tableDraft).raw(id), draft) {
			return errStale("change")
		}
		members = append(members, draft.Members...)
	}
	members = sortedSet(members)
	before := t.Team(c.Name).GetMembers()
	joining, leaving := Without(members, before), Without(before, members)
	// One that changes nothing may be the retry of one that added members.
	if len(joining) > 0 || len(leaving) == 0 && len(members) > 0 {
		t.holdBack(c.Name, joining, result)
	}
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
	if err := CheckTeamSize(int(row.GetSize()) + len(row.GetMembers()) + len(joining) - len(leaving)); err != nil {
		return err
	}
	if len(c.Add) > 0 {
		t.holdBack(c.Name, joining, result)
	}
	result.Version = t.moveMembers(c.Name, joining, leaving)
	return nil
}

// CheckTeamSize refuses a team of too many members.
func CheckTeamSize(members int) *api.Error {
	if members > limits.TeamMembers {
		return api.Errorf(api.CodeTooLarge, "Spread them over several teams.", "a team may have at most %d members", limits.TeamMembers)
	}
	return nil
}

// isMember takes the team's row, which may be nil.
func (v *View) isMember(team string, row *wire.SetTeam, user string) bool {
	_, listed := slices.BinarySearch(row.GetMembers(), user)
	_, hasRow := v.bytes(membersOf(rosterOf(team, row)).text(user))
	return listed || hasRow
}

// moveMembers adds users who aren't members, removes some who are, and returns the team's new version.
func (t *txn) moveMembers(team string, joining, leaving []string) uint64 {
	row := t.teamRow(team)
	size := len(row.GetMembers()) + int(row.GetSize()) + len(joining) - len(leaving)
	if listed := row.GetMembers(); len(listed) > 0 {
		t.listMembers(team, nil)
		joining = append(joining, Without(listed, leaving)...)
		leaving = nil
	}
	roster := rosterOf(team, row)
	for _, user := range joining {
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

// listMembers sets a team's members in the lists of format 1.
func (t *txn) listMembers(name string, members []string) {
	principal, before := "team:"+name, t.teamRow(name).GetMembers()
	setTeams := func(user string, teams []string) {
		t.setVersion(in(tableUserTeams).text(user), t.encode(&wire.Readers{Principals: teams}))
	}
	for _, user := range Without(before, members) {
		teams, _ := t.listedTeams(user, now)
		setTeams(user, slices.DeleteFunc(teams, func(p string) bool { return p == principal }))
	}
	for _, user := range Without(members, before) {
		teams, _ := t.listedTeams(user, now)
		setTeams(user, append(teams, principal))
	}
	if len(members) == 0 {
		t.delete(teamKey(name))
	} else {
		t.put(teamKey(name), &wire.SetTeam{Members: members})
	}
	t.meta.LastChange = t.meta.Epoch
}

// listedTeams is teams, for a user's list of format 1.
func (v *View) listedTeams(user string, epoch uint64) (teams []string, changed uint64) {
	k := in(tableUserTeams).text(user)
	stamped, _ := v.bytes(k)
	list := &wire.Readers{}
	v.decode(v.version(k, stamped, epoch), list)
	return list.Principals, writtenAt(stamped)
}
