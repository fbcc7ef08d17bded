package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// plan is what a pass works from: a matching whose pairs all have records.
type plan struct {
	// targets are the repositories to keep in step, and departed those that no source lists.
	targets, departed []target
	index             targetIndex
	// secrets is nil, and departed empty, unless the server's list has been read.
	secrets *secrets
}

// planOffline makes a plan from the records alone.
func (m *Mirror) planOffline(listed []target) error {
	matched := newMatching(m.sources, listed, m.records.snapshot())
	matched.unlisted = nil
	return m.adopt(matched, nil)
}

// planWithServer makes a plan from the server's list too. Its error says that nothing may be deleted.
func (m *Mirror) planWithServer(ctx context.Context, listed []target) error {
	began := time.Now()
	matched := newMatching(m.sources, listed, m.records.snapshot())
	seen := &secrets{byCommit: map[string]string{}, moved: map[string]string{}}
	// perFolder counts the repositories that came from each organisation or subgroup.
	perFolder := map[string]int{}
	for repo, err := range m.config.Client.Repos(ctx) {
		if err != nil {
			return errors.Join(fmt.Errorf("can't list the server's repositories: %w", err), m.planOffline(listed))
		}
		matched.offer(repo)
		if m.config.Public {
			seen.add(repo)
		}
		if repo.Origin.HostID != "" {
			perFolder[path.Dir(repo.Origin.Place)]++
		}
	}
	if slices.ContainsFunc(matched.listed, func(p *pair) bool { return p.isNew() && (p.named || m.config.Public) }) {
		deleted, err := m.readDeletions(ctx, "")
		if err != nil {
			return errors.Join(fmt.Errorf("can't list the server's deletions: %w", err), m.planOffline(listed))
		}
		seen.deleted = deleted
	}
	for _, former := range seen.deleted {
		seen.add(api.Repo{Name: former.Name, Origin: former.Origin, AcknowledgedCommit: former.Commit})
	}
	matched.match(ownRunner(), seen.deleted)
	for _, p := range slices.Concat(matched.listed, matched.unlisted) {
		if !p.isNew() && (p.hasLeft() || p.known.News.MovedTo != "") && !matched.isPublic(p.known.Name) {
			seen.addMoved(p.known)
		}
	}
	m.adoptRunners(matched.runners)
	m.warnOfLeftovers(matched, perFolder)
	err := m.adopt(matched, seen)
	m.beginReports(matched, began)
	return err
}

func (m *Mirror) adoptRunners(found runners) {
	for _, from := range m.sources {
		from.runner.Store(&found[from.id].usual)
		if count := found[from.id].strays; count > 0 && !from.warnedOfTwin.Swap(true) {
			m.config.Log.Warn("a sync of the same name has pushed repositories from another machine; if nothing mirrors them now, remove them with 'spur repo delete'",
				"from", from.label, "count", count)
		}
	}
}

// warnOfLeftovers tells of what an organisation that has been renamed leaves on the server.
func (m *Mirror) warnOfLeftovers(matched *matching, perFolder map[string]int) {
	leftBehind := map[string]int{}
	for _, repo := range matched.repos {
		mover := find(matched.targetsAt(repo.Origin), func(p *pair) bool {
			return p.listed != nil && p.was.Name == "" && repo.Origin.Place != p.remote.key()
		})
		switch folder := path.Dir(repo.Origin.Place); {
		case mover == nil:
		case !matched.claimed[repo]:
			m.config.Log.Warn("an old copy that nothing updates; remove it with 'spur repo delete'", "repo", repo.Name, "of", mover.name)
		default:
			perFolder[folder]--
			leftBehind[folder] = perFolder[folder]
		}
	}
	for folder, count := range leftBehind {
		if count > 0 && !slices.ContainsFunc(matched.listed, func(p *pair) bool { return path.Dir(p.remote.key()) == folder }) {
			m.config.Log.Warn("some repositories didn't move with the others; if nothing mirrors them now, remove them with 'spur repo delete'", "from", folder, "count", count)
		}
	}
}

