package identity

import (
	"encoding/binary"
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// A change of some members can undo only a write that concerned one of those members. So from format 6 only such a
// write overtakes the change, and any number of people can join or leave a team in one entry. Each write leaves one of
// three stamps:
//
//   - A user who joined or left has the stamp of their membership's row.
//   - A user who was named to no effect has an empty row in TableNamed, until the horizon.
//   - A replacement concerns everyone. Its epoch is in the team's version, and after the next change in TableReplaced.

func namedKey(team, user string) rows.Key { return rows.In(rows.TableNamed).Text(team).Text(user) }
func replacedKey(team string) rows.Key    { return rows.In(rows.TableReplaced).Text(team) }

// replacedAt returns the epoch of the last write to a team that may have concerned anyone.
func (t *Txn) replacedAt(team string, row *wire.SetTeam) uint64 {
	if epoch, isNoted := t.rows.Bytes(replacedKey(team)); isNoted {
		return binary.BigEndian.Uint64(epoch)
	}
	return fold.EpochOf(row.GetVersion())
}

// stampChange comes before a change's own writes. unmoved are the users whom it names to no effect.
func (t *Txn) stampChange(team string, row *wire.SetTeam, unmoved []string) {
	if !t.meta.HasFormat(6) {
		return
	}
	t.rows.Set(replacedKey(team), rows.Key{}.Epoch(t.replacedAt(team, row)))
	for _, user := range unmoved {
		t.rows.SetVersion(namedKey(team, user), nil)
	}
}

func (t *Txn) stampReplacement(team string) {
	if t.meta.HasFormat(6) {
		t.rows.Delete(replacedKey(team))
	}
}

// MembersWrittenAfter reports whether a write after an epoch may have concerned any user of a change.
func (t *Txn) MembersWrittenAfter(c *wire.ChangeTeam, since uint64) bool {
	row := t.TeamRow(c.Name)
	switch {
	case fold.EpochOf(row.GetVersion()) <= since:
		return false
	case t.replacedAt(c.Name, row) > since, since < t.meta.SnapshotHorizon:
		return true
	}
	return slices.ContainsFunc(slices.Concat(c.Add, c.Remove), func(user string) bool {
		moved, _ := t.rows.Bytes(membershipKey(user, rosterOf(c.Name, row)))
		named, _ := t.rows.Bytes(namedKey(c.Name, user))
		return max(rows.WrittenAt(moved), rows.WrittenAt(named)) > since
	})
}
