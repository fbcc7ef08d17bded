package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

func (m *Mirror) pass() {
	if err := m.learnEpoch(m.jobs.ctx); err != nil {
		m.config.Log.Debug("can't tell the cluster's epoch", "error", err)
	}
	// Deletions and renames go first, since they free names that new repositories may want.
	m.withdrawDeparted(m.listSources(m.sources))
	if m.renameAll() {
		m.withdrawDeparted(m.listSources(nil)) // What looked like one repository is one that has left, and a new one.
	}
	m.hasPlanned.Store(true)
	// The longest unchecked go first, or a host's rate limit would stop each pass at the same repository.
	targets := slices.SortedStableFunc(slices.Values(m.toPoll(m.plan.Load().targets)), func(a, b target) int { return a.lastChecked().Compare(b.lastChecked()) })
	byHost := map[string][]target{}
	for _, t := range targets {
		byHost[t.remote.service()] = append(byHost[t.remote.service()], t)
	}
	for host, ofHost := range byHost {
		m.jobs.pollHost(host, m.jobsOfHost(ofHost))
	}
}

func (m *Mirror) learnEpoch(ctx context.Context) error {
	// Only a snapshot gives it while shards are down. This search concerns none.
	answer, err := m.config.Client.Search(ctx, api.SearchRequest{Query: "repo:spur-sync/none"})
	if err != nil {
		return err
	}
	_, rest, _ := strings.Cut(answer.Snapshot, "-")
	number, _, _ := strings.Cut(rest, "-")
	epoch, err := strconv.ParseInt(number, 10, 64)
	if err == nil {
		m.clusterEpoch.Store(epoch)
	}
	return err
}

// awaitTurn returns a record's newest target, if it still has one, once its host's rate limit has room for a poll.
// The wait keeps no repository busy, so it delays no webhook.
func (m *Mirror) awaitTurn(r *record) (_ target, isListed bool) {
	if t, _ := m.plan.Load().targetOf(r); t.onHost() != nil {
		t.onHost().org.AwaitPoll(m.jobs.ctx)
	}
	return m.plan.Load().targetOf(r)
}

// latestJobs yields a job for each record that still has a target when its turn comes. A slow host's turns outlast their pass.
// The batch may be nil.
func (m *Mirror) latestJobs(records []*record, b *batch) iter.Seq[job] {
	return func(yield func(job) bool) {
		for _, r := range records {
			t, isListed := m.awaitTurn(r)
			t.batch = b
			if isListed && !yield(m.pollJob(t)) {
				return
			}
		}
	}
}

// pollJob is syncJob for a pass.
func (m *Mirror) pollJob(t target) job {
	j := m.syncJob(t)
	unpaced := j.do
	j.do = func(ctx context.Context) error { return unpaced(m.polls.Context(ctx)) }
	return j
}

func (m *Mirror) syncJob(t target) job {
	return job{record: t.record, name: t.name, origin: t.origin(), host: t.remote.service(), do: func(ctx context.Context) error {
		if m.config.Exclude.has(t.name) {
			return m.watchExcluded(ctx, t)
		}
		began := time.Now()
		t.mayRest = t.isAmongMany && t.wouldShowPush()
		err := m.follow(ctx, t, mirroring)
		if err != nil && ctx.Err() == nil {
			_ = t.record.update(func(s *state) { s.InStep = "" }) // That holds in memory even if it can't be saved.
		}
		if errors.Is(err, errHeld) {
			return nil
		}
		name := cmp.Or(t.record.get().Name, t.name)
		if git.IsAbsent(err) && t.listed == nil {
			err = fmt.Errorf("%w: %w", errMissing, err)
		}
		t.from.health.noteCheck(name, began, err)
		if api.HasCode(err, api.CodeHasReaders) || errors.Is(err, errAhead) {
			t.from.health.noteWaiting(name, began.Add(-m.staleAfter()))
		}
		if errors.Is(err, errAhead) {
			m.config.Log.Info(err.Error(), "repo", name)
			return nil
		}
		return m.noteJob(t, name, began, err)
	}}
}

