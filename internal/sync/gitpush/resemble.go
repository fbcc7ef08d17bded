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
	shared, absent := 0, 0
	for dir, names := range f.sample() {
		list, err := c.Tree(ctx, repo.Name, dir, "")
		if api.HasCode(err, api.CodeNotFound) {
			list = &api.Tree{}
		} else if err != nil {
			return false
		}
		for _, name := range names {
			switch {
			case hasFile(list, name):
				shared++
			case !list.Truncated:
				absent++
			}
		}
	}
	return shared > 0 && shared >= absent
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
