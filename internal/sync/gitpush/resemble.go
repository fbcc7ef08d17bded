package gitpush

import (
	"context"
	"path"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// sampleFiles is how many paths are looked up to tell whether a repository came from a folder.
const sampleFiles = 16

// resembles reports whether a repository is likely an earlier state of the folder. A folder has no history to prove that, so it
// is enough that the repository has half of a sample of its paths. They are looked up in its lists of folders, which need no shard.
func (f *folder) resembles(ctx context.Context, c *client.Client, repo *api.Repo) bool {
	commit, err := f.scan(ctx)
	if err != nil || commit == withLayout(repo.AcknowledgedCommit, layoutOf(commit)) {
		return err == nil
	}
	if repo.Damaged {
		return false // Its lists are withheld.
	}
	shared := 0
	for dir, names := range f.sample() {
		list, err := c.Tree(ctx, repo.Name, dir, "")
		if api.HasCode(err, api.CodeNotFound) {
			list = &api.Tree{}
		} else if err != nil {
			return false
		}
		for _, name := range names {
			isShared := hasFile(list, name)
			if !isShared && list.Truncated {
				if isShared, err = servesFile(ctx, c, repo.Name, dir+name); err != nil {
					return false
				}
			}
			if isShared {
				shared++
			}
		}
	}
	return shared > 0 && 2*shared >= min(len(f.entries), sampleFiles)
}

// servesFile is for a path that may lie past the end of its folder's list. It needs a shard.
func servesFile(ctx context.Context, c *client.Client, repo, path string) (bool, error) {
	text, err := c.FileLines(ctx, repo, path, "", api.FileRange{StartLine: 1, EndLine: 1})
	switch {
	case api.HasCode(err, api.CodeNotFound):
		return false, nil
	case api.HasCode(err, api.CodeTooLarge), api.HasCode(err, api.CodeInvalidRequest): // It is there, but oversized or binary.
		return true, nil
	case err != nil:
		return false, err
	}
	return true, text.Close()
}

// sample returns the names of some files of the last listing, by their folders.
func (f *folder) sample() map[string][]string {
	byFolder, count := map[string][]string{}, min(len(f.entries), sampleFiles)
	for i := range count {
		dir, name := path.Split(f.entries[i*len(f.entries)/count].path)
		byFolder[dir] = append(byFolder[dir], name)
	}
	return byFolder
}

func hasFile(list *api.Tree, name string) bool {
	return slices.ContainsFunc(list.Entries, func(e api.TreeEntry) bool {
		return e.Type == api.EntryFile && api.DecodePath(e.Name, e.NameBase64) == name
	})
}
