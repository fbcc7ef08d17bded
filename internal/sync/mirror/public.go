package mirror

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// startsPublic decides for a repository that the server may lack, or have as existing. --public is for code that is new to
// Spur, and that anyone may fetch. What has been there and comes back, under whichever name, may have been made private meanwhile.
func (s *step) startsPublic(ctx context.Context, path string, existing *api.Repo) (bool, error) {
	own := s.record.get()
	if !s.config.Public || own.Name != "" || own.Host.Private || own.Host.MakePrivate || (existing != nil && existing.Source != "") {
		return false, nil
	}
	if s.undecided != nil {
		return false, s.undecided
	}
	const advice = "; 'spur repo set --public' opens it all the same"
	if s.isFound {
		if reason := gitpush.WhyWithheld(ctx, s.path, s.isNested); reason != "" {
			s.config.Log.Warn("--public doesn't apply, since "+reason+advice, "repo", s.id.Name)
			return false, nil
		}
	}
	if !s.isOpenToAll() {
		s.config.Log.Warn("--public doesn't apply, since it can't be fetched without a login"+advice, "repo", s.id.Name)
		return false, nil
	}
	private, err := s.wasPrivateAs(ctx, path)
	if private != "" {
		s.config.Log.Warn("--public doesn't apply, since it may be a repository that was private or deleted"+advice, "repo", s.id.Name, "was", private)
	}
	return private == "" && err == nil, err
}

// wasPrivateAs returns the name of a private or deleted repository that the one at path may be, or "".
func (s *step) wasPrivateAs(ctx context.Context, path string) (string, error) {
	private := s.privateCommits.Load()
	if private == nil {
		return "", errors.New("it waits for a pass that can compare it with the server's private repositories")
	}
	// names are by the commits that would give each away.
	names := map[string][]string{}
	if s.listed == nil {
		// One that has moved may still be listed at its old path, which is a link or redirects.
		for commit, name := range *private {
			names[commit] = []string{name}
		}
	}
	deleted, err := s.deletedRepos(ctx)
	if err != nil {
		return "", err
	}
	for _, former := range deleted {
		if strings.EqualFold(former.Name, s.id.Name) || gitpush.MayBe(former.Origin, s.id.Origin) {
			return former.Name, nil
		}
		if last := gitpush.LastCommit(&api.Repo{Origin: former.Origin, AcknowledgedCommit: former.Commit}); last != "" && s.listed == nil {
			names[last] = append(names[last], former.Name)
		}
	}
	var suspects []string
	own := s.record.get()
	if name := s.neighbours()[own.Key]; name != "" {
		suspects = append(suspects, name)
	}
	for _, r := range s.plan.Load().moved {
		other := r.get()
		// A record that the ledger has forgotten was of a public repository.
		if other.Name == "" || !s.records.has(r) {
			continue
		}
		if other.Key == own.Key || strings.EqualFold(other.Name, s.id.Name) || strings.EqualFold(other.Host.MovedTo, s.hostPath()) {
			suspects = append(suspects, other.Name)
		}
		for _, commit := range []string{other.Commit, other.Ancestor} {
			names[commit] = append(names[commit], other.Name)
		}
	}
	if len(names) > 0 {
		found, err := s.ancestors(ctx, path, slices.Collect(maps.Keys(names)))
		if err != nil {
			return "", err
		}
		for _, commit := range found {
			suspects = append(suspects, names[commit]...)
		}
	}
	for _, name := range suspects {
		repo, err := gitpush.Lookup(ctx, s.config.Client, name)
		if err != nil {
			return "", err
		}
		if repo == nil || !repo.Public {
			return name, nil
		}
	}
	return "", nil
}

// deletedRepos returns what the server remembers of deletions. Those under the step's own name include any since the pass read the rest.
func (s *step) deletedRepos(ctx context.Context) ([]api.FormerName, error) {
	all, err := (*s.deletions.Load())()
	if err != nil {
		return nil, err
	}
	own, err := s.readDeletions(ctx, s.id.Name)
	return append(own, all...), err
}

// wasDeleted reports whether the server has had a repository from an origin, and that was deleted.
func (m *Mirror) wasDeleted(origin api.Origin) (bool, error) {
	all, err := (*m.deletions.Load())()
	return slices.ContainsFunc(all, func(former api.FormerName) bool { return gitpush.MayBe(former.Origin, origin) }), err
}

func (m *Mirror) forgetDeletions() {
	m.deletions.Store(new(sync.OnceValues(func() ([]api.FormerName, error) { return m.readDeletions(m.jobs.ctx, "") })))
}

// readDeletions reads those under one name, or all if it is "".
func (m *Mirror) readDeletions(ctx context.Context, name string) (deleted []api.FormerName, _ error) {
	for former, err := range m.config.Client.FormerNames(ctx, name) {
		if err != nil {
			return nil, err
		}
		if former.Deleted {
			deleted = append(deleted, former)
		}
	}
	return deleted, nil
}
