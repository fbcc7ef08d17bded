package mirror

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spur-search/spur/api"
)

// checks is what the jobs for content and the passes of permissions tell each other. It is safe for concurrent use.
// The order is: narrow, then fetch, then grant. See awaitRemovals for the first half of that, and granter for the second.
type checks struct {
	mu     sync.Mutex
	byRepo map[checkedRepo]lastChecks
	// ended is closed, and replaced, whenever a job ends.
	ended chan struct{}
	// audiences are by the host's ids, from the last survey whose removals were made. The map is replaced, and never changed.
	audiences map[string]audience
	// relisted has what jobs have heard from the host since the last survey began, by its ids.
	relisted map[string][]audience
	// awaiting has the records whose last job ended with errAwaitsRemovals.
	awaiting map[*record]bool
	// wanted has the repositories whose next fetch a grant waits for.
	wanted map[checkedRepo]bool
}

// checkedRepo is a repository on the server, and the id of the one on the host whose files it was given.
type checkedRepo struct{ name, hostID string }

// lastChecks says when a repository's last job began, and the last that brought it in step.
type lastChecks struct{ tried, succeeded time.Time }

func newChecks() *checks {
	return &checks{byRepo: map[checkedRepo]lastChecks{}, ended: make(chan struct{}), awaiting: map[*record]bool{}, relisted: map[string][]audience{}}
}

func checkedAs(name, hostID string) checkedRepo { return checkedRepo{strings.ToLower(name), hostID} }

// note takes the outcome of a job.
func (c *checks) note(repo checkedRepo, began time.Time, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.byRepo[repo]
	last.tried = began
	if err == nil || errors.Is(err, errRestInStep) {
		last.succeeded = began
	}
	c.byRepo[repo] = last
	close(c.ended)
	c.ended = make(chan struct{})
}

// want replaces the repositories that aren't idle, whatever their listing says. A job that is under way may have begun
// too early for the grant, so each stays until the next pass of permissions has judged that.
func (c *checks) want(repos []api.Repo) {
	wanted := make(map[checkedRepo]bool, len(repos))
	for _, repo := range repos {
		wanted[checkedAs(repo.Name, repo.Origin.HostID)] = true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wanted = wanted
}

func (c *checks) isWanted(repo *api.Repo) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.wanted[checkedAs(repo.Name, repo.Origin.HostID)]
}

func (c *checks) of(repo *api.Repo) lastChecks {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byRepo[checkedAs(repo.Name, repo.Origin.HostID)]
}

// await returns once a job for a repository has ended that began after a time, or the context has.
func (c *checks) await(ctx context.Context, repo *api.Repo, after time.Time) {
	for {
		c.mu.Lock()
		ended := c.ended
		c.mu.Unlock()
		if !c.of(repo).tried.Before(after) {
			return
		}
		select {
		case <-ended:
		case <-ctx.Done():
			return
		}
	}
}

func (c *checks) surveyed() map[string]audience {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.audiences
}

func (c *checks) beginSurvey() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.relisted)
}

// noteRelisted comes before a job reads what was surveyed, and a pass calls narrowed before it asks isOutdated.
// So either the job holds its commit back, or the pass its grants.
func (c *checks) noteRelisted(hostID string, now audience) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(c.relisted[hostID], now) {
		c.relisted[hostID] = append(c.relisted[hostID], now)
	}
}

// isOutdated reports whether a repository may have got a commit while it had fewer readers than the last survey gives it.
func (c *checks) isOutdated(repo *api.Repo) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	surveyed := c.audiences[repo.Origin.HostID]
	return slices.ContainsFunc(c.relisted[repo.Origin.HostID], func(now audience) bool { return !surveyed.isWithin(now) })
}

func (c *checks) hold(r *record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.awaiting[r] = true
}

func (c *checks) holdsAny() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.awaiting) > 0
}

// narrowed takes the rights of a survey whose removals have been made, and returns the records that waited for that.
func (c *checks) narrowed(r *rights) []*record {
	c.mu.Lock()
	defer c.mu.Unlock()
	audiences := make(map[string]audience, len(r.repos))
	for id, listed := range r.repos {
		before, isKnown := c.audiences[id]
		switch {
		case !listed.isSpared && !listed.keepsOthers:
			audiences[id] = listed.audience
		case isKnown:
			audiences[id] = before
		}
	}
	c.audiences = audiences
	released := slices.Collect(maps.Keys(c.awaiting))
	clear(c.awaiting)
	return released
}

// noteJob tells the passes of permissions how a target's job has ended. It returns the error, unless that is only a wait for one of them.
func (m *Mirror) noteJob(t target, name string, began time.Time, err error) error {
	if m.config.Permissions.Host == nil || t.onHost() == nil {
		return err
	}
	m.checks.note(checkedAs(name, t.onHost().id()), began, err)
	if !errors.Is(err, errAwaitsRemovals) {
		return err
	}
	m.checks.hold(t.record)
	m.copier.askForCopy()
	return nil
}
