package gitpush

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/wait"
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
)

// FollowConfig says what Follow keeps indexed.
type FollowConfig struct {
	Client *client.Client
	// Paths are as for Discover.
	Paths []string
	// Progress takes the summary of the first pass, and its progress bar if it is a terminal.
	Progress io.Writer
	Log      *slog.Logger
	// Indexed, if set, is called once the first pass is searchable.
	Indexed func()
}

// Follow indexes the paths, and then pushes new commits, changed folders and
// new repositories under them until ctx ends. It deletes no repository. It
// fails only if a path can't be opened at the start.
func Follow(ctx context.Context, config FollowConfig) error {
	f := follower{FollowConfig: config, now: time.Now}
	if err := f.start(ctx); err != nil {
		return err
	}
	pause := followEvery
	for wait.Sleep(ctx, pause) {
		pause = f.look(ctx)
	}
	return nil
}

// look pushes what has changed, and returns how long to rest. Only reading the disk counts for that, and no wait for the server.
func (f *follower) look(ctx context.Context) (pause time.Duration) {
	f.compare(ctx)
	began := f.now()
	changed := f.changed(ctx)
	pause = max(followEvery, idleShare*f.now().Sub(began))
	f.push(ctx, changed)
	return pause
}

type follower struct {
	FollowConfig
	now func() time.Time
	// known is by path.
	known map[string]*followed
	// askedAt is when the server was last asked what it has. survey has its answer, and what was pushed since.
	askedAt time.Time
	survey  *survey
}

type followed struct {
	source *Source
	// pushed is the server's commit, as last known, and damaged says that it needs all its files again.
	pushed  string
	damaged bool
	// without is the note of a plain folder's clones that the server was last given, or found to have.
	without string
	// failure is the last error logged, and retry the time to try again.
	failure string
	retry   time.Time
	// isLeftOut says that the user has been told so.
	isLeftOut bool
}

func (f *follower) start(ctx context.Context) error {
	f.known, f.survey = map[string]*followed{}, newSurvey()
	f.compare(ctx)
	found, err := f.survey.askAndDiscover(ctx, f.Client, f.Paths)
	if err != nil {
		found, err = f.survey.discover(ctx, f.Paths) // If it is the server that is away, the push says so.
	}
	if err != nil {
		return err
	}
	f.survey.remember(found.Sources)
	f.first(ctx, found)
	return nil
}

func (f *follower) push(ctx context.Context, sources []*Source) {
	for _, source := range sources {
		source.isFollowed = !source.IsGit() && f.survey.followed[source.Origin.Place]
	}
	PushAll(ctx, f.Client, sources, Options{}, io.Discard, func(source *Source, result Result, err error) {
		if f.record(ctx, source, result, err) && result.Changed {
			f.Log.Info("pushed", "repo", result.Repo, "commit", result.Commit, "files", result.Files)
		}
	})
}

func (f *follower) first(ctx context.Context, found Found) {
	began := time.Now()
	for _, source := range found.Sources {
		f.known[source.Path] = &followed{source: source}
	}
	indexed := 0
	PushAll(ctx, f.Client, found.Sources, Options{Wait: true}, f.Progress, func(source *Source, result Result, err error) {
		if f.record(ctx, source, result, err) {
			indexed++
		}
	})
	if ctx.Err() != nil {
		return
	}
	fmt.Fprintf(f.Progress, "Indexed %d of %s in %.1f s; following new commits.\n%s", indexed,
		english.Plural(len(found.Sources), "repository", "repositories"), time.Since(began).Seconds(), found.Notice(ctx))
	if f.Indexed != nil {
		f.Indexed()
	}
}

// record notes the outcome of a push, and reports whether it succeeded.
func (f *follower) record(ctx context.Context, source *Source, result Result, err error) bool {
	state := f.known[source.Path]
	if err == nil {
		source.takeNote(result.Origin)
		*state = followed{source: source, pushed: result.Commit, without: source.noteOfClones()}
		f.survey.note(source.Origin.Place, &api.Repo{AcknowledgedCommit: result.Commit})
		f.survey.replaceClones(source.Origin.Place, result.Origin.Without)
		f.survey.followed[source.Origin.Place] = !source.IsGit()
		return true
	}
	if err.Error() != state.failure && ctx.Err() == nil {
		log := f.Log.With("path", source.Path, "error", err)
		if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeOtherSource {
			hint := refusal.Hint + " To give a name, run 'spur push --repo NAME PATH'."
			if source.isFormerRepo {
				hint += " If it is still refused a minute later, restart 'spur up'."
			}
			log = log.With("hint", hint)
		}
		log.Warn("can't index this yet, and will try again")
	}
	state.failure, state.retry = err.Error(), time.Now().Add(retryEvery)
	return false
}

