package gitpush

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/terminal"
)

const (
	// followEvery makes a new commit searchable before its author has switched windows.
	followEvery = time.Second
	// idleShare keeps looking for changes to a twentieth of the time, as far as longestPause allows.
	idleShare = 20
	// longestPause lets a change be noticed, and a deleted file be withdrawn, within a minute.
	longestPause = withdrawAfter
	// retryEvery keeps a source that can't be pushed from being uploaded over and over.
	retryEvery = 30 * time.Second
	// retryHistoryEvery does the same for a history that is too large, or that a shallow clone lacks.
	retryHistoryEvery = 10 * time.Minute
	// compareEvery is how often the server is asked what it has. It may have lost data, or have had another push.
	compareEvery = 30 * time.Second
	// askOriginEvery is how often a shared clone's origin is asked while nothing changes in the clone.
	askOriginEvery = time.Minute
	// behindAfter is how long a push may run before answers call its repository stale.
	behindAfter = 20 * time.Second
	// workTreeWithin is how long a search for repositories waits for git to read one work tree.
	workTreeWithin = 10 * time.Second
	// refsPerPush is how long an import of refs may keep its own default branch waiting. The next push goes on with it.
	refsPerPush = 10 * time.Second
)

// FollowConfig says what Follow keeps indexed.
type FollowConfig struct {
	Client *client.Client
	// Paths are as for Discover.
	Paths []string
	Refs  Selection
	// History is as in Options.
	History api.History
	// Progress takes the summary of the first pass, and its progress: a bar if it is a terminal, and otherwise lines.
	Progress io.Writer
	Log      *slog.Logger
}

// Follow indexes the paths, and then pushes new commits, changed folders and
// new repositories under them until ctx ends. It deletes no repository, and names
// none, so of a plain folder that others can read it only withdraws the old text. It fails only
// if Discover does at the start.
func Follow(ctx context.Context, config FollowConfig) error {
	f := newFollower(config)
	if err := f.start(ctx); err != nil {
		return err
	}
	for pause := followEvery; f.rest(ctx, pause); {
		pause = f.look(ctx)
	}
	f.awaitJobs()
	return nil
}

// follower is one goroutine that looks for changes, and keeps what is known of each source.
//
// No source may hold up another. So whatever can take long, such as a push, a withdrawal or a search for repositories,
// is a job in a goroutine of its own. A job touches nothing of the follower's, and sends back a function that records its outcome.
type follower struct {
	FollowConfig
	now func() time.Time
	// known is by path.
	known map[string]*followed

	// outcomes has what the jobs send back, and jobs counts those that haven't sent their last.
	outcomes chan func()
	jobs     int
	turns    *turns

	// askedAt is when the server was last asked what it has, and nested last expired.
	askedAt time.Time
	nested  *nestedRepos
	// discovery is set while a search for repositories is running, and takes its result.
	discovery chan Found
	// lookWithin is how long a look waits for a search for repositories, and for each source.
	lookWithin time.Duration

	// reported are the names that the server has as stopped, in order.
	reported []string
	// hasNewReason says that one of those has stopped for another reason than the server has.
	hasNewReason bool
}

func newFollower(config FollowConfig) *follower {
	return &follower{
		FollowConfig: config, now: time.Now, known: map[string]*followed{}, nested: newNestedRepos(workTreeWithin), lookWithin: 3 * time.Second,
		// A push that ends during a look needn't wait for that to end.
		outcomes: make(chan func(), 1024), turns: newTurns(),
	}
}

// startJob runs work in the background, and then the function that it returns on the follower's goroutine.
func (f *follower) startJob(work func() (record func())) {
	f.jobs++
	go func() {
		record := work()
		f.outcomes <- func() {
			f.jobs--
			record()
		}
	}()
}

func (f *follower) awaitJobs() {
	for f.jobs > 0 {
		(<-f.outcomes)()
	}
}

