package gitpush

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

// Found is what Discover finds.
type Found struct {
	// Sources have names that differ in more than case.
	Sources []*Source
	// Repeats are the nested repositories that are no sources as such, since a link or a path that was given reaches them too.
	Repeats []*Source
	// Hung has the work trees that git didn't read in time, so that the repositories inside them are missing.
	Hung []string
	// Unreached is filled in only by DiscoverFor.
	Unreached []Unreached
	// searched are the paths that were given, and the links under them that lead to repositories.
	searched []string
	// hidden lists the folders that weren't searched, and workTrees those whose ignored folders were passed over.
	hidden, workTrees []string
	// onServer is set by DiscoverFor, so that the push needn't read the server's list again.
	onServer places
}

// Notice is the lines that tell the user what was left out, or "". It may read all of the hidden and ignored folders.
func (f *Found) Notice(ctx context.Context) (notice string) {
	if len(f.Unreached) > 0 {
		notice += "These repositories came from under here, and aren't updated. To update one, push its path. To remove it, use 'spur repo delete'.\n"
	}
	for _, u := range f.Unreached {
		notice += fmt.Sprintf("  %s, from %q\n", u.Repo.Name, u.Path)
	}
	paths := f.LeftOutRepos(ctx)
	mayBeMore := len(paths) == maxLeftOut
	paths = slices.DeleteFunc(paths, f.isUnreached)
	if len(paths) > 0 {
		notice += "Left out the repositories in hidden or ignored folders. To index one, give its path.\n"
	}
	for _, path := range paths {
		notice += fmt.Sprintf("  %q\n", path)
	}
	if mayBeMore {
		notice += "  There may be more.\n"
	}
	return notice
}

// places returns those of the sources.
func (f *Found) places() map[string]bool {
	places := map[string]bool{}
	for _, source := range f.Sources {
		places[source.Origin.Place] = true
	}
	return places
}

// Discover returns a source for each git repository at or under the paths, and for each path that is no git
// repository, one plain source for its other files. It goes by the disk alone, so every pusher finds the same.
// It fails if two plain sources would share files.
func Discover(ctx context.Context, paths []string) (Found, error) {
	return discoverWithin(ctx, paths, hangsAfter)
}

// hangsAfter is far longer than git takes to list the largest work trees from a cold disk.
const hangsAfter = 2 * time.Minute

// discoverWithin gives up on each work tree that git hasn't read in some time.
func discoverWithin(ctx context.Context, paths []string, patience time.Duration) (Found, error) {
	ctx, endGit := context.WithCancel(ctx)
	defer endGit()
	nested := newNestedRepos(patience)
	found, err := discoverApart(ctx, paths, nested)
	found.Hung = nested.unanswered()
	return found, err
}

// discoverApart is discover, for paths that haven't been checked for overlap yet.
func discoverApart(ctx context.Context, paths []string, nested *nestedRepos) (Found, error) {
	found, err := discover(ctx, paths, nested)
	if err != nil {
		return Found{}, err
	}
	return found, checkOverlap(found.Sources)
}

func discover(ctx context.Context, paths []string, nested *nestedRepos) (Found, error) {
	roots, err := openOuterFirst(paths)
	if err != nil {
		return Found{}, err
	}
	var found Found
	given := map[string]bool{}
	for _, root := range roots {
		given[root.Origin.Place] = true
		if err := found.addRoot(ctx, root, nested); err != nil {
			return Found{}, err
		}
	}
	found.setRepeatsAside()
	slices.SortStableFunc(found.Sources, func(a, b *Source) int { return strings.Compare(a.Path, b.Path) })
	found.Sources = slices.CompactFunc(found.Sources, func(a, b *Source) bool { return a.Path == b.Path })
	separateNames(found.Sources)
	introducePeers(found.Sources)
	for _, source := range slices.Concat(found.Sources, found.Repeats) {
		source.IsFound = !given[source.Origin.Place]
	}
	return found, nil
}

