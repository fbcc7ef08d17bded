package origins

import (
	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// CheckKeepsOrigin refuses a command that spells the repository's own place in the old way, with details, where that would lose something.
// Its client was shown only the place. The text would replace all that a sync has noted, and in a push it would pass for another source and drop the refs.
func (v *View) CheckKeepsOrigin(cmd *wire.Command) *api.Error {
	repo, claim := v.originClaim(cmd)
	if claim == nil || claim.GetOrigin() != nil || repo.GetOrigin() == nil || Of(claim).Place != repo.Source {
		return nil
	}
	if syncDetails(Of(repo)) == (api.Origin{}) && v.repos.RefTotals(repo.Id).Refs == 0 {
		return nil
	}
	return api.Errorf(api.CodeForbidden, `Upgrade this copy of spur, or send "origin" in place of "source".`,
		"this source would replace what a newer client has noted of %s", repo.Name)
}
