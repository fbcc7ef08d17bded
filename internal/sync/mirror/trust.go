package mirror

import (
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// waitsForTrust begins the failure of a repository that only the admin's trust can bring in step.
const waitsForTrust = "its source needs your trust"

// TrustCommand returns the command that trusts the sources of some repositories.
func TrustCommand(names ...string) string {
	return "spur repo set " + strings.Join(names, " ") + " --trust-source"
}

// WaitsForTrust reports whether TrustCommand ends a failure that a sync has reported.
func WaitsForTrust(failure api.SyncFailure) bool {
	return strings.HasPrefix(failure.Error, waitsForTrust)
}

// NeedsTrust reports a mirror of a remote that will wait for trust, as far as its settings tell.
func NeedsTrust(repo *api.Repo) bool {
	origin := repo.Origin
	isMirror := (origin.Sync != "" || repo.Sync != "") && origin.Place != "" && gitpush.FolderOf(origin.Place) == ""
	isOpenToAll := repo.Public && origin.Closed == 0
	return isMirror && gitpush.IsShared(repo) && !isOpenToAll && origin.HostID == "" && !origin.Trusted
}
