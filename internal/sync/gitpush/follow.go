package gitpush

import (
	"context"
	"fmt"
	"io"
	"log/slog"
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
	// damageEvery is how often the server is asked whether a repository needs all its files again.
	damageEvery = 30 * time.Second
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
	found, err := Discover(config.Paths)
	if err != nil {
		return err
	}
	f := follower{FollowConfig: config, known: map[string]*followed{}}
	f.first(ctx, found)
	pause := followEvery
	for wait.Sleep(ctx, pause) {
		began := time.Now()
		f.noteDamage(ctx)
		changed := f.changed(ctx)
		pause = max(followEvery, idleShare*time.Since(began))
		PushAll(ctx, f.Client, changed, Options{}, io.Discard, func(source *Source, result Result, err error) {
			if f.record(ctx, source, result, err) && result.Changed {
				f.Log.Info("pushed", "repo", result.Repo, "commit", result.Commit, "files", result.Files)
			}
		})
	}
	return nil
}

type follower struct {
	FollowConfig
	// known is by path.
	known map[string]*followed
	// askedAt is when the server was last asked about damage.
	askedAt time.Time
}

type followed struct {
	source *Source
	pushed string
	// failure is the last error logged, and retry the time to try again.
	failure string
	retry   time.Time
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
		english.Plural(len(found.Sources), "repository", "repositories"), time.Since(began).Seconds(), found.LooseNotice())
	if f.Indexed != nil {
		f.Indexed()
	}
}

// record notes the outcome of a push, and reports whether it succeeded.
func (f *follower) record(ctx context.Context, source *Source, result Result, err error) bool {
	state := f.known[source.Path]
	if err == nil {
		*state = followed{source: source, pushed: result.Commit}
		return true
	}
	if err.Error() != state.failure && ctx.Err() == nil {
		log := f.Log.With("path", source.Path, "error", err)
		if api.HasCode(err, api.CodeOtherSource) {
			log = log.With("hint", "To replace that repository and take over its readers, run 'spur push --repo NAME PATH' once.")
		}
		log.Warn("can't index this yet, and will try again")
	}
	state.failure, state.retry = err.Error(), time.Now().Add(retryEvery)
	return false
}

// noteDamage makes the repositories that have lost data due for a push.
func (f *follower) noteDamage(ctx context.Context) {
	if time.Since(f.askedAt) < damageEvery {
		return
	}
	f.askedAt = time.Now()
	status, err := f.Client.Status(ctx)
	if err != nil {
		return // It is asked again later.
	}
	for _, state := range f.known {
		if slices.ContainsFunc(status.Damaged, func(name string) bool { return strings.EqualFold(name, state.source.Name) }) {
			state.pushed = ""
		}
	}
}

// changed returns the sources that need a push. It doesn't call the server.
func (f *follower) changed(ctx context.Context) []*Source {
	found, _ := Discover(existing(f.Paths)) // A path that can't be read now may be back for the next pass.
	var changed []*Source
	for _, source := range found.Sources {
		state := f.known[source.Path]
		if state == nil || state.source.Origin != source.Origin || state.source.IsGit() != source.IsGit() {
			f.known[source.Path] = &followed{source: source}
			changed = append(changed, source)
		} else if state.due(ctx) {
			changed = append(changed, state.source)
		}
	}
	return changed
}

func (s *followed) due(ctx context.Context) bool {
	if s.failure != "" {
		return time.Now().After(s.retry)
	}
	commit, err := s.source.tree.head(ctx)
	return err != nil || (commit != s.pushed && (commit != "" || s.pushed != noCommit))
}

func existing(paths []string) (kept []string) {
	for _, path := range paths {
		if _, err := Open(path); err == nil {
			kept = append(kept, path)
		}
	}
	return kept
}
