package gitpush

import (
	"cmp"
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

// This file has how a follower tells, from the disk alone, which sources need a push.

// followed is what a follower knows of one source.
type followed struct {
	// triedDates says that a push has been made due for the dates that the server lacks.
	triedDates bool
	// historyAt is the earliest time to push it for the sake of its history.
	historyAt time.Time
	// historyChain is the last that a push has left, or has been begun for.
	historyChain string
	source       *Source
	// pushingSince is when a job began to push it, or zero if none is. Until that ends, looks pass it over.
	pushingSince time.Time
	// pushed is the server's commit, as last known.
	pushed string
	// refs are the selected ones that the source had at its last push.
	refs []git.Ref
	// audience is its repository's, at its last push.
	audience audience
	// isVouched is that push's.
	isVouched bool
	// needsPush says that the server may differ from it, although nothing has changed on disk.
	needsPush bool

	// cue is Result.cue, if its last push went by its origin. That is asked again at askOriginAt, or when the cue changes.
	cue         string
	askOriginAt time.Time
	// needsAnswer says that the origin gave no commit.
	needsAnswer bool

	// isNeedless says that its last push ended with ErrNoRest.
	isNeedless bool
	// isSlow says that a look gave up reading it. While its pushes are as slow, they take the place of looks.
	isSlow bool
	// stoppedAt is when its repository ceased to be kept fresh, or zero if it is. whyStopped is for the admin.
	stoppedAt  time.Time
	whyStopped string
	// renamedTo is its repository's name, if that has another that no push has found yet.
	renamedTo string
	// goneFrom is the place of the repository that has its name, if that is a folder which is gone.
	goneFrom string
	// failure is the last error logged, and retry the time to try again.
	failure string
	retry   time.Time
	// isLeftOut says that looks have passed it over since its last push, which has been logged. It is pushed as soon as it is back.
	isLeftOut bool
	// mayBeOthers says that it was left out from the start, so another pusher may keep it fresh. It is stale only while it is behind.
	mayBeOthers bool
	// isMissed says that the last search for repositories didn't find it.
	isMissed bool
	// warnings are those of its last push, which have been logged.
	warnings   []string
	withdrawal *withdrawal
}

// audience is what decides, on the server's side, whether a clone's repository gets its HEAD without a call to its origin.
type audience struct{ isShared, isPublic, isTrusted bool }

func audienceOf(repo *api.Repo) audience {
	return audience{isShared: IsShared(repo), isPublic: repo != nil && repo.Public, isTrusted: repo != nil && repo.Origin.Trusted}
}

func (s *followed) isPushing() bool { return !s.pushingSince.IsZero() }

func (s *followed) repoName() string { return cmp.Or(s.renamedTo, s.source.Name) }

func (s *followed) hasLedTo(recorded api.Origin) bool {
	return recorded.Place == s.source.Origin.Place || s.source.cameByItsPath(recorded) || (recorded.Place != "" && recorded.Place == s.goneFrom)
}

// changed returns the sources that need a push. It doesn't call the server.
func (f *follower) changed(ctx context.Context) (changed []*Source) {
	if found, isDone := f.discover(ctx); isDone {
		f.noteFound(ctx, found)
	}
	// The ways to one folder must take turns, or each could make a repository for it.
	isBusy := map[string]bool{}
	for _, state := range f.known {
		if state.isPushing() {
			isBusy[state.source.Origin.Place] = true
		}
	}
	for _, path := range slices.Sorted(maps.Keys(f.known)) {
		state := f.known[path]
		if !state.isMissed && !isBusy[state.source.Origin.Place] && f.isDue(ctx, state) {
			changed = append(changed, state.source)
		}
	}
	return changed
}

// discover searches the paths for repositories. If that is slow, it goes on in the background, and a later look gets the result.
func (f *follower) discover(ctx context.Context) (_ Found, isDone bool) {
	patience := time.Duration(0)
	if f.discovery == nil {
		result, paths, nested := make(chan Found, 1), f.Paths, f.nested
		go func() {
			found, _ := discover(ctx, readable(paths), nested) // A path that can't be read now may be back for the next pass.
			result <- found
		}()
		f.discovery, patience = result, f.lookWithin
	}
	select {
	case found := <-f.discovery:
		f.discovery = nil
		return found, true
	case <-time.After(patience):
		return Found{}, false
	}
}

func (f *follower) noteFound(ctx context.Context, found Found) {
	for _, state := range f.known {
		state.isMissed = true
	}
	for _, source := range found.Sources {
		state := f.known[source.Path]
		switch {
		case state == nil:
			f.known[source.Path] = &followed{source: source, needsPush: true}
		case !state.isPushing() && (state.source.Origin != source.Origin || state.source.IsGit() != source.IsGit()):
			*state = followed{
				source: source, needsPush: true, renamedTo: state.repoName(), withdrawal: state.withdrawal,
				stoppedAt: state.stoppedAt, whyStopped: state.whyStopped,
			}
		default:
			state.isMissed = false
		}
	}
	f.noteMissed(ctx, found.places())
}

func (f *follower) isDue(ctx context.Context, state *followed) bool {
	if f.now().Before(state.retry) {
		return false
	}
	if state.isSlow || state.needsPush || state.failure != "" || state.isLeftOut {
		return true
	}
	if state.cue != "" && !f.now().Before(state.askOriginAt) {
		return true
	}
	limited, cancel := context.WithTimeout(ctx, f.lookWithin)
	defer cancel()
	hasChanged := state.hasChanged(limited, f.Refs)
	state.isSlow = limited.Err() != nil
	return hasChanged || state.isSlow
}

// hasChanged counts a source that can't be read, so that its push says why.
func (s *followed) hasChanged(ctx context.Context, selection Selection) bool {
	switch {
	case s.isNeedless:
		return s.source.tree.(*folder).hasVisibleFiles(ctx)
	case s.cue != "":
		if s.source.cueToAsk(ctx) != s.cue {
			return true
		}
	default:
		commit, branch, err := s.source.head(ctx)
		isPushed := isSameCommit(s.pushed, commit) || (commit == "" && s.pushed == api.NoCommit)
		if err != nil || !isPushed || branch.Ref != s.source.lastBranch {
			return true
		}
	}
	if s.needsAnswer || (Result{Commit: s.pushed}).IsOf("") {
		return false // Its last push didn't get to its refs.
	}
	refs, err := s.source.refs(ctx, selection)
	return err != nil || !slices.Equal(refs, s.refs)
}

// recallLeftOut goes on calling stale what an earlier run did, and adds the clones that have lost their .git or come to be ignored since.
func (f *follower) recallLeftOut(ctx context.Context, found Found) {
	for _, u := range found.Unreached {
		hasLostGit := u.Repo.Sync == "" && LastCommit(&u.Repo) != "" && !isRepo(u.Path)
		source, err := Open(u.Path)
		if err != nil {
			continue
		}
		source.Name = u.Repo.Name
		state := &followed{source: source, pushed: u.Repo.AcknowledgedCommit, isMissed: true}
		state.mayBeOthers = u.Repo.Sync == "" && source.IsGit()
		if f.known[source.Path] == nil && (u.Repo.Sync == followerSync || hasLostGit || state.mayBeOthers) {
			f.known[source.Path] = state
		}
	}
	f.noteMissed(ctx, found.places())
}

// noteMissed speaks once of each source that a look no longer finds, unless it was deleted from its folder.
func (f *follower) noteMissed(ctx context.Context, reached map[string]bool) {
	for path, state := range f.known {
		if reached[state.source.Origin.Place] || state.isPushing() {
			continue
		}
		if state.mayBeOthers && state.isAtHead(ctx, f.lookWithin) {
			state.isLeftOut, state.stoppedAt = false, time.Time{}
			continue
		}
		if err := f.whyUnreadable(path); err != nil && state.pushed != "" {
			if err.Error() != state.failure {
				f.Log.Warn("can't read this, so answers say that its repository is stale", "path", path, "repo", state.source.Name, "error", err)
				state.failure = err.Error() // So it is pushed as soon as it is back.
				state.isLeftOut = false
				f.markStopped(state, whyFailed)
			}
			continue
		}
		wasLeftOut := state.isLeftOut
		state.isLeftOut = state.pushed != "" && isStillThere(path) && !reached[LocalPlace(path)]
		state.failure = ""
		if !state.isLeftOut {
			state.stoppedAt = time.Time{} // No push would notice that it is fresh again.
		} else if !wasLeftOut {
			f.Log.Warn("this is now left out, so answers say that its repository is stale; to follow it, give its path", "path", path, "repo", state.source.Name)
			f.markStopped(state, whyLeftOut)
		}
	}
}

// whyUnreadable returns nil if a source's folder can be listed, or has gone from a path that can. A path that
// the user gave is expected to stay, so if that is absent, its disk may not be mounted.
func (f *follower) whyUnreadable(dir string) error {
	_, err := os.ReadDir(dir)
	if !isAbsent(err) {
		return err
	}
	for _, given := range f.Paths {
		root, _ := filepath.Abs(given) // Discover has done the same.
		if (dir == root || isUnder(dir, root)) && !isStillThere(root) {
			return err
		}
	}
	return nil
}

func (s *followed) isAtHead(ctx context.Context, within time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	commit, err := s.source.tree.head(ctx)
	return err == nil && Result{Commit: s.pushed}.IsOf(commit)
}

// readable keeps one path that can't be listed from hiding the others.
func readable(paths []string) (kept []string) {
	for _, path := range paths {
		if _, err := os.ReadDir(path); err == nil {
			kept = append(kept, path)
		}
	}
	return kept
}
