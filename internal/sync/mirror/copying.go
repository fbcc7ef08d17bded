package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/copied"
)

const (
	// writesAtOnce share the log's entries, and are a small part of what a gateway lets the admin have in flight.
	writesAtOnce = 32
	// membersAtOnce keeps a change of a team to one short command, even with the longest names.
	membersAtOnce = 1000
	// maxRounds is how often the repositories are read again because others have changed them meanwhile.
	maxRounds = 5
)

// copying writes one survey's rights to the server. It decides nothing itself.
//
// Every removal comes before every grant. So wherever it stops, no one reads what neither the last survey nor this one allows.
// The roster loses people first. The grants are granter's.
type copying struct {
	// server's writes belong to the pass.
	server    *client.Client
	log       *slog.Logger
	rights    *rights
	vetoes    *vetoes
	maxDelete int
	// fetched has the records' origins from before the survey.
	fetched map[string][]state
	// rosterBefore has the sorted members from before the survey, if the sync is a share.
	rosterBefore []string

	// teams has the sorted members that the sync's teams had at the start.
	teams map[string][]string
	// repos has those that concern the sync. It is nil once some have been written.
	repos   []api.Repo
	changes atomic.Int64
}

// revoke takes away all that the host doesn't give. A write that fails doesn't spare the others.
func (c *copying) revoke(ctx context.Context) error {
	if err := c.readTeams(ctx); err != nil {
		return err
	}
	c.rights.keepEarlier(c.teams)
	c.rights.keepRosterChanges(c.rosterBefore, c.teams[api.RosterTeam])
	leave := func(team string) error {
		return c.changeTeam(ctx, team, api.TeamPatch{Remove: c.rights.leaving(team, c.teams[team])})
	}
	// No list shows sessions. So if the pass ends early, only this note tells the next one whose to delete.
	absent := append(c.rights.leaving(api.RosterTeam, c.teams[api.RosterTeam]), c.rights.hidden(c.teams[c.rights.Accounts()])...)
	notNoted := c.changeTeam(ctx, c.rights.absentTeam(), api.TeamPatch{Add: sortedSet(absent)})
	notRemoved := errors.Join(notNoted, forAll(c.rights.rosters(), leave), forAll(c.rights.groupTeams(c.teams), leave))
	if errors.Is(notRemoved, errSuperseded) {
		return errSuperseded
	}
	if err := c.readRepos(ctx); err != nil {
		return errors.Join(notRemoved, err)
	}
	c.rights.noteSparedReaders(c.repos)
	c.rights.doubtVanished(c.repos, c.maxDelete)
	notDropped := c.changeRepos(ctx, func(repo *api.Repo) (bool, error) { return c.apply(ctx, repo, revoking) })
	return errors.Join(notRemoved, notDropped, c.endAbsentUsers(ctx))
}

// forAll does several at a time, and returns the first error.
func forAll[T any](items []T, do func(T) error) error {
	var all errgroup.Group
	all.SetLimit(writesAtOnce)
	for _, item := range items {
		all.Go(func() error { return do(item) })
	}
	return all.Wait()
}

// fenced explains the refusal of a write that had no precondition but its pass.
func fenced(err error) error {
	if api.HasCode(err, api.CodeChanged) {
		return errSuperseded
	}
	return err
}

func (c *copying) readTeams(ctx context.Context) (err error) {
	c.teams, err = c.readTeamsIf(ctx, func(team string) bool { return !c.rights.IsOthers(team) })
	if err != nil || c.rights.Share == "" || !c.rights.knowsOnlyGrantees {
		return err
	}
	// A share adds a newcomer to its own accounts before the roster. So this later reading has all whom another has put there.
	others, err := c.readTeamsIf(ctx, func(team string) bool {
		return c.rights.IsOthers(team) && (isOfKind(team, copied.AccountsGroup) || isOfKind(team, copied.AbsentGroup))
	})
	c.rights.noteOthers(others)
	return err
}

// readTeamsIf returns the sorted members of some copied teams.
func (c *copying) readTeamsIf(ctx context.Context, isWanted func(team string) bool) (map[string][]string, error) {
	var names []string
	for name, err := range c.server.Teams(ctx) {
		if err != nil {
			return nil, fmt.Errorf("can't list the server's teams: %w", err)
		}
		if copied.IsTeam(name) && isWanted(name) {
			names = append(names, name)
		}
	}
	var mu sync.Mutex
	teams := map[string][]string{}
	return teams, forAll(names, func(name string) error {
		team, err := c.server.Team(ctx, name)
		if err != nil {
			return fmt.Errorf("can't read the team %s: %w", name, err)
		}
		mu.Lock()
		defer mu.Unlock()
		teams[name] = sortedSet(team.Members)
		return nil
	})
}

func (c *copying) changeTeam(ctx context.Context, team string, change api.TeamPatch) error {
	var parts []api.TeamPatch
	for some := range slices.Chunk(change.Remove, membersAtOnce) {
		parts = append(parts, api.TeamPatch{Remove: some})
	}
	for some := range slices.Chunk(change.Add, membersAtOnce) {
		parts = append(parts, api.TeamPatch{Add: some})
	}
	for _, part := range parts {
		err := c.vetoes.within(func(b bounds) error {
			part.Add = b.admitted("team:"+team, part.Add)
			if len(part.Add)+len(part.Remove) == 0 {
				return nil
			}
			return c.server.PatchTeam(ctx, team, part)
		})
		if err != nil {
			return fmt.Errorf("can't change the team %s: %w", team, fenced(err))
		}
		c.changes.Add(1)
	}
	return nil
}

