package gitpush

import (
	"bufio"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/sync/git"
)

// nestedRepos finds the repositories inside work trees, and keeps the answers, since git reads the whole tree for them.
// It is for one search at a time, but for expire.
type nestedRepos struct {
	// patience is how long a search waits for one work tree. After that, git goes on in the
	// background, and the work tree's last answer stands. So one in which git hangs hides no other repository.
	patience time.Duration
	byPath   map[string]*innerSearch
	// generation counts the calls of expire.
	generation atomic.Int64
}

// innerSearch is that of one work tree.
type innerSearch struct {
	repos      []string
	generation int64
	// answer is set while git is running.
	answer chan []string
}

func newNestedRepos(patience time.Duration) *nestedRepos {
	return &nestedRepos{patience: patience, byPath: map[string]*innerSearch{}}
}

// expire has the next search read the work trees again.
func (n *nestedRepos) expire() { n.generation.Add(1) }

// within returns a repository's path, and those of the repositories inside its work tree. It leaves out
// submodules, and what lies in an ignored or hidden folder, which is mostly a build's dependencies or a cache.
func (n *nestedRepos) within(ctx context.Context, path string) []string {
	all := []string{path}
	for _, inner := range n.inside(ctx, path) {
		all = append(all, n.within(ctx, inner)...)
	}
	return all
}

func (n *nestedRepos) inside(ctx context.Context, path string) []string {
	search, isKnown := n.byPath[path]
	if !isKnown {
		search = &innerSearch{generation: -1}
		n.byPath[path] = search
	}
	if len(search.answer) > 0 {
		search.repos, search.answer = <-search.answer, nil
	}
	generation := n.generation.Load()
	if search.answer != nil || search.generation == generation {
		return search.repos
	}
	answer := make(chan []string, 1)
	go func() { answer <- reposInside(ctx, path) }()
	search.generation = generation
	select {
	case search.repos = <-answer:
	case <-time.After(n.patience):
		search.answer = answer
	}
	return search.repos
}

// unanswered returns the work trees for which a search has stopped waiting, in order.
func (n *nestedRepos) unanswered() (paths []string) {
	for path, search := range n.byPath {
		if search.answer != nil {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

// reposInside returns the outermost repositories to index inside a work tree.
func reposInside(ctx context.Context, path string) (repos []string) {
	for _, name := range innerRepos(ctx, path) {
		inner := filepath.Join(path, name)
		above := strings.Split(name, string(filepath.Separator))
		if !slices.ContainsFunc(above[:len(above)-1], isHidden) && !isLinked(inner) {
			repos = append(repos, inner)
		}
	}
	return repos
}

// isSymlink reports a path that may lead back to the folder that holds it. Git follows none either.
func isSymlink(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode().Type() == fs.ModeSymlink
}

// isLinked reports a work tree whose git directory is elsewhere: a submodule, or a second checkout.
func isLinked(workTree string) bool {
	info, err := os.Lstat(filepath.Join(workTree, ".git"))
	return err == nil && info.Mode().IsRegular()
}

func isOwnRepo(path string) bool { return isRepo(path) && !isLinked(path) }

// innerRepos returns the repositories inside a work tree that git doesn't ignore, by their paths from there.
func innerRepos(ctx context.Context, workTree string) []string {
	tracked := make(chan []string)
	go func() { tracked <- trackedRepos(ctx, workTree) }()
	others := untrackedRepos(ctx, workTree)
	return append(others, <-tracked...)
}

// trackedRepos returns those that the index has a commit for. `git add -A` puts any nested one there, as if it were a submodule.
func trackedRepos(ctx context.Context, workTree string) (repos []string) {
	repo, found := findWorkTree(workTree)
	if !found {
		return nil
	}
	resolved := resolve(workTree)
	for entry, err := range (gitTree{repo}).list(ctx, []string{"ls-files", "-z", "--stage", "--full-name", ":/"}, nextGitlink) {
		// A link that has taken its place may lead back up. A damaged index is left for git to report.
		if path := filepath.Join(resolved, entry.path); err == nil && isRepo(path) && resolve(path) == path {
			repos = append(repos, filepath.FromSlash(entry.path))
		}
	}
	return slices.Compact(repos) // One that is in conflict has several entries.
}

// nextGitlink reads "MODE OBJECT STAGE\tPATH\0".
func nextGitlink(out *bufio.Reader) (file, bool, error) {
	record, err := field(out)
	header, path, _ := strings.Cut(record, "\t")
	return file{path: path}, strings.HasPrefix(header, "160000 "), err
}

// findWorkTree reports false for a bare repository.
func findWorkTree(path string) (git.Repo, bool) {
	repo, found := git.Find(path)
	repo.Env = []string{"GIT_WORK_TREE=" + path}
	return repo, found && repo.Dir != path
}

// untrackedRepos returns those that git neither tracks nor ignores.
func untrackedRepos(ctx context.Context, workTree string) (repos []string) {
	for _, name := range untracked(ctx, workTree) {
		// Git lists a work tree as a folder, and a bare repository file by file.
		dir, file := filepath.Split(name)
		isPartOfLast := len(repos) > 0 && isUnder(name, repos[len(repos)-1])
		if dir != "" && !isPartOfLast && (file == "" || file == "HEAD") && isRepo(filepath.Join(workTree, dir)) {
			repos = append(repos, filepath.Clean(dir))
		}
	}
	return repos
}

// untracked lists such files of a work tree. A bare repository has none, and a damaged one is left for its own push to report.
func untracked(ctx context.Context, workTree string, options ...string) []string {
	repo, found := findWorkTree(workTree)
	if !found {
		return nil
	}
	list := repo.Command(ctx, append([]string{"ls-files", "-z", "--others", "--exclude-standard"}, options...)...)
	list.Dir = workTree
	names, _ := list.Output()
	return strings.FieldsFunc(string(names), func(c rune) bool { return c == 0 })
}

// maxLeftOut keeps a notice on one screen, and ends the search through a home folder's caches.
const maxLeftOut = 20

// LeftOutRepos returns the paths of the repositories that were passed over, as they lie in hidden or ignored folders. It stops at maxLeftOut.
func (f *Found) LeftOutRepos(ctx context.Context) (paths []string) {
	met := f.places()
	add := func(path string) (goOn bool) {
		if place := LocalPlace(path); !met[place] && len(paths) < maxLeftOut {
			met[place] = true
			paths = append(paths, path)
		}
		return len(paths) < maxLeftOut
	}
	goOn := visitRepos(ctx, f.hidden, isRepo, add)
	for _, workTree := range f.workTrees {
		if !goOn || slices.Contains(f.Hung, workTree) {
			continue
		}
		folders := innerRepos(ctx, workTree)
		folders = append(folders, untracked(ctx, workTree, "--ignored", "--directory")...)
		for i, name := range folders {
			folders[i] = filepath.Join(workTree, name)
		}
		goOn = visitRepos(ctx, folders, isOwnRepo, add)
	}
	return paths
}

// visitRepos shows visit the outermost repositories at or under the folders, until it reports false. It then reports false too.
func visitRepos(ctx context.Context, folders []string, counts, visit func(path string) bool) (goOn bool) {
	goOn = true
	step := func(path string, entry fs.DirEntry, _ error) error {
		switch {
		case !goOn || ctx.Err() != nil:
			return fs.SkipAll
		case entry == nil || !entry.IsDir() || !counts(path):
			return nil // What can't be read can't be pushed either.
		}
		goOn = visit(path)
		return fs.SkipDir
	}
	for _, dir := range folders {
		_ = filepath.WalkDir(dir, step) // step returns no error.
	}
	return goOn
}
