package gitpush

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/sync/git"
)

const (
	// followEvery makes a new commit searchable before its author has switched windows.
	followEvery = time.Second
	// idleShare keeps looking for changes to a twentieth of the time, however much there is to look at.
	idleShare = 20
	// retryEvery keeps a source that can't be pushed from being uploaded over and over.
	retryEvery = 30 * time.Second
	// compareEvery is how often the server is asked what it has. It may have lost data, or have had another push.
	compareEvery = 30 * time.Second
	// refsPerLook is how long one source's import of refs may keep the others waiting. The next look goes on with it.
	refsPerLook = 10 * time.Second
)

// FollowConfig says what Follow keeps indexed.
type FollowConfig struct {
	Client *client.Client
	// Paths are as for Discover.
	Paths []string
	Refs  Selection
	// LinksFile, if set, keeps where links have led from one run to the next.
	LinksFile string
	// Progress takes the summary of the first pass, and its progress bar if it is a terminal.
	Progress io.Writer
	Log      *slog.Logger
	// Indexed, if set, is called once the first pass is searchable.
	Indexed func()
}

// Follow indexes the paths, and then pushes new commits, changed folders and
// new repositories under them until ctx ends. It deletes no repository, and names
// none, so of a plain folder that others can read it only withdraws the old text. It fails only
// if Discover does at the start.
func Follow(ctx context.Context, config FollowConfig) error {
	f := follower{FollowConfig: config, now: time.Now}
	if err := f.start(ctx); err != nil {
		return err
	}
	pause := followEvery
	for wait.Sleep(ctx, min(pause, withdrawAfter)) {
		pause = f.wake(ctx, pause-withdrawAfter)
	}
	return nil
}

// wake returns how long to rest. A rest that has time left goes on, since only withdrawals can't wait for its end.
func (f *follower) wake(ctx context.Context, left time.Duration) time.Duration {
	if left <= 0 {
		return f.look(ctx)
	}
	f.update(ctx, f.changedSharedFolders(ctx))
	return left
}

// look pushes what has changed, and returns how long to rest. Only reading the disk counts for that, and no wait for the server.
func (f *follower) look(ctx context.Context) (pause time.Duration) {
	f.compare(ctx)
	began := f.now()
	changed := f.changed(ctx)
	pause = max(followEvery, idleShare*f.now().Sub(began))
	f.update(ctx, changed)
	return pause
}

func (f *follower) update(ctx context.Context, changed []*Source) {
	f.push(ctx, changed)
	f.saveLinks()
	f.withdrawOutdated(ctx)
	f.reportStopped(ctx)
}

type follower struct {
	FollowConfig
	now func() time.Time
	// known is by path.
	known map[string]*followed
	// links is what LinksFile has.
	links map[string]string
	// askedAt is when the server was last asked what it has, and nested was last cleared.
	askedAt time.Time
	nested  nestedRepos
	// reported are the names that the server has as stopped, in order.
	reported []string
	// hasNewReason says that one of those has stopped for another reason than the server has.
	hasNewReason bool
}

type followed struct {
	source *Source
	// pushed is the server's commit, as last known, and damaged says that it needs all its files again.
	pushed  string
	damaged bool
	// refs are the selected ones that the source had at its last push. comparesRefs says that the server's are due to be checked against those.
	refs         []git.Ref
	comparesRefs bool
	// isNeedless says that its last push ended with ErrNoRest.
	isNeedless bool
	// stoppedAt is when its repository ceased to be kept fresh, or zero if it is. whyStopped is for the admin.
	stoppedAt  time.Time
	whyStopped string
	// renamedTo is its repository's name, if the admin has given it another that no push has found yet.
	renamedTo string
	// linkedTo is the place to which its path led at its last push, if a link now leads it elsewhere.
	linkedTo string
	// goneFrom is the place of the repository that has its name, if that is a folder which is gone.
	goneFrom string
	// failure is the last error logged, and retry the time to try again.
	failure string
	retry   time.Time
	// isLeftOut says that looks have passed it over since its last push, which has been logged. It is pushed as soon as it is back.
	isLeftOut bool
	// mayBeOthers says that it was left out from the start, so another pusher may keep it fresh. It is stale only while it is behind.
	mayBeOthers bool
	// omissions are those of its last push, which have been logged.
	omissions  []string
	withdrawal withdrawal
}

