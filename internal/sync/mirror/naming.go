package mirror

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/copied"
	"github.com/spur-search/spur/internal/sync/forge"
)

// These begin the groups that a sync makes up: that of a frozen repository, for which see granter, and in a share, that of one direct reader.
const earlierGroup, userGroup = "earlier/", "user/"

// naming gives the server's names for a host's groups and direct readers. The zero value is that of a cluster's only sync.
type naming struct{ copied.Share }

// teamOf takes a group of a survey. A share's team of accounts reads nothing, so that being in it makes no one depend on its lease.
func (n naming) teamOf(group string) string {
	if n.Share != "" && group == forge.Everyone {
		return n.Team("site/everyone")
	}
	return n.Team(group)
}

// absentTeam reads nothing. It remembers who was missing from the last list of accounts, and may still have tokens.
func (n naming) absentTeam() string { return n.Team(copied.AbsentGroup) }

// earlierTeam has those who read a frozen repository.
func (n naming) earlierTeam(hostID string) string { return n.Team(earlierGroup + hostID) }

// directReader returns the reader that stands for an account of some name, and the team that it needs, or "".
func (n naming) directReader(id int64, user string) (reader, team string) {
	if n.Share == "" {
		return "user:" + user, ""
	}
	team = n.Team(userGroup + strconv.FormatInt(id, 10))
	return "team:" + team, team
}

// isOfKind reports a copied team, which may be written as a reader, whose group begins so.
func isOfKind(team, start string) bool {
	_, group := copied.SplitTeam(team)
	return strings.HasPrefix(group, start)
}

// rosters returns the teams of all accounts, in the order in which a newcomer joins them.
func (n naming) rosters() []string { return slices.Compact([]string{n.Accounts(), api.RosterTeam}) }

// groupTeams returns the names of the teams that may read something.
func (n naming) groupTeams(teams map[string][]string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(teams)), func(team string) bool {
		return slices.Contains(n.rosters(), team) || team == n.absentTeam()
	})
}