func (c *copying) readRepos(ctx context.Context) error {
	repos := []api.Repo{}
	for repo, err := range c.server.Repos(ctx) {
		if err != nil {
			return fmt.Errorf("can't list the server's repositories: %w", err)
		}
		if _, isListed := c.rights.of(&repo); isListed || slices.ContainsFunc(repo.Readers, c.rights.OwnsReader) {
			repos = append(repos, repo)
		}
	}
	c.repos = repos
	return nil
}

// apply performs what some rules ask for a repository.
func (c *copying) apply(ctx context.Context, repo *api.Repo, rules []rule) (hasWritten bool, _ error) {
	_, next := decide(c.factsOf(repo), rules)
	change, isWrite := next.(setReaders)
	if !isWrite {
		return false, nil
	}
	return true, c.setReaders(ctx, repo, change.readers)
}

// changeRepos calls change for each repository. Each write names the version that it was decided from. If one
// has been changed or renamed since, all are listed again: only the list finds a repository under its new name.
func (c *copying) changeRepos(ctx context.Context, change func(*api.Repo) (hasWritten bool, _ error)) error {
	for range maxRounds {
		if c.repos == nil {
			if err := c.readRepos(ctx); err != nil {
				return err
			}
		}
		var hasWritten, hasMoved atomic.Bool
		err := forAll(c.repos, func(repo api.Repo) error {
			isWritten, err := change(&repo)
			if isWritten {
				hasWritten.Store(true)
			}
			if api.HasCode(err, api.CodeChanged) || api.HasCode(err, api.CodeNotFound) {
				hasMoved.Store(true)
				return nil
			}
			return err
		})
		if hasWritten.Load() {
			c.repos = nil
		}
		if err != nil || !hasMoved.Load() {
			return err
		}
		now, err := c.server.Permissions(ctx)
		if err != nil || now.LeaseOf(string(c.rights.Share)).Pass != c.server.Pass() {
			return cmp.Or(err, errSuperseded)
		}
	}
	return errKeepChanging
}

var errKeepChanging = errors.New("others keep changing the repositories whose readers must change")

func (c *copying) factsOf(repo *api.Repo) facts {
	f := facts{repo: repo, rights: c.rights}
	// A list may mirror the same repository again, by a URL from before a rename.
	for _, known := range c.fetched[repo.Origin.HostID] {
		// Any repository may claim that origin: see isVouchedFor.
		isItsRecord := strings.EqualFold(known.Name, repo.Name) && known.hasOwnOrigin()
		// Another sync's copy of it has the same id, and files that this sync hasn't fetched.
		isConfirmed := repo.SourceConfirmed && (repo.Sync == "" || strings.HasPrefix(repo.Sync, known.Origin.Sync))
		if known.Origin.Place == repo.Origin.Place && (isItsRecord || isConfirmed) {
			f.known.Origin = known.Origin
		}
	}
	return f
}

func (c *copying) setReaders(ctx context.Context, repo *api.Repo, readers []string) error {
	err := c.vetoes.within(func(b bounds) error {
		_, err := c.server.PatchRepoAt(ctx, repo.Name, repo.Version, api.RepoPatch{Readers: new(b.admitted(repo.Origin.HostID, readers))})
		return err
	})
	if err != nil {
		return fmt.Errorf("can't change the readers of %s: %w", repo.Name, err)
	}
	c.changes.Add(1)
	if slices.ContainsFunc(without(repo.Readers, sortedSet(readers)), c.rights.IsOthers) {
		c.log.Warn("loses another share's readers; if this recurs, two shares have its organisation", "repo", repo.Name)
	}
	if repo.Origin.HostID == "" {
		c.log.Warn("loses its readers from the code host, which doesn't list it; grant it to a team of your own", "repo", repo.Name,
			"readers", without(repo.Readers, sortedSet(readers)))
	}
	return nil
}

// endAbsentUsers deletes the tokens and sessions of those who have been absent twice running, so that these don't work again on their return.
func (c *copying) endAbsentUsers(ctx context.Context) error {
	known := slices.Clone(c.teams[api.RosterTeam])
	for token, err := range c.server.Tokens(ctx, "") {
		if err != nil {
			return fmt.Errorf("can't list the server's tokens: %w", err)
		}
		if strings.HasPrefix(token.User, api.HostUserPrefix) {
			known = append(known, token.User)
		}
	}
	before := c.teams[c.rights.absentTeam()]
	absent, gone := c.rights.absences(known, before)
	err := forAll(gone, func(user string) error { return c.server.RevokeTokens(ctx, api.RevokeRequest{User: user}) })
	if err != nil {
		return fmt.Errorf("can't revoke the tokens of an account that has gone: %w", fenced(err))
	}
	unnoted := without(without(absent, before), c.teams[api.RosterTeam])
	// A recheck may have noted someone whom this older survey still has.
	dropped := slices.Concat(gone, c.vetoes.notBarred(without(without(before, absent), gone)))
	return c.changeTeam(ctx, c.rights.absentTeam(), api.TeamPatch{Add: unnoted, Remove: dropped})
}
