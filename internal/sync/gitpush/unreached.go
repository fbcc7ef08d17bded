package gitpush

import (
	"context"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// Unreached is a repository that came from under a path, and that the path no longer yields. Its folder may have gone, lost
// its .git, become a submodule or be ignored. Its readers get nothing new unasked, but the user must hear of it.
type Unreached struct {
	Path string
	Repo api.Repo
}

// DiscoverFor is Discover for a push with these options, and also fills in Unreached. That takes the server's whole list,
// which a push of git repositories alone is spared, unless it is to make them private.
func DiscoverFor(ctx context.Context, c *client.Client, paths []string, options Options) (Found, error) {
	found, err := Discover(ctx, paths)
	hasPlain := slices.ContainsFunc(found.Sources, func(source *Source) bool { return !source.IsGit() })
	if err != nil || (!hasPlain && !options.closes()) {
		return found, err
	}
	err = found.findUnreached(ctx, c)
	return found, err
}

func (f *Found) findUnreached(ctx context.Context, c *client.Client) error {
	onServer := newPlaces(ctx, c)
	server, err := onServer()
	if err != nil {
		return err
	}
	f.onServer = onServer
	reached, listed := f.places(), map[string]bool{}
	for _, dir := range f.searched {
		under := reposFromUnder(dir, server.byFolder)
		for _, u := range under {
			if !reached[u.place()] && !listed[u.Repo.Name] {
				listed[u.Repo.Name] = true
				f.Unreached = append(f.Unreached, u)
			}
		}
		// It is a folder of repositories even if they have all lost their .git.
		for _, source := range f.Sources {
			if source.Path == dir && !source.IsGit() && len(under) > 0 {
				source.IsRest = true
			}
		}
	}
	slices.SortFunc(f.Unreached, func(a, b Unreached) int { return strings.Compare(a.Repo.Name, b.Repo.Name) })
	return nil
}

// reposFromUnder returns the repositories that came from under dir. One from
// another machine counts if its folder is here, since this machine may have a new name.
func reposFromUnder(dir string, byFolder map[string][]api.Repo) (under []Unreached) {
	resolved, prefix := resolve(dir), prefixOf(dir)
	longPaths := sync.OnceValue(func() map[string]string { return longPathsUnder(resolved) })
	for folder, repos := range byFolder {
		stem, isCut := stemOf(repos[0].Origin.Place)
		isBelow := strings.HasPrefix(stem, prefix)
		mayBeBelow := isCut && (isBelow || strings.HasPrefix(prefix, stem))
		if mayBeBelow && longPaths()[folder] != "" {
			folder, isBelow = longPaths()[folder], true
		}
		if !isBelow {
			continue
		}
		path := filepath.Join(dir, strings.TrimPrefix(folder, resolved))
		for _, repo := range repos {
			if !IsElsewhere(repo.Origin.Place) || isStillThere(path) {
				under = append(under, Unreached{Path: path, Repo: repo})
			}
		}
	}
	return under
}

// longPathsUnder finds the folders of whose paths a place keeps only the start, by what FolderOf gives for them.
func longPathsUnder(dir string) map[string]string {
	paths := map[string]string{}
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != dir && len(escapePath(path)) >= maxPath {
			paths[FolderOf(LocalPlace(path))] = path
		}
		return nil // What can't be read is passed over.
	})
	return paths
}

// place is the one that a push of its path would have.
func (u Unreached) place() string {
	if IsElsewhere(u.Repo.Origin.Place) {
		return LocalPlace(u.Path)
	}
	return u.Repo.Origin.Place // Path may have lost its end.
}

func (f *Found) isUnreached(path string) bool {
	return slices.ContainsFunc(f.Unreached, func(u Unreached) bool { return u.Path == path })
}

// OtherNames returns the repositories that came from a source's folder, besides the one that it was just pushed to.
// It knows of none unless DiscoverFor has read the server's list.
func (f *Found) OtherNames(source *Source) (others []Unreached) {
	if f.onServer == nil {
		return nil
	}
	server, _ := f.onServer() // It is set only once it has succeeded.
	for _, repo := range server.byFolder[FolderOf(source.Origin.Place)] {
		if repo.Origin.Place == source.Origin.Place && !strings.EqualFold(repo.Name, source.Name) {
			others = append(others, Unreached{Path: source.Path, Repo: repo})
		}
	}
	return others
}

// MakePrivate changes that one setting, and sends no files.
func (u Unreached) MakePrivate(ctx context.Context, c *client.Client) error {
	id := Identity{Name: u.Repo.Name, Origin: api.Origin{Place: u.place()}, Holds: HoldsAt(u.Path)}
	_, err := id.setPublic(ctx, c, false, nil)
	return err
}
