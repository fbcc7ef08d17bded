package gitpush

import (
	"context"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// sampleFiles is how many paths are looked up to tell whether a repository came from a folder.
const sampleFiles = 16

// resembles reports whether a repository is likely an earlier state of the folder. A folder has no history to prove that, so it
// is enough that the repository has half of a sample of its paths.
func (f *folder) resembles(ctx context.Context, c *client.Client, repo *api.Repo) bool {
	commit, err := f.scan(ctx)
	if err != nil || commit == withLayout(repo.AcknowledgedCommit, layoutOf(commit)) {
		return err == nil
	}
	if repo.Damaged {
		return false // Its paths are withheld.
	}
	samples, shared := min(len(f.entries), sampleFiles), 0
	for i := range samples {
		isShared, err := c.HasFile(ctx, repo.Name, f.entries[i*len(f.entries)/samples].path)
		if err != nil {
			return false
		}
		if isShared {
			shared++
		}
	}
	return shared > 0 && 2*shared >= samples
}
