package mirror

import (
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/copied"
	"github.com/spur-search/spur/internal/sync/forge"
)

// bounds is the most that some teams and repositories may have, in the server's names. It admits all that it has no key for.
type bounds struct {
	// members are by team. users and teams have readers, by the repository's id on the host. Each list is sorted.
	members, users, teams map[string][]string
}

func newBounds() bounds {
	return bounds{members: map[string][]string{}, users: map[string][]string{}, teams: map[string][]string{}}
}

// boundsOf takes a function that returns an account's name, or "".
func boundsOf(read *forge.Recheck, n naming, nameOf func(id int64) string) bounds {
	b := newBounds()
	for group, members := range read.Members {
		b.members[n.teamOf(group)] = sortedNames(members, nameOf)
	}
	if accounts, isRead := b.members[n.teamOf(forge.Everyone)]; isRead {
		for _, roster := range n.rosters() {
			b.members[roster] = accounts
		}
	}
	for id, users := range read.Users {
		b.users[strconv.FormatInt(id, 10)] = sortedNames(users, func(account int64) string {
			reader, _ := n.directReader(account, nameOf(account))
			return reader
		})
	}
	for id, groups := range read.Groups {
		b.teams[strconv.FormatInt(id, 10)] = sortedNames(groups, func(group string) string { return "team:" + n.teamOf(group) })
	}
	return b
}

func sortedNames[T any](items []T, nameOf func(T) string) (names []string) {
	for _, item := range items {
		names = append(names, nameOf(item))
	}
	return sortedSet(names)
}

func isWithin(bound map[string][]string, key, name string) bool {
	names, isBound := bound[key]
	return !isBound || holdsName(names, name)
}

// admits reports whether a grant is within the bounds. Only a pass can say who stays in a frozen repository's team.
func (b bounds) admits(g grant) bool {
	if team, isMember := strings.CutPrefix(g.to, "team:"); isMember {
		return isWithin(b.members, team, g.who)
	}
	switch {
	case !copied.IsReader(g.who), isOfKind(g.who, earlierGroup):
		return true
	case strings.HasPrefix(g.who, "user:"), isOfKind(g.who, userGroup):
		return isWithin(b.users, g.to, g.who)
	}
	return isWithin(b.teams, g.to, g.who)
}

// admitted returns those of a team's members, or of a repository's readers, that are within the bounds. to is as in a grant.
func (b bounds) admitted(to string, names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(who string) bool { return !b.admits(grant{to, who}) })
}

// vetoes keeps a pass from granting again, by its older survey, what a recheck has taken away. The zero value has none.
//
// Each of a pass's writes is decided and made under the read lock, and a recheck adds its bounds before it reads the server.
// So either the write leaves the grant out, or the recheck finds it there and removes it.
type vetoes struct {
	mu sync.RWMutex
	// since has what all the rechecks admit that have ended since the pass began.
	since bounds
}

func (v *vetoes) add(b bounds) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.since.members == nil {
		v.since = newBounds()
	}
	intersect(v.since.members, b.members)
	intersect(v.since.users, b.users)
	intersect(v.since.teams, b.teams)
}

func intersect(into, other map[string][]string) {
	for key, names := range other {
		into[key] = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isWithin(into, key, name) })
	}
}

// lift comes before a survey, which is newer than all the rechecks so far. It returns their bounds.
func (v *vetoes) lift() bounds {
	v.mu.Lock()
	defer v.mu.Unlock()
	lifted := v.since
	v.since = bounds{}
	return lifted
}

// within calls write with the bounds, which hold until it returns.
func (v *vetoes) within(write func(bounds) error) error {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return write(v.since)
}

// notBarred returns those of some users whom no recheck has taken off the roster.
func (v *vetoes) notBarred(users []string) []string {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.since.admitted("team:"+api.RosterTeam, users)
}

// admitted returns those of a team's members who may still read a repository through it. The team is written as a reader.
func (v *vetoes) admitted(repo *api.Repo, team string, members []string) []string {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if !v.since.admits(grant{repo.Origin.HostID, team}) {
		return nil
	}
	return v.since.admitted(team, members)
}