// rest records the outcomes that arrive during a pause, and reports whether ctx is still live.
func (f *follower) rest(ctx context.Context, pause time.Duration) bool {
	over := time.After(pause)
	for {
		if len(f.outcomes) == 0 {
			f.reportStopped(ctx)
		}
		select {
		case record := <-f.outcomes:
			record()
		case <-over:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

// look starts a push of what has changed, and returns how long to rest. Only reading the disk counts for that, and no wait for the server.
func (f *follower) look(ctx context.Context) (pause time.Duration) {
	f.compare(ctx)
	began := f.now()
	changed := f.changed(ctx)
	pause = min(max(followEvery, idleShare*f.now().Sub(began)), longestPause)
	f.push(ctx, changed)
	return pause
}

func (f *follower) start(ctx context.Context) error {
	found, err := discoverApart(ctx, f.Paths, f.nested)
	if err != nil {
		return err
	}
	_ = found.findUnreached(ctx, f.Client) // If the server is away, the pushes say so.
	for _, source := range found.Sources {
		f.known[source.Path] = &followed{source: source}
	}
	f.recallLeftOut(ctx, found)
	f.first(ctx, found)
	f.compare(ctx)
	return nil
}

func (f *follower) first(ctx context.Context, found Found) {
	began := time.Now()
	found.Sources = f.handOver(found.Sources)
	options := Options{Refs: f.Refs, History: f.History, isFollowed: true, Wait: true, turns: f.turns}
	if !terminal.Is(f.Progress) {
		options.Progress = printProgress(f.Progress, len(found.Sources), time.Now)
	}
	f.startJob(func() func() {
		indexed, wanted := 0, 0
		found.PushAll(ctx, f.Client, options, f.Progress, func(source *Source, result Result, err error) {
			if !errors.Is(err, ErrNoRest) {
				wanted++
			}
			if err == nil {
				indexed++
			}
			f.outcomes <- func() {
				source.refMemory.Log(f.Log, source.Name, RefOutcome{LeftOut: result.LeftOut})
				f.record(ctx, source, result, err)
			}
		})
		limited, cancel := context.WithTimeout(ctx, f.nested.patience)
		defer cancel()
		took, notice := time.Since(began), found.Notice(limited)
		return func() {
			if ctx.Err() != nil {
				return
			}
			f.reportStopped(ctx)
			fmt.Fprintf(f.Progress, "Indexed %d of %s in %.1f s; following new commits.\n%s", indexed,
				english.Plural(wanted, "repository", "repositories"), took.Seconds(), notice)
		}
	})
}

func (f *follower) push(ctx context.Context, sources []*Source) {
	if len(sources) == 0 {
		return
	}
	changed := Found{Sources: f.handOver(sources)}
	now := f.now
	began := now()
	options := Options{Refs: f.Refs, History: f.History, isFollowed: true, turns: f.turns, yields: func() bool { return now().Sub(began) >= refsPerPush }}
	f.startJob(func() func() {
		changed.PushAll(ctx, f.Client, options, io.Discard, func(source *Source, result Result, err error) {
			f.outcomes <- func() {
				if err == nil && result.Changed {
					f.Log.Info("pushed", "repo", result.Repo, "commit", result.Commit, "files", result.Files)
				}
				source.refMemory.Log(f.Log, source.Name, result.RefOutcome)
				f.record(ctx, source, result, err)
			}
		})
		return func() {}
	})
}

// handOver returns copies of some sources for a job to push, since a push may change a source's name. record takes each back.
func (f *follower) handOver(sources []*Source) (copies []*Source) {
	for _, source := range sources {
		f.known[source.Path].pushingSince = f.now()
		copies = append(copies, new(*source))
	}
	return copies
}

// record notes the outcome of a push.
func (f *follower) record(ctx context.Context, source *Source, result Result, err error) {
	state := f.known[source.Path]
	isSlow := state.isSlow && f.now().Sub(state.pushingSince) >= f.lookWithin
	switch {
	case errors.Is(err, ErrNoRest):
		*state = followed{source: source, isNeedless: true}
	case err == nil:
		f.recordSuccess(state, source, result)
	default:
		state.source, state.pushingSince = source, time.Time{}
		f.recordFailure(ctx, state, result, err)
	}
	state.isSlow = isSlow
	if isSlow && state.retry.IsZero() {
		state.retry = f.now().Add(longestPause)
	}
}

func (f *follower) recordSuccess(state *followed, source *Source, result Result) {
	warnings := append(source.Omissions(), result.Warnings()...)
	if result.Stale != "" {
		warnings = append(warnings, fmt.Sprintf("answers say that %s is stale, since %s", result.Repo, result.Stale))
	}
	var historyAt time.Time
	historyChain := state.historyChain
	if result.History != nil {
		historyChain = result.History.Chain
	}
	if result.HistoryErr != nil {
		warnings = append(warnings, fmt.Sprintf("%s: %v", result.Repo, result.HistoryErr))
	}
	if result.KeptHistory != "" {
		warnings = append(warnings, result.KeptHistory)
	}
	if IsHopeless(result.HistoryErr) {
		historyAt = f.now().Add(retryHistoryEvery)
	}
	for _, line := range warnings {
		if !slices.Contains(state.warnings, line) {
			f.Log.Warn(line)
		}
	}
	*state = followed{
		source: source, pushed: result.Commit, refs: result.listed, needsPush: result.hasYielded, warnings: warnings, audience: result.audience,
		cue: result.cue, askOriginAt: f.now().Add(askOriginEvery), needsAnswer: result.needsAnswer,
		stoppedAt: state.stoppedAt, whyStopped: state.whyStopped, historyAt: historyAt, isVouched: result.IsVouched,
	}
	state.historyChain = historyChain
	if result.needsAnswer {
		state.askOriginAt = f.now().Add(retryEvery)
	}
	switch {
	case result.Stale != "":
		f.markStopped(state, result.Stale)
	case result.hasYielded:
		f.markStopped(state, whyBehind)
	default:
		state.stoppedAt = time.Time{}
	}
}

func (f *follower) recordFailure(ctx context.Context, state *followed, result Result, err error) {
	isRefusedGuess := api.HasCode(err, api.CodeHasReaders)
	if err.Error() != state.failure && ctx.Err() == nil {
		log := f.Log.With("path", state.source.Path, "error", err)
		if refusal, ok := errors.AsType[*api.Error](err); ok && (isRefusedGuess || refusal.Code == api.CodeOtherSource) {
			log = log.With("hint", refusal.Hint+" To give a name, run 'spur push --repo NAME PATH'.")
		}
		if isRefusedGuess {
			log.Warn("stopped following this while others can read it; their answers say that it is stale")
		} else {
			log.Warn("can't index this yet, and will try again")
		}
	}
	state.failure, state.retry = err.Error(), f.now().Add(retryEvery)
	state.isLeftOut = false
	switch {
	case isRefusedGuess:
		f.markStopped(state, whyRefused)
		if result.cue == "" {
			state.retry = time.Time{} // Asking again uploads nothing, and calls no origin.
		}
		f.withdrawOutdated(ctx, state)
	case f.hasOwnRepo(ctx, state):
		f.markStopped(state, whyFailed)
	default:
		state.stoppedAt = time.Time{} // Another source may be keeping it fresh.
	}
}

// compare replaces what the follower remembers of its pushes with what the server has.
func (f *follower) compare(ctx context.Context) {
	if f.now().Sub(f.askedAt) < compareEvery {
		return
	}
	f.askedAt = f.now()
	f.nested.expire()
	byName, onServer := map[string]api.Repo{}, newFolders()
	var reported []string
	for repo, err := range f.Client.Repos(ctx) {
		if err != nil {
			return // It is asked again later.
		}
		byName[strings.ToLower(repo.Name)] = repo
		onServer.add(repo)
		if repo.Sync == followerSync {
			reported = append(reported, repo.Name)
		}
	}
	slices.Sort(reported)
	f.reported = reported
	for _, state := range f.known {
		repo, exists := byName[strings.ToLower(state.source.Name)]
		state.renamedTo = ""
		if own := onServer.own(&state.source.Identity); !exists && len(own) > 0 {
			// The next push finds it by that name.
			repo, state.renamedTo = own[0], own[0].Name
		} else if !exists {
			continue // One that the admin has deleted stays away until it changes.
		}
		f.compareWith(state, repo)
	}
}

func (f *follower) compareWith(state *followed, repo api.Repo) {
	state.pushed = repo.AcknowledgedCommit
	if !state.hasLedTo(repo.Origin) {
		state.stoppedAt = time.Time{} // Another source has taken it over.
		return
	}
	if state.isPushing() {
		// A repository that was stale as this run began stays so until its push says otherwise.
		isLate := repo.Sync == followerSync || f.now().Sub(state.pushingSince) >= behindAfter
		if isLate && state.stoppedAt.IsZero() {
			f.markStopped(state, whyBehind)
		}
		return
	}
	isGit := state.source.IsGit()
	comparesRefs := isGit && !f.Refs.IsEmpty() && state.cue == ""
	// A shallow clone can't give them, so it is tried once.
	triesDates := isGit && repo.NeedsDates && !state.triedDates
	state.triedDates = repo.NeedsDates
	// A chain that a push leaves alone, as when it waits for its origin, is looked at once.
	doubtsHistory := DoubtsHistory(&repo, state.historyChain)
	if repo.HistoryChain != nil {
		state.historyChain = *repo.HistoryChain
	}
	triesHistory := isGit && doubtsHistory && !f.now().Before(state.historyAt)
	// A cluster keeps no evidence until its upgrade is finished, which `spur up` does after its first pushes.
	lacksEvidence := state.isVouched && repo.IsWithheld()
	hasOtherAudience := isGit && audienceOf(&repo) != state.audience
	state.needsPush = state.needsPush || repo.Damaged || triesDates || triesHistory || comparesRefs || lacksEvidence || hasOtherAudience
}
