package copied

import (
	"regexp"
	"strings"

	"github.com/spur-search/spur/api"
)

// Share names one of several syncs that divide a host's organisations among them. It is empty for a cluster's only sync.
//
// Each share has a lease of its own, and gives all its rights through teams of its own, even to a single user. So no share
// writes what another has read later, and a user's teams alone say whose leases they depend on.
type Share string

const (
	sharePrefix  = TeamPrefix + "share/"
	sharePattern = `[a-z0-9][a-z0-9-]{0,31}`
	// MaxShares bounds the leases that each entry of the log rewrites.
	MaxShares = 64
)

var shareName = regexp.MustCompile(`^` + sharePattern + `$`)

// CheckShare returns an *api.Error unless the name is a share's.
func CheckShare(name string) error {
	if !shareName.MatchString(name) {
		return api.Errorf(api.CodeInvalidRequest, "Use up to 32 lower-case letters, digits and hyphens.", "%.80q is no name for a share", name)
	}
	return nil
}

// Team returns the name of the share's team for a group, such as team/3.
func (s Share) Team(group string) string {
	if s == "" {
		return TeamPrefix + group
	}
	return sharePrefix + string(s) + "/" + group
}

// Accounts is the team of the accounts that the share has found. That of a cluster's only sync is the roster.
func (s Share) Accounts() string { return s.Team(AccountsGroup) }

// The groups that give no right.
const (
	AccountsGroup = "accounts"
	AbsentGroup   = "site/absent"
)

// SplitTeam returns the share and the group of a team, which may be written as a reader. Both are empty unless it is a sync's.
func SplitTeam(team string) (_ Share, group string) {
	team = strings.TrimPrefix(team, "team:")
	if !IsTeam(team) {
		return "", ""
	}
	rest, isShares := strings.CutPrefix(team, sharePrefix)
	if !isShares {
		return "", strings.TrimPrefix(team, TeamPrefix)
	}
	name, group, _ := strings.Cut(rest, "/")
	return Share(name), group
}

// ShareOf returns the share that a team or a reader seems to be of, or "". It is quicker than SplitTeam, and checks nothing else.
func ShareOf(team string) Share {
	rest, isShares := strings.CutPrefix(strings.TrimPrefix(team, "team:"), sharePrefix)
	if !isShares {
		return ""
	}
	name, _, _ := strings.Cut(rest, "/")
	return Share(name)
}

// IsOthers reports a team or a reader that belongs to another share. A cluster's only sync owns all that are left of any.
func (s Share) IsOthers(team string) bool {
	other := ShareOf(team)
	return s != "" && other != "" && other != s
}

// OwnsReader reports a copied reader that the share may take from any repository.
func (s Share) OwnsReader(reader string) bool { return IsReader(reader) && !s.IsOthers(reader) }

// GivesRights reports a share's team that may read something.
func GivesRights(team string) bool {
	share, group := SplitTeam(team)
	return share != "" && group != AccountsGroup && group != AbsentGroup
}