// compare replaces what the follower remembers of its pushes with what the server has.
func (f *follower) compare(ctx context.Context) {
	if f.now().Sub(f.askedAt) < compareEvery {
		return
	}
	f.askedAt = f.now()
	byName, fresh := map[string]api.Repo{}, newSurvey()
	err := fresh.readList(ctx, f.Client, func(repo api.Repo) { byName[strings.ToLower(repo.Name)] = repo })
	if err != nil {
		return // It is asked again later.
	}
	fresh.split, fresh.followed, fresh.sightings = f.survey.split, f.survey.followed, f.survey.sightings
	f.survey = fresh
	for _, state := range f.known {
		// One that the admin has deleted stays away until it changes. One that is renamed is found by that push.
		if repo, exists := byName[strings.ToLower(state.source.Name)]; exists {
			recorded := ParseOrigin(repo.Source)
			state.pushed, state.damaged, state.without = repo.AcknowledgedCommit, repo.Damaged, recorded.Without
			state.source.takeNote(recorded)
		}
	}
}

// changed returns the sources that need a push. It doesn't call the server.
func (f *follower) changed(ctx context.Context) []*Source {
	found, _ := f.survey.discover(ctx, readable(f.Paths)) // A path that can't be read now may be back for the next pass.
	f.survey.remember(found.Sources)
	reached := found.places()
	f.survey.stopFollowingAllBut(reached)
	f.warnOfLeftOut(reached)
	var changed []*Source
	for _, source := range found.Sources {
		state := f.known[source.Path]
		if state == nil || !state.source.isReadAs(source) {
			if state != nil {
				source.keepMemoryOf(state.source)
			}
			f.known[source.Path] = &followed{source: source}
			changed = append(changed, source)
		} else if state.due(ctx) || f.hasReturned(state) {
			changed = append(changed, state.source)
		}
	}
	return changed
}

// warnOfLeftOut speaks once of each source that a look no longer finds, though its folder is still there.
func (f *follower) warnOfLeftOut(reached map[string]bool) {
	for path, state := range f.known {
		isLeftOut := !reached[state.source.Origin.Place] && state.pushed != "" && isStillThere(path) && !reached[LocalPlace(path)]
		if isLeftOut && !state.isLeftOut {
			f.Log.Warn("this is now left out, so its repository isn't updated; to follow it, give its path", "path", path, "repo", state.source.Name)
		}
		state.isLeftOut = isLeftOut
	}
}

// hasReturned reports a plain folder that a look has missed since its push. It counts as followed only after another.
func (f *follower) hasReturned(state *followed) bool {
	return state.failure == "" && !state.source.IsGit() && !f.survey.followed[state.source.Origin.Place]
}

// isReadAs reports whether two sources at one path would give the same files.
func (s *Source) isReadAs(other *Source) bool {
	if s.Origin != other.Origin || s.IsGit() != other.IsGit() || s.isDivided != other.isDivided || s.isFormerRepo != other.isFormerRepo {
		return false
	}
	if s.IsGit() {
		return true
	}
	a, b := s.tree.(*folder), other.tree.(*folder)
	return s.earlierDivision == other.earlierDivision && slices.Equal(a.apart, b.apart) && slices.Equal(a.hiddenRepos, b.hiddenRepos)
}

// keepMemoryOf hands on what another reading of the same plain folder has seen, which the server may not have yet.
func (s *Source) keepMemoryOf(earlier *Source) {
	now, isPlain := s.tree.(*folder)
	before, wasPlain := earlier.tree.(*folder)
	if isPlain && wasPlain && s.Origin == earlier.Origin {
		now.clones, now.rules = before.clones, before.rules
	}
}

func (s *followed) due(ctx context.Context) bool {
	if s.failure != "" {
		return time.Now().After(s.retry)
	}
	commit, err := s.source.tree.head(ctx)
	return err != nil || s.damaged || s.source.noteOfClones() != s.without || (commit != s.pushed && (commit != "" || s.pushed != noCommit))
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