// adopt saves what a matching has found, and makes it the plan.
func (m *Mirror) adopt(matched *matching, seen *secrets) (failures error) {
	next := &plan{targets: make([]target, 0, len(matched.listed)), secrets: seen}
	failures = m.saveMatches(slices.Concat(matched.listed, matched.unlisted))
	matched.separate()
	matched.listed = slices.DeleteFunc(matched.listed, func(p *pair) bool {
		isAbsent := p.repo == nil && (seen != nil || p.isNew()) // Without the server's list, only the record can tell.
		return isAbsent && m.config.Exclude.has(p.name)
	})
	ofOrgs := 0
	for _, from := range m.sources {
		if from.org != nil {
			ofOrgs += len(from.targets)
		}
	}
	for _, p := range matched.listed {
		p.record.noteListed()
		if p.listed != nil {
			p.record.noteActivity(p.listed.Activity)
			p.isAmongMany = ofOrgs > m.idlePolls
		}
		next.targets = append(next.targets, p.target)
	}
	for _, p := range matched.unlisted {
		p.name = p.known.Name
		next.departed = append(next.departed, p.target)
	}
	next.index = indexTargets(next.targets)
	m.plan.Store(next)
	return failures
}

// saveMatches saves several at a time, since a first listing writes a record for each repository, and each write waits for the disk.
func (m *Mirror) saveMatches(pairs []*pair) error {
	for _, p := range pairs {
		if p.record == nil {
			p.record = m.records.create(p.from, recordID(p.was.Key, p.was.Given), p.was)
		}
	}
	return forAll(slices.Collect(slices.Chunk(pairs, len(pairs)/writesAtOnce+1)), func(some []*pair) (failure error) {
		for _, p := range some {
			failure = cmp.Or(failure, m.saveMatch(p))
		}
		return failure
	})
}

func (m *Mirror) saveMatch(p *pair) error {
	switch {
	case p.known.Name == p.was.Name || p.hasLeft():
	case p.was.Name != "":
		m.config.Log.Info("follows its new name", "repo", p.known.Name, "was", p.was.Name)
	case p.named && p.known.Name != p.name:
		m.config.Log.Warn("keeps the name that it has on the server; 'spur repo rename' gives it another", "repo", p.known.Name, "listed as", p.name)
	}
	isPrivate, hasSaid := m.hostsWord(p.target)
	return p.record.update(func(s *state) {
		// A job may have renamed it since the matching began.
		if s.Name == p.was.Name && p.known != p.was {
			s.Name, s.Replaces, s.Standing, s.Origin, s.Commit = p.known.Name, p.known.Replaces, p.known.Standing, p.known.Origin, p.known.Commit
			s.IsCopied = p.known.IsCopied
		}
		if hasSaid {
			s.Host.see(isPrivate, time.Now().UnixMilli())
		}
		if p.listed != nil {
			s.News.ID = p.listed.id()
		} else if p.repo != nil && p.repo.Origin.HostID != "" {
			s.News.ID = p.repo.Origin.HostID
		}
	})
}

// beginReports tells each source's health which repositories it answers for in this pass.
func (m *Mirror) beginReports(matched *matching, began time.Time) {
	wanted, held := map[*source]map[string]*api.Repo{}, map[string][]string{}
	for _, from := range m.sources {
		wanted[from] = map[string]*api.Repo{}
	}
	for _, p := range slices.Concat(matched.listed, matched.unlisted) {
		isMirrored := !p.hasLeft() || (p.repo != nil && p.known.Standing != left)
		if isMirrored && wanted[p.from][p.name] == nil {
			wanted[p.from][p.name] = p.repo
		}
	}
	for _, repo := range matched.repos {
		held[repo.Sync] = append(held[repo.Sync], repo.Name)
	}
	for _, from := range m.sources {
		from.health.begin(from.syncName(), wanted[from], held[from.syncName()], heldByOthers(matched, from, began))
		// With no record, nothing in this pass would answer for them.
		for _, repo := range matched.repos {
			if repo.Sync == from.syncName() && !matched.claimed[repo] && repo.Origin.Sync != "" && !gitpush.IsBlank(repo) {
				from.health.noteOrphan(repo)
			}
		}
	}
}

func heldByOthers(matched *matching, from *source, began time.Time) map[string]*awaited {
	others := map[string]*awaited{}
	for _, p := range matched.listed {
		if p.from == from && p.repo != nil && p.repo.Sync != "" && p.repo.Sync != from.syncName() {
			others[p.name] = &awaited{since: began, isMissed: strings.Contains(p.repo.SyncError, errMissing.Error())}
		}
	}
	return others
}
