package gitpush

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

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
	// IsNested says that it was found inside another's work tree. It may once have been a private submodule, so --public doesn't apply.
	IsNested bool
	// IsFound says that the user gave a folder above it, and not its own path. Then --public applies only if WhyWithheld has no reason.
	IsFound bool
	// IsHook says that the repository's own hook is pushing it, which is as good as the admin's trust.
	IsHook bool
	// hasHooksName says that its name comes from a hook's settings.
	hasHooksName bool
	// IsRest says that it is a plain folder of repositories, and stands for the files that lie outside them.
	IsRest bool
	// Branch is set for a clone, and is the remote's that it holds.
	Branch *git.Branch
	// Evidence goes with Branch, and is what the mirror knows of the commits.
	Evidence  api.Evidence
	tree      tree
	refMemory RefMemory
	// inquiry, while it is set, chooses the commit that a push sends.
	inquiry *Inquiry
	// originHost is the host of its own remote, once that has been opened.
	originHost string
	// turns is set while it is pushed beside other sources.
	turns *turns
	// reaches has the answers of origin.has.
	reaches map[reach]bool
	// hasSetHistory says that a push of it has obeyed Options.History.
	hasSetHistory bool
	// lastBranch is the whole name of the branch that its last push found it on, or "".
	lastBranch string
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
		Name: shortName(path), Origin: api.Origin{Place: LocalPlace(path)},
		Aliases: NamesOfPath(path), ShortNames: ShortNames(path), Holds: HoldsAt(path), typedPath: path,
	}
	return source, nil
}

// HoldsAt is the HoldsPushed of the repository or folder at path. A plain folder must resemble the one that was pushed,
// and a clone needs only the commit of a repository that has no readers. That finds it a name, and proves nothing: see whyGuess.
func HoldsAt(path string) HoldsPushed {
	return func(ctx context.Context, c *client.Client, pushed *api.Repo) bool {
		repo, isGit := git.Find(path)
		if !isGit {
			return isOfFolder(pushed) && (pushed.Source == "" || pushed.Origin.Place == LocalPlace(path) || resembles(ctx, c, path, pushed))
		}
		if !IsShared(pushed) {
			// Every fork has the ancestor, so that counts only in the clone that the server has noted.
			clone := Source{tree: gitTree{repo}}
			return repo.Holds(ctx, LastCommit(pushed)) || (repo.Holds(ctx, pushed.Origin.Held) && clone.hasNoteOf(ctx, pushed))
		}
		head, err := repo.Head(ctx)
		return err == nil && sharesHistory(ctx, repo, head, pushed)
	}
}

// resembles reports a plain folder that is the very one that was pushed under another machine's name, or that has over half of its files unchanged.
func resembles(ctx context.Context, c *client.Client, path string, pushed *api.Repo) bool {
	if note := noteOfFolder(path); note != "" && note == ProjectNote(pushed.Origin) {
		return true
	}
	plain := &folder{root: path}
	commit, err := plain.head(ctx)
	if err != nil || isSameCommit(pushed.AcknowledgedCommit, commit) {
		return err == nil
	}
	indexed, err := listIndexed(ctx, c, pushed)
	return err == nil && 2*len(plain.unchangedAmong(indexed)) > len(indexed)
}

// NameAs makes the source replace the repository of this name, wherever that came from.
func (s *Source) NameAs(name string) { s.Name, s.Aliases, s.TakeOver = name, nil, true }

// NameAsHook gives the source the name in a hook's settings. That was given once, where a --repo that is
// typed is meant now. So it follows a rename, and takes over nothing: the name may since have gone to other code.
func (s *Source) NameAsHook(name string) {
	s.Name, s.Aliases, s.IsHook, s.hasHooksName = name, nil, true, true
}

// ownsAllRefs reports a bare repository that its hook names. Whatever has been pushed to it belongs there, orphan branches too.
func (s *Source) ownsAllRefs() bool { return s.hasHooksName && !s.isWorkTree() }

// IsGit tells a git repository from a plain folder.
func (s *Source) IsGit() bool {
	_, ok := s.tree.(gitTree)
	return ok
}
