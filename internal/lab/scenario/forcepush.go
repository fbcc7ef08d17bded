package scenario

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/local"
)

const (
	// watchEvery is how often the monorepo is searched while it is rewritten.
	watchEvery = 200 * time.Millisecond
	// lagAfter is the age from which the API promises to report a push that isn't searchable.
	lagAfter = 10 * time.Second
	// maxRewrite ends the traffic if a force-push never lands.
	maxRewrite = 2 * time.Hour
)

var errNoMonorepo = errors.New("the corpus has no monorepo; load one with --monorepo-files")

// rewrite is a force-push in progress.
type rewrite struct {
	*Stage
	repo     *corpus.Repo
	revision int
	// acknowledged is nil until then.
	acknowledged atomic.Pointer[time.Time]
	// segments is the most that watch has seen in one replica's folder.
	segments int
}

// ForcePush plays traffic alone, and then during a push that rewrites every file of the monorepo.
func (s *Stage) ForcePush(ctx context.Context, traffic load.Traffic) error {
	if s.Corpus.MonorepoFiles == 0 {
		return errNoMonorepo
	}
	base, err := s.Revision(ctx, corpus.MonorepoName)
	if err != nil {
		return err
	}
	if err := s.awaitIndexed(ctx, corpus.MonorepoName, corpus.Commit(base)); err != nil {
		return err
	}
	r := &rewrite{Stage: s, repo: s.Corpus.Monorepo(), revision: base + 1}
	before := s.Play(ctx, traffic)

	began, stop := time.Now(), s.watchMemory()
	defer stop()
	group, running := errgroup.WithContext(ctx)
	playing, stopPlaying := context.WithCancel(running)
	defer stopPlaying()
	var during load.Run
	group.Go(func() error {
		traffic.Duration = maxRewrite
		during = s.Play(playing, traffic)
		return nil
	})
	group.Go(func() error {
		defer stopPlaying()
		return r.watch(running)
	})
	group.Go(func() error { return r.push(running) })
	if err := errors.Join(group.Wait(), before.Err(), during.Err()); err != nil {
		return err
	}

	p99 := func(run load.Run, class string) float64 { return load.Summarize(run.Samples, class).MS(0.99) }
	s.within(2, "search p99", p99(during, load.ClassOrdinary), "before", p99(before, load.ClassOrdinary))
	s.noteRefusals(during)
	s.notePushes(during, began)
	s.goal(p99(during, load.ClassSearchable) <= 5000, "other pushes are searchable in %s ms at p99, and were in %s before (goal 5000)",
		load.Number(p99(during, load.ClassSearchable)), load.Number(p99(before, load.ClassSearchable)))
	if peak := stop(); len(peak) > 0 {
		s.goal(peak["gateway"] < 1000, "%v (goal under 1000 for the gateway)", peak)
		s.goal(r.segments <= 20, "a replica had up to %d segments on its disk (goal 20)", r.segments)
	}
	return r.timeSmallPushes(ctx)
}

// push sends the rewrite. With Kill, the gateway dies a third of the way through the first
// attempt, the catalog at two thirds of the next, and a shard process while it is being indexed.
func (r *rewrite) push(ctx context.Context) error {
	push := load.Revise(r.repo, r.revision)
	files, victims := push.Files, []string{"gateway", "catalog"}
	var killed error
	push.Files = func(yield func(corpus.File) bool) {
		sent := 0
		for file := range files {
			sent++
			if len(victims) > 0 && sent == push.Header.Files*(3-len(victims))/3 {
				killed = errors.Join(killed, r.kill(victims[0], math.MaxInt))
				victims = victims[1:]
			}
			if !yield(file) {
				return
			}
		}
	}
	start := time.Now()
	pushed, err := r.Push(ctx, push)
	if err != nil {
		return fmt.Errorf("the force-push: %w", err)
	}
	r.acknowledged.Store(new(time.Now()))
	r.note("%d files uploaded in %.1f s, and acknowledged %.1f s later", push.Header.Files, pushed.Uploaded.Sub(start).Seconds(), time.Since(pushed.Uploaded).Seconds())
	return errors.Join(killed, r.kill("shard", 1))
}

// watch searches for the monorepo's marked files until it has seen the new commit
// several times. Each answer must be all of one commit, and must own up to its lag.
func (r *rewrite) watch(ctx context.Context) error {
	const confirmations = 5
	var old, fresh, lagging, failed int
	var switched time.Time
	for ; fresh < confirmations || r.acknowledged.Load() == nil; time.Sleep(watchEvery) {
		r.segments = max(r.segments, local.MostSegments(r.Data))
		search := load.RevisionSearch(r.repo, r.revision-1+min(fresh, 1))
		search.Readable, search.Limit = load.Stranger, api.MaxLimit
		acknowledged := r.acknowledged.Load()
		late := acknowledged != nil && time.Since(*acknowledged) > lagAfter
		answer, err := r.Search(ctx, "", search.Request())
		if ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			failed++
			continue
		}
		if err := load.Check(r.Corpus, &search, answer); err != nil {
			return fmt.Errorf("during the force-push: %w", err)
		}
		reported := slices.ContainsFunc(answer.Lag.Behind, func(b api.Behind) bool { return b.Repo == r.repo.Name })
		switch {
		case answer.Commits[r.repo.Name] == corpus.Commit(r.revision):
			fresh++
			if fresh == 1 {
				switched = time.Now()
			}
		case reported:
			old, lagging = old+1, lagging+1
		case late:
			return fmt.Errorf("an answer shows the old commit %v after the acknowledgement, and reports no lag", time.Since(*acknowledged))
		default:
			old++
		}
	}
	took := max(0, switched.Sub(*r.acknowledged.Load()))
	r.goal(took <= time.Minute, "searchable %.1f s after the acknowledgement (goal 60)", took.Seconds())
	r.note("%d answers showed the old commit (%d with its lag) and %d the new; none mixed them; %d searches failed", old, lagging, fresh, failed)
	return nil
}

func (r *rewrite) timeSmallPushes(ctx context.Context) error {
	if _, err := r.Settle(ctx, false); err != nil {
		return err
	}
	small := r.Corpus.Repo(r.Corpus.Repos - 1)
	added, _ := small.PlantFile()
	var huge, tiny timings
	for i := range r.Repeats {
		added.Path, added.Blob = fmt.Sprintf("src/added-%d.md", i), added.Blob.WithMark(fmt.Sprint(i))
		err := errors.Join(
			r.edit(ctx, r.repo.Name, "added", added, &huge), r.edit(ctx, r.repo.Name, "", deleted.apply(added), &huge),
			r.edit(ctx, small.Name, "added", added, &tiny), r.edit(ctx, small.Name, "", deleted.apply(added), &tiny))
		if err != nil {
			return err
		}
	}
	r.comparePushes(3, "a one-file push to the monorepo", huge, "to a small repository", tiny)
	return nil
}
