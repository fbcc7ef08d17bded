package gitpush

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// followerSync is the name under which Follow reports the repositories that it can't keep fresh.
const followerSync = "up"

const (
	whyRefused = "its folder has changed, and others can read it, so it needs 'spur push --repo'"
	whyFailed  = "its folder can't be read or pushed; the log of spur up says why"
	whyLeftOut = "its folder is now ignored, or no longer a git repository, so spur up doesn't follow it"
)

func (f *follower) markStopped(state *followed, why string) {
	f.hasNewReason = f.hasNewReason || why != state.whyStopped
	state.stoppedAt, state.whyStopped = cmp.Or(state.stoppedAt, time.Now()), why
}

// hasOwnRepo reports whether the server is known to have a repository that came from the source.
func (f *follower) hasOwnRepo(ctx context.Context, source *Source) bool {
	repo, err := f.Client.Repo(ctx, source.Name)
	return err == nil && repo.Origin.Place == source.Origin.Place
}

// reportStopped has answers call a repository stale for as long as its source can't be read, is left out, or fails to push.
// It writes only when those change. If that fails, the next look tries again.
func (f *follower) reportStopped(ctx context.Context) {
	const atOnce = 0.001
	report := api.SyncReport{Source: "the paths of spur up", StaleAfterSeconds: atOnce}
	for _, path := range slices.Sorted(maps.Keys(f.known)) {
		state := f.known[path]
		if state.stoppedAt.IsZero() || len(report.Add) == api.MaxSyncList/2 {
			continue
		}
		report.Add = append(report.Add, state.source.Name)
		report.Failing = append(report.Failing, api.SyncFailure{
			Repo: state.source.Name, LastChecked: state.stoppedAt, Error: state.whyStopped,
		})
	}
	slices.Sort(report.Add)
	report.Add = slices.Compact(report.Add)
	if slices.Equal(report.Add, f.reported) && !f.hasNewReason {
		return
	}
	report.Remove = slices.DeleteFunc(slices.Clone(f.reported), func(name string) bool { return slices.Contains(report.Add, name) })
	if err := f.Client.ReportSync(ctx, followerSync, report); err == nil {
		f.reported, f.hasNewReason = report.Add, false
	}
}

// ForgetStopped withdraws an earlier Follow's report, when no Follow will keep it true. If that fails, the next start tries again.
func ForgetStopped(ctx context.Context, c *client.Client) {
	for sync, err := range c.Syncs(ctx) {
		if err == nil && sync.Name == followerSync {
			_ = c.RetireSync(ctx, sync.Name)
		}
	}
}
