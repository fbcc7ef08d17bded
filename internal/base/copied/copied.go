// Package copied says which teams and readers are copies of a code host's permissions.
// Only `spur sync --permissions` gives those, and `spur access reset` ends them all.
package copied

import (
	"regexp"
	"strings"

	"github.com/spur-search/spur/api"
)

// TeamPrefix makes a team's name of that of one of the host's groups.
const TeamPrefix = "host/"

// groups are those of any sync. A share also has a team for each direct reader, and one that reads in the roster's place.
const groups = `accounts|site/(admins|unrestricted|internal|absent)|(org|owners|roles|internal|team|group|earlier)/\d+`

var teams = regexp.MustCompile(`^(` + TeamPrefix + `(` + groups + `)|` + sharePrefix + sharePattern + `/(` + groups + `|user/\d+|site/everyone))$`)

// IsTeam reports a team that is the sync's. Any other is the admin's, even of an owner called host.
func IsTeam(name string) bool { return teams.MatchString(name) }

// IsReader reports a reader that is the sync's.
func IsReader(reader string) bool {
	kind, name, _ := strings.Cut(reader, ":")
	return kind == "user" && strings.HasPrefix(name, api.HostUserPrefix) || kind == "team" && IsTeam(name)
}
