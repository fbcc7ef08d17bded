package gitpush

import (
	"context"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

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
	byFolder, err := onServer()
	if err != nil {
		return err
	}
	f.onServer = onServer
	met := f.places()
	for _, dir := range f.searched {
		paths := pathsUnder(dir, byFolder)
		for _, path := range paths {
			place := LocalPlace(path)
			if met[place] {
				continue
			}
			met[place] = true
			for _, repo := range byFolder[FolderOf(place)] {
				// One from another machine may be this one's under an old name, if its folder is here.
				if repo.Origin.Place == place || isStillThere(path) {
					f.Unreached = append(f.Unreached, Unreached{Path: path, Repo: repo})
				}
			}
		}
		for _, source := range f.Sources {
			if source.Path == dir && !source.IsGit() && len(paths) > 0 {
				source.IsRest = true
			}
		}
	}
	return nil
}

// pathsUnder returns, in order, the paths under dir from which the server has repositories.
func pathsUnder(dir string, byFolder map[string][]api.Repo) (paths []string) {
	resolved, prefix, needsSearch := resolve(dir), prefixOf(dir), false
	for folder, repos := range byFolder {
		stem, isCut := stemOf(repos[0].Origin.Place)
		isBelow := strings.HasPrefix(stem, prefix)
		switch {
		case isCut:
			needsSearch = needsSearch || isBelow || strings.HasPrefix(prefix, stem)
		case isBelow:
			paths = append(paths, filepath.Join(dir, strings.TrimPrefix(folder, resolved)))
		}
	}
	// A place keeps only the start of a long path, so such a one must be found on the disk.
	if needsSearch {
		_ = filepath.WalkDir(resolved, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.IsDir() && path != resolved && byFolder[FolderOf(LocalPlace(path))] != nil {
				paths = append(paths, filepath.Join(dir, strings.TrimPrefix(path, resolved)))
			}
			return nil
		})
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

func (f *Found) isUnreached(path string) bool {
	return slices.ContainsFunc(f.Unreached, func(u Unreached) bool { return u.Path == path })
}

// MakePrivate changes that one setting, and sends no files.
func (u Unreached) MakePrivate(ctx context.Context, c *client.Client) error {
	id := Identity{Name: u.Repo.Name, Origin: api.Origin{Place: LocalPlace(u.Path)}, Holds: HoldsAt(u.Path)}
	_, err := id.SetPublic(ctx, c, false)
	return err
}
