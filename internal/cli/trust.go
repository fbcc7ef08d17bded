package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/mirror"
)

// maxUntrustedShown is how many names fit a line of the status.
const maxUntrustedShown = 20

// setTrust changes Origin.Trusted. The word is given for the source that the repository has when it is first read, and for no later one.
func setTrust(ctx context.Context, c *client.Client, name string, trust bool) error {
	const tries = 5 // A sync may write its notes meanwhile.
	first, err := c.Repo(ctx, name)
	if err != nil {
		return err
	}
	if first.Origin.Place == "" {
		return api.Errorf(api.CodeInvalidRequest, "Name it once, with 'spur push --repo' or 'spur sync --once --repo'.", "%s has no source to trust", name)
	}
	repo := first
	for try := 1; repo.Origin.Trusted != trust; try++ {
		origin := repo.Origin
		origin.Trusted = trust
		_, conflict := c.PatchRepoAt(ctx, name, repo.Version, api.RepoPatch{Origin: &origin})
		if !api.HasCode(conflict, api.CodeChanged) || try == tries {
			return conflict
		}
		repo, err = c.Repo(ctx, name)
		if err != nil {
			return err
		}
		if repo.Origin.Place != first.Origin.Place {
			return conflict
		}
	}
	return nil
}

func whyReadersWait(repo *api.Repo) string {
	if repo.Lost {
		return fmt.Sprintf("wait for a new commit from %s, since its source no longer has the indexed one", repo.Source)
	}
	return fmt.Sprintf("wait for the next push or pass from %s, since nothing has vouched for the indexed commit", repo.Source)
}

// tellWhatReadersAwait follows a grant. If the repository can't be read now, its next push or pass says the same.
func tellWhatReadersAwait(cmd *cobra.Command, c *client.Client, name string, change *api.Change) {
	repo, err := c.Repo(cmd.Context(), name)
	if err == nil && repo.ReadersWait {
		notef(cmd.ErrOrStderr(), "%s is changed, but its readers %s.\nRun 'spur push' there, unless 'spur up' or a sync follows it. To share its HEAD for good, first run: %s",
			name, whyReadersWait(repo), mirror.TrustCommand(name))
		return
	}
	tellIfPending(cmd, name, change)
	if err == nil && mirror.NeedsTrust(repo) {
		notef(cmd.ErrOrStderr(), "%s gets no new commits while others can read it, since no id from its host tells %s from a fork.\n"+
			"If whatever is there is this repository, run: %s", name, repo.Source, mirror.TrustCommand(name))
	}
}

// untrustedMirrors returns the repositories whose syncs have reported that they wait for trust. The status has only a few of each sync's failures.
func untrustedMirrors(ctx context.Context, c *client.Client, status *api.Status) (names []string, _ error) {
	if !slices.ContainsFunc(status.Syncs, func(sync api.Sync) bool { return sync.FailingRepos > 0 }) {
		return nil, nil
	}
	for sync, err := range c.Syncs(ctx) {
		if err != nil {
			return nil, err
		}
		for _, failure := range sync.Failing {
			if mirror.WaitsForTrust(failure) {
				names = append(names, failure.Repo)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func describeUntrusted(names []string) string {
	waiting := english.Plural(len(names), "shared repository waits", "shared repositories wait") + " for trust; "
	if len(names) > maxUntrustedShown {
		return waiting + "check them in `spur mirror list`, and then run their sync once with --trust-sources"
	}
	return waiting + "if each source is the right one, run `" + mirror.TrustCommand(names...) + "`"
}