func (f *follower) start(ctx context.Context) error {
	f.known, f.nested = map[string]*followed{}, nestedRepos{}
	f.compare(ctx)
	found, err := Discover(ctx, f.Paths)
	if err != nil {
		return err
	}
	_ = found.findUnreached(ctx, f.Client) // If the server is away, the pushes say so.
	f.recallLinks()
	f.recallLeftOut(ctx, found)
	f.first(ctx, found)
	return nil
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
		state := &followed{source: source, pushed: u.Repo.AcknowledgedCommit}
		state.mayBeOthers = u.Repo.Sync == "" && source.IsGit()
		if u.Repo.Sync == followerSync || hasLostGit || state.mayBeOthers {
			f.known[source.Path] = state
		}
	}
	f.noteMissed(ctx, found.places())
}

func (f *follower) push(ctx context.Context, sources []*Source) {
	for _, source := range sources {
		source.isFollowed = true
	}
	changed := Found{Sources: sources}
	began := f.now()
	options := Options{Refs: f.Refs, yields: func() bool { return f.now().Sub(began) >= refsPerLook }}
	changed.PushAll(ctx, f.Client, options, io.Discard, func(source *Source, result Result, err error) {
		if f.record(ctx, source, result, err) && result.Changed {
			f.Log.Info("pushed", "repo", result.Repo, "commit", result.Commit, "files", result.Files)
		}
		source.refMemory.Log(f.Log, source.Name, result.RefOutcome)
	})
}

func (f *follower) first(ctx context.Context, found Found) {
	began := time.Now()
	for _, source := range found.Sources {
		f.known[source.Path] = f.firstState(source)
	}
	f.noteAbandoned(found.places())
	indexed, wanted := 0, 0
	found.PushAll(ctx, f.Client, Options{Refs: f.Refs, Wait: true}, f.Progress, func(source *Source, result Result, err error) {
		if !errors.Is(err, ErrNoRest) {
			wanted++
		}
		if f.record(ctx, source, result, err) {
			indexed++
		}
		source.refMemory.Log(f.Log, source.Name, RefOutcome{LeftOut: result.LeftOut})
	})
	f.saveLinks()
	if ctx.Err() != nil {
		return
	}
	f.reportStopped(ctx)
	fmt.Fprintf(f.Progress, "Indexed %d of %s in %.1f s; following new commits.\n%s", indexed,
		english.Plural(wanted, "repository", "repositories"), time.Since(began).Seconds(), found.Notice(ctx))
	if f.Indexed != nil {
		f.Indexed()
	}
}

// record notes the outcome of a push, and reports whether it succeeded.
func (f *follower) record(ctx context.Context, source *Source, result Result, err error) bool {
	state := f.known[source.Path]
	if errors.Is(err, ErrNoRest) {
		*state = followed{source: source, isNeedless: true}
		return false
	}
	if err == nil {
		omissions := source.Omissions()
		for _, line := range omissions {
			if !slices.Contains(state.omissions, line) {
				f.Log.Warn(line)
			}
		}
		*state = followed{source: source, pushed: result.Commit, refs: result.listed, comparesRefs: result.hasYielded, omissions: omissions}
		return true
	}
	isRefusedGuess := api.HasCode(err, api.CodeHasReaders)
	if err.Error() != state.failure && ctx.Err() == nil {
		log := f.Log.With("path", source.Path, "error", err)
		if refusal, ok := errors.AsType[*api.Error](err); ok && (isRefusedGuess || refusal.Code == api.CodeOtherSource) {
			log = log.With("hint", refusal.Hint+" To give a name, run 'spur push --repo NAME PATH'.")
		}
		if isRefusedGuess {
			log.Warn("stopped following this while others can read it; their answers say that it is stale")
		} else {
			log.Warn("can't index this yet, and will try again")
		}
	}
	state.failure, state.retry = err.Error(), time.Now().Add(retryEvery)
	state.isLeftOut = false
	switch {
	case isRefusedGuess:
		f.markStopped(state, whyRefused)
		state.retry = time.Time{} // Asking again uploads nothing.
	case f.hasOwnRepo(ctx, state):
		f.markStopped(state, whyFailed)
	default:
		state.stoppedAt = time.Time{} // Another source may be keeping it fresh.
	}
	return false
}

