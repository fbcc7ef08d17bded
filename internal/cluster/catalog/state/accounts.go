package state

import (
	"strings"

	"github.com/spur-search/spur/api"
)

// checkAccount refuses a user of the code host who isn't on the roster, whatever proof they have. It reads the
// newest state, so a removal holds for every request that begins after it, at any snapshot.
func (v *View) checkAccount(user string) error {
	if !strings.HasPrefix(user, api.HostUserPrefix) || v.isMember(api.RosterTeam, v.teamRow(api.RosterTeam), user) {
		return nil
	}
	return api.Errorf(api.CodeUnauthenticated, "Ask Spur's admin to add that user to the team "+api.RosterTeam+".", "the user %q isn't among those who may use Spur", user)
}