// withdrawDeparted makes a new plan, and deals with the repositories that no source has. Each source is judged alone.
func (m *Mirror) withdrawDeparted(listed []target) {
	err := m.planWithServer(m.jobs.ctx, listed)
	gone := m.goneBySource()
	orgs := slices.DeleteFunc(slices.Clone(m.sources), func(s *source) bool { return s.org == nil || s.err != nil })
	if err == nil && slices.ContainsFunc(orgs, func(s *source) bool { return len(gone[s]) > 0 }) {
		// A listing can skip a repository when it moves to an organisation that was listed earlier.
		again := m.listSources(orgs)
		err = m.planWithServer(m.jobs.ctx, append(again, skipped(listed, again)...))
		gone = m.goneBySource()
	}
	if err != nil {
		m.fail("deleting nothing in this pass", err)
		clear(gone)
	} else if !slices.ContainsFunc(m.sources, func(s *source) bool { return s.err != nil }) {
		m.hadGoodPass.Store(true)
	}
	var jobs []job
	for _, from := range m.sources {
		rules, doubt := judgeSource(from, gone[from], m.config.MaxDelete)
		if doubt == nil && from.org != nil && len(gone[from]) > 0 {
			doubt = m.doubtToken(m.jobs.ctx)
			if doubt != nil {
				rules = holding
			}
		}
		from.health.noteSource(doubt)
		if doubt != nil {
			m.fail("deleting nothing of "+from.label, doubt)
		} else if from.unlisted != nil {
			from.health.noteSource(from.unlisted)
			m.fail("following only part of "+from.label, from.unlisted)
		}
		for _, f := range gone[from] {
			jobs = append(jobs, job{record: f.target.record, name: f.known.Name, origin: f.known.Key, do: func(ctx context.Context) error {
				if doubt != nil {
					return m.follow(ctx, f.target, rules)
				}
				err := m.withdrawIfGone(ctx, f)
				if f.repo != nil && !f.isOrphan() {
					from.health.noteWithdrawal(f.repo.Name, err)
				}
				return err
			}})
		}
	}
	m.jobs.finish(append(jobs, m.watchUnlisted()...))
}

// watchUnlisted returns a job for each repository that seems to have left only since its organisation hasn't been listed yet.
func (m *Mirror) watchUnlisted() (jobs []job) {
	for _, t := range m.plan.Load().departed {
		if t.isUnlisted() {
			t.from.health.noteCheck(t.repo.Name, time.Time{}, t.from.unlisted)
			jobs = append(jobs, job{record: t.record, name: t.repo.Name, do: func(ctx context.Context) error { return m.follow(ctx, t, watching) }})
		}
	}
	return jobs
}

func (t target) isUnlisted() bool { return t.repo != nil && t.from.leavesOut(t.repo.Origin.Place) }

// judgeSource returns the rules for the repositories that a source no longer lists, and why it isn't believed, if it isn't.
func judgeSource(from *source, gone []facts, maxDelete int) ([]rule, error) {
	var pushed []string
	for _, f := range gone {
		if f.hasPushed() {
			pushed = append(pushed, f.repo.Name)
		}
	}
	switch {
	case from.err != nil:
		return watching, from.err
	case len(from.targets) == 0:
		return holding, fmt.Errorf("%s lists no repository; check that the token can read them", from.label)
	case len(pushed) > maxDelete:
		return holding, fmt.Errorf("%d repositories have left their list, folder or organisation, such as %s; none is deleted until --max-delete is at least that",
			len(pushed), slices.Min(pushed))
	}
	return withdrawing, nil
}

// goneBySource lists the plan's departures that have yet to be dealt with.
func (m *Mirror) goneBySource() map[*source][]facts {
	gone := map[*source][]facts{}
	for _, t := range m.plan.Load().departed {
		if t.isUnlisted() {
			continue
		}
		f := m.factsOf(t)
		if f.isOrphan() && t.from.err == nil && !t.from.keepsAll() {
			t.from.health.noteOrphan(f.repo)
		}
		if (f.isWithdrawn() && !f.lacksHeldNote()) || t.from.keepsAll() {
			continue
		}
		// A folder that is still there, but doesn't read as a repository, may only be unreadable.
		if _, err := os.Lstat(f.known.Path); f.known.Path != "" && !errors.Is(err, fs.ErrNotExist) {
			if f.repo != nil && t.from.err == nil {
				m.config.Log.Warn(errLeftOut.Error(), "repo", f.repo.Name, "path", f.known.Path)
				t.from.health.noteCheck(f.repo.Name, time.Time{}, errLeftOut)
			}
			continue
		}
		gone[t.from] = append(gone[t.from], f)
	}
	return gone
}

var errLeftOut = errors.New("its folder is now left out, or is no repository, so it isn't updated; give its path, or use 'spur repo delete'")