// compare replaces what the follower remembers of its pushes with what the server has.
func (f *follower) compare(ctx context.Context) {
	if f.now().Sub(f.askedAt) < compareEvery {
		return
	}
	f.askedAt = f.now()
	clear(f.nested)
	byName, nameAt := map[string]api.Repo{}, map[string]string{}
	var reported []string
	for repo, err := range f.Client.Repos(ctx) {
		if err != nil {
			return // It is asked again later.
		}
		byName[strings.ToLower(repo.Name)], nameAt[repo.Origin.Place] = repo, repo.Name
		if repo.Sync == followerSync {
			reported = append(reported, repo.Name)
		}
	}
	slices.Sort(reported)
	f.reported = reported
	for _, state := range f.known {
		repo, exists := byName[strings.ToLower(state.source.Name)]
		if !exists {
			// One that the admin has deleted stays away until it changes. One that is renamed is found by that push.
			state.renamedTo = nameAt[state.source.Origin.Place]
			continue
		}
		state.pushed, state.damaged, state.renamedTo = repo.AcknowledgedCommit, repo.Damaged, ""
		if state.hasLedTo(repo.Origin.Place) {
			state.comparesRefs = !f.Refs.IsEmpty() && state.source.IsGit()
		} else {
			state.stoppedAt = time.Time{} // Another source has taken it over.
		}
	}
}

func (s *followed) hasLedTo(place string) bool {
	return place == s.source.Origin.Place || (place != "" && (place == s.linkedTo || place == s.goneFrom))
}

// replacedBy returns the state of another source at the same path.
func (s *followed) replacedBy(source *Source) *followed {
	return &followed{source: source, linkedTo: cmp.Or(s.linkedTo, s.source.Origin.Place)}
}

// changed returns the sources that need a push. It doesn't call the server.
func (f *follower) changed(ctx context.Context) []*Source {
	found, _ := discover(ctx, readable(f.Paths), f.nested) // A path that can't be read now may be back for the next pass.
	reached := found.places()
	f.noteMissed(ctx, reached)
	var changed []*Source
	for _, source := range found.Sources {
		state := f.known[source.Path]
		switch {
		case state == nil:
			f.known[source.Path] = f.firstState(source)
			changed = append(changed, source)
		case state.source.Origin != source.Origin || state.source.IsGit() != source.IsGit():
			f.known[source.Path] = state.replacedBy(source)
			changed = append(changed, source)
		case state.due(ctx, f.Refs):
			changed = append(changed, state.source)
		}
	}
	f.noteAbandoned(reached)
	return changed
}

// noteMissed speaks once of each source that a look no longer finds, unless it was deleted from its folder.
func (f *follower) noteMissed(ctx context.Context, reached map[string]bool) {
	for path, state := range f.known {
		if reached[state.source.Origin.Place] {
			continue
		}
		if state.mayBeOthers && state.isAtHead(ctx) {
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

func (s *followed) isAtHead(ctx context.Context) bool {
	commit, err := s.source.tree.head(ctx)
	return err == nil && Result{Commit: s.pushed}.IsOf(commit)
}

func (s *followed) due(ctx context.Context, selection Selection) bool {
	if time.Now().Before(s.retry) {
		return false
	}
	if s.isNeedless {
		return s.source.tree.(*folder).hasVisibleFiles(ctx)
	}
	commit, branch, err := s.source.head(ctx)
	isPushed := isSameCommit(s.pushed, commit) || (commit == "" && s.pushed == noCommit)
	if err != nil || s.failure != "" || s.isLeftOut || s.damaged || !isPushed || branch.Ref != s.source.lastBranch || s.comparesRefs {
		return true
	}
	if commit == "" {
		return false
	}
	refs, err := s.source.refs(ctx, selection)
	return err != nil || !slices.Equal(refs, s.refs)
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