// openOuterFirst makes the order of the paths count for nothing. Of two findings of one repository
// the first is kept, and so it has its name from the outermost.
func openOuterFirst(paths []string) (roots []*Source, err error) {
	for _, path := range paths {
		root, err := Open(path)
		if err != nil {
			return nil, err
		}
		roots = append(roots, root)
	}
	slices.SortFunc(roots, func(a, b *Source) int { return strings.Compare(a.Path, b.Path) })
	return roots, nil
}

// checkOverlap refuses a plain folder that is part of another. Its files would be in two repositories, each with its own readers.
func checkOverlap(sources []*Source) error {
	plain := slices.DeleteFunc(slices.Clone(sources), (*Source).IsGit)
	byDir := map[string]*Source{}
	for _, source := range plain {
		byDir[resolve(source.Path)] = source
	}
	for _, inner := range plain {
		for dir := resolve(inner.Path); dir != filepath.Dir(dir) && !isApart(dir); dir = filepath.Dir(dir) {
			if outer := byDir[filepath.Dir(dir)]; outer != nil {
				return api.Errorf(api.CodeInvalidRequest, "Give only one of them, or push each in a command of its own.",
					"%s is part of the plain folder %s, so its files would be indexed twice", inner.Path, outer.Path)
			}
		}
	}
	return nil
}

// addRoot takes all that a path yields.
func (f *Found) addRoot(ctx context.Context, root *Source, nested *nestedRepos) error {
	f.searched = append(f.searched, root.Path)
	if root.IsGit() {
		f.addRepos(root.Path, nested.within(ctx, root.Path))
		return nil
	}
	repos, err := f.search(root.Path)
	if err != nil {
		return err
	}
	root.IsRest = len(repos) > 0
	f.Sources = append(f.Sources, root)
	for _, repo := range repos {
		if isSymlink(repo) {
			f.searched = append(f.searched, repo)
		}
		f.addRepos(root.Path, nested.within(ctx, repo))
	}
	return nil
}

// search returns the outermost git repositories under a plain folder, and notes the hidden folders that it passes over.
func (f *Found) search(dir string) (repos []string, err error) {
	children, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, child := range children {
		path := filepath.Join(dir, child.Name())
		switch {
		// A link is followed only straight to a repository, so there are no cycles.
		case (child.IsDir() || child.Type() == fs.ModeSymlink) && isRepo(path):
			repos = append(repos, path)
		case !child.IsDir(), isSpurData(path):
		case isHidden(path):
			f.hidden = append(f.hidden, path)
		default:
			below, _ := f.search(path) // The plain folder's push will say that it can't be read, and spare the others.
			repos = append(repos, below...)
		}
	}
	return repos, nil
}

// addRepos is given the path of a repository at or under root, and then those of the repositories inside it.
func (f *Found) addRepos(root string, paths []string) {
	for i, path := range paths {
		source, err := Open(path)
		if err != nil || !source.IsGit() {
			continue // It has just gone.
		}
		source.Name, source.IsNested = nameUnder(root, path), i > 0
		f.Sources = append(f.Sources, source)
		// A push of one clone is too frequent to search all that it ignores, only for a notice.
		if path != root {
			f.workTrees = append(f.workTrees, path)
		}
	}
}

// setRepeatsAside fills in Repeats. The source that stands for one finds any repository that was pushed under its names.
func (f *Found) setRepeatsAside() {
	chosen := map[string]*Source{}
	for _, source := range f.Sources {
		if !source.IsNested || chosen[source.Origin.Place] == nil {
			chosen[source.Origin.Place] = source
		}
	}
	var kept []*Source
	for _, source := range f.Sources {
		same := chosen[source.Origin.Place]
		if !source.IsNested || same == source {
			kept = append(kept, source)
			continue
		}
		same.Aliases = append(same.Aliases, source.Aliases...)
		f.Repeats = append(f.Repeats, source)
	}
	f.Sources = kept
}

func isHidden(path string) bool { return strings.HasPrefix(filepath.Base(path), ".") }

func isUnder(path, dir string) bool { return strings.HasPrefix(path, dir+string(filepath.Separator)) }

func isRepo(path string) bool {
	_, ok := git.Find(path)
	return ok
}
