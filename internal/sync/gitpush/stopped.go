package gitpush

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// followerSync is the name under which Follow reports the repositories that it can't keep fresh.
const followerSync = "up"

const (
	whyRefused = "its folder has changed, and others can read it, so it needs 'spur push --repo'"
	whyFailed  = "its folder can't be read or pushed; the log of spur up says why"
	whyBehind  = "spur up is still pushing it; that ends by itself, or see the log of spur up"
	whyLeftOut = "its folder is now ignored, or no longer a git repository, so spur up doesn't follow it"
)

func (f *follower) markStopped(state *followed, why string) {
	f.hasNewReason = f.hasNewReason || why != state.whyStopped
	state.stoppedAt, state.whyStopped = cmp.Or(state.stoppedAt, time.Now()), why
}

// hasOwnRepo reports whether the server is known to have a repository that came from the source's path.
func (f *follower) hasOwnRepo(ctx context.Context, state *followed) bool {
	repo, err := f.Client.Repo(ctx, state.repoName())
	if err != nil {
		return false
	}
	// An earlier release noted no link in the origin. But no one keeps a repository fresh from a folder that is gone.
	place := repo.Origin.Place
	if _, isCut := stemOf(place); FolderOf(place) != "" && !isCut && !IsElsewhere(place) && !isStillThere(FolderOf(place)) {
		state.goneFrom = place
	}
	return state.hasLedTo(repo.Origin)
}

// reportStopped has answers call a repository stale for as long as its source can't be read, is left out, waits for its origin, or is slow or fails to push.
// It writes only when those change. If that fails, the next look tries again.
func (f *follower) reportStopped(ctx context.Context) {
	const atOnce = 0.001
	report := api.SyncReport{Source: "the paths of spur up", StaleAfterSeconds: atOnce}
	var stopped []string
	for _, path := range slices.Sorted(maps.Keys(f.known)) {
		state := f.known[path]
		if state.stoppedAt.IsZero() {
			continue
		}
		name := state.repoName()
		stopped = append(stopped, name)
		if len(report.Failing) < api.MaxSyncList {
			why := strings.ToValidUTF8(state.whyStopped[:min(len(state.whyStopped), api.MaxSyncErrorBytes)], "") // A name or a branch may be long.
			report.Failing = append(report.Failing, api.SyncFailure{Repo: name, LastChecked: state.stoppedAt, Error: why})
		} else if report.LastChecked.IsZero() || state.stoppedAt.Before(report.LastChecked) {
			report.LastChecked = state.stoppedAt
		}
	}
	slices.Sort(stopped)
	stopped = slices.Compact(stopped)
	if slices.Equal(stopped, f.reported) && !f.hasNewReason {
		return
	}
	toAdd := stopped
	toRemove := slices.DeleteFunc(slices.Clone(f.reported), func(name string) bool { return slices.Contains(stopped, name) })
	for len(toAdd)+len(toRemove) > 0 {
		report.Add = toAdd[:min(len(toAdd), api.MaxSyncList)]
		report.Remove = toRemove[:min(len(toRemove), api.MaxSyncList-len(report.Add))]
		if err := f.Client.ReportSync(ctx, followerSync, report); err != nil {
			return
		}
		toAdd, toRemove = toAdd[len(report.Add):], toRemove[len(report.Remove):]
	}
	f.reported, f.hasNewReason = stopped, false
}

// ForgetStopped withdraws an earlier Follow's report, when no Follow will keep it true. If that fails, the next start tries again.
func ForgetStopped(ctx context.Context, c *client.Client) {
	for sync, err := range c.Syncs(ctx) {
		if err == nil && sync.Name == followerSync {
			_ = c.RetireSync(ctx, sync.Name)
		}
	}
}
