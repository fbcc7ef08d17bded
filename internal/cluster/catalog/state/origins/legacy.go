package origins

import (
	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// checkHostID is all that format 5 has of checkTokenOrigin.
func (v *View) checkHostID(cmd *wire.Command) *api.Error {
	var claim sourced
	var repo *wire.Repo
	switch set, accept := cmd.GetSetRepo(), cmd.GetAccept(); {
	case v.meta.Permissions == nil || len(cmd.ByToken) == 0:
		return nil
	case set.GetOrigin().GetHostId() != "":
		claim, repo = set, v.repos.Named(set.Name)
	case accept.GetOrigin().GetHostId() != "":
		claim, repo = accept, v.repos.Named(accept.Name)
	default:
		return nil
	}
	if !Of(repo).HasSameID(Of(claim)) {
		return api.Errorf(api.CodeForbidden, "Leave host_id as it is, or use the admin token.", "this token can't give a repository an id on the code host")
	}
	return nil
}
