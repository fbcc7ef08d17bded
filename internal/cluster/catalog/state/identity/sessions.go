package identity

import (
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// A browser's session is a token of its own, so checking a session costs the same as checking any token. A session ends
// with its parent, the token that signed it in. The admin token and JWTs have no row here, since the gateway checks
// them.

func isSession(token *wire.AddToken) bool { return len(token.Parent) > 0 }

func sessionsOf(parent []byte) rows.Key { return rows.In(rows.TableSession).Raw(parent) }

// sessions returns the hashes of a token's sessions, oldest first.
func (v *View) sessions(parent []byte) (hashes [][]byte) {
	for _, hash := range v.rows.Under(sessionsOf(parent)) {
		hashes = append(hashes, slices.Clone(hash))
	}
	return hashes
}

// admitSession keeps a new session from outlasting its parent, and ends the oldest if the parent has too many.
func (t *Txn) admitSession(session *wire.AddToken) {
	parent := &wire.AddToken{}
	if t.rows.Get(rows.In(rows.TableToken).Raw(session.Parent), parent) {
		session.ExpiresMs = min(session.ExpiresMs, parent.ExpiresMs)
	}
	others := t.sessions(session.Parent)
	if len(others) >= limits.Sessions {
		t.dropToken(others[0])
	}
}

// endSessionsOnReturn comes before a user is added to a team. Nobody signs in while they are off the roster, so
// a session of someone who joins it is from before they left. No list shows sessions, so a sync may not know of it.
func (t *Txn) endSessionsOnReturn(team string, row *wire.SetTeam, user string) {
	if team != api.RosterTeam || !t.meta.HasFormat(6) || t.isMember(team, row, user) {
		return
	}
	for _, hash := range t.rows.Under(rows.In(rows.TableUserToken).Text(user)) {
		token := &wire.AddToken{}
		t.rows.Get(rows.In(rows.TableToken).Raw(hash), token)
		if isSession(token) {
			t.dropToken(slices.Clone(hash))
		}
	}
}
