package mirror

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// startsPublic decides for a repository that the server may lack. --public is for code that is new to Spur,
// and that anyone may fetch. What has been there and comes back, under whichever name, may have been made private meanwhile.
func (s *step) startsPublic(ctx context.Context, path string) (bool, error) {
	own := s.record.get()
	if !s.config.Public || own.Name != "" || own.Host.Private || own.Host.MakePrivate {
		return false, nil
	}
	existing, err := gitpush.Lookup(ctx, s.config.Client, s.id.Name)
	if err != nil {
		return false, err
	}
	if existing != nil && existing.Source != "" {
		return false, nil
	}
	wasPrivate, err := s.wasPrivateElsewhere(ctx, path)
	if wasPrivate || err != nil {
		return false, err
	}
	now := forge.Anyone
	switch {
	case s.remote.isSSH():
		now = forge.Login
	case s.remote.isHTTP():
		now, err = forge.TryAccess(ctx, s.remote.url)
	}
	if err != nil {
		return false, err
	}
	if now != forge.Anyone {
		s.config.Log.Warn("--public doesn't apply, since it can't be fetched without a login; 'spur repo set --public' opens it all the same", "repo", s.id.Name)
	}
	return now == forge.Anyone, s.record.update(func(state *state) { state.Access = now })
}

// wasPrivateElsewhere reports whether the repository at path may be one that was private under another record.
func (s *step) wasPrivateElsewhere(ctx context.Context, path string) (bool, error) {
	own := s.record.get()
	local, _ := git.Find(path)
	for _, r := range s.plan.Load().moved {
		other := r.get()
		same := other.Key == own.Key || strings.EqualFold(other.Name, s.id.Name) || strings.EqualFold(other.Host.MovedTo, s.hostPath())
		if other.Name == "" || (!same && !local.HasCommit(ctx, other.Commit)) {
			continue
		}
		repo, err := gitpush.Lookup(ctx, s.config.Client, other.Name)
		if err != nil {
			return false, err
		}
		// A record that the ledger has forgotten was of a public repository.
		if (repo != nil && !repo.Public) || (repo == nil && s.records.has(r)) {
			return true, nil
		}
	}
	return false, nil
}

// followAccess makes a public repository private once its remote can't be fetched with no login. It must
// come between a fetch and its push, so that it covers the commit that was fetched. If the fetch failed, fetched is "".
func (m *Mirror) followAccess(ctx context.Context, r *record, id gitpush.Identity, gitURL, fetched string) error {
	repo, err := gitpush.Lookup(ctx, m.config.Client, id.Name)
	if err != nil || repo == nil {
		return err
	}
	if !repo.Public {
		return m.endOutage(ctx, r, repo, gitURL, fetched)
	}
	known := r.get()
	// One that doesn't rely on its host is public by the admin's choice, which holds until the remote next closes.
	reliesOnHost := !known.Host.Private && (known.Access == forge.Anyone || (known.Access == "" && m.config.Public))
	now, err := forge.TryAccess(ctx, gitURL)
	if err != nil && reliesOnHost {
		return err
	}
	if now == forge.Anyone || !reliesOnHost {
		return r.update(func(s *state) { s.Access = cmp.Or(now, s.Access) })
	}
	change, err := id.Patch(ctx, m.config.Client, api.RepoPatch{Public: new(false)})
	if api.HasCode(err, api.CodeOtherSource) {
		return nil // It isn't this remote's repository, and the push will be refused.
	}
	if err != nil {
		return err
	}
	m.config.Log.Warn("private, as it can't be fetched with no login", "repo", id.Name)
	return r.update(func(s *state) {
		s.Access = now
		if now == forge.Absent && fetched == "" {
			s.HiddenVersion = change.Version
		}
	})
}

// endOutage makes a repository public again if its remote was only away: anyone can
// fetch the very commit that was public, and nobody has changed its settings meanwhile.
func (m *Mirror) endOutage(ctx context.Context, r *record, repo *api.Repo, gitURL, fetched string) error {
	known := r.get()
	if known.HiddenVersion == "" || fetched == "" {
		return nil
	}
	now, err := forge.TryAccess(ctx, gitURL)
	if err != nil {
		return err
	}
	if now == forge.Anyone && fetched == repo.AcknowledgedCommit && repo.Version == known.HiddenVersion && !known.Host.Private {
		if _, err := m.config.Client.PatchRepoAt(ctx, repo.Name, repo.Version, api.RepoPatch{Public: new(true)}); err != nil {
			return err
		}
		m.config.Log.Info("public again, as its remote is back unchanged", "repo", repo.Name)
	}
	return r.update(func(s *state) { s.Access, s.HiddenVersion = now, "" })
}

// followAccessUnlisted is followAccess for the repositories of organisations, from their records alone. An
// organisation that has turned private can't be listed with no token, so no pass would ever reach them.
func (m *Mirror) followAccessUnlisted() error {
	var jobs []job
	var failures error
	for _, from := range m.sources {
		if from.org == nil {
			continue
		}
		records, err := loadRecords(from.dir)
		failures = errors.Join(failures, err)
		jobs = append(jobs, recordJobs(records, func(ctx context.Context, r *record) error {
			s := r.get()
			if s.Name == "" {
				return nil
			}
			_, path, _ := strings.Cut(s.Place, "/")
			return m.followAccess(ctx, r, gitpush.Identity{Name: s.Name, Origin: s.origin()}, from.org.Site()+"/"+path+".git", "")
		})...)
	}
	m.jobs.finish(jobs)
	return failures
}

// makePrivate tells the server what the host has said, if it hasn't heard yet.
func (m *Mirror) makePrivate(ctx context.Context, r *record, id gitpush.Identity) error {
	if !r.get().Host.MakePrivate {
		return nil
	}
	_, err := id.SetPublic(ctx, m.config.Client, false)
	switch {
	case api.HasCode(err, api.CodeNotFound), api.HasCode(err, api.CodeOtherSource):
		return nil // There is nothing of this repository to hide yet, but there may be after this pass.
	case err != nil:
		return err
	}
	m.config.Log.Info("private, as its host says", "repo", id.Name)
	return r.update(func(s *state) { s.Host.MakePrivate = false })
}

// hide makes private a repository that is no longer listed. To a token that can't
// read private repositories, that is the only sign of its having turned private.
func (m *Mirror) hide(ctx context.Context, r *record) error {
	s := r.get()
	if s.Name == "" || s.HostID == "" {
		return nil
	}
	repo, err := gitpush.Lookup(ctx, m.config.Client, s.Name)
	if err != nil || repo == nil || !repo.Public || !gitpush.ParseOrigin(repo.Source).HasSameID(s.origin()) {
		return err
	}
	if _, err := m.config.Client.PatchRepoAt(ctx, repo.Name, repo.Version, api.RepoPatch{Public: new(false)}); err != nil {
		return err
	}
	m.config.Log.Info("private, as its host no longer lists it", "repo", repo.Name)
	return nil
}
