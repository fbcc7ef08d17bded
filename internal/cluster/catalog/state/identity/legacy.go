package identity

import (
	"cmp"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// LegacyTxn applies the commands on teams of formats 1 to 4. Format 1 kept a list in each team's row and in each
// user's. Up to format 4, a team left those lists when it was next written.
type LegacyTxn struct{ *Txn }

// DraftRoster stores a part of a large team. Formats 1 to 3 stored the command itself.
func (l LegacyTxn) DraftRoster(c *wire.DraftTeam) *api.Error {
	if !l.meta.HasFormat(4) {
		k := rows.In(rows.TableDraft).Raw(c.Id)
		l.rows.Put(k, c)
		l.rows.Later(rows.TableAtHorizon, rows.ChoreDelete, k)
		return nil
	}
	name, listed := draftMark+string(c.Id), l.TeamRow(c.Team).GetMembers()
	hadNewMember := l.roster(name).Draft.GetHasNewMember()
	if err := l.Txn.DraftRoster(c); err != nil || len(listed) == 0 {
		return err
	}
	roster := l.roster(name)
	roster.Draft.HasNewMember = hadNewMember || len(fold.Without(c.Members, listed)) > 0
	l.rows.Put(rosterKey(name), roster)
	return nil
}

// SetTeam replaces a team's members.
func (l LegacyTxn) SetTeam(c *wire.SetTeam, required *wire.Precondition, result *wire.Result) *api.Error {
	if !l.meta.HasFormat(2) {
		l.listMembers(c.Name, fold.SortedSet(c.Members))
		return nil
	}
	row := l.TeamRow(c.Name)
	if err := fold.CheckPrecondition(required, "team:"+c.Name, row != nil, row.GetVersion()); err != nil {
		return err
	}
	if l.meta.HasFormat(4) && (c.Roster != "" || row.GetSize() > MembersAtOnce) {
		err := l.switchRoster(c, result)
		if err == nil {
			l.unlistMembers(c.Name, row.GetMembers())
		}
		return err
	}
	members := c.Members
	for _, id := range c.Drafts {
		draft := &wire.DraftTeam{}
		if !l.rows.Get(rows.In(rows.TableDraft).Raw(id), draft) {
			return fold.ErrStale("change")
		}
		members = append(members, draft.Members...)
	}
	members = fold.SortedSet(members)
	before := l.Team(c.Name).GetMembers()
	joining, leaving := fold.Without(members, before), fold.Without(before, members)
	l.moveMembers(c.Name, joining, leaving, len(joining) > 0 || len(leaving) == 0 && len(members) > 0, result)
	return nil
}

// ChangeTeam adds and removes some members.
func (l LegacyTxn) ChangeTeam(c *wire.ChangeTeam, required *wire.Precondition, result *wire.Result) *api.Error {
	row := l.TeamRow(c.Name)
	isMember := func(user string) bool {
		_, listed := slices.BinarySearch(row.GetMembers(), user)
		return listed || l.isMember(c.Name, row, user)
	}
	joining := slices.DeleteFunc(fold.SortedSet(c.Add), isMember)
	leaving := slices.DeleteFunc(fold.SortedSet(c.Remove), func(user string) bool { return !isMember(user) })
	size := int(row.GetSize()) + len(row.GetMembers()) + len(joining) - len(leaving)
	if err := cmp.Or(fold.CheckPrecondition(required, "team:"+c.Name, row != nil, row.GetVersion()), l.checkTeamSize(size)); err != nil {
		return err
	}
	l.moveMembers(c.Name, joining, leaving, len(c.Add) > 0, result)
	return nil
}

// moveMembers also takes the team out of the lists. mayAdmit says that the command adds members, or may be the retry of one that did.
func (l LegacyTxn) moveMembers(team string, joining, leaving []string, mayAdmit bool, result *wire.Result) {
	if mayAdmit && l.meta.HasFormat(4) {
		l.embargoes.HoldBack(team, joining, joining, l.teamsChanged, result)
	}
	if listed := l.TeamRow(team).GetMembers(); len(listed) > 0 {
		l.listMembers(team, nil)
		joining, leaving = append(joining, fold.Without(listed, leaving)...), nil
	}
	result.Version = l.Txn.moveMembers(team, joining, leaving)
}

func (l LegacyTxn) teamsChanged(user string) uint64 {
	stamped, _ := l.rows.Bytes(rows.In(rows.TableUserTeams).Text(user))
	return max(l.Txn.teamsChanged(user), rows.WrittenAt(stamped))
}

// listMembers sets a team's members in the lists.
func (l LegacyTxn) listMembers(team string, members []string) {
	before := l.TeamRow(team).GetMembers()
	l.unlistMembers(team, fold.Without(before, members))
	for _, user := range fold.Without(members, before) {
		l.listTeams(user, append(l.listedTeams(user), "team:"+team))
	}
	if len(members) == 0 {
		l.rows.Delete(teamKey(team))
	} else {
		l.rows.Put(teamKey(team), &wire.SetTeam{Members: members})
	}
	l.meta.LastChange = l.meta.Epoch
}

// unlistMembers takes a team out of some users' lists.
func (l LegacyTxn) unlistMembers(team string, users []string) {
	for _, user := range users {
		l.listTeams(user, slices.DeleteFunc(l.listedTeams(user), func(principal string) bool { return principal == "team:"+team }))
	}
}

func (l LegacyTxn) listTeams(user string, teams []string) {
	l.rows.SetVersion(rows.In(rows.TableUserTeams).Text(user), l.rows.Encode(&wire.Readers{Principals: teams}))
}

func (l LegacyTxn) listedTeams(user string) []string {
	list := &wire.Readers{}
	l.rows.Decode(l.rows.ValueAt(rows.In(rows.TableUserTeams).Text(user), rows.Now), list)
	return list.Principals
}

// UndateToken removes the epoch from a token that was just added, since format 1 recorded none.
func (t *Txn) UndateToken(token *wire.AddToken) {
	token.Epoch = 0
	t.rows.Put(tokenKeys(token)[0], token)
}

// ConvertTeams gives a row to each membership that is still in the lists of format 1.
func (t *Txn) ConvertTeams() {
	if t.rows.IsEmpty(rows.TableUserTeams) {
		return
	}
	for k, value := range t.rows.Under(rows.In(rows.TableTeam)) {
		team, row := rows.TrimText(k), &wire.SetTeam{}
		t.rows.Decode(value, row)
		if len(row.Members) == 0 {
			continue
		}
		for _, user := range row.Members {
			t.rows.Set(membersOf(team).Text(user), nil)
			t.rows.Set(membershipKey(user, team), rows.AlwaysSet)
		}
		t.rows.Put(teamKey(team), &wire.SetTeam{Size: uint32(len(row.Members))})
	}
	for user := range t.rows.Under(rows.In(rows.TableUserTeams)) {
		t.rows.Delete(rows.In(rows.TableUserTeams).Raw(user))
	}
}
