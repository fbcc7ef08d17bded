package mirror

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// A rename hands a repository's readers to whatever is at the new path, so it needs proof. An id alone is no proof:
// a host that is restored from its backup gives out again the ids that it has forgotten.

var errIDReused = errors.New("it has the id of another repository, but neither its time of creation nor its commit")

// isRenamed reports a target that its host lists under another path than before.
func (t target) isRenamed() bool {
	before := t.record.get().ListedAs
	return t.listed != nil && before != "" && before != t.listed.name
}

// rename gives a repository its new name, with its readers. The server refuses a name that another repository has.
// mayPush says that the target is proved to be the repository of its record, under whichever name.
func (m *Mirror) rename(ctx context.Context, t target) (mayPush bool, err error) {
	if t.record.get().IDReused {
		return false, errIDReused
	}
	if !t.isRenamed() {
		return true, nil
	}
	id, name := t.identity(), t.listed.name
	repo, err := gitpush.Lookup(ctx, m.config.Client, id.Name)
	if err != nil {
		return false, err
	}
	if repo != nil && repo.Name != name && repo.Origin.HasSameID(id.Origin) {
		same, err := t.isProvedToBe(ctx, repo)
		if err != nil {
			return false, err
		}
		if !same {
			return false, errors.Join(errIDReused, t.record.update(func(s *state) { s.IDReused = true }))
		}
		if _, err := m.config.Client.PatchRepoAt(ctx, repo.Name, repo.Version, api.RepoPatch{Name: &name}); err != nil {
			return true, fmt.Errorf("%s keeps its name, and can't be renamed to %s: %w", repo.Name, name, err)
		}
		m.config.Log.Info("renamed", "repo", name, "was", repo.Name)
	}
	return true, t.record.update(func(s *state) { s.Name, s.ListedAs = name, name })
}

// isProvedToBe reports whether a repository that has the target's id is the same one. Their times
// of creation decide that. Where one isn't known, the target must hold the repository's commit.
func (t target) isProvedToBe(ctx context.Context, repo *api.Repo) (bool, error) {
	recorded := repo.Origin
	switch {
	case recorded.Created != 0 && t.listed.Created != 0:
		return recorded.Created == t.listed.Created, nil
	case recorded.Place == t.remote.key():
		return true, nil // It was pushed from this path, while another repository had the name.
	case t.listed.Fork || gitpush.IsBlank(repo):
		return false, nil // A fork holds its original's commits.
	}
	return t.clone().remoteHas(ctx, repo.AcknowledgedCommit)
}

// renameAll renames what can be, and reports whether a target has proved not to be the repository of its record.
func (m *Mirror) renameAll() (idReused bool) {
	targets := m.plan.Load().targets
	var renames []job
	for _, t := range targets {
		if t.isRenamed() {
			renames = append(renames, job{record: t.record, do: func(ctx context.Context) error {
				_, _ = m.rename(ctx, t) // The target's own job tries again, and logs why.
				return nil
			}})
		}
	}
	m.jobs.finish(renames)
	return slices.ContainsFunc(targets, func(t target) bool { return t.record.get().IDReused })
}

// recallFormerNames follows an organisation that has been renamed, and so has no records. It makes
// records for those of its repositories that the server has from another path of the same host.
// They are then renamed like any other. It reads the server's whole list, and so is for the first pass only.
func (m *Mirror) recallFormerNames(ctx context.Context, newOrgs []*source, listed []target) error {
	unknown := map[string]target{}
	for _, t := range listed {
		if slices.Contains(newOrgs, t.from) {
			unknown[t.key()] = t
		}
	}
	for _, r := range m.records.all() {
		delete(unknown, r.get().Key) // It has moved from another organisation of this mirror.
	}
	if len(unknown) == 0 {
		return nil
	}
	formers := map[string]api.Repo{}
	inPlace := map[string]bool{}
	// perFolder counts the repositories that came from each organisation or subgroup.
	perFolder := map[string]int{}
	for repo, err := range m.config.Client.Repos(ctx) {
		if err != nil {
			return fmt.Errorf("can't look for the former names of an organisation's repositories: %w", err)
		}
		origin := repo.Origin
		if origin.HostID == "" {
			continue
		}
		perFolder[path.Dir(origin.Place)]++
		key := listedKey(origin.Place, origin.HostID)
		t, isListed := unknown[key]
		switch {
		case !isListed || !origin.HasSameID(t.listedOrigin()):
		case origin.Place == t.remote.key():
			inPlace[key] = true
		default:
			formers[key] = repo
		}
	}
	leftBehind := map[string]int{}
	for key, repo := range formers {
		t := unknown[key]
		if inPlace[key] {
			m.config.Log.Warn("an old copy that nothing updates; remove it with 'spur repo delete'", "repo", repo.Name, "of", t.name)
			continue
		}
		if err := m.recall(t, repo); err != nil {
			return err
		}
		folder := path.Dir(repo.Origin.Place)
		perFolder[folder]--
		leftBehind[folder] = perFolder[folder]
	}
	for folder, count := range leftBehind {
		if count > 0 && !slices.ContainsFunc(listed, func(t target) bool { return path.Dir(t.remote.key()) == folder }) {
			m.config.Log.Warn("some repositories didn't move with the others; if nothing mirrors them now, remove them with 'spur repo delete'", "from", folder, "count", count)
		}
	}
	return nil
}

// recall makes the record that a target would have if this mirror had pushed it under its former name.
func (m *Mirror) recall(t target, former api.Repo) error {
	origin := former.Origin
	r := m.records.create(t)
	return r.update(func(s *state) {
		s.Name, s.ListedAs, s.Place, s.Commit = former.Name, former.Name, origin.Place, former.AcknowledgedCommit
		s.HostID, s.HostCreated, s.Adopt = origin.HostID, origin.Created, true
	})
}
