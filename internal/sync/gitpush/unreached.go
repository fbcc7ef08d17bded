package gitpush

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// Unreached is a folder that the server has repositories from, and that the push of a folder above it leaves out. It may have
// become a submodule, be ignored, or lie in a new work tree. Its readers get nothing new unasked, but the user must hear of that.
type Unreached struct {
	Path  string
	repos []*api.Repo
}

// unreached returns those under the folders that were searched. It needs the server's list.
func (s *survey) unreached(ctx context.Context, found *Found) (all []Unreached) {
	reached := found.places()
	var places []string
	for _, repos := range s.localRepos {
		if place := ParseOrigin(repos[0].Source).Place; !reached[place] {
			places = append(places, place)
		}
	}
	isUnreached := func(path string) bool {
		place := LocalPlace(path)
		return !reached[place] && s.localRepos[FolderOf(place)] != nil
	}
	for _, path := range pathsIn(ctx, found.searched, places, isUnreached) {
		all = append(all, Unreached{Path: path, repos: s.localRepos[FolderOf(LocalPlace(path))]})
	}
	return all
}

func (f *Found) isUnreached(path string) bool {
	return slices.ContainsFunc(f.Unreached, func(u Unreached) bool { return u.Path == path })
}

// MakePrivate returns the names of the repositories that were public, and are no longer. It sends no files.
func (u Unreached) MakePrivate(ctx context.Context, c *client.Client) (names []string, failures error) {
	id := Identity{Origin: Origin{Place: LocalPlace(u.Path)}, Holds: HoldsAt(u.Path)}
	for _, repo := range u.repos {
		if !repo.Public {
			continue
		}
		id.Name = repo.Name
		if _, err := id.SetPublic(ctx, c, false); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", repo.Name, err))
		} else {
			names = append(names, repo.Name)
		}
	}
	return names, failures
}
