// Package mirror keeps a Spur server in step with git remotes, organisations and
// folders of bare repositories, by polling and by webhooks.
//
// Each pass compares the server with the sources, and puts right what differs. The records under the data
// folder save work, and keep what webhooks have said; what is known of a repository's access is on the server.
//
// A failure is never taken for a deletion. A repository leaves the index only
// if this mirror pushed it, and then it left its list, folder or organisation, or if its host
// said in a signed webhook that it was deleted. The mirror makes nothing public that has been
// private, or that can't be fetched without a login. Credentials in URLs reach only the git processes that need them.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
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
	// Repo, if set, is the repository that the only source replaces, wherever that came from.
	Repo string
	// Data is a folder for clones, and for the record of what was pushed.
	Data string
	// Public makes public the repositories that are new to the server, unless their host says that they are private.
	Public bool
	// Wait counts a push as done only once it is searchable.
	Wait bool
	// MaxDelete is the most repositories that may leave one source at once. If more do, they all stay.
	MaxDelete int
	// StaleAfter is how long a repository may go unchecked before the server calls it stale. Zero means api.DefaultStaleAfter.
	StaleAfter time.Duration
	Log        *slog.Logger
}

// Mirror is safe for concurrent use, but passes must not overlap.
type Mirror struct {
	config  Config
	sources []*source
	locks   []*flock.Flock
	jobs    *scheduler
	records ledger
	// limits are those of git's requests. A host counts calls to its API apart.
	limits forge.Limits
	// plan is the last one that could be made.
	plan atomic.Pointer[plan]
	// privateCommits has the names of the server's private repositories, whoever pushed them, by their commits, as of this pass's comparison.
	// It is nil if there was none.
	privateCommits atomic.Pointer[map[string]string]
	// deletions reads the server's deleted repositories when it is first asked in a pass.
	deletions atomic.Pointer[func() ([]api.FormerName, error)]
	// epoch is the cluster's at the start of a pass, or 0 until it is known.
	epoch atomic.Int64
	// cluster is the server's id, once it is known, and neighbours is readNeighbours.
	cluster    atomic.Pointer[string]
	neighbours func() map[string]string
	failures   atomic.Int64
	// passSoon holds a webhook's request for a pass before the next is due.
	passSoon chan struct{}
}

