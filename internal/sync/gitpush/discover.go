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

// Found is what Discover finds.
type Found struct {
	// Sources have names that differ in more than case.
	Sources []*Source
	// Loose lists the files that lie beside repositories, and so belong to none.
	Loose []string
	// hidden lists the hidden folders beside repositories, and workTrees those whose ignored folders were passed over too.
	hidden, workTrees []string
}

// Notice is the lines that tell the user what was left out, or "". It may read all of the hidden and ignored folders.
func (f *Found) Notice(ctx context.Context) (notice string) {
	if len(f.Loose) > 0 {
		notice = fmt.Sprintf("Left out %s lying beside the repositories, such as %q.\n", english.Plural(len(f.Loose), "file", ""), f.Loose[0])
	}
	if path := f.LeftOutRepo(ctx); path != "" {
		notice += fmt.Sprintf("Left out the repositories in hidden or ignored folders, such as %q. To index one, give its path.\n", path)
	}
	return notice
}

// Discover opens each path as one source or, if git repositories lie under it, as those and the
// plain folders beside them, each named by its path from there. Hidden plain folders are passed over.
func Discover(ctx context.Context, paths []string) (Found, error) {
	return newSurvey().discover(ctx, paths)
}

// DiscoverFor is Discover for a push, and keeps to the way in which the server has each folder.
func DiscoverFor(ctx context.Context, c *client.Client, paths []string) (Found, error) {
	s := newSurvey()
	plain := plainFolders(paths)
	for _, source := range plain {
		if err := s.askByName(ctx, c, source); err != nil {
			return Found{}, err
		}
	}
	if len(plain) > 0 {
		if err := s.ask(ctx, c); err != nil {
			return Found{}, err
		}
	}
	return s.discover(ctx, paths)
}

// plainFolders opens those of the paths that are folders, and no git repositories.
func plainFolders(paths []string) (plain []*Source) {
	for _, path := range paths {
		if source, err := Open(path); err == nil && !source.IsGit() {
			plain = append(plain, source)
		}
	}
	return plain
}

// survey divides folders into sources. What the server has from a folder stays a source, whatever comes and goes in and around it.
// Otherwise its repository would go stale unsaid, and its files would be pushed under other names, with other settings.
type survey struct {
	// folders are the places that the server has as plain folders.
	folders map[string]bool
	// repos are the paths that it has as git repositories, from any machine, since this one may have a new name.
	repos map[string]bool
	// beside are those of the folders that were pushed without the repositories under them.
	beside map[string]bool
	// split are the paths of the folders that have been divided. One isn't taken whole while they are away.
	split map[string]bool
	// whole are the paths of the folders that a follower has pushed in one piece. It goes on so if repositories appear in them.
	whole map[string]bool
	// nested remembers the repositories inside each work tree, by its path.
	nested map[string][]string
}

func newSurvey() *survey {
	return &survey{
		folders: map[string]bool{}, repos: map[string]bool{}, beside: map[string]bool{},
		split: map[string]bool{}, whole: map[string]bool{}, nested: map[string][]string{},
	}
}

// note takes in the server's repository of a place.
func (s *survey) note(place string, repo *api.Repo) {
	if isOfFolder(repo) {
		s.folders[place], s.beside[place] = true, strings.HasSuffix(repo.AcknowledgedCommit, besideSuffix)
	} else if LastCommit(repo) != "" {
		s.repos[FolderOf(place)] = true
	}
}

// ask notes what the server's list has. A token that can only push can't read that.
func (s *survey) ask(ctx context.Context, c *client.Client) error {
	for repo, err := range c.Repos(ctx) {
		if api.HasCode(err, api.CodeForbidden) {
			break
		}
		if err != nil {
			return err
		}
		s.note(ParseOrigin(repo.Source).Place, &repo)
	}
	return nil
}

// askByName notes the repository of a plain folder that the user gave. That needs no list, and allows for a machine's new name.
func (s *survey) askByName(ctx context.Context, c *client.Client, source *Source) error {
	found, err := source.Locate(ctx, c)
	if !found || err != nil {
		return err
	}
	repo, err := Lookup(ctx, c, source.Name)
	if repo != nil {
		s.note(source.Origin.Place, repo)
	}
	return err
}

func (s *survey) hasFolder(path string) bool {
	return len(s.folders) > 0 && s.folders[LocalPlace(path)]
}

// wasRepo reports a folder that the server has as a git repository. If it is none now, its push is refused.
func (s *survey) wasRepo(path string) bool {
	return len(s.repos) > 0 && s.repos[FolderOf(LocalPlace(path))] && !s.hasFolder(path)
}

