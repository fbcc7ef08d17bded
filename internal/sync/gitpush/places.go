package gitpush

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// places finds the repositories of folders on this machine that were renamed, or
// named with --repo. It reads the server's list once, and only if it is asked.
type places func() (namesByPlace map[string][]string, err error)

func newPlaces(ctx context.Context, c *client.Client) places {
	return sync.OnceValues(func() (map[string][]string, error) {
		names, here := map[string][]string{}, LocalPlace("/")
		for repo, err := range c.Repos(ctx) {
			if api.HasCode(err, api.CodeForbidden) {
				break // The token can only push.
			}
			if err != nil {
				return nil, err
			}
			if place := ParseOrigin(repo.Source).Place; strings.HasPrefix(place, here) {
				names[place] = append(names[place], repo.Name)
			}
		}
		return names, nil
	})
}

// locate gives the source the name of the repository that it already has, whichever that is.
func (p *pusher) locate(ctx context.Context) error {
	names := append([]string{p.source.Name}, p.source.Aliases...)
	if found, err := p.source.Locate(ctx, p.client); found || err != nil {
		return err
	}
	if p.source.TakeOver {
		return p.followRenames(ctx, names) // Its folder's repositories of other names aren't meant.
	}
	byPlace, err := p.options.places()
	if err != nil {
		return err
	}
	if own := byPlace[p.source.Origin.Place]; len(own) > 0 {
		return p.takeName(own)
	}
	return p.followRenames(ctx, names)
}

// takeName is given the names of the source's repositories.
func (p *pusher) takeName(own []string) error {
	if len(own) > 1 {
		return api.Errorf(api.CodeOtherSource, "Give one of them, or a new name, with --repo.", "%s is the source of %s", p.source.Path, strings.Join(own, " and of "))
	}
	if len(own) == 1 {
		p.source.Name = own[0]
	}
	return nil
}

// hasConfiguredName reports a name that comes from the hook's spur.repo. That was set once, where a --repo that is typed is meant now.
func (s *Source) hasConfiguredName(ctx context.Context) bool {
	local, isGit := s.tree.(gitTree)
	if !isGit {
		return false
	}
	configured, _ := local.repo.Run(ctx, "config", "spur.repo") // It fails if there is none.
	return configured == s.Name
}

// lookup returns the source's repository, or nil. It may have been renamed since it was located, as during an upload.
func (p *pusher) lookup(ctx context.Context) (*api.Repo, error) {
	name := p.source.Name
	repo, err := Lookup(ctx, p.client, name)
	if repo != nil || err != nil || p.keepsName {
		return repo, err
	}
	if err := p.followRenames(ctx, []string{name}); err != nil || p.source.Name == name {
		return nil, err
	}
	return Lookup(ctx, p.client, p.source.Name)
}

// followRenames finds the source's repository by one of the names that it may have had. That needs no list of the server's.
func (p *pusher) followRenames(ctx context.Context, names []string) error {
	var own []string
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		for former, err := range p.client.FormerNames(ctx, name) {
			if api.HasCode(err, api.CodeForbidden) {
				break // The token can only push, and not to that owner.
			}
			if err != nil {
				return err
			}
			current, err := p.renamedTo(ctx, former)
			if err != nil {
				return err
			}
			if current != "" && !slices.Contains(own, current) {
				own = append(own, current)
			}
		}
	}
	return p.takeName(own)
}

// renamedTo returns the current name of a repository that has lost a name, if it is the source's. Otherwise it returns "".
func (p *pusher) renamedTo(ctx context.Context, former api.FormerName) (string, error) {
	if former.Deleted {
		return "", nil
	}
	if former.CurrentName == "" {
		if !p.source.isSourceOf(ctx, p.client, &api.Repo{Name: former.Name, Source: former.Source, AcknowledgedCommit: former.Commit}) {
			return "", nil
		}
		return "", api.Errorf(api.CodeForbidden, "Use a token that can push to its new owner as well as to the old one, or give its new name with --repo.",
			"%s has been moved to an owner to which this token can't push", former.Name)
	}
	repo, err := Lookup(ctx, p.client, former.CurrentName)
	if err != nil || repo == nil || !p.source.isSourceOf(ctx, p.client, repo) {
		return "", err
	}
	return repo.Name, nil
}
