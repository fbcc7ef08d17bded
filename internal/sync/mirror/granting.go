package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spur-search/spur/api"
)

const (
	// maxFrozen is how many repositories one pass freezes, since each takes a copy of its teams.
	maxFrozen = 100
	// fewBroken are frozen even if no other can be fetched. More are then taken for a host that is failing.
	fewBroken = 10
)

// grant is a member of a team, or a reader of a repository. The team is written as a reader, and the repository as its id on the host.
type grant struct{ to, who string }

// grantTimes says since when each grant that has yet to be made is known: the end of the first of the surveys that have all had it.
// It lasts from pass to pass, so a large host's fetches needn't fit into one.
type grantTimes struct {
	pending map[grant]time.Time
	// newest has the latest such time of each team and repository, also once the grant is made.
	newest map[string]time.Time
}

// update takes the grants that a survey has, and the server lacks.
func (g *grantTimes) update(lacking []grant, surveyed time.Time) {
	if g.newest == nil {
		g.newest = map[string]time.Time{}
	}
	pending := make(map[grant]time.Time, len(lacking))
	for _, each := range lacking {
		since, isKnown := g.pending[each]
		if !isKnown {
			since = surveyed
			g.newest[each.to] = surveyed
		}
		pending[each] = since
	}
	g.pending = pending
}

// keepOnly forgets the grants that a recheck has found withdrawn. If one returns, it needs a fetch of its own.
func (g *grantTimes) keepOnly(b bounds) {
	maps.DeleteFunc(g.pending, func(each grant, _ time.Time) bool { return !b.admits(each) })
}

// granter makes the grants of a pass whose removals have succeeded.
//
// An owner may rewrite a history without a secret, and then let someone in. So a grant waits until each repository that it
// opens has been brought in step by a fetch that began after the grant was known. The server's embargo does the rest.
//
// A repository whose fetch fails would keep newcomers out of all that its teams read. So it is frozen instead: a team of
// its own takes those teams' place, with only their earlier members. It gets them back once it is in step.
type granter struct {
	*copying
	times  *grantTimes
	checks *checks

	mu sync.Mutex
	// incomplete has the readers who lack a right that a later pass will give. unfinished says that one waits only for a fetch.
	incomplete map[string]bool
	unfinished bool
}

// lackedBy returns the readers that a repository is to get.
func (g *granter) lackedBy(repo *api.Repo) []string {
	_, next := decide(g.factsOf(repo), granting)
	change, _ := next.(setReaders)
	return without(change.readers, sortedSet(repo.Readers))
}

// lacking returns the grants that are to be made.
func (g *granter) lacking() (grants []grant) {
	for team := range g.rights.teams {
		for _, user := range g.rights.joining(team, g.teams[team]) {
			grants = append(grants, grant{"team:" + team, user})
		}
	}
	for _, repo := range g.repos {
		for _, reader := range g.lackedBy(&repo) {
			grants = append(grants, grant{repo.Origin.HostID, reader})
		}
	}
	return grants
}

// growing returns, as readers, the teams that are to get members.
func (g *granter) growing() map[string]bool {
	readers := map[string]bool{}
	for each := range g.times.pending {
		readers[each.to] = strings.HasPrefix(each.to, "team:")
	}
	return readers
}

// due returns when a fetch of a repository must have begun, for all the grants that open it. It is zero if none does.
func (g *granter) due(repo *api.Repo, growing map[string]bool) (due time.Time) {
	opening := g.lackedBy(repo)
	if len(opening) > 0 {
		opening = append(opening, repo.Origin.HostID)
	}
	for _, reader := range repo.Readers {
		if growing[reader] {
			opening = append(opening, reader)
		}
	}
	for _, to := range opening {
		if since := g.times.newest[to]; since.After(due) {
			due = since
		}
	}
	return due
}

// behind sorts the repositories that grants wait for into those whose fetch has failed, and the rest.
func (g *granter) behind() (failed, unfetched []api.Repo) {
	growing := g.growing()
	for _, repo := range g.repos {
		due, last := g.due(&repo, growing), g.checks.of(&repo)
		switch {
		case due.IsZero():
		case g.checks.isOutdated(&repo):
			unfetched = append(unfetched, repo)
		case last.succeeded.After(due):
		case last.tried.After(due):
			failed = append(failed, repo)
		default:
			unfetched = append(unfetched, repo)
		}
	}
	return failed, unfetched
}

