package state

import (
	"cmp"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// Format 1 kept a list in each team's row and in each user's. Up to format 4, a team left those lists when it was next written.

const (
	tableUserTeams = 'u' // versioned
	tableDraft     = 'd'
)

func (l legacy) draftTeam(c *wire.DraftTeam) *api.Error {
	if !l.since(4) {
		k := in(tableDraft).raw(c.Id)
		l.put(k, c)
		l.later(tableAtHorizon, choreDelete, k)
		return nil
	}
	name, listed := draftMark+string(c.Id), l.teamRow(c.Team).GetMembers()
	hadNewMember := l.roster(name).Draft.GetHasNewMember()
	if err := l.draftRoster(c); err != nil || len(listed) == 0 {
		return err
	}
	roster := l.roster(name)
	roster.Draft.HasNewMember = hadNewMember || len(Without(c.Members, listed)) > 0
	l.put(rosterKey(name), roster)
	return nil
}

func (l legacy) setTeam(c *wire.SetTeam, required *wire.Precondition, result *wire.Result) *api.Error {
	if !l.since(2) {
		l.listMembers(c.Name, sortedSet(c.Members))
		return nil
	}
	row := l.teamRow(c.Name)
	if err := checkPrecondition(required, "team:"+c.Name, row != nil, row.GetVersion()); err != nil {
		return err
	}
	if l.since(4) && (c.Roster != "" || row.GetSize() > MembersAtOnce) {
		err := l.switchRoster(c, result)
		if err == nil {
			l.unlistMembers(c.Name, row.GetMembers())
		}
		return err
	}
	members := c.Members
	for _, id := range c.Drafts {
		draft := &wire.DraftTeam{}
		if !l.get(in(tableDraft).raw(id), draft) {
			return errStale("change")
		}
		members = append(members, draft.Members...)
	}
	members = sortedSet(members)
	before := l.Team(c.Name).GetMembers()
	joining, leaving := Without(members, before), Without(before, members)
	l.moveMembers(c.Name, joining, leaving, len(joining) > 0 || len(leaving) == 0 && len(members) > 0, result)
	return nil
}

func (l legacy) changeTeam(c *wire.ChangeTeam, required *wire.Precondition, result *wire.Result) *api.Error {
	row := l.teamRow(c.Name)
	isMember := func(user string) bool {
		_, listed := slices.BinarySearch(row.GetMembers(), user)
		return listed || l.isMember(c.Name, row, user)
	}
	joining := slices.DeleteFunc(sortedSet(c.Add), isMember)
	leaving := slices.DeleteFunc(sortedSet(c.Remove), func(user string) bool { return !isMember(user) })
	size := int(row.GetSize()) + len(row.GetMembers()) + len(joining) - len(leaving)
	if err := cmp.Or(checkPrecondition(required, "team:"+c.Name, row != nil, row.GetVersion()), l.checkTeamSize(size)); err != nil {
		return err
	}
	l.moveMembers(c.Name, joining, leaving, len(c.Add) > 0, result)
	return nil
}

// moveMembers also takes the team out of the lists. mayAdmit says that the command adds members, or may be the retry of one that did.
func (l legacy) moveMembers(team string, joining, leaving []string, mayAdmit bool, result *wire.Result) {
	if mayAdmit && l.since(4) {
		l.holdBack(team, joining, joining, l.teamsChanged, result)
	}
	if listed := l.teamRow(team).GetMembers(); len(listed) > 0 {
		l.listMembers(team, nil)
		joining, leaving = append(joining, Without(listed, leaving)...), nil
	}
	result.Version = l.txn.moveMembers(team, joining, leaving)
}

func (l legacy) teamsChanged(user string) uint64 {
	stamped, _ := l.bytes(in(tableUserTeams).text(user))
	return max(l.txn.teamsChanged(user), writtenAt(stamped))
}

// listMembers sets a team's members in the lists.
func (l legacy) listMembers(team string, members []string) {
	before := l.teamRow(team).GetMembers()
	l.unlistMembers(team, Without(before, members))
	for _, user := range Without(members, before) {
		l.listTeams(user, append(l.listedTeams(user), "team:"+team))
	}
	if len(members) == 0 {
		l.delete(teamKey(team))
	} else {
		l.put(teamKey(team), &wire.SetTeam{Members: members})
	}
	l.meta.LastChange = l.meta.Epoch
}

// unlistMembers takes a team out of some users' lists.
func (l legacy) unlistMembers(team string, users []string) {
	for _, user := range users {
		l.listTeams(user, slices.DeleteFunc(l.listedTeams(user), func(principal string) bool { return principal == "team:"+team }))
	}
}

func (l legacy) listTeams(user string, teams []string) {
	l.setVersion(in(tableUserTeams).text(user), l.encode(&wire.Readers{Principals: teams}))
}

func (l legacy) listedTeams(user string) []string {
	list := &wire.Readers{}
	l.decode(l.at(in(tableUserTeams).text(user), now), list)
	return list.Principals
}
