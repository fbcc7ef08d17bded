package scenario

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/load"
)

// HugeSettings changes the monorepo's stars and visibility, and puts them back. Traffic is played around each change.
func (s *Stage) HugeSettings(ctx context.Context, traffic load.Traffic) error {
	if s.Corpus.MonorepoFiles == 0 {
		return errNoMonorepo
	}
	stars := s.Corpus.Monorepo().Settings().Stars
	return errors.Join(
		s.changeMonorepo(ctx, traffic, "gaining stars", api.RepoPatch{Stars: new(stars + 100_000)}, true),
		s.changeMonorepo(ctx, traffic, "turning private", api.RepoPatch{Public: new(false)}, false),
		s.changeMonorepo(ctx, traffic, "turning public", api.RepoPatch{Public: new(true), Stars: &stars}, true))
}

func (s *Stage) changeMonorepo(ctx context.Context, traffic load.Traffic, name string, patch api.RepoPatch, isPublic bool) error {
	began, played := time.Now(), make(chan load.Run)
	go func() { played <- s.Play(ctx, traffic) }()
	wait.Sleep(ctx, traffic.Duration/8)
	asked := time.Now()
	err := s.Admin(ctx, func(ctx context.Context, server *client.Client) error {
		return server.PatchRepo(ctx, corpus.MonorepoName, patch)
	})
	took := time.Since(asked)
	answer, failure := s.Search(ctx, "", api.SearchRequest{Query: "repo:" + corpus.MonorepoName})
	if failure == nil && len(answer.Results) > 0 != isPublic && (!isPublic || !answer.Partial) {
		err = fmt.Errorf("after %s, a stranger finds %d files of the monorepo", name, len(answer.Results))
	}
	run, lacking := <-played, 0
	for _, sample := range run.Samples {
		lacking += min(1, sample.Missing)
	}
	searches := load.Summarize(run.Samples, load.ClassOrdinary)
	s.goal(took <= 200*time.Millisecond && lacking == 0, "%s took %s ms, and %d of %d searches lacked shards (goals 200 and none)",
		name, load.Number(load.Milliseconds(took)), lacking, searches.Count())
	s.note("%d searches bad, %s", searches.Bad, spread(searches))
	s.notePushes(run, began)
	return errors.Join(err, run.Err())
}

// notePushes is for a run that has just ended.
func (s *Stage) notePushes(run load.Run, began time.Time) {
	accepted := answeredBetween(run.Samples, began, time.Now()).Count()
	s.note("%.0f pushes/s acknowledged in %s, and searchable in %s", float64(accepted)/time.Since(began).Seconds(),
		spread(load.Summarize(run.Samples, load.ClassAcknowledged)), spread(load.Summarize(run.Samples, load.ClassSearchable)))
}
