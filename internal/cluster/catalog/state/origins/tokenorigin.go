package origins

import (
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// checkTokenOrigin keeps a token that can only push from writing what a sync trusts.
//
// A sync has the admin's rights, and assumes that it wrote most of an origin itself: which of the host's repositories
// this is, who mirrors it, and whether the admin has opened it. The sync sets files and readers by these details. So a
// push token may change neither the details, whether as an origin or as text, nor the place that they describe.
func (v *View) checkTokenOrigin(cmd *wire.Command) *api.Error {
	if len(cmd.ByToken) == 0 {
		return nil
	}
	repo, claim := v.originClaim(cmd)
	if claim == nil || tokenMayChange(Of(repo), Of(claim)) {
		return nil
	}
	return api.Errorf(api.CodeForbidden, "Leave the origin as it is, push to another name, or use the admin token.",
		"this token can't change what 'spur sync' notes in an origin, nor the source of a repository that has such notes")
}

// originClaim returns a command's repository, and the origin that the command would give it. Either may be nil.
func (v *View) originClaim(cmd *wire.Command) (*wire.Repo, sourced) {
	if set := cmd.GetSetRepo(); set != nil && set.Source != nil {
		repo := v.repos.Brief(v.repos.ID(set.Name), rows.Now)
		if *set.Source == "" || ChangesSource(repo, set) {
			return repo, set
		}
	}
	if push := cmd.GetAccept(); push != nil && push.Parent == 0 {
		repo := v.repos.Brief(v.repos.ID(push.Name), rows.Now)
		// CheckSource refuses this one, with a code that has its client read the origin again.
		isOutdated := replacesSource(repo, push) && !push.TakeOver
		if repo == nil || ChangesSource(repo, push) && !isOutdated {
			return repo, push
		}
	}
	return nil, nil
}

func tokenMayChange(before, after api.Origin) bool {
	had, has := syncDetails(before), syncDetails(after)
	if had == (api.Origin{}) {
		return has == had
	}
	// A hook that refills an emptied repository takes it from its sync, which would empty it again.
	if has.Sync == "" && has.Runner == "" {
		had.Sync, had.Runner = "", ""
	}
	return has == had && withoutMachine(before.Place) == withoutMachine(after.Place)
}

// syncDetails returns an origin without the parts that every pusher writes. So a new field is the sync's until it is named here.
func syncDetails(o api.Origin) api.Origin {
	o.Place, o.Held, o.Branch, o.Remote = "", "", "", ""
	return o
}

// withoutMachine lets a hook and a sync share a folder, though each runs in a container with a name of its own.
func withoutMachine(place string) string {
	rest, isFolder := strings.CutPrefix(place, "file://")
	if !isFolder {
		return place
	}
	_, path, _ := strings.Cut(rest, "/")
	return "file:///" + path
}

// CheckOrigin refuses a command whose token may not give a repository that origin.
func (v *View) CheckOrigin(cmd *wire.Command) *api.Error {
	if v.meta.HasFormat(6) {
		return v.checkTokenOrigin(cmd)
	}
	return v.checkHostID(cmd)
}
