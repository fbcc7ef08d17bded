package state

import (
	"encoding/binary"
	"slices"

	"github.com/spur-search/spur/internal/wire"
)

// A change of some members can undo only a write that concerned one of them. So from format 6 only such a write overtakes it,
// and any number of people can join or leave a team in one entry. Each write leaves one of three stamps:
//
//   - A user who joined or left has their membership's own.
//   - A user who was named to no effect has an empty row in tableNamed, until the horizon.
//   - A replacement concerns everyone. Its epoch is the team's version, and after the next change it is in tableReplaced.

func namedKey(team, user string) key { return in(tableNamed).text(team).text(user) }
func replacedKey(team string) key    { return in(tableReplaced).text(team) }

// replacedAt returns the epoch of the last write to a team that may have concerned anyone.
func (t *txn) replacedAt(team string, row *wire.SetTeam) uint64 {
	if epoch, isNoted := t.bytes(replacedKey(team)); isNoted {
		return binary.BigEndian.Uint64(epoch)
	}
	return epochOf(row.GetVersion())
}

// stampChange comes before a change's own writes. unmoved are the users whom it names to no effect.
func (t *txn) stampChange(team string, row *wire.SetTeam, unmoved []string) {
	if !t.HasFormat(6) {
		return
	}
	t.set(replacedKey(team), key{}.epoch(t.replacedAt(team, row)))
	for _, user := range unmoved {
		t.setVersion(namedKey(team, user), nil)
	}
}

func (t *txn) stampReplacement(team string) {
	if t.HasFormat(6) {
		t.delete(replacedKey(team))
	}
}

// membersWrittenAfter reports whether a write after an epoch may have concerned any user of a change.
func (t *txn) membersWrittenAfter(c *wire.ChangeTeam, since uint64) bool {
	row := t.teamRow(c.Name)
	switch {
	case epochOf(row.GetVersion()) <= since:
		return false
	case t.replacedAt(c.Name, row) > since, since < t.meta.SnapshotHorizon:
		return true
	}
	return slices.ContainsFunc(slices.Concat(c.Add, c.Remove), func(user string) bool {
		moved, _ := t.bytes(membershipKey(user, rosterOf(c.Name, row)))
		named, _ := t.bytes(namedKey(c.Name, user))
		return max(writtenAt(moved), writtenAt(named)) > since
	})
}
