package identity

import (
	"slices"
	"strconv"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// A team's memberships are the rows of its roster, which at first has the team's own name. No entry may
// write many of them. So a large change is drafted as a new roster, over as many entries as it takes, and
// one short command then puts that in force. A roster that has ended is swept away, a little in each entry.

const (
	// MembersAtOnce is the most members that a command should name. So many take about 10 ms to fold. A team that has
	// more members gets a new roster when it is replaced.
	MembersAtOnce = 1024
	// draftMark begins the name of each drafted roster. No team's name has a control character.
	draftMark = "\x01"
)

func rosterKey(name string) rows.Key { return rows.In(rows.TableRoster).Text(name) }
func sweepKey(name string) rows.Key  { return rows.In(rows.TableSweep).Text(name) }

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
	if !v.rows.Get(rosterKey(name), roster) {
		roster.Team = name
	}
	return roster
}

func inForce(roster *wire.Roster, epoch uint64) bool {
	return roster.Draft == nil && roster.From <= epoch && (roster.Until == 0 || epoch < roster.Until)
}

// openDraft returns a team's drafted roster. It fails if the roster is already in force, or was given up.
func (t *Txn) openDraft(name, team string) (*wire.Roster, *api.Error) {
	roster := t.roster(name)
	if _, givenUp := t.rows.Bytes(sweepKey(name)); givenUp || roster.Draft == nil || roster.Team != team {
		return nil, fold.ErrStale("change")
	}
	return roster, nil
}

// DraftRoster adds members to a draft and takes others out. It changes no team.
func (t *Txn) DraftRoster(c *wire.DraftTeam) *api.Error {
	name, row := draftMark+string(c.Id), t.TeamRow(c.Team)
	roster := &wire.Roster{Team: c.Team, Draft: &wire.RosterDraft{TeamVersion: row.GetVersion()}}
	if c.Continues {
		open, err := t.openDraft(name, c.Team)
		if err != nil {
			return err
		}
		roster = open
	} else if _, begun := t.rows.Bytes(rosterKey(name)); begun {
		return fold.ErrStale("change") // It is a copy of the first part, and so late that its result is forgotten.
	}
	draft := roster.Draft
	for _, user := range c.Members {
		// The membership needs no history, since nobody reads a roster at an epoch before it came into force.
		t.rows.Set(membershipKey(user, name), rows.Key{}.Epoch(t.meta.Epoch).Raw([]byte{1}))
		t.rows.Set(membersOf(name).Text(user), nil)
		draft.HasNewMember = draft.HasNewMember || !t.isMember(c.Team, row, user)
		t.endSessionsOnReturn(c.Team, row, user)
	}
	for _, user := range c.Remove {
		t.dropMembership(user, name)
	}
	draft.Size += uint32(len(c.Members) - len(c.Remove))
	draft.Written = t.meta.Epoch
	t.rows.Put(rosterKey(name), roster)
	t.rows.Later(rows.TableAtHorizon, rows.ChoreGiveUpDraft, rows.Key(name))
	return nil
}

func (t *Txn) dropMembership(user, roster string) {
	t.rows.Delete(membershipKey(user, roster))
	t.rows.Delete(membersOf(roster).Text(user))
}

// switchRoster replaces a team's roster with a draft. A command that has the members itself is drafted first.
func (t *Txn) switchRoster(c *wire.SetTeam, result *wire.Result) *api.Error {
	id := c.Roster
	if id == "" {
		id = strconv.FormatUint(t.entry.Version(), 10)
		if err := t.DraftRoster(&wire.DraftTeam{Id: []byte(id), Team: c.Name, Members: fold.SortedSet(c.Members)}); err != nil {
			return err
		}
	}
	next, err := t.openDraft(draftMark+id, c.Name)
	if err != nil {
		return err
	}
	row, draft := t.TeamRow(c.Name), next.Draft
	// If the team has changed since the draft began, any member may be new.
	mayAdmit := draft.HasNewMember || draft.Size > 0 && draft.TeamVersion != row.GetVersion()
	// A command that changes nothing may be the retry of a command that added members.
	mayRepeat := draft.Size > 0 && draft.Size == row.GetSize()
	if (mayAdmit || mayRepeat) && !c.OnlyRemoves {
		t.embargoes.HoldBackAll(c.Name, c.Members, mayAdmit, result)
	}
	t.endRoster(rosterOf(c.Name, row))
	t.stampReplacement(c.Name)
	t.rows.Put(rosterKey(draftMark+id), &wire.Roster{Team: c.Name, From: t.meta.Epoch})
	result.Version = t.putTeam(c.Name, id, int(draft.Size))
	return nil
}

// endRoster keeps a roster's rows for as long as a snapshot or an embargo can ask for them.
func (t *Txn) endRoster(name string) {
	roster := t.roster(name)
	roster.Until = t.meta.Epoch
	t.rows.Put(rosterKey(name), roster)
	t.rows.Later(rows.TableAtMembershipHorizon, rows.ChoreSet, sweepKey(name))
}

// GiveUpDraft has a roster swept away if it is still a draft, and the horizon has passed its last command.
func (t *Txn) GiveUpDraft(name string, horizon uint64) {
	if draft := t.roster(name).Draft; draft != nil && draft.Written <= horizon {
		t.rows.Set(sweepKey(name), nil)
	}
}

// SweepRosters deletes some rows of rosters that nobody can ask for any more.
func (t *Txn) SweepRosters() {
	left := fold.SweptPerEntry
	for k, from := range t.rows.Under(rows.In(rows.TableSweep)) {
		name := rows.TrimText(k)
		members := membersOf(name)
		for member := range t.rows.Between(members.Raw(from), members.End()) {
			if left <= 0 {
				t.rows.Set(sweepKey(name), slices.Clone(member[len(members):]))
				t.entry.CatchingUp = true
				return
			}
			t.dropMembership(rows.TrimText(member[len(members):]), name)
			left--
		}
		t.rows.Delete(sweepKey(name))
		t.rows.Delete(rosterKey(name))
	}
}