func (s *survey) discover(ctx context.Context, paths []string) (Found, error) {
	var found Found
	roots := map[string]bool{}
	for _, path := range paths {
		root, err := Open(path)
		if err != nil {
			return Found{}, err
		}
		roots[root.Path] = true
		if root.IsGit() {
			found.Sources = append(found.Sources, root)
			continue
		}
		inside, err := s.searchRoot(root.Path)
		if err != nil {
			return Found{}, err
		}
		for _, repo := range inside.repos {
			found.workTrees = append(found.workTrees, s.withNested(ctx, repo)...)
			for _, source := range openUnder(root.Path, s.withNested(ctx, repo)) {
				source.IsNested, source.isFormerRepo = source.Path != repo, !source.IsGit()
				found.Sources = append(found.Sources, source)
			}
		}
		for _, source := range openUnder(root.Path, inside.folders) {
			if plain, isPlain := source.tree.(*folder); isPlain {
				plain.apart = slices.DeleteFunc(slices.Clone(inside.repos), func(repo string) bool { return !isUnder(repo, source.Path) })
			}
			source.isDivided = slices.Contains(inside.divided, source.Path)
			found.Sources = append(found.Sources, source)
		}
		found.Loose = append(found.Loose, inside.loose...)
		found.hidden = append(found.hidden, inside.hidden...)
	}
	for _, source := range found.Sources {
		source.IsNested = source.IsNested && !roots[source.Path]
	}
	slices.SortStableFunc(found.Sources, func(a, b *Source) int { return strings.Compare(a.Path, b.Path) })
	found.Sources = slices.CompactFunc(found.Sources, func(a, b *Source) bool { return a.Path == b.Path })
	separateNames(found.Sources)
	introducePeers(found.Sources)
	return found, nil
}

func isUnder(path, dir string) bool { return strings.HasPrefix(path, dir+string(filepath.Separator)) }

// openUnder opens what was found at or under a folder that the user named.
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

// contents is what lies under a plain folder.
type contents struct {
	// repos are the paths of its git repositories, at any depth, and folders of the plain folders that are sources.
	repos, folders []string
	// divided are those of the folders whose repositories can't follow them, since they are now divided.
	divided []string
	// loose and hidden are the files and hidden folders that belong to no source.
	loose, hidden []string
	empty         bool
}

func (s *survey) search(dir string) (contents, error) {
	children, err := os.ReadDir(dir)
	if err != nil {
		return contents{}, err
	}
	found := contents{empty: len(children) == 0}
	for _, child := range children {
		path := filepath.Join(dir, child.Name())
		isHidden := strings.HasPrefix(child.Name(), ".")
		switch {
		// A link is followed only straight to a repository, so there are no cycles.
		case (child.IsDir() || child.Type() == fs.ModeSymlink) && (isRepo(path) || s.wasRepo(path)):
			found.repos = append(found.repos, path)
		case isHidden && child.IsDir():
			found.hidden = append(found.hidden, path)
		case isHidden:
		case !child.IsDir():
			found.loose = append(found.loose, path)
		case !isSpurData(path):
			found.add(s.searchFolder(path))
		}
	}
	return found, nil
}

// searchRoot is for a plain folder that the user has named.
func (s *survey) searchRoot(path string) (contents, error) {
	if s.wasRepo(path) {
		return contents{repos: []string{path}}, nil
	}
	inside, err := s.search(path)
	return s.divide(path, inside), err
}

func (s *survey) searchFolder(path string) contents {
	inside, err := s.search(path)
	switch {
	case err != nil:
		return contents{folders: []string{path}} // Its push will say that it can't be read, and spare the others.
	case inside.empty && !s.hasFolder(path):
		return contents{} // An empty folder becomes a repository only if the user names it.
	}
	return s.divide(path, inside)
}

func (c *contents) add(more contents) {
	c.repos, c.folders = append(c.repos, more.repos...), append(c.folders, more.folders...)
	c.loose, c.hidden = append(c.loose, more.loose...), append(c.hidden, more.hidden...)
	c.divided = append(c.divided, more.divided...)
}

// divide decides whether a plain folder is one source. If so, the folders under it are sources too only if the server has them.
func (s *survey) divide(dir string, inside contents) contents {
	holdsRepos, isKnown := len(inside.repos) > 0, s.hasFolder(dir)
	if (holdsRepos || s.split[dir]) && !s.staysWhole(dir) {
		s.split[dir] = true
		delete(s.whole, dir)
		if isKnown {
			inside.folders, inside.divided = append(inside.folders, dir), append(inside.divided, dir)
		}
		return inside
	}
	known := slices.DeleteFunc(inside.folders, func(path string) bool { return !s.hasFolder(path) })
	whole := contents{repos: inside.repos, folders: append(known, dir), divided: inside.divided}
	if holdsRepos {
		whole.hidden = inside.hidden
	}
	return whole
}

// staysWhole reports a folder whose repository is known to have been in step with it when repositories appeared. Any other
// may have been stale for long, and must not get what was added since in the belief that it would be left out.
func (s *survey) staysWhole(dir string) bool {
	return s.hasFolder(dir) && (s.whole[dir] || s.beside[LocalPlace(dir)])
}

func isRepo(path string) bool {
	_, ok := git.Find(path)
	return ok
}
