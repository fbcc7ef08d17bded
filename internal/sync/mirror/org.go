package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// listing is what an organisation's host has said about a target. Such a
// target is known by the host's id, and not by its path.
type listing struct {
	forge.Repo
	org *forge.Org
	// name is the one that its path gives it.
	name string
}

func (l *listing) id() string { return strconv.FormatInt(l.ID, 10) }

// created is when the host made a target that it has listed, or 0.
func (t target) created() int64 {
	if t.listed == nil {
		return 0
	}
	return t.listed.Created
}

// onHost is what an organisation's listing says of the target, whichever source it comes from. It may be nil.
func (t target) onHost() *listing { return cmp.Or(t.listed, t.alsoListed) }

// listedOrigin is the origin of a target that its host has listed.
func (t target) listedOrigin() api.Origin {
	return api.Origin{Place: t.remote.key(), HostID: t.onHost().id(), Created: t.onHost().Created}
}

// covers reports whether the source is an organisation under whose path a place lies.
func (s *source) covers(place string) bool {
	if s.org == nil {
		return false
	}
	page, err := parseRemote(s.label)
	return err == nil && strings.HasPrefix(strings.ToLower(place), strings.ToLower(page.key())+"/")
}

func newOrgSource(ctx context.Context, org *forge.Org, config Config) *source {
	s := &source{label: org.String(), org: org}
	s.list = func() ([]target, error) { return readOrg(ctx, org) }
	s.locate(config)
	return s
}

func readOrg(ctx context.Context, org *forge.Org) ([]target, error) {
	repos, err := org.List(ctx)
	if err != nil {
		return nil, err
	}
	var targets []target
	for _, repo := range repos {
		r, err := parseRemote(org.PageURL(repo.Path) + ".git")
		if err != nil {
			return nil, fmt.Errorf("%s lists %q, which can't be part of a git URL", org, repo.Path)
		}
		name := gitpush.Name(strings.Split(repo.Path, "/")...)
		targets = append(targets, target{name: name, remote: r, listed: &listing{Repo: repo, org: org, name: name}})
	}
	return targets, nil
}

// homeOf returns the source that should list a record.
func (m *Mirror) homeOf(r *record) *source {
	if from := r.heldTo.Load(); from != nil {
		return from
	}
	home := m.sources[slices.IndexFunc(m.sources, func(s *source) bool { return s.dir == filepath.Dir(r.path) })]
	// A repository that has moved here from another organisation keeps its record in that one's folder.
	if known := r.get(); known.HostID != "" && !home.covers(known.Place) {
		for _, s := range m.sources {
			if s.covers(known.Place) {
				return s
			}
		}
	}
	return home
}

// noteListings saves each listed repository's id and visibility, as a webhook would.
func noteListings(p *plan) error {
	var err error
	for _, t := range p.targets {
		if t.listed != nil && t.from.err == nil {
			err = errors.Join(err, t.record.update(func(s *state) {
				s.HostID, s.Host.ID = t.listed.id(), t.listed.id()
				s.Host.noteVisibility(t.listed.Private)
			}))
		}
	}
	return err
}

// orgsToListAgain returns the organisations that can be listed, if one has ceased to list a repository.
func (m *Mirror) orgsToListAgain(p *plan) (orgs []*source) {
	for _, r := range p.unlisted {
		if s := r.get(); s.HostID != "" && !s.Left && m.homeOf(r).err == nil {
			// It may have moved to any of the others, after that one was listed.
			return slices.DeleteFunc(slices.Clone(m.sources), func(s *source) bool { return s.org == nil || s.err != nil })
		}
	}
	return nil
}

// skipped returns the targets that only the first of two listings has.
func skipped(first, second []target) []target {
	inSecond := map[string]bool{}
	for _, t := range second {
		inSecond[t.id()] = true
	}
	return slices.DeleteFunc(slices.Clone(first), func(t target) bool { return inSecond[t.id()] })
}

// confirmListing asks the host again before a new commit goes to readers of the old one. Since the
// listing, the repository may have turned private, or another may have taken its path.
func (s *step) confirmListing(ctx context.Context) error {
	repo, err := gitpush.Lookup(ctx, s.config.Client, s.id.Name)
	if err != nil {
		return err
	}
	head, err := s.clone().Head(ctx)
	if err != nil {
		return err
	}
	isNew := repo == nil && s.record.get().Name == ""
	isUnchanged := repo != nil && (head == "" || head == repo.AcknowledgedCommit)
	if isNew || isUnchanged {
		return nil
	}
	listed := s.onHost()
	now, err := listed.org.Get(ctx, listed.Path)
	if err != nil {
		return err
	}
	if now.ID != listed.ID || now.Created != listed.Created {
		return errors.New("another repository has taken its path since the last listing")
	}
	return s.record.update(func(state *state) { state.Host.noteVisibility(now.Private) })
}

// copyListing gives the server's repository the settings that the host decides.
func (s *step) copyListing(ctx context.Context) error {
	repo, err := gitpush.Lookup(ctx, s.config.Client, s.id.Name)
	if err != nil || repo == nil || !repo.Origin.HasSameID(s.id.Origin) {
		return err
	}
	l := s.listed
	links := s.webURL()
	if repo.Stars != l.Stars || repo.Fork != l.Fork || repo.Archived != l.Archived || repo.WebURL != links {
		patch := api.RepoPatch{Stars: &l.Stars, Fork: &l.Fork, Archived: &l.Archived, WebURL: &links}
		if _, err := s.config.Client.PatchRepoAt(ctx, repo.Name, repo.Version, patch); err != nil {
			return err
		}
	}
	return s.record.update(func(state *state) {
		if state.ListedAs == "" {
			state.ListedAs = l.name
		}
	})
}

var linkForms = map[forge.Kind]string{forge.GitHub: gitpush.GitHubLink, forge.GitLab: gitpush.GitLabLink, forge.Gitea: gitpush.GiteaLink}

// webURL returns the links to the target's files. They are known for one that its host has listed, and guessed for any other.
func (t target) webURL() api.WebURL {
	if t.listed == nil {
		return gitpush.WebURLOf(t.remote.url)
	}
	return api.WebURL(t.listed.org.PageURL(t.listed.Path) + linkForms[t.listed.org.Kind])
}
