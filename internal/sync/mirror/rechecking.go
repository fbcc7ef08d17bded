package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

const (
	// rechecksAtOnce lets many organisations wait for their own rate limits before they hold up another.
	rechecksAtOnce = 64
	// maxWaitingRechecks is minutes of a large host's events. Further ones are left to the next pass.
	maxWaitingRechecks = 10_000
	// lookupsPerListing is how many of an owner's repositories make it cheaper to list them all.
	lookupsPerListing = 20
)

// rechecker follows an event at once, however long a pass takes: it reads again what the event names, and makes the removals.
// It grants nothing and renews no lease, so it is safe at any moment, and what it misses the next pass finds.
// It is safe for concurrent use.
type rechecker struct {
	config Config
	// plan returns the mirror's newest, which knows the server's name for each of the host's repositories.
	plan   func() *plan
	vetoes *vetoes
	pacer  *forge.Pacer
	// linked has the names of the last survey's accounts, if those are an OIDC provider's.
	linked atomic.Pointer[map[int64]string]

	slots   chan struct{}
	running sync.WaitGroup
	mu      sync.Mutex
	// isDue has each change that is being followed. The value says that an event has come since its last reading began.
	isDue map[forge.Change]bool
}

func newRechecker(config Config, plan func() *plan) *rechecker {
	pacer := config.pacer("an event's removal", true)
	pacer.IsSpare = true
	return &rechecker{
		config: config, plan: plan, vetoes: &vetoes{}, pacer: pacer,
		slots: make(chan struct{}, rechecksAtOnce), isDue: map[forge.Change]bool{},
	}
}

// follow rechecks a change in the background, until the context ends. Any number of events share one reading that begins after them.
func (r *rechecker) follow(ctx context.Context, change forge.Change) {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, isFollowed := r.isDue[change]
	if ctx.Err() != nil || !isFollowed && len(r.isDue) >= maxWaitingRechecks {
		return
	}
	r.isDue[change] = true
	if !isFollowed {
		r.running.Go(func() { r.keepRechecking(ctx, change) })
	}
}

// wait returns once no recheck is under way. No call of follow may come meanwhile, unless its context has ended.
func (r *rechecker) wait() {
	r.mu.Lock()
	r.mu.Unlock() //nolint:staticcheck // A call of follow that has found its context alive has then returned.
	r.running.Wait()
}

func (r *rechecker) keepRechecking(ctx context.Context, change forge.Change) {
	for wait.Sleep(ctx, leastRest) {
		r.slots <- struct{}{}
		r.begin(change)
		err := r.recheck(ctx, change)
		<-r.slots
		if err != nil && ctx.Err() == nil {
			withError(r.config.Log, err).Warn("an event's removals wait for the next pass of permissions")
		}
		if r.end(change) {
			return
		}
	}
}

func (r *rechecker) begin(change forge.Change) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isDue[change] = false
}

// end reports whether the last reading has answered every event.
func (r *rechecker) end(change forge.Change) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.isDue[change] {
		return false
	}
	delete(r.isDue, change)
	return true
}

func (r *rechecker) recheck(ctx context.Context, change forge.Change) error {
	host := r.config.Permissions.Host
	if host.IsLinked() && r.linked.Load() == nil {
		return errors.New("no pass has yet read the accounts' subjects")
	}
	read, err := host.Recheck(r.pacer.Context(ctx), change)
	if err != nil {
		return err
	}
	b := boundsOf(read, naming{r.config.Permissions.Share}, r.nameOf)
	r.vetoes.add(b)
	notLeft := forAll(slices.Collect(maps.Keys(b.members)), func(team string) error { return r.trimTeam(ctx, team, b) })
	repos, notRead := r.readRepos(ctx, b)
	return errors.Join(notLeft, notRead, forAll(repos, func(repo *api.Repo) error { return r.trimReaders(ctx, repo, b) }))
}

func (r *rechecker) nameOf(account int64) string {
	if linked := r.linked.Load(); linked != nil {
		return (*linked)[account]
	}
	return hostUser(account)
}

func (r *rechecker) trimTeam(ctx context.Context, name string, b bounds) error {
	team, err := r.config.Client.Team(ctx, name)
	if api.HasCode(err, api.CodeNotFound) {
		return nil // It reads nothing.
	}
	if err != nil {
		return fmt.Errorf("can't read the team %s: %w", name, err)
	}
	for leaving := range slices.Chunk(without(team.Members, b.members[name]), membersAtOnce) {
		// As in copying.revoke, this note tells the next pass whose sessions to delete.
		if name == api.RosterTeam {
			if err := r.config.Client.PatchTeam(ctx, naming{r.config.Permissions.Share}.absentTeam(), api.TeamPatch{Add: leaving}); err != nil {
				return fmt.Errorf("can't note the accounts that have gone: %w", err)
			}
		}
		if err := r.config.Client.PatchTeam(ctx, name, api.TeamPatch{Remove: leaving}); err != nil {
			return fmt.Errorf("can't change the team %s: %w", name, err)
		}
		r.config.Log.Info("removed after an event", "team", name, "members", len(leaving))
	}
	return nil
}

// readRepos returns the server's copies of the repositories that have bounds. A failure spares no others.
func (r *rechecker) readRepos(ctx context.Context, b bounds) (repos []*api.Repo, failures error) {
	byOwner, plan := map[string][]string{}, r.plan()
	for id := range b.users {
		for _, t := range plan.withHostID(id) {
			if name := strings.ToLower(t.record.get().Name); name != "" {
				owner, _, _ := strings.Cut(name, "/")
				byOwner[owner] = append(byOwner[owner], name)
			}
		}
	}
	for owner, names := range byOwner {
		found, err := r.readNamed(ctx, owner, sortedSet(names))
		repos, failures = append(repos, found...), errors.Join(failures, err)
	}
	return repos, failures
}

// readNamed takes the sorted names of some of an owner's repositories.
func (r *rechecker) readNamed(ctx context.Context, owner string, names []string) (repos []*api.Repo, failures error) {
	if len(names) < lookupsPerListing {
		for _, name := range names {
			repo, err := gitpush.Lookup(ctx, r.config.Client, name)
			repos, failures = append(repos, repo), errors.Join(failures, err)
		}
		return repos, failures
	}
	for repo, err := range r.config.Client.Readable(ctx, owner) {
		if err != nil {
			return repos, err
		}
		if holdsName(names, strings.ToLower(repo.Name)) {
			repos = append(repos, &repo)
		}
	}
	return repos, nil
}

// trimReaders takes a repository that may be nil.
func (r *rechecker) trimReaders(ctx context.Context, repo *api.Repo, b bounds) error {
	for range maxRounds {
		if repo == nil {
			return nil
		}
		kept := b.admitted(repo.Origin.HostID, repo.Readers)
		if len(kept) == len(repo.Readers) {
			return nil
		}
		_, err := r.config.Client.PatchRepoAt(ctx, repo.Name, repo.Version, api.RepoPatch{Readers: &kept})
		if err == nil {
			r.config.Log.Info("removed after an event", "repo", repo.Name, "readers", len(repo.Readers)-len(kept))
		}
		if !api.HasCode(err, api.CodeChanged) {
			return err
		}
		repo, err = gitpush.Lookup(ctx, r.config.Client, repo.Name)
		if err != nil {
			return err
		}
	}
	return errKeepChanging
}
