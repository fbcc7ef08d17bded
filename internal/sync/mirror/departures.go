package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// departures returns jobs for the repositories that no source has. Each source is judged alone.
func (m *Mirror) departures(p *plan) (jobs []job) {
	gone := m.goneBySource(p)
	for _, from := range m.sources {
		doubt := cmp.Or(from.err, m.doubtDepartures(from, gone[from]))
		from.health.noteSource(doubt)
		switch {
		case from.err != nil:
			m.fail("keeping to the last listing of "+from.label, doubt)
			jobs = append(jobs, recordJobs(gone[from], func(ctx context.Context, r *record) error { return m.followAccessOf(ctx, r, from) })...)
		case doubt != nil:
			m.fail("deleting nothing of "+from.label, doubt)
			jobs = append(jobs, recordJobs(gone[from], m.hold)...)
		default:
			jobs = append(jobs, recordJobs(gone[from], func(ctx context.Context, r *record) error {
				err := m.withdraw(ctx, r)
				from.health.noteWithdrawal(r.get().Name, err)
				return err
			})...)
		}
	}
	return jobs
}

// doubtDepartures says why it isn't to be believed that these repositories have left a source.
func (m *Mirror) doubtDepartures(from *source, gone []*record) error {
	if len(from.targets) == 0 {
		return fmt.Errorf("%s lists no repository; check that the token can read them", from.label)
	}
	var pushed []string
	for _, r := range gone {
		if s := r.get(); s.Pushed {
			pushed = append(pushed, s.Name)
		}
	}
	if len(pushed) > m.config.MaxDelete {
		return fmt.Errorf("%d repositories have left their list, folder or organisation, such as %s; none is deleted until --max-delete is at least that", len(pushed), slices.Min(pushed))
	}
	return nil
}

// goneBySource lists the repositories that each source has had, and that none lists now.
func (m *Mirror) goneBySource(p *plan) map[*source][]*record {
	gone := map[*source][]*record{}
	wanted := map[string][]api.Origin{}
	if len(p.unlisted) > 0 {
		for _, t := range p.targets {
			name := strings.ToLower(cmp.Or(t.record.get().Name, t.name))
			wanted[name] = append(wanted[name], t.place())
		}
	}
	for _, r := range p.unlisted {
		s, from := r.get(), m.homeOf(r)
		if s.Left || from.single {
			continue
		}
		// Another source may still have it, as an organisation has a URL that was also in a list.
		if !s.IDReused && slices.ContainsFunc(wanted[strings.ToLower(s.Name)], s.origin().IsSame) {
			continue
		}
		// A folder that is still there, but doesn't read as a repository, may only be unreadable.
		if _, err := os.Lstat(s.Path); s.Path != "" && !errors.Is(err, fs.ErrNotExist) {
			if s.Name != "" && !r.absent.Load() && from.err == nil {
				m.config.Log.Warn("its folder is now left out, or is no repository, so it isn't updated; give its path, or use 'spur repo delete'", "repo", s.Name, "path", s.Path)
			}
			continue
		}
		gone[from] = append(gone[from], r)
	}
	return gone
}

// isOwn reports an origin that one of this mirror's sources pushed.
func (m *Mirror) isOwn(origin api.Origin) bool { return m.sourceOf(origin) != nil }

// sourceOf returns the source that an origin names, or nil.
func (m *Mirror) sourceOf(origin api.Origin) *source {
	for _, s := range m.sources {
		if s.id == origin.Sync {
			return s
		}
	}
	return nil
}

// withdraw takes a repository that has left out of the index, if this mirror pushed it.
//
// It may be back: a folder can be away for a while. So one with settings that its return wouldn't
// restore is only emptied. The settings stay on the server, where the admin can still change them.
func (m *Mirror) withdraw(ctx context.Context, r *record) error {
	s := r.get()
	if s.Name == "" {
		return m.records.forget(r)
	}
	if err := m.hide(ctx, r); err != nil {
		return err
	}
	repo, err := gitpush.Lookup(ctx, m.config.Client, s.Name)
	if err != nil {
		return err
	}
	switch {
	case repo == nil || !m.pushed(s, repo):
	case m.hasOwnSettings(s, repo):
		if err := m.giveSource(ctx, r, repo); err != nil {
			return err
		}
		if err := gitpush.Empty(ctx, m.config.Client, repo, m.config.Wait); err != nil {
			return err
		}
		m.config.Log.Info("emptied; its settings stay until 'spur repo delete'", "repo", repo.Name)
	case repo.Public:
		// Neither the server nor the records keep a trace, so it is new if it returns.
		if err := m.noteDeletion(repo, m.config.Client.ForgetRepoAt(ctx, repo.Name, repo.Version)); err != nil {
			return err
		}
		return m.records.forget(r)
	default:
		if err := m.delete(ctx, repo); err != nil {
			return err
		}
	}
	// The record stays, so that --public doesn't apply to its return.
	return errors.Join(r.update(func(s *state) { s.Left = true }), os.RemoveAll(r.cloneDir()))
}

// giveSource writes the source of a repository that was pushed before the server kept any. Without one, whatever came next could take it.
func (m *Mirror) giveSource(ctx context.Context, r *record, repo *api.Repo) error {
	i := slices.IndexFunc(m.sources, func(from *source) bool { return from.dir == filepath.Dir(r.path) })
	if repo.Source != "" || i < 0 {
		return nil
	}
	s := r.get()
	origin := api.Origin{Place: cmp.Or(s.Key, "unknown"), Sync: m.sources[i].id, Runner: *m.sources[i].runner.Load()}
	if strings.HasPrefix(s.Key, "/") {
		origin.Place = gitpush.LocalPlace(s.Key)
	}
	err := r.update(func(s *state) { s.Place = origin.Place })
	if err != nil {
		return err
	}
	return m.change(ctx, repo, repo.Public, origin)
}

// pushed reports whether the server's repository is still the one that this mirror pushed.
func (m *Mirror) pushed(s state, repo *api.Repo) bool {
	if repo.Source == "" {
		return s.Adopt
	}
	origin := repo.Origin
	return m.isOwn(origin) && origin.Place == cmp.Or(s.Place, s.Replaces) && !origin.HasOtherID(s.origin())
}

func (m *Mirror) hasOwnSettings(s state, repo *api.Repo) bool {
	if s.HostID != "" {
		return len(repo.Readers) > 0 // The rest came from its host.
	}
	isPublicByChoice := repo.Public && (s.isClosed() || s.Host.Private)
	hasOwnLinks := repo.WebURL != "" && !gitpush.IsGuess(repo.WebURL)
	return len(repo.Readers) > 0 || repo.Public != m.config.Public || isPublicByChoice || hasOwnLinks || repo.Stars > 0 || repo.Fork || repo.Archived
}

// delete deletes a repository, unless its settings have changed since they were read.
func (m *Mirror) delete(ctx context.Context, repo *api.Repo) error {
	return m.noteDeletion(repo, m.config.Client.DeleteRepoAt(ctx, repo.Name, repo.Version))
}

// noteDeletion is given the outcome of a deletion. A repository that had gone already counts as deleted.
func (m *Mirror) noteDeletion(repo *api.Repo, err error) error {
	if err != nil && !api.HasCode(err, api.CodeNotFound) {
		return err
	}
	m.config.Log.Info("deleted", "repo", repo.Name)
	return nil
}
