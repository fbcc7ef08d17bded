// Package mirror keeps a Spur server in step with git remotes, organisations and
// folders of bare repositories, by polling and by webhooks.
//
// Each pass compares the server with the sources, and puts right what differs. Two pure functions make the decisions: matching
// says which repository is which, and decide what to do about one. The rest reads the sources, and performs the actions.
// The records under the data folder save work, and keep what webhooks have said; what is known of a repository's access and identity is on the server.
// Readers get a commit only on its host's word, or from a source that the admin trusts: see rules_identity.go.
//
// A failure is never taken for a deletion. A repository leaves the index only
// if this mirror pushed it, and then it left its list, folder or organisation, or if its host
// said in a signed webhook that it was deleted. The mirror makes nothing public that has been
// private, or that can't be fetched without a login. Credentials in URLs reach only the git processes that need them.
//
// It can also copy who may read what from a code host, in passes of their own: see rights and copying.
package mirror

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// Config says what to mirror, and where to.
type Config struct {
	Client *client.Client
	// Sources are git URLs, files that list them, and folders of repositories.
	Sources []string
	// Orgs are organisations, each of whose repositories is mirrored.
	Orgs []*forge.Org
	// Repo, if set, is the only source's repository. Unless IsService is set, the source replaces it, wherever it came from.
	Repo string
	// Data is a folder for clones, and for the record of what was pushed.
	Data string
	// Public makes public the repositories that are new to the server, unless their host says that they are private.
	Public bool
	// PublicUnchecked goes on pushing to a public repository whose closing on its host couldn't be seen. See requireCheck.
	PublicUnchecked bool
	// TrustSources is the admin's word that a source with no id from its host holds the repository that it has held.
	TrustSources bool
	// HostAccount, if set, has a token for asking the ids of URLs. It goes to the host of Orgs, or else to the one host of the sources' URLs.
	HostAccount *forge.Account
	// Exclude has the repositories to leave out.
	Exclude Exclusions
	// Refs are mirrored beside each default branch.
	Refs gitpush.Selection
	// History, if set, changes that setting. A service does so once for each repository and value, so that the admin's later word stands.
	History api.History
	// Wait counts a push as done only once it is searchable.
	Wait bool
	// IsService says that it keeps running, and may be started again with no one's word. So it takes over no repository.
	IsService bool
	// MaxDelete is the most repositories that may leave one source at once. If more do, they all stay.
	MaxDelete int
	// StaleAfter is how long a repository may go unchecked before the server calls it stale. Zero means api.DefaultStaleAfter.
	StaleAfter  time.Duration
	Permissions Permissions
	Log         *slog.Logger
}

// Mirror is safe for concurrent use, but passes must not overlap.
type Mirror struct {
	config    Config
	sources   []*source
	sourceIDs []string
	locks     []*flock.Flock
	jobs      *scheduler
	records   ledger
	// limits are those of git's requests. A host counts calls to its API apart.
	limits   forge.Limits
	listings *forge.Pacer
	// polls keeps the requests of a pass's jobs from what is left for removals. A job that waited would hold up webhooks' jobs.
	polls      *forge.Pacer
	identifier forge.Identifier
	// plan is the last one that could be made.
	plan atomic.Pointer[plan]
	// clusterEpoch is from the start of a pass, or 0 until it is known.
	clusterEpoch atomic.Int64
	failures     atomic.Int64
	// passSoon holds a webhook's request for a pass before the next is due.
	passSoon chan struct{}
	// hasPlanned says that a pass has made its deletions and renames.
	hasPlanned atomic.Bool
	// hadGoodPass says that a pass has listed every source, and compared those with the server.
	hadGoodPass atomic.Bool
	checks      *checks
	copier      *copier
	// settings is facts.settings, and idlePolls is idlePollsPerPass.
	settings  string
	idlePolls int
}

