package gitpush

import (
	"context"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// survey divides folders into sources. What the server has from a folder stays a source, whatever comes and goes in and around it.
// Otherwise its repository would go stale unsaid, and its files would be pushed under other names, with other settings.
type survey struct {
	// folders has the layout of each place that the server has as a plain folder.
	folders map[string]layout
	// listed says that the server's list has been read. A token that can only push can't do that.
	listed bool
	// These are by paths on any machine, since this one may have a new name. A long path has lost its end, so look one up by FolderOf.
	// localRepos came from folders, and clonesIn has the clones that plain ones' sources list. repoPaths has the place of each
	// git repository that the server has, and clonePaths those clones that are still folders.
	localRepos map[string][]*api.Repo
	clonesIn   map[string][]string
	repoPaths  map[string]string
	clonePaths map[string]string
	// split are the paths of the folders that this survey has divided. A follower makes no repository of one while its repositories are away.
	split map[string]bool
	// followed are the places of the folders that a follower has pushed in one piece. It goes on so if repositories appear in them.
	// Their paths wouldn't do, since a link can be pointed at another folder.
	followed map[string]bool
	// sightings are the git repositories that a follower has found, by their paths. The server may have refused one, or lost it.
	sightings map[string]sighting
	// nested remembers the repositories inside each work tree, by its path.
	nested map[string][]string
}

// sighting is a folder that was a git repository when it was last looked at.
type sighting struct {
	folder fs.FileInfo
	// wasPlain says that the server had a plain folder from there even then.
	wasPlain bool
}

func newSurvey() *survey {
	return &survey{
		folders: map[string]layout{}, localRepos: map[string][]*api.Repo{}, clonesIn: map[string][]string{},
		repoPaths: map[string]string{}, clonePaths: map[string]string{},
		split: map[string]bool{}, followed: map[string]bool{}, sightings: map[string]sighting{}, nested: map[string][]string{},
	}
}

// note takes in the server's repository of a place.
func (s *survey) note(place string, repo *api.Repo) {
	path := FolderOf(place)
	switch {
	case path == "":
	case isOfFolder(repo):
		s.folders[place] = layoutOf(repo.AcknowledgedCommit)
		if clones := pathsOfNote(ParseOrigin(repo.Source).Without); len(clones) > 0 {
			s.clonesIn[path] = append(s.clonesIn[path], clones...)
		}
	case LastCommit(repo) != "":
		s.repoPaths[path] = place
	}
}

// replaceClones is given a plain folder's note after its push. The older one would bring back clones that the push found gone.
func (s *survey) replaceClones(place, note string) {
	delete(s.clonesIn, FolderOf(place))
	if clones := pathsOfNote(note); len(clones) > 0 {
		s.clonesIn[FolderOf(place)] = clones
	}
	clear(s.clonePaths) // The next search finds the others again.
}

// findClones adds to clonePaths from the notes of a folder's repositories. Only the folder's whole path gives those of its clones.
func (s *survey) findClones(dir string) {
	if len(s.clonesIn) == 0 {
		return // That saves resolving the path.
	}
	for _, clone := range s.clonesIn[FolderOf(LocalPlace(dir))] {
		if path := filepath.Join(dir, clone); !isNoFolder(path) {
			place := LocalPlace(path)
			s.clonePaths[FolderOf(place)] = place
		}
	}
}

// readList notes what the server's list has, and shows each repository to visit.
func (s *survey) readList(ctx context.Context, c *client.Client, visit func(api.Repo)) error {
	for repo, err := range c.Repos(ctx) {
		if err != nil {
			return err
		}
		place := ParseOrigin(repo.Source).Place
		s.note(place, &repo)
		if path := FolderOf(place); path != "" {
			s.localRepos[path] = append(s.localRepos[path], &repo)
		}
		visit(repo)
	}
	s.listed = true
	return nil
}

// askAndDiscover reads the folders a second time only if askByName has learnt of one.
func (s *survey) askAndDiscover(ctx context.Context, c *client.Client, paths []string) (Found, error) {
	found, err := s.discover(ctx, paths)
	if err != nil {
		return Found{}, err
	}
	known := len(s.folders) + len(s.repoPaths)
	if err := s.askByName(ctx, c, paths, found); err != nil {
		return Found{}, err
	}
	if len(s.folders)+len(s.repoPaths) != known {
		found, err = s.discover(ctx, paths)
	}
	found.Unreached = s.unreached(ctx, &found)
	return found, err
}

// askByName notes the repositories of plain folders that the list doesn't show at their places. It may be closed to the token,
// the machine may have a new name, or the repository of a folder that the user gave may have no source.
func (s *survey) askByName(ctx context.Context, c *client.Client, paths []string, found Found) error {
	under := slices.Clone(found.passedOver)
	for _, source := range found.Sources {
		under = append(under, source.Path)
	}
	under = slices.DeleteFunc(under, func(path string) bool {
		return s.listed && !slices.ContainsFunc(s.localRepos[FolderOf(LocalPlace(path))], isOfFolder)
	})
	for _, source := range plainFolders(append(under, paths...)) {
		if s.hasFolder(source.Path) {
			continue
		}
		repo, err := source.ownRepo(ctx, c)
		if err != nil {
			return err
		}
		if repo != nil {
			s.note(source.Origin.Place, repo)
		} else if source.hasNamesake || s.holdsAnyFromItsPath(ctx, c, source) {
			s.folders[source.Origin.Place] = whole // It stays a source, so that its push says why it can't go on.
		}
	}
	return nil
}

// holdsAnyFromItsPath finds a plain folder's repository that was renamed, or named with --repo, when the machine had another name.
func (s *survey) holdsAnyFromItsPath(ctx context.Context, c *client.Client, source *Source) bool {
	return slices.ContainsFunc(s.localRepos[FolderOf(source.Origin.Place)], func(repo *api.Repo) bool {
		return isOfFolder(repo) && source.Holds(ctx, c, repo)
	})
}

// ownRepo returns the repository that the source has under a name of its path, or nil.
func (s *Source) ownRepo(ctx context.Context, c *client.Client) (*api.Repo, error) {
	found, err := s.Locate(ctx, c)
	if !found || err != nil {
		return nil, err
	}
	return Lookup(ctx, c, s.Name)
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

// layoutAt reports whether the server has a plain folder, and with which layout.
func (s *survey) layoutAt(path string) (l layout, isKnown bool) {
	if len(s.folders) == 0 {
		return "", false // That saves resolving the path.
	}
	l, isKnown = s.folders[LocalPlace(path)]
	return l, isKnown
}

func (s *survey) hasFolder(path string) bool {
	_, isKnown := s.layoutAt(path)
	return isKnown
}

// remember keeps the git repositories among the sources, for as long as the very same folders stay at their paths.
func (s *survey) remember(sources []*Source) {
	maps.DeleteFunc(s.sightings, func(path string, seen sighting) bool { return !seen.isAt(path) })
	for _, source := range sources {
		if !source.IsGit() {
			continue
		}
		if folder, err := os.Stat(source.Path); err == nil {
			_, wasPlain := s.folders[source.Origin.Place]
			s.sightings[source.Path] = sighting{folder: folder, wasPlain: wasPlain}
		}
	}
}

// stopFollowingAllBut is given the places that a look has found. Nothing vouches for what happens meanwhile to a folder that it didn't reach.
func (s *survey) stopFollowingAllBut(reached map[string]bool) {
	maps.DeleteFunc(s.followed, func(place string, _ bool) bool { return !reached[place] })
}

func (seen sighting) isAt(path string) bool {
	now, err := os.Stat(path)
	return err == nil && os.SameFile(seen.folder, now)
}

// wasRepo reports a folder that is known to have been a git repository, unless the user has since pushed it as a plain one.
// If it is none now, its push is refused.
func (s *survey) wasRepo(path string) bool {
	if seen, isSeen := s.sightings[path]; isSeen && seen.isAt(path) {
		return seen.wasPlain || !s.hasFolder(path)
	}
	if len(s.repoPaths)+len(s.clonePaths) == 0 {
		return false
	}
	key := FolderOf(LocalPlace(path))
	return (s.repoPaths[key] != "" || s.clonePaths[key] != "") && !s.hasFolder(path)
}

// reposIn returns, in order, the paths under the hidden folders that the server knows as git repositories, and that are still there.
func (s *survey) reposIn(ctx context.Context, hidden []string) []string {
	if len(hidden) == 0 {
		return nil
	}
	places := slices.AppendSeq(slices.Collect(maps.Values(s.repoPaths)), maps.Values(s.clonePaths))
	return pathsIn(ctx, hidden, places, s.wasRepo)
}

// pathsIn returns, in order, the paths of those of the places that lie under dirs, are still there, and count.
func pathsIn(ctx context.Context, dirs, places []string, counts func(path string) bool) (repos []string) {
	add := func(path string) bool {
		repos = append(repos, path)
		return true
	}
	for _, dir := range dirs {
		resolved, prefix, needsSearch := resolve(dir), prefixOf(dir), false
		for _, place := range places {
			if _, may := mayLieUnder(place, prefix); !may {
				continue
			}
			if _, isCut := stemOf(place); isCut {
				needsSearch = true
				continue
			}
			if path := dir + strings.TrimPrefix(FolderOf(place), resolved); !isNoFolder(path) && counts(path) {
				add(path)
			}
		}
		if needsSearch {
			visitRepos(ctx, []string{dir}, counts, add)
		}
	}
	slices.Sort(repos)
	return slices.Compact(repos)
}

// isDivided reports whether what lies in a plain folder is pushed part by part. With repositories in it, a folder stays one only
// if its repository is known to have been in step with it when they appeared. Any other may have been stale for long, and must not
// get what was added since in the belief that it would be left out.
func (s *survey) isDivided(dir string, holdsRepos bool) bool {
	l, isKnown := s.layoutAt(dir)
	switch {
	case !isKnown:
		return holdsRepos || s.split[dir]
	case l == beside || s.followed[LocalPlace(dir)]:
		return false
	case l == divided:
		return true
	}
	return holdsRepos
}

// earlierDivision tells whether the server has a git repository that would have divided a folder which an earlier release pushed.
func (s *survey) earlierDivision(dir string) evidence {
	if !s.listed {
		return unseen
	}
	if l, isKnown := s.layoutAt(dir); !isKnown || l != unrecorded {
		return absent
	}
	prefix, own := prefixOf(dir), FolderOf(LocalPlace(dir))
	for path, place := range s.repoPaths {
		below, may := mayLieUnder(place, prefix)
		isInHidden := strings.Contains(filepath.Dir("/"+below), "/.")
		if may && !isInHidden && path != own {
			return present
		}
	}
	return absent
}