// grant makes the grants that wait for nothing. The roster comes last, so no one is admitted before their answers are complete.
func (g *granter) grant(ctx context.Context) error {
	failed, unfetched := g.behind()
	g.unfinished = len(unfetched) > 0
	for _, repo := range unfetched {
		g.noteIncomplete(g.lackedBy(&repo)...)
	}
	var failures error
	if len(failed) > 0 {
		failures = fmt.Errorf("%d repositories get no new readers until they are in step, such as %s", len(failed), failed[0].Name)
	}
	if obstacles := g.toFreeze(failed); len(obstacles) > 0 {
		failures = errors.Join(failures, forAll(obstacles, func(repo api.Repo) error { return g.freeze(ctx, &repo) }))
		if err := g.readRepos(ctx); err != nil {
			return errors.Join(failures, err)
		}
	}
	oldest := g.oldestFetches()
	failures = errors.Join(failures, forAll(g.rights.groupTeams(g.rights.teams), func(team string) error {
		return g.join(ctx, team, g.rights.joining(team, g.teams[team]), oldest)
	}))
	failures = errors.Join(failures, g.giveReaders(ctx))
	for _, roster := range g.rights.rosters() {
		failures = errors.Join(failures, g.join(ctx, roster, g.completeNewcomers(roster), oldest))
	}
	return failures
}

// toFreeze returns the next of some failing repositories that keep a team from growing.
func (g *granter) toFreeze(failed []api.Repo) []api.Repo {
	isInStep := func(repo api.Repo) bool {
		last := g.checks.of(&repo)
		return !last.tried.IsZero() && last.succeeded.Equal(last.tried)
	}
	if len(failed) > fewBroken && !slices.ContainsFunc(g.repos, isInStep) {
		return nil
	}
	growing := g.growing()
	obstacles := slices.DeleteFunc(slices.Clone(failed), func(repo api.Repo) bool {
		return !slices.ContainsFunc(repo.Readers, func(reader string) bool { return growing[reader] })
	})
	return obstacles[:min(len(obstacles), maxFrozen)]
}

// oldestFetches returns, for each reader, when the last good fetch began of the repository of theirs that is furthest behind.
func (g *granter) oldestFetches() map[string]time.Time {
	oldest := map[string]time.Time{}
	for _, repo := range g.repos {
		began := g.checks.of(&repo).succeeded
		for _, reader := range repo.Readers {
			if other, isKnown := oldest[reader]; !isKnown || began.Before(other) {
				oldest[reader] = began
			}
		}
	}
	return oldest
}

// join adds to a team those of some users for whom all its repositories have been fetched.
func (g *granter) join(ctx context.Context, team string, users []string, oldestFetches map[string]time.Time) error {
	fetched, readsAny := oldestFetches["team:"+team]
	ready := slices.DeleteFunc(slices.Clone(users), func(user string) bool {
		return readsAny && !fetched.After(g.times.pending[grant{"team:" + team, user}])
	})
	err := g.changeTeam(ctx, team, api.TeamPatch{Add: ready})
	left := users
	if err == nil {
		left = without(users, ready)
	}
	for _, user := range left {
		g.noteIncomplete("user:" + user)
	}
	return err
}

func (g *granter) giveReaders(ctx context.Context) error {
	growing := g.growing()
	return g.changeRepos(ctx, func(repo *api.Repo) (hasWritten bool, _ error) {
		if g.checks.of(repo).succeeded.Before(g.due(repo, growing)) || g.checks.isOutdated(repo) {
			return false, nil
		}
		hasWritten, err := g.apply(ctx, repo, granting)
		if err != nil {
			g.noteIncomplete(g.lackedBy(repo)...)
		}
		return hasWritten, err
	})
}

// freeze replaces a repository's growing teams with their present members.
func (g *granter) freeze(ctx context.Context, repo *api.Repo) error {
	growing, earlier := g.growing(), g.rights.earlierTeam(repo.Origin.HostID)
	var kept, members []string
	for _, reader := range repo.Readers {
		team := strings.TrimPrefix(reader, "team:")
		if growing[reader] || team == earlier {
			members = append(members, g.vetoes.admitted(repo, reader, without(g.teams[team], g.rights.leaving(team, g.teams[team])))...)
		}
		if !growing[reader] {
			kept = append(kept, reader)
		}
	}
	if len(kept) == len(repo.Readers) {
		return nil
	}
	members = sortedSet(members)
	if err := g.changeTeam(ctx, earlier, api.TeamPatch{Add: members, Remove: without(g.teams[earlier], members)}); err != nil {
		return err
	}
	return g.setReaders(ctx, repo, append(kept, "team:"+earlier))
}

func (g *granter) noteIncomplete(readers ...string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, reader := range readers {
		g.incomplete[reader] = true
	}
}

// completeNewcomers returns the new accounts that have all their rights.
func (g *granter) completeNewcomers(roster string) []string {
	users := g.rights.joining(roster, g.teams[roster])
	for reader := range g.incomplete {
		if team, isTeam := strings.CutPrefix(reader, "team:"); isTeam {
			users = without(users, g.rights.teams[team])
		}
	}
	return slices.DeleteFunc(users, func(user string) bool { return g.incomplete["user:"+user] })
}
