package corpus

import (
	"iter"
	"slices"
	"strconv"

	"github.com/spur-search/spur/api"
)

const (
	reposPerOwner = 20
	minUsers      = 40
	maxTeamSize   = 8
	// One user in wideEvery belongs to each company-wide team.
	wideEvery = 40
	// A team's members are replaced whole, in one bounded write.
	maxWideMembers = 1000
)

// wideTeams each read a share of all private repositories, up to a limit.
var wideTeams = [...]struct {
	name           string
	percent, limit int
}{{"staff/security", 60, 100_000}, {"staff/platform", 6, 10_000}, {"staff/support", 1, 1000}}

// Users returns the number of users: 3 for every 40 repositories.
func (c *Corpus) Users() int { return max(minUsers, c.Repos*3/40) }

// UserName names a user.
func UserName(user int) string { return "u" + strconv.Itoa(user) }

// Owner is an organisation. Its team reads its private repositories.
type Owner struct {
	Index   int
	Name    string
	Members []int
}

// Owners returns the number of owners.
func (c *Corpus) Owners() int { return 1 + c.Repos/reposPerOwner }

// Owner returns an owner. Low indexes have the most repositories.
func (c *Corpus) Owner(index int) Owner {
	s := c.stream(labelOwner, index)
	owner := Owner{Index: index, Name: c.name(&s) + strconv.Itoa(index)}
	first := s.below(c.Users())
	for i := range 1 + s.below(maxTeamSize) {
		owner.Members = append(owner.Members, (first+i)%c.Users())
	}
	return owner
}

// Team is a named list of users.
type Team struct {
	Name    string
	Members []string
}

// Team returns the owner's team.
func (o Owner) Team() Team {
	team := Team{Name: o.Name + "/eng"}
	for _, user := range o.Members {
		team.Members = append(team.Members, UserName(user))
	}
	return team
}

// Teams yields every team.
func (c *Corpus) Teams() iter.Seq[Team] {
	return func(yield func(Team) bool) {
		for i, wide := range wideTeams {
			team := Team{Name: wide.name}
			for user := range min(c.Users(), wideEvery*maxWideMembers) {
				if inWideTeam(user, i) {
					team.Members = append(team.Members, UserName(user))
				}
			}
			if !yield(team) {
				return
			}
		}
		for index := range c.Owners() {
			if !yield(c.Owner(index).Team()) {
				return
			}
		}
	}
}

// inWideTeam gives the widest access to user 7, who is busy but not the busiest.
func inWideTeam(user, team int) bool {
	return user%wideEvery == 7+team && user < wideEvery*maxWideMembers
}

func (r *Repo) readByWideTeam(team int) bool {
	return r.reach < reachOf(team, r.corpus.Repos)
}

// reachOf returns how many of a corpus's repositories a company-wide team would read, if all were private.
func reachOf(team, repos int) int {
	wide := wideTeams[team]
	return min(repos*wide.percent/100, wide.limit*100/privatePercent)
}

// Settings returns the repository's settings, as the API takes them.
func (r *Repo) Settings() api.RepoSettings {
	settings := api.RepoSettings{Public: r.Public, Stars: r.Stars, Fork: r.Fork(), Archived: r.Archived}
	if r.Public {
		return settings
	}
	settings.Readers = []string{"team:" + r.Owner.Team().Name}
	if r.guest >= 0 {
		settings.Readers = append(settings.Readers, "user:"+UserName(r.guest))
	}
	for i, wide := range wideTeams {
		if r.readByWideTeam(i) {
			settings.Readers = append(settings.Readers, "team:"+wide.name)
		}
	}
	return settings
}

// ReadableBy reports whether Settings lets a user read the repository.
func (r *Repo) ReadableBy(user int) bool {
	for i := range wideTeams {
		if inWideTeam(user, i) && r.readByWideTeam(i) {
			return true
		}
	}
	return r.Public || user == r.guest || slices.Contains(r.Owner.Members, user)
}