// Open reads the sources, and locks their part of the data folder. Work goes on until ctx ends or Close.
func Open(ctx context.Context, config Config) (_ *Mirror, err error) {
	config.Data, err = filepath.Abs(config.Data)
	if err != nil {
		return nil, err
	}
	m := &Mirror{config: config, records: ledger{records: map[string]*record{}}, checks: newChecks()}
	m.passSoon, m.copier = make(chan struct{}, 1), newCopier(m)
	m.settings, m.idlePolls = fmt.Sprint(config.Refs, config.History), idlePollsPerPass
	m.listings, m.polls = config.pacer("a listing", config.hasOneLimit()), config.pacer("a poll", false)
	m.jobs = newScheduler(ctx, gitpush.Workers(), m.failed)
	for _, arg := range config.Sources {
		s, err := newSource(m.jobs.ctx, arg, config)
		if err == nil {
			err = m.add(s)
		}
		if err != nil {
			m.Close()
			return nil, err
		}
	}
	for _, org := range config.Orgs {
		if err := m.add(newOrgSource(m.listings.Context(m.jobs.ctx), org, config)); err != nil {
			m.Close()
			return nil, err
		}
	}
	if err := m.start(); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// start makes the first plan. If no source can be read, it makes private what has closed, and fails.
func (m *Mirror) start() error {
	if err := m.planOffline(m.listSources(m.sources)); err != nil {
		return err
	}
	var failures error
	for _, s := range m.sources {
		if s.err == nil {
			return m.bindToken()
		}
		failures = errors.Join(failures, s.err)
	}
	m.withdrawDeparted(nil)
	return errors.Join(failures, m.report(m.jobs.ctx))
}

// bindToken chooses the one site that is ever sent the host's token. A URL that joins a list later doesn't change it.
func (m *Mirror) bindToken() error {
	if m.config.HostAccount == nil {
		return nil
	}
	var sites []string
	for _, t := range m.plan.Load().targets {
		sites = append(sites, forge.SiteOf(t.remote.url))
	}
	sites = without(sortedSet(sites), []string{""})
	if len(m.config.Orgs) > 0 {
		sites = []string{m.config.Orgs[0].Site()}
	}
	switch len(sites) {
	case 0:
		return errors.New("--host-token-file is for organisations, and for http or https URLs; other sources use git's own credentials")
	case 1:
		m.identifier.Site, m.identifier.Account = sites[0], m.config.HostAccount
		return nil
	}
	return fmt.Errorf("one token would go to both %s and %s; run a 'spur sync' for each host", sites[0], sites[1])
}

func (m *Mirror) add(s *source) error {
	if slices.ContainsFunc(m.sources, func(other *source) bool { return other.dir == s.dir }) {
		return nil
	}
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	lock := flock.New(s.dir + lockSuffix)
	if locked, err := lock.TryLock(); err != nil {
		return err
	} else if !locked {
		return fmt.Errorf("another 'spur sync' is mirroring %s to this server", s.label)
	}
	m.sources, m.sourceIDs = append(m.sources, s), append(m.sourceIDs, s.id)
	m.locks = append(m.locks, lock)
	if s.org == nil {
		return nil
	}
	return durable.WriteFile(s.dir+loginSuffix, []byte(s.org.LoginHash()))
}

// Close stops all work, and unlocks the data folder.
func (m *Mirror) Close() {
	m.jobs.close()
	m.copier.rechecks.wait()
	for _, lock := range m.locks {
		_ = lock.Close() // The lock goes with the process anyway.
	}
}

// Once makes one pass, and waits for it. Each failure is logged; the error counts them.
func (m *Mirror) Once() error {
	before := m.failures.Load()
	m.copier.fetchWait = m.config.Permissions.TTL // No later pass is kept waiting.
	copiesPermissions := m.config.Permissions.Host != nil
	if copiesPermissions {
		_ = m.copier.copyPermissions(m.jobs.ctx) // It counts its failure.
	}
	m.pass()
	if err := m.jobs.wait(); err != nil {
		return err
	}
	// Removals have gone ahead of the new commits. Grants follow them.
	if copiesPermissions && len(m.copier.soon) > 0 {
		_ = m.copier.copyPermissions(m.jobs.ctx)
	}
	if err := m.jobs.wait(); err != nil {
		return err
	}
	if m.copier.owesGrants {
		m.fail("some permissions aren't copied", errors.New("their repositories couldn't be fetched in half of --permissions-ttl"))
	}
	if m.checks.holdsAny() {
		m.fail("a repository is not in step", errAwaitsRemovals)
	}
	if err := m.report(m.jobs.ctx); err != nil {
		m.fail("the server can't be told how fresh its mirrors are", err)
	}
	if failed := m.failures.Load() - before; failed > 0 {
		return fmt.Errorf("not everything is in step; failures logged: %d", failed)
	}
	return nil
}

// Run starts a pass at every interval, until the mirror's context ends. A slow host holds up only itself.
func (m *Mirror) Run(every time.Duration) {
	m.copier.fetchWait = runningFetchWait
	ticks := time.NewTicker(every)
	defer ticks.Stop()
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { m.keepReporting(m.jobs.ctx, every) })
	if m.config.Permissions.Host != nil {
		beside.Go(func() { m.copier.keepCopying(m.jobs.ctx) })
		for kind := range forge.SweepKinds {
			beside.Go(func() { m.copier.keepSweeping(m.jobs.ctx, kind) })
		}
	}
	for {
		began := time.Now()
		m.copier.watchLease(m.jobs.ctx)
		m.pass()
		wait.Sleep(m.jobs.ctx, m.listingTime()-time.Since(began))
		select {
		case <-ticks.C:
		case <-m.passSoon:
		case <-m.jobs.ctx.Done():
			return
		}
	}
}

