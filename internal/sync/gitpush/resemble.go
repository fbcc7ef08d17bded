package gitpush

import (
	"context"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/git"
)

// sampleFiles is how many paths are looked up to tell whether a repository came from a folder.
const sampleFiles = 16

// resembles reports whether a repository is likely an earlier state of the folder. A folder has no history to prove that, so it
// is enough that the repository has half of a sample of its paths. If it has become a git repository, the same must hold
// for HEAD, which is what a push sends, and which may have little to do with the disk.
func (f *folder) resembles(ctx context.Context, c *client.Client, repo *api.Repo) bool {
	commit, err := f.scan(ctx)
	if err != nil {
		return false
	}
	onDisk := make([]string, len(f.entries))
	for i, e := range f.entries {
		onDisk[i] = e.path
	}
	// An unchanged folder needs no question, which not every token may ask.
	has := func(path string) (bool, error) { return slices.Contains(onDisk, path), nil }
	if commit != withLayout(repo.AcknowledgedCommit, layoutOf(commit)) {
		has = func(path string) (bool, error) { return c.HasFile(ctx, repo.Name, path) }
		// A damaged repository's paths are withheld.
		if repo.Damaged || !hasHalfOf(onDisk, has) {
			return false
		}
	}
	committed, err := committedPaths(ctx, f.root)
	return err == nil && (len(committed) == 0 || hasHalfOf(committed, has))
}

// hasHalfOf asks about a sample of the paths.
func hasHalfOf(paths []string, has func(path string) (bool, error)) bool {
	samples, shared := min(len(paths), sampleFiles), 0
	for i := range samples {
		isShared, err := has(paths[i*len(paths)/samples])
		if err != nil {
			return false
		}
		if isShared {
			shared++
		}
	}
	return shared > 0 && 2*shared >= samples
}

// committedPaths lists HEAD's files, if dir is a git repository.
func committedPaths(ctx context.Context, dir string) (paths []string, err error) {
	repo, isGit := git.Find(dir)
	if !isGit {
		return nil, nil
	}
	commit, err := repo.Head(ctx)
	if commit == "" || err != nil {
		return nil, err
	}
	for file, err := range (gitTree{repo}).changes(ctx, "", commit).files {
		if err != nil {
			return nil, err
		}
		paths = append(paths, file.path)
	}
	return paths, nil
}
