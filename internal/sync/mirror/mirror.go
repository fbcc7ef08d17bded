// Package mirror keeps a Spur server in step with git remotes and folders of
// bare repositories, by polling and by webhooks.
//
// A failure is never taken for a deletion. A repository leaves the index only
// if this mirror pushed it, and then it left its list or folder, or if its host
// said in a signed webhook that it was deleted. The mirror makes nothing public
// that has been private. Credentials in URLs reach only the git processes that need them.
package mirror

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// Config says what to mirror, and where to.
type Config struct {
	Client *client.Client
	// Sources are git URLs, files that list them, and folders of repositories.
	Sources []string
	// Repo, if set, is the repository that the only source replaces, wherever that came from.
	Repo string
	// Data is a folder for clones, and for the record of what was pushed.
	Data string
	// Public makes public the repositories that are new to the server.
	Public bool
	// Wait counts a push as done only once it is searchable.
	Wait bool
	// MaxDelete is the most repositories that may leave at once. If more do, all stay.
	MaxDelete int
	Log       *slog.Logger
}

// Mirror is safe for concurrent use, but passes must not overlap.
type Mirror struct {
	config  Config
	sources []*source
	locks   []*flock.Flock
	jobs    *scheduler
	records ledger
	// plan is the last one that could be made.
	plan     atomic.Pointer[plan]
	failures atomic.Int64
}

// Open reads the sources, and locks their part of the data folder. Work goes on until ctx ends or Close.
func Open(ctx context.Context, config Config) (_ *Mirror, err error) {
	if config.Data, err = filepath.Abs(config.Data); err != nil {
		return nil, err
	}
	m := &Mirror{config: config, records: ledger{records: map[*record]bool{}}}
	m.jobs = newScheduler(ctx, gitpush.Workers(), m.failed)
	for _, arg := range config.Sources {
		if err := m.add(arg); err != nil {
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

// start loads the records, and makes the first plan.
func (m *Mirror) start() error {
	listed, err := listTargets(m.sources)
	if err != nil {
		return err
	}
	for _, s := range m.sources {
		if err := upgradeMarks(s, listed); err != nil {
			return err
		}
		if err := removeProbes(s.dir); err != nil {
			return err
		}
		records, err := loadRecords(s.dir)
		if err != nil {
			return err
		}
		m.records.add(records...)
	}
	return m.adoptPlan(listed)
}

func (m *Mirror) adoptPlan(listed []target) error {
	p, err := makePlan(listed, &m.records)
	if err == nil {
		m.plan.Store(p)
	}
	return err
}

func (m *Mirror) add(arg string) error {
	s, err := newSource(arg, m.config)
	if err != nil || slices.ContainsFunc(m.sources, func(other *source) bool { return other.dir == s.dir }) {
		return err
	}
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	lock := flock.New(s.dir + ".lock")
	if locked, err := lock.TryLock(); err != nil {
		return err
	} else if !locked {
		return fmt.Errorf("another 'spur sync' is mirroring %s to this server", s.label)
	}
	m.sources, m.locks = append(m.sources, s), append(m.locks, lock)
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
	if failed := m.failures.Load() - before; failed > 0 {
		return fmt.Errorf("not everything is in step; failures logged: %d", failed)
	}
	return nil
}

// Run starts a pass at every interval, until the mirror's context ends. A slow remote holds up only itself.
func (m *Mirror) Run(every time.Duration) {
	ticks := time.NewTicker(every)
	defer ticks.Stop()
	for {
		m.pass()
		select {
		case <-ticks.C:
		case <-m.jobs.ctx.Done():
			return
		}
	}
}

func (m *Mirror) pass() {
	gone, err := m.replan()
	if err != nil {
		m.failures.Add(1)
		m.config.Log.Error("deleting nothing in this pass", "error", err)
	}
	for _, r := range gone {
		s := r.get()
		m.jobs.poll(job{record: r, name: s.Name, origin: s.Key, do: func(ctx context.Context) error { return m.withdraw(ctx, r) }})
	}
	for _, t := range m.plan.Load().targets {
		m.jobs.poll(m.syncJob(t))
	}
}

// replan reads the sources again, and returns what has left them. If it fails, the last plan stays.
func (m *Mirror) replan() (gone []*record, err error) {
	listed, err := listTargets(m.sources)
	if err != nil {
		return nil, err
	}
	if err := m.adoptPlan(listed); err != nil {
		return nil, err
	}
	return m.departures(m.plan.Load())
}

func (m *Mirror) syncJob(t target) job {
	return job{record: t.record, name: t.name, origin: t.origin(), do: func(ctx context.Context) error { return m.sync(ctx, t) }}
}

func (m *Mirror) failed(j job, err error) {
	m.failures.Add(1)
	log := m.config.Log.With("repo", j.name, "from", j.origin, "error", err)
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Hint != "" {
		log = log.With("hint", refusal.Hint)
	}
	log.Warn("not in step; the index keeps what it has")
}
