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
	// Repeats are the nested repositories that are no sources as such, since a link or a path that was given reaches them too.
	Repeats []*Source
	// Unreached is filled in only by DiscoverFor.
	Unreached []Unreached
	// searched are the plain folders that were named, and the links in them that lead to repositories.
	searched []string
	// Loose lists the files that lie beside repositories, and so belong to none.
	Loose []string
	// hidden lists the folders that weren't searched to the end, and workTrees those whose ignored folders were passed over.
	hidden, workTrees []string
	// hiddenRepos lie in hidden folders, and the server knows them as git repositories. They may have lost their .git.
	hiddenRepos []string
	// passedOver are the plain folders that would be sources if the server had them.
	passedOver []string
}

// Notice is the lines that tell the user what was left out, or "". It may read all of the hidden and ignored folders.
func (f *Found) Notice(ctx context.Context) (notice string) {
	if len(f.Loose) > 0 {
		notice = fmt.Sprintf("Left out %s lying beside the repositories, such as %q.\n", english.Plural(len(f.Loose), "file", ""), f.Loose[0])
	}
	if len(f.Unreached) > 0 {
		notice += "Left out these, so what the server has from them isn't updated. To update one, give its path.\n"
	}
	for _, u := range f.Unreached {
		notice += fmt.Sprintf("  %q\n", u.Path)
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

// Discover opens each path as one source or, if git repositories lie under it, as those and the
// plain folders beside them, each named by its path from there. Hidden plain folders are passed over.
func Discover(ctx context.Context, paths []string) (Found, error) {
	return newSurvey().discover(ctx, paths)
}

// DiscoverFor is Discover for a push, and keeps to the way in which the server has each folder.
func DiscoverFor(ctx context.Context, c *client.Client, paths []string) (Found, error) {
	s := newSurvey()
	if len(plainFolders(paths)) == 0 {
		return s.discover(ctx, paths)
	}
	if err := s.readList(ctx, c, func(api.Repo) {}); err != nil && !api.HasCode(err, api.CodeForbidden) {
		return Found{}, err
	}
	return s.askAndDiscover(ctx, c, paths)
}

func (s *survey) discover(ctx context.Context, paths []string) (Found, error) {
	roots, err := openOuterFirst(paths)
	if err != nil {
		return Found{}, err
	}
	var found Found
	given := map[string]bool{}
	for _, root := range roots {
		given[root.Origin.Place] = true
		if root.IsGit() {
			found.Sources = append(found.Sources, root)
			continue
		}
		inside, err := s.searchRoot(root.Path)
		if err != nil {
			return Found{}, err
		}
		found.searched = append(found.searched, root.Path)
		for _, repo := range inside.repos {
			if isSymlink(repo) {
				found.searched = append(found.searched, repo)
			}
			found.addRepos(root.Path, s.withNested(ctx, repo))
		}
		found.addFolders(root.Path, inside, s.reposIn(ctx, inside.hidden))
	}
	found.setRepeatsAside()
	slices.SortStableFunc(found.Sources, func(a, b *Source) int { return strings.Compare(a.Path, b.Path) })
	found.Sources = slices.CompactFunc(found.Sources, func(a, b *Source) bool { return a.Path == b.Path })
	separateNames(found.Sources)
	introducePeers(found.Sources)
	for _, source := range slices.Concat(found.Sources, found.Repeats) {
		source.IsFound = !given[source.Origin.Place]
	}
	for _, source := range found.Sources {
		if !source.IsGit() {
			source.earlierDivision = s.earlierDivision(source.Path)
		}
	}
	return found, nil
}

// openOuterFirst makes the order of the paths count for nothing. Of two findings of one folder
// the first is kept, and so it has the rules of the outermost.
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

// addRepos is given the path of a repository under root, and then those of the repositories inside it.
func (f *Found) addRepos(root string, paths []string) {
	for _, source := range openUnder(root, paths) {
		source.IsNested = source.Path != paths[0]
		source.isFormerRepo = !source.IsGit()
		f.Sources = append(f.Sources, source)
		if source.isFormerRepo {
			f.hidden = append(f.hidden, source.Path)
		} else {
			f.workTrees = append(f.workTrees, source.Path)
		}
	}
}

// addFolders takes all that lies under root but its repositories.
func (f *Found) addFolders(root string, inside contents, hiddenRepos []string) {
	for _, source := range openUnder(root, inside.folders) {
		if plain, isPlain := source.tree.(*folder); isPlain {
			plain.apart, plain.hiddenRepos = thoseUnder(inside.repos, source.Path), thoseUnder(hiddenRepos, source.Path)
		}
		source.isDivided = slices.Contains(inside.divided, source.Path)
		f.Sources = append(f.Sources, source)
	}
	f.Loose = append(f.Loose, inside.loose...)
	f.hidden = append(f.hidden, inside.hidden...)
	f.hiddenRepos = append(f.hiddenRepos, hiddenRepos...)
	f.passedOver = append(f.passedOver, inside.passedOver...)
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

func thoseUnder(paths []string, dir string) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !isUnder(path, dir) })
}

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
	// divided are those of the folders whose repositories are to be marked as divided.
	divided []string
	// loose and hidden are the files and hidden folders that belong to no source.
	loose, hidden []string
	// passedOver are the folders that are no sources, as they are divided or empty.
	passedOver []string
	empty      bool
}

func (s *survey) search(dir string) (contents, error) {
	children, err := os.ReadDir(dir)
	if err != nil {
		return contents{}, err
	}
	s.findClones(dir)
	found := contents{empty: len(children) == 0}
	for _, child := range children {
		path := filepath.Join(dir, child.Name())
		switch {
		// A link is followed only straight to a repository, so there are no cycles.
		case (child.IsDir() || child.Type() == fs.ModeSymlink) && (isRepo(path) || s.wasRepo(path)):
			found.repos = append(found.repos, path)
		case isHidden(path) && child.IsDir():
			found.hidden = append(found.hidden, path)
		case isHidden(path):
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
	for dir := resolve(path); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		s.findClones(filepath.Dir(dir))
	}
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
		return contents{passedOver: []string{path}} // An empty folder becomes a repository only if the user names it.
	}
	return s.divide(path, inside)
}

func (c *contents) add(more contents) {
	c.repos, c.folders = append(c.repos, more.repos...), append(c.folders, more.folders...)
	c.loose, c.hidden = append(c.loose, more.loose...), append(c.hidden, more.hidden...)
	c.divided, c.passedOver = append(c.divided, more.divided...), append(c.passedOver, more.passedOver...)
}

// divide decides whether a plain folder is one source. If so, the folders under it are sources too only if the server has them.
func (s *survey) divide(dir string, inside contents) contents {
	holdsRepos := len(inside.repos) > 0
	if !s.isDivided(dir, holdsRepos) {
		known := slices.DeleteFunc(inside.folders, func(path string) bool { return !s.hasFolder(path) })
		return contents{repos: inside.repos, folders: append(known, dir), divided: inside.divided, hidden: inside.hidden}
	}
	s.split[dir] = true
	delete(s.followed, LocalPlace(dir))
	l, isKnown := s.layoutAt(dir)
	if !isKnown {
		inside.passedOver = append(inside.passedOver, dir)
		return inside
	}
	inside.folders = append(inside.folders, dir)
	// Where only the mark divides it, the push goes by the mark too. The user may have ended that since the server was asked.
	if holdsRepos || l != divided {
		inside.divided = append(inside.divided, dir)
	}
	return inside
}

func isRepo(path string) bool {
	_, ok := git.Find(path)
	return ok
}
