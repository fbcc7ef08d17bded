package cli

import (
	"cmp"
	"context"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/search/advice"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/mirror"
)

// maxCandidates keeps the names that are tried for a very deep checkout within one query.
const maxCandidates = 24

// checkout is the git work tree around the current folder, and its repository on the server.
type checkout struct {
	git git.Repo
	// root is the work tree, and folder the current one. Neither has a symbolic link, since .. wouldn't go back through one.
	root, folder string
	// head is "" if it has no commit.
	head string

	name string
	// indexed is the repository's commit before the search.
	indexed string
	// shown has the commits of the files that have been named.
	shown []string
}

// findCheckout returns an error that says what to do, if the current folder isn't in a checkout that is indexed.
func findCheckout(ctx context.Context, c *client.Client) (*checkout, error) {
	typed, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	folder, err := filepath.EvalSymlinks(typed)
	if err != nil {
		return nil, err
	}
	h := &checkout{root: folder, folder: folder}
	for {
		if repo, isGit := git.Find(h.root); isGit && repo.Dir != h.root {
			h.git = repo
			break
		}
		if h.root == filepath.Dir(h.root) {
			return nil, &api.Error{Message: "--here needs a git checkout, and " + typed + " is in none", Hint: "Leave it out, and name a repository with repo:."}
		}
		h.root = filepath.Dir(h.root)
	}
	h.head, _ = h.git.Run(ctx, "rev-parse", "--verify", "--quiet", "HEAD") // Without one, it only differs from the indexed commit.
	return h, h.findRepo(ctx, c, strings.TrimSuffix(typed, strings.TrimPrefix(folder, h.root)))
}

// findRepo takes the checkout's path as the user reaches it.
//
// Only the admin is shown where a repository came from. So it goes by the names that a push or a mirror would give the
// checkout, and among those by having the indexed commit.
func (h *checkout) findRepo(ctx context.Context, c *client.Client, typedRoot string) error {
	byPath, byRemote := h.namesByPath(ctx, typedRoot), h.namesByRemote(ctx)
	given, _ := h.git.Run(ctx, "config", "--get", "spur.repo") // It fails if there is none.
	if given != "" {
		if err := limits.CheckRepoName(given); err != nil {
			return err
		}
		byPath, byRemote = []string{given}, nil
	}
	commits, err := indexedCommits(ctx, c, slices.Concat(byPath, byRemote))
	if err != nil {
		return err
	}
	takeFirst := func(names []string, fits func(commit string) bool) bool {
		at := slices.IndexFunc(names, func(name string) bool { return fits(commits[strings.ToLower(name)]) })
		if at >= 0 {
			h.name, h.indexed = names[at], commits[strings.ToLower(names[at])]
		}
		return at >= 0
	}
	if takeFirst(slices.Concat(byPath, byRemote), func(commit string) bool { return git.IsID(commit) && h.git.Holds(ctx, commit) }) {
		return nil
	}
	if given == "" && h.findAsPushWould(ctx, c, typedRoot) {
		return nil
	}
	// The checkout may only be behind. A folder's name is more often another's by chance than a remote's is.
	if takeFirst(append(byRemote, byPath[0]), func(commit string) bool { return commit != "" }) {
		return nil
	}
	return &api.Error{
		Message: h.root + " isn't indexed as " + slices.Concat(byRemote, byPath)[0] + ", or as another repository that you can read",
		Hint:    "Index it with 'spur push', or give its name with 'git config spur.repo OWNER/NAME'.",
	}
}

// findAsPushWould finds a repository that was renamed, or named with --repo, if the caller is the admin.
func (h *checkout) findAsPushWould(ctx context.Context, c *client.Client, typedRoot string) bool {
	source, err := gitpush.Open(typedRoot)
	if err != nil {
		return false
	}
	repo, _ := source.Find(ctx, c) // Anyone else is refused.
	if repo == nil || repo.IndexedCommit == "" {
		return false
	}
	h.name, h.indexed = repo.Name, repo.IndexedCommit
	return true
}

// namesByPath begins with the name that `spur push` gives a new repository. A linked work tree also goes by its main one's names.
func (h *checkout) namesByPath(ctx context.Context, typedRoot string) (names []string) {
	roots := []string{typedRoot, h.root}
	if common, err := h.git.CommonDir(ctx); err == nil && filepath.Base(common) == ".git" {
		roots = append(roots, filepath.Dir(common))
	}
	for _, root := range slices.Compact(roots) {
		all := gitpush.NamesOfPath(root)
		names = append(names, all[:min(len(all), maxCandidates)]...)
	}
	return names
}

// namesByRemote returns those that `spur sync` gives the checkout's remotes, with origin's first.
func (h *checkout) namesByRemote(ctx context.Context) (names []string) {
	remotes, _ := h.git.Remotes(ctx) // Its path may still name it.
	for _, remote := range append([]string{"origin"}, slices.Sorted(maps.Keys(remotes))...) {
		if name := mirror.NameOf(remotes[remote]); name != "" && !slices.Contains(names, name) && len(names) < maxCandidates {
			names = append(names, name)
		}
	}
	return names
}

// indexedCommits returns those of the readable repositories among some names, by the names in lower case. It takes one
// search that finds nothing, since an answer has the commit of each repository that its query names.
func indexedCommits(ctx context.Context, c *client.Client, names []string) (map[string]string, error) {
	var terms []string
	room := query.MaxLength - len("path:/^$/ ()")
	for _, name := range names {
		room -= len(" OR repo:" + name)
		if room >= 0 {
			terms = append(terms, "repo:"+name)
		}
	}
	answer, err := c.Search(ctx, api.SearchRequest{Query: "path:/^$/ (" + strings.Join(terms, " OR ") + ")"})
	if err != nil {
		return nil, err
	}
	commits := map[string]string{}
	for name, commit := range answer.Commits {
		commits[strings.ToLower(name)] = commit
	}
	return commits, nil
}

// confine keeps a whole query to the repository.
func (h *checkout) confine(written string) (string, error) {
	if _, err := advice.Parse(written); err != nil {
		return "", err
	}
	draft, err := query.NewDraft(written)
	if err != nil {
		return "", err
	}
	if err := draft.Require("repo:" + h.name); err != nil {
		return "", err
	}
	return draft.Text()
}

// fileName returns the path of a location from the current folder.
func (h *checkout) fileName(at api.Location) string {
	if !slices.Contains(h.shown, at.Commit) {
		h.shown = append(h.shown, at.Commit)
	}
	path, _ := filepath.Rel(h.folder, filepath.Join(h.root, api.DecodePath(at.Path, at.PathBase64))) // Both are absolute.
	if strings.IndexAny(path, "-+#") == 0 {
		return "./" + path // Otherwise an editor would take it for an option, or a script for a label.
	}
	return path
}

// tellIfElsewhere warns that the lines which were printed may not be those of the checkout's files.
func (h *checkout) tellIfElsewhere(stderr io.Writer) {
	if len(h.shown) == 0 {
		h.shown = []string{h.indexed}
	}
	if at := slices.IndexFunc(h.shown, func(commit string) bool { return commit != h.head }); at >= 0 {
		notef(stderr, "%s is indexed at %s, and this checkout is at %s, so files and lines may differ", h.name, short(h.shown[at]), short(cmp.Or(h.head, "no commit")))
	}
}
