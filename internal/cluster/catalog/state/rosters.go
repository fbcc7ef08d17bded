package state

import (
	"slices"
	"strconv"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// A team's memberships are the rows of its roster, which at first has the team's own name. No entry may
// write many of them. So a large change is drafted as a new roster, over as many entries as it takes, and
// one short command then puts that in force. A roster that has ended is swept away, a little in each entry.

const (
	// MembersAtOnce is the most that one command should name. They take about 10 ms to fold.
	// A team that has more is given a new roster when it is replaced.
	MembersAtOnce = 1024
	// sweptPerEntry takes a few milliseconds.
	sweptPerEntry = 512
	// draftMark begins the name of each drafted roster. No team's name has a control character.
	draftMark = "\x01"
)

func rosterKey(name string) key { return in(tableRoster).text(name) }
func sweepKey(name string) key  { return in(tableSweep).text(name) }

// rosterOf returns the name of a team's roster. row may be nil.
func rosterOf(team string, row *wire.SetTeam) string {
	if row.GetRoster() == "" {
		return team
	}
	return draftMark + row.Roster
}

// roster returns what is known of a roster. A team's first has no row until it ends.
func (v *View) roster(name string) *wire.Roster {
	roster := &wire.Roster{}
	if !v.get(rosterKey(name), roster) {
		roster.Team = name
	}
	return roster
}

func inForce(roster *wire.Roster, epoch uint64) bool {
	return roster.Draft == nil && roster.From <= epoch && (roster.Until == 0 || epoch < roster.Until)
}

// openDraft returns a team's drafted roster, unless that is in force already, or was given up.
func (t *txn) openDraft(name, team string) (*wire.Roster, *api.Error) {
	roster := t.roster(name)
	if _, givenUp := t.bytes(sweepKey(name)); givenUp || roster.Draft == nil || roster.Team != team {
		return nil, errStale("change")
	}
	return roster, nil
}

// draftRoster adds members to a draft and takes others out. It changes no team.
func (t *txn) draftRoster(c *wire.DraftTeam) *api.Error {
	name, row := draftMark+string(c.Id), t.teamRow(c.Team)
	roster := &wire.Roster{Team: c.Team, Draft: &wire.RosterDraft{TeamVersion: row.GetVersion()}}
	if c.Continues {
		open, err := t.openDraft(name, c.Team)
		if err != nil {
			return err
		}
		roster = open
	} else if _, begun := t.bytes(rosterKey(name)); begun {
		return errStale("change") // It is a copy of the first part, and so late that its result is forgotten.
	}
	draft := roster.Draft
	for _, user := range c.Members {
		// It needs no past, since nobody reads a roster at an epoch before it came into force.
		t.set(membershipKey(user, name), key{}.epoch(t.meta.Epoch).raw([]byte{1}))
		t.set(membersOf(name).text(user), nil)
		draft.HasNewMember = draft.HasNewMember || !t.isMember(c.Team, row, user)
		t.endSessionsOnReturn(c.Team, row, user)
	}
	for _, user := range c.Remove {
		t.dropMembership(user, name)
	}
	draft.Size += uint32(len(c.Members) - len(c.Remove))
	draft.Written = t.meta.Epoch
	t.put(rosterKey(name), roster)
	t.later(tableAtHorizon, choreGiveUpDraft, key(name))
	return nil
}

func (t *txn) dropMembership(user, roster string) {
	t.delete(membershipKey(user, roster))
	t.delete(membersOf(roster).text(user))
}

// switchRoster replaces a team's roster with a draft. A command that has the members itself is drafted first.
func (t *txn) switchRoster(c *wire.SetTeam, result *wire.Result) *api.Error {
	id := c.Roster
	if id == "" {
		id = strconv.FormatUint(t.version(), 10)
		if err := t.draftRoster(&wire.DraftTeam{Id: []byte(id), Team: c.Name, Members: sortedSet(c.Members)}); err != nil {
			return err
		}
	}
	next, err := t.openDraft(draftMark+id, c.Name)
	if err != nil {
		return err
	}
	row, draft := t.teamRow(c.Name), next.Draft
	// If the team has changed since the draft began, any member may be new.
	mayAdmit := draft.HasNewMember || draft.Size > 0 && draft.TeamVersion != row.GetVersion()
	// One that changes nothing may be the retry of one that added members.
	mayRepeat := draft.Size > 0 && draft.Size == row.GetSize()
	opens := t.listsOpened(c.Name, c.Members)
	if mayAdmit && !c.OnlyRemoves {
		t.embargoFor(t.pendingIn(opens), t.meta.Epoch)
	}
	isGrant := (mayAdmit || mayRepeat) && !c.OnlyRemoves
	switch {
	case isGrant && t.HasFormat(6):
		result.Awaited = t.awaitedThrough(opens)
	case isGrant:
		result.Awaited = t.awaitedIn(t.readThrough(opens))
	}
	t.endRoster(rosterOf(c.Name, row))
	t.stampReplacement(c.Name)
	t.put(rosterKey(draftMark+id), &wire.Roster{Team: c.Name, From: t.meta.Epoch})
	result.Version = t.putTeam(c.Name, id, int(draft.Size))
	return nil
}

// endRoster keeps a roster's rows for as long as a snapshot or an embargo can ask for them.
func (t *txn) endRoster(name string) {
	roster := t.roster(name)
	roster.Until = t.meta.Epoch
	t.put(rosterKey(name), roster)
	t.later(tableAtMembershipHorizon, choreSet, sweepKey(name))
}

// giveUpDraft has a roster swept away if it is still a draft, and the horizon has passed its last command.
func (t *txn) giveUpDraft(name string, horizon uint64) {
	if draft := t.roster(name).Draft; draft != nil && draft.Written <= horizon {
		t.set(sweepKey(name), nil)
	}
}

// sweepRosters deletes some rows of rosters that nobody can ask for any more.
func (t *txn) sweepRosters() {
	left := sweptPerEntry
	for k, from := range t.under(in(tableSweep)) {
		name := withoutEnd(k)
		members := membersOf(name)
		for member := range t.between(members.raw(from), members.end()) {
			if left <= 0 {
				t.set(sweepKey(name), slices.Clone(member[len(members):]))
				t.catchingUp = true
				return
			}
			t.dropMembership(withoutEnd(member[len(members):]), name)
			left--
		}
		t.delete(sweepKey(name))
		t.delete(rosterKey(name))
	}
}

// membersPerRef is how many members take as long to fold as a change of one ref.
const membersPerRef = 4

// MembersMoved returns at most how many members a command will add to rosters or take out, or as much work on refs.
func (v *View) MembersMoved(cmd *wire.Command) int {
	switch kind := cmd.Kind.(type) {
	case *wire.Command_SetTeam:
		return len(kind.SetTeam.Members) + min(int(v.teamRow(kind.SetTeam.Name).GetSize()), MembersAtOnce)
	case *wire.Command_ResetPermissions:
		return MembersAtOnce
	case *wire.Command_ChangeTeam:
		return len(kind.ChangeTeam.Add) + len(kind.ChangeTeam.Remove)
	case *wire.Command_DraftTeam:
		return len(kind.DraftTeam.Members) + len(kind.DraftTeam.Remove)
	}
	return membersPerRef * v.refsChangedBy(cmd)
}
