package gitpush

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/git"
)

// Source is a git repository or a plain folder, and the repository that it is
// pushed to. It is for one goroutine at a time.
type Source struct {
	Identity
	// Path is absolute.
	Path string
	// WebURL links to its files on the code host. If it is empty, the remote named origin tells.
	WebURL api.WebURL
	tree   tree
}

// Open takes the folder at path as one repository, named after its last two parts.
func Open(path string) (*Source, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(path); err != nil {
		return nil, err
	} else if !info.IsDir() {
		return nil, fmt.Errorf("%s is a file; give a git repository or a folder", path)
	}
	if filepath.Base(path) == ".git" {
		path = filepath.Dir(path)
	}
	source := &Source{Path: path, tree: &folder{root: path}}
	if repo, ok := git.Find(path); ok {
		source.tree = gitTree{repo}
	}
	source.Identity = Identity{
		Name: shortName(path), Origin: Origin{Place: LocalPlace(path)},
		Aliases: NamesOfPath(path), ShortNames: ShortNames(path), Holds: HoldsAt(path),
	}
	return source, nil
}

// HoldsAt is the Witness of the repository or folder at path.
func HoldsAt(path string) Witness {
	return func(ctx context.Context, c *client.Client, pushed *api.Repo) bool {
		if strings.HasPrefix(pushed.AcknowledgedCommit, folderPrefix) {
			return (&folder{root: path}).resembles(ctx, c, pushed)
		}
		repo, ok := git.Find(path)
		return ok && repo.HasCommit(ctx, LastCommit(pushed))
	}
}

// NameAs makes the source replace the repository of this name, wherever that came from.
func (s *Source) NameAs(name string) {
	s.Name, s.Aliases, s.TakeOver = name, nil, true
}

// IsGit tells a git repository from a plain folder.
func (s *Source) IsGit() bool {
	_, ok := s.tree.(gitTree)
	return ok
}

// Found is what Discover finds.
type Found struct {
	// Sources have names that differ in more than case.
	Sources []*Source
	// Loose lists the files that lie beside repositories, and so belong to none.
	Loose []string
	// holders are the folders that would be sources, if no repository lay under them. Each comes before those under it.
	holders []*Source
}

// LooseNotice is a line that tells the user what was left out, or "".
func (f *Found) LooseNotice() string {
	if len(f.Loose) == 0 {
		return ""
	}
	return fmt.Sprintf("Left out %s lying beside the repositories, such as %q.\n", english.Plural(len(f.Loose), "file", ""), f.Loose[0])
}

// Discover opens each path as one source or, if git repositories lie under it, as those and the
// plain folders beside them, each named by its path from there. Hidden plain folders are passed over.
func Discover(paths []string) (Found, error) { return discover(paths, nil) }

// discover takes the folders of split as if a repository lay under each.
func discover(paths []string, split map[string]bool) (Found, error) {
	var found Found
	for _, path := range paths {
		root, err := Open(path)
		if err != nil {
			return Found{}, err
		}
		if root.IsGit() {
			found.Sources = append(found.Sources, root)
			continue
		}
		inside, err := search(root.Path, split)
		if err != nil {
			return Found{}, err
		}
		if inside.repos == 0 && !split[root.Path] {
			found.Sources = append(found.Sources, root)
			continue
		}
		found.Loose = append(found.Loose, inside.loose...)
		found.Sources = append(found.Sources, openUnder(root.Path, inside.paths)...)
		found.holders = append(append(found.holders, root), openUnder(root.Path, inside.holders)...)
	}
	slices.SortStableFunc(found.Sources, func(a, b *Source) int { return strings.Compare(a.Path, b.Path) })
	found.Sources = slices.CompactFunc(found.Sources, func(a, b *Source) bool { return a.Path == b.Path })
	separateNames(found.Sources)
	introducePeers(found.Sources)
	return found, nil
}

// openUnder opens what was found under a folder that the user named.
func openUnder(root string, paths []string) (sources []*Source) {
	for _, path := range paths {
		source, err := Open(path)
		if err != nil {
			continue // It has just gone.
		}
		source.Name = nameUnder(root, path)
		if plain, ok := source.tree.(*folder); ok {
			plain.foundUnder = root
		}
		sources = append(sources, source)
	}
	return sources
}

// keepWhole makes a holder a source, in place of the plain folders under it that have no repository of their own.
func (f *Found) keepWhole(holder *Source, hasOwn func(*Source) bool) {
	isInside := func(path string) bool { return strings.HasPrefix(path, holder.Path+string(filepath.Separator)) }
	f.Sources = slices.DeleteFunc(f.Sources, func(s *Source) bool { return !s.IsGit() && isInside(s.Path) && !hasOwn(s) })
	f.Loose = slices.DeleteFunc(f.Loose, isInside)
	holder.tree.(*folder).hasRepos = true
	f.Sources = append(f.Sources, holder)
}

// contents is what lies under a plain folder.
type contents struct {
	// paths are of its git repositories, at any depth, and of the plain folders beside them.
	paths []string
	// holders are the plain folders that have repositories under them.
	holders []string
	loose   []string
	repos   int
	empty   bool
}

func search(dir string, split map[string]bool) (contents, error) {
	children, err := os.ReadDir(dir)
	if err != nil {
		return contents{}, err
	}
	found := contents{empty: len(children) == 0}
	for _, child := range children {
		path := filepath.Join(dir, child.Name())
		switch {
		// A link is followed only straight to a repository, so there are no cycles.
		case (child.IsDir() || child.Type() == fs.ModeSymlink) && isRepo(path):
			found.paths = append(found.paths, path)
			found.repos++
		case strings.HasPrefix(child.Name(), "."):
		case !child.IsDir():
			found.loose = append(found.loose, path)
		case !isSpurData(path):
			found.addFolder(path, split)
		}
	}
	return found, nil
}

func (c *contents) addFolder(path string, split map[string]bool) {
	inside, err := search(path, split)
	switch {
	case inside.empty:
		// An empty folder is a repository only if the user names it.
	case err != nil || (inside.repos == 0 && !split[path]):
		// If it can't be read, its push will say so, and spare the others.
		c.paths = append(c.paths, path)
	default:
		c.paths = append(c.paths, inside.paths...)
		c.holders = append(append(c.holders, path), inside.holders...)
		c.loose = append(c.loose, inside.loose...)
		c.repos += inside.repos
	}
}

func isRepo(path string) bool {
	_, ok := git.Find(path)
	return ok
}