// Ready returns nil from the first good pass on. It ignores single repositories, since one that can't be fetched must not cost the others their webhooks.
func (m *Mirror) Ready(context.Context) error {
	if !m.hadGoodPass.Load() {
		return errors.New("no pass has yet listed every source and reached the server")
	}
	return nil
}

// listingTime is how far apart passes must be, for their listings to leave some of the host's rate limit for all else.
func (m *Mirror) listingTime() time.Duration {
	if len(m.config.Orgs) == 0 {
		return 0
	}
	return m.config.Orgs[0].ListingInterval(m.listings.Spent())
}

// pacer returns one for a kind of pass. Only a service waits out a refusal, since cron starts a run again anyway.
func (c Config) pacer(what string, waits bool) *forge.Pacer {
	return &forge.Pacer{Waits: waits, OutlastsRefusals: waits && c.IsService, OnWait: func(limit string, until time.Time) {
		c.Log.Warn(what+" waits for the host's rate limit, and then goes on", "limit", limit, "until", until.Format(time.TimeOnly))
	}}
}

// hasOneLimit reports whether a listing that waits for its rate limit would hold up no source that has another.
func (c Config) hasOneLimit() bool {
	return len(c.Sources) == 0 && !slices.ContainsFunc(c.Orgs, func(org *forge.Org) bool { return !org.SharesLimitWith(c.Orgs[0]) })
}

// listSoon brings the next pass forward, if there is an organisation to list.
func (m *Mirror) listSoon() {
	if len(m.config.Orgs) == 0 {
		return
	}
	select {
	case m.passSoon <- struct{}{}:
	default:
	}
}

// fail logs and counts a failure, unless the mirror is being stopped.
func (m *Mirror) fail(consequence string, err error) {
	if m.jobs.ctx.Err() == nil {
		m.failures.Add(1)
		withError(m.config.Log, err).Error(consequence)
	}
}

func (m *Mirror) failed(j job, err error) {
	m.failures.Add(1)
	withError(m.config.Log.With("repo", j.name, "from", j.origin), err).Warn("not in step; the index keeps what it has")
}

func withError(log *slog.Logger, err error) *slog.Logger {
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Hint != "" {
		return log.With("error", err, "hint", refusal.Hint)
	}
	return log.With("error", err)
}
