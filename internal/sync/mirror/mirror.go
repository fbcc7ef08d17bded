// Package mirror keeps a Spur server in step with git remotes and folders of
// bare repositories, by polling and by webhooks.
//
// A failure is never taken for a deletion. A repository leaves the index only
// if this mirror pushed it, and then it left its list or folder, or its host
// said in a signed webhook that it was deleted. Credentials in URLs reach only
// the git processes that need them.
package mirror

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// Config says what to mirror, and where to.
type Config struct {
	Client *client.Client
	// Sources are git URLs, files that list them, and folders of repositories.
	Sources []string
	// Data is a folder for clones, and for the record of what was pushed.
	Data string
	// Public makes public the repositories that the mirror creates.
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
	// plan is the last one that could be made.
	plan     atomic.Pointer[plan]
	failures atomic.Int64
}

// Open reads the sources, and locks their part of the data folder. Work goes on until ctx ends or Close.
func Open(ctx context.Context, config Config) (_ *Mirror, err error) {
	if config.Data, err = filepath.Abs(config.Data); err != nil {
		return nil, err
	}
	m := &Mirror{config: config}
	m.jobs = newScheduler(ctx, gitpush.Workers(), m.failed)
	for _, arg := range config.Sources {
		if err := m.add(arg); err != nil {
			m.Close()
			return nil, err
		}
	}
	first, err := makePlan(m.sources)
	if err != nil {
		m.Close()
		return nil, err
	}
	m.plan.Store(&first)
	return m, nil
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
	var gone []target
	current, err := makePlan(m.sources)
	if err == nil {
		m.plan.Store(&current)
		gone, err = m.departures(current)
	}
	if err != nil {
		m.failures.Add(1)
		m.config.Log.Error("deleting nothing in this pass", "error", err)
	}
	current = *m.plan.Load()
	for _, t := range gone {
		m.jobs.poll(t, m.remove)
	}
	for _, key := range slices.Sorted(maps.Keys(current)) {
		m.jobs.poll(current[key], m.sync)
	}
}

func (m *Mirror) failed(t target, err error) {
	m.failures.Add(1)
	m.config.Log.Warn("not in step; the index keeps what it has", "repo", t.name, "from", t.origin(), "error", err)
}

// sync brings one repository in step.
func (m *Mirror) sync(ctx context.Context, t target) error {
	if t.path != "" {
		_, err := m.push(ctx, t, t.path)
		return err
	}
	clone := t.clone()
	if err := clone.update(ctx); err != nil {
		return err
	}
	changed, err := m.push(ctx, t, clone.Dir)
	if _, damaged := errors.AsType[*git.Error](err); (damaged || errors.Is(err, gitpush.ErrNoContent)) && ctx.Err() == nil {
		return errors.Join(err, os.RemoveAll(clone.Dir))
	}
	if err != nil || !changed {
		return err
	}
	return clone.tidy(ctx)
}

func (m *Mirror) push(ctx context.Context, t target, path string) (changed bool, err error) {
	repo, err := gitpush.Open(path)
	if err != nil {
		return false, err
	}
	if !repo.IsGit() {
		return false, fmt.Errorf("%s is no longer a git repository", path)
	}
	repo.Name = t.name
	if m.config.Public && !t.owned() {
		if err := m.createPublic(ctx, t.name); err != nil {
			return false, err
		}
	}
	result, err := gitpush.Push(ctx, m.config.Client, repo, gitpush.Options{Wait: m.config.Wait})
	if err != nil {
		return false, err
	}
	if result.Changed {
		m.config.Log.Info("pushed", "repo", t.name, "commit", result.Commit, "files", result.Files, "bytes", result.Bytes)
	}
	return result.Changed, t.own()
}

// createPublic leaves a repository that exists as it is, so that an admin's
// choice to make it private outlasts even the loss of the data folder.
func (m *Mirror) createPublic(ctx context.Context, name string) error {
	_, err := m.config.Client.Repo(ctx, name)
	if api.HasCode(err, api.CodeNotFound) {
		return m.config.Client.PutRepo(ctx, name, api.RepoSettings{Public: true})
	}
	return err
}
