package identity

import (
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/wire"
)

func isHostUser(user string) bool { return strings.HasPrefix(user, api.HostUserPrefix) }

// IsAdmitted reports whether a user who is in these teams has any rights. A user of the code host has none unless they
// are on the roster.
func IsAdmitted(user string, teams []string) bool {
	return !isHostUser(user) || slices.Contains(teams, "team:"+api.RosterTeam)
}

// isOnRoster is false for a newcomer until first pages see them there. They would get answers without their rights.
func (v *View) isOnRoster(user string) bool {
	row := v.TeamRow(api.RosterTeam)
	if !v.isMember(api.RosterTeam, row, user) {
		return false
	}
	if fold.EpochOf(row.Version) <= v.meta.Visible {
		return true
	}
	teams, _ := v.TeamsOf(user, v.meta.Visible)
	return IsAdmitted(user, teams)
}

// checkAccount refuses a user of the code host who isn't on the roster, or whose rights have outlived their lease, whatever proof they have.
// issuer is the provider that has vouched for them, if one has. It reads the newest state, so a removal holds for every request
// that begins after it, at any snapshot.
func (v *View) checkAccount(user, issuer string, at time.Time) error {
	if !isHostUser(user) {
		return nil
	}
	copied := v.meta.Permissions
	switch {
	case !v.isOnRoster(user):
		return errOffRoster(user, copied != nil)
	case copied == nil:
		return nil
	case issuer != "" && issuer != copied.Issuer:
		return api.Errorf(api.CodeUnauthenticated, "Tell Spur's admin that the gateways' --sign-in-url doesn't fit the permissions that 'spur sync' copies.",
			"Spur has no permissions for the users of %s", issuer)
	case !v.hasLease(user, at):
		return api.Errorf(wire.CodeLeaseEnded, "Tell Spur's admin to check 'spur sync --permissions'. You needn't sign in again.",
			"your permissions haven't been copied from the code host for too long, so Spur can't tell what you may read")
	}
	return nil
}

func errOffRoster(user string, isCopied bool) error {
	hint := "Ask Spur's admin to add that user to the team " + api.RosterTeam + "."
	if isCopied {
		hint = "A new account is admitted once all its permissions have been copied from the code host, usually within 10 minutes. A disabled one isn't."
	}
	return api.Errorf(api.CodeUnauthenticated, hint, "the user %q isn't among those who may use Spur", user)
}