// Open reads the sources, and locks their part of the data folder. Work goes on until ctx ends or Close.
func Open(ctx context.Context, config Config) (_ *Mirror, err error) {
	config.Data, err = filepath.Abs(config.Data)
	if err != nil {
		return nil, err
	}
	m := &Mirror{config: config, records: ledger{records: map[string]*record{}}, passSoon: make(chan struct{}, 1)}
	m.neighbours = sync.OnceValue(m.readNeighbours)
	m.jobs = newScheduler(ctx, gitpush.Workers(), m.failed)
	m.forgetDeletions()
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
		if err := m.add(newOrgSource(m.jobs.ctx, org, config)); err != nil {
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
	if err := m.adoptPlan(m.listSources(m.sources)); err != nil {
		return err
	}
	var failures error
	for _, s := range m.sources {
		if s.err == nil {
			return nil
		}
		failures = errors.Join(failures, s.err)
	}
	leaving, err := m.replan(nil)
	m.jobs.finish(leaving)
	return errors.Join(failures, err, m.report(m.jobs.ctx))
}

// listSources reads some sources again, side by side, and returns the targets of all.
func (m *Mirror) listSources(again []*source) []target {
	var readers errgroup.Group
	readers.SetLimit(sourcesAtOnce)
	for _, s := range again {
		readers.Go(func() error {
			s.read()
			return nil
		})
	}
	_ = readers.Wait() // Each source keeps its own error.
	listed := listTargets(m.sources)
	var newOrgs []*source
	for _, s := range again {
		s.err = errors.Join(s.err, m.load(s, listed))
		if s.org != nil && s.err == nil && s.isNew {
			newOrgs = append(newOrgs, s)
		}
	}
	err := m.recallFormerNames(m.jobs.ctx, newOrgs, listed)
	for _, s := range newOrgs {
		s.err, s.isNew = err, err != nil
	}
	return slices.DeleteFunc(listed, func(t target) bool { return !t.from.isLoaded || t.from.isNew })
}

// load reads a source's records, until that has succeeded while the source could be read too.
func (m *Mirror) load(s *source, listed []target) error {
	if s.isLoaded {
		return nil
	}
	if s.err == nil {
		if err := errors.Join(upgradeMarks(s, listed), removeProbes(s.dir)); err != nil {
			return err
		}
	}
	records, err := loadRecords(s.dir)
	m.records.add(records...)
	s.isLoaded, s.isNew = err == nil && s.err == nil, s.org != nil && len(records) == 0
	return err
}

func (m *Mirror) adoptPlan(listed []target) error {
	p, err := makePlan(listed, &m.records)
	if err != nil {
		return err
	}
	err = noteListings(p)
	m.plan.Store(p)
	return err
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
	m.sources = append(m.sources, s)
	m.locks = append(m.locks, lock)
	return nil
}

// Close stops all work, and unlocks the data folder.
func (m *Mirror) Close() {
	m.jobs.close()
	for _, lock := range m.locks {
		_ = lock.Close() // The lock goes with the process anyway.
	}
}

// Once makes one pass, and waits for it. Each failure is logged; the error counts them.
func (m *Mirror) Once() error {
	before := m.failures.Load()
	m.pass()
	if err := m.jobs.wait(); err != nil {
		return err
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
	ticks := time.NewTicker(every)
	defer ticks.Stop()
	var reporter sync.WaitGroup
	defer reporter.Wait()
	reporter.Go(func() { m.keepReporting(m.jobs.ctx, every) })
	for {
		m.pass()
		select {
		case <-ticks.C:
		case <-m.passSoon:
		case <-m.jobs.ctx.Done():
			return
		}
	}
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

func (m *Mirror) pass() {
	if err := m.noteCluster(m.jobs.ctx); err != nil {
		m.config.Log.Debug("can't tell which cluster this is", "error", err)
	}
	m.forgetDeletions()
	// Deletions and renames go first, since they free names that new repositories may want.
	m.withdrawDeparted()
	idReused := m.renameAll()
	if idReused {
		m.withdrawDeparted() // What looked like one repository is one that has left, and a new one.
	}
	byHost := map[string][]*record{}
	for _, t := range m.plan.Load().targets {
		byHost[t.remote.address()] = append(byHost[t.remote.address()], t.record)
	}
	for host, records := range byHost {
		m.jobs.pollHost(host, m.latestJobs(records))
	}
}

// latestJobs yields a job for each record that still has a target when its turn comes. A slow host's turns outlast their pass.
func (m *Mirror) latestJobs(records []*record) iter.Seq[job] {
	return func(yield func(job) bool) {
		for _, r := range records {
			if t, isListed := m.plan.Load().targetOf[r]; isListed && !yield(m.syncJob(t)) {
				return
			}
		}
	}
}

// withdrawDeparted makes a new plan, and deals with the repositories that it lacks.
func (m *Mirror) withdrawDeparted() {
	leaving, err := m.replan(m.listSources(m.sources))
	if err != nil {
		m.fail("deleting nothing in this pass", err)
	}
	m.jobs.finish(leaving)
}

// fail logs and counts a failure, unless the mirror is being stopped.
func (m *Mirror) fail(consequence string, err error) {
	if m.jobs.ctx.Err() == nil {
		m.failures.Add(1)
		m.config.Log.Error(consequence, "error", err)
	}
}

// replan compares the sources' targets with the server, and returns jobs for the repositories that no source has.
func (m *Mirror) replan(listed []target) ([]job, error) {
	if err := m.adoptPlan(listed); err != nil {
		m.privateCommits.Store(nil)
		return nil, err
	}
	c, err := m.compare(m.jobs.ctx, m.plan.Load())
	if err != nil {
		m.fail("the server may have repositories that nothing follows", err)
	}
	if c != nil && c.mended {
		if err := m.adoptPlan(listed); err != nil {
			return nil, err
		}
	}
	if again := m.orgsToListAgain(m.plan.Load()); len(again) > 0 {
		// A listing can skip a repository when its pages shift, so it must be missing from two.
		second := m.listSources(again)
		if err := m.adoptPlan(append(second, skipped(listed, second)...)); err != nil {
			return nil, err
		}
	}
	p := m.plan.Load()
	if err := m.noteSharedListings(p); err != nil {
		return nil, err
	}
	if c != nil {
		c.beginReports(p)
	}
	return m.departures(p), nil
}

func recordJobs(records []*record, do func(context.Context, *record) error) []job {
	var jobs []job
	for _, r := range records {
		s := r.get()
		jobs = append(jobs, job{record: r, name: s.Name, origin: s.Key, do: func(ctx context.Context) error { return do(ctx, r) }})
	}
	return jobs
}

func (m *Mirror) syncJob(t target) job {
	return job{record: t.record, name: t.name, origin: t.origin(), do: func(ctx context.Context) error {
		began := time.Now()
		err := m.sync(ctx, t)
		t.from.health.noteCheck(cmp.Or(t.record.get().Name, t.name), began, err)
		return err
	}}
}

func (m *Mirror) failed(j job, err error) {
	m.failures.Add(1)
	log := m.config.Log.With("repo", j.name, "from", j.origin, "error", err)
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Hint != "" {
		log = log.With("hint", refusal.Hint)
	}
	log.Warn("not in step; the index keeps what it has")
}
