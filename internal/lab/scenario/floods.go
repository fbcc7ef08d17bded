package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/load"
)

// So many people push beside a flood, each with a pause of personEvery. One alone would give a phase only one or two samples.
const people, personEvery = 5, time.Second

// flood is traffic that has been played, with some people's pushes beside it.
type flood struct {
	load.Run
	began  time.Time
	person []load.Sample
}

// phase is a part of a flood.
type phase struct {
	searches load.Summary
	// accepted is the pushes a second that were answered in it, whenever they were due.
	accepted float64
	// The person's pushes are timed from their start to the acknowledgement, and from that until they are searchable.
	personAcknowledged, personSearchable load.Summary
}

// PushFlood plays traffic with so many times its pushes, for as long as the traffic lasts.
// Half as long is played before that, and again after the time to recover.
func (s *Stage) PushFlood(ctx context.Context, traffic load.Traffic, times float64) error {
	length := traffic.Duration
	burst := load.Burst{From: length / 2, Until: length/2 + length, Pushes: times - 1}
	traffic.Burst, traffic.Duration, traffic.Linger = burst, burst.Until+recovery+length/2, time.Second
	f, err := s.flood(ctx, traffic)
	if err != nil {
		return err
	}
	calm := s.notePhase("before", f, 0, burst.From)
	during := s.notePhase("during", f, burst.From, burst.Until)
	after := s.notePhase("after", f, burst.Until+recovery, traffic.Duration)
	searches := load.Summarize(f.Samples, load.ClassOrdinary)
	s.goal(searches.Bad == 0, "the flood got %d of %d searches refused or cut short (goal none)", searches.Bad, searches.Count())
	s.noteRefusals(f.Run)
	s.goal(during.searches.MS(0.99) <= 250, "search p99 during it: %s ms (goal 250)", load.Number(during.searches.MS(0.99)))
	worst := min(during.accepted, after.accepted)
	s.goal(worst >= 0.9*calm.accepted, "%.0f pushes/s accepted at worst, and %.0f before (goal 90%%)", worst, calm.accepted)
	recovered := after.personSearchable.Count() > 0 && after.personSearchable.MS(1) <= 2000
	s.goal(during.personSearchable.MS(1) <= 10_000 && recovered, "accepted pushes were searchable within %s ms during it, and %s after (goals 10000 and 2000)",
		load.Number(during.personSearchable.MS(1)), load.Number(after.personSearchable.MS(1)))
	return nil
}

// TinyPushes creates repositories of one small file without pause, which finds the rate of the catalog's leader.
func (s *Stage) TinyPushes(ctx context.Context, traffic load.Traffic) error {
	f, err := s.flood(ctx, traffic)
	if err != nil {
		return err
	}
	steady := s.notePhase("once under way", f, traffic.Duration/4, traffic.Duration)
	s.goal(steady.accepted >= 6000, "%.0f pushes/s accepted (goal 6000)", steady.accepted)
	return nil
}

// flood fails on a wrong answer, or if a repository that was acknowledged isn't there afterwards.
// With Kill, a process of each role dies in the middle.
func (s *Stage) flood(ctx context.Context, traffic load.Traffic) (*flood, error) {
	before, err := s.Settle(ctx, false)
	if err != nil {
		return nil, err
	}
	stop := s.watchMemory()
	defer stop()
	f := &flood{began: time.Now()}
	var beside errgroup.Group
	var byPerson [people][]load.Sample
	for i := range byPerson {
		beside.Go(func() (err error) {
			wait.Sleep(ctx, time.Duration(i)*personEvery/people)
			byPerson[i], err = s.pushAsPerson(ctx, f.began.Add(traffic.Duration))
			return err
		})
	}
	beside.Go(func() error {
		wait.Sleep(ctx, traffic.Duration/3)
		return errors.Join(s.kill("gateway", 1), s.kill("catalog", 1), s.kill("shard", 1))
	})
	f.Run = s.Play(ctx, traffic)
	if err := errors.Join(beside.Wait(), f.Err()); err != nil {
		return nil, err
	}
	f.person = slices.Concat(byPerson[:]...)
	after, err := s.Settle(ctx, false)
	if err != nil {
		return nil, err
	}
	pushes := load.Summarize(f.Samples, load.ClassPush)
	acknowledged, created := pushes.Count()-pushes.Bad, int(after.Repos-before.Repos)-people
	if eachCreates := traffic.CopiedFiles > 0 || traffic.Pushes == 0; eachCreates && created < acknowledged {
		return nil, fmt.Errorf("%d new repositories were acknowledged, and there are %d", acknowledged, created)
	}
	s.note("%d of %d pushes were acknowledged; %v", acknowledged, pushes.Count(), stop())
	return f, nil
}

// pushAsPerson rewrites the one file of a repository with an owner of its own, and checks that a search then finds only that version.
func (s *Stage) pushAsPerson(ctx context.Context, until time.Time) (samples []load.Sample, _ error) {
	repo := fmt.Sprintf("person%x/notes", rand.Uint64())
	plant, _ := s.Corpus.Repo(s.Corpus.Repos - 1).PlantFile()
	for ok := true; ok; ok = time.Now().Before(until) && wait.Sleep(ctx, personEvery) {
		commit, file := fmt.Sprintf("version%x", rand.Uint64()), plant
		file.Blob = plant.Blob.WithMark(commit)
		began := time.Now()
		header := api.PushHeader{Repo: repo, Commit: commit, Full: true, Files: 1}
		if _, err := s.Push(ctx, load.Push{Header: header, Files: slices.Values([]corpus.File{file})}); err != nil {
			return nil, fmt.Errorf("a person's push: %w", err)
		}
		acknowledged := time.Now()
		if err := s.awaitIndexed(ctx, repo, commit); err != nil {
			return nil, err
		}
		samples = append(samples,
			load.Sample{Due: began, Class: load.ClassAcknowledged, Wait: acknowledged.Sub(began), Outcome: load.OutcomeOK},
			load.Sample{Due: began, Class: load.ClassSearchable, Wait: time.Since(acknowledged), Outcome: load.OutcomeOK})
		if err := s.requireOnly(ctx, repo, load.BlobID(s.Corpus.Append(nil, file.Blob))); err != nil {
			return nil, err
		}
	}
	return samples, nil
}

// requireOnly fails unless a repository's one file has this blob, or the answer says that it is partial.
func (s *Stage) requireOnly(ctx context.Context, repo, blob string) error {
	var answer *api.SearchResponse
	err := s.Admin(ctx, func(ctx context.Context, server *client.Client) (err error) {
		answer, err = server.Search(ctx, api.SearchRequest{Query: "repo:" + repo})
		return err
	})
	if err != nil || len(answer.Results) == 0 && answer.Partial {
		return err
	}
	if len(answer.Results) != 1 || answer.Results[0].Blob != blob {
		return fmt.Errorf("%s should have only the blob %s, and has %+v", repo, blob, answer.Results)
	}
	return nil
}

func (s *Stage) notePhase(name string, f *flood, from, to time.Duration) phase {
	start, end := f.began.Add(from), f.began.Add(to)
	due, person := load.Between(f.Samples, start, end), load.Between(f.person, start, end)
	answered := answeredBetween(f.Samples, start, end)
	p := phase{
		searches: load.Summarize(due, load.ClassOrdinary), accepted: float64(answered.Count()) / (to - from).Seconds(),
		personAcknowledged: load.Summarize(person, load.ClassAcknowledged), personSearchable: load.Summarize(person, load.ClassSearchable),
	}
	s.note("%s: %d of %d searches bad, %s; %.0f pushes/s answered in %s; a person's %d acknowledged in %s, searchable %s later",
		name, p.searches.Bad, p.searches.Count(), spread(p.searches), p.accepted, spread(answered),
		p.personAcknowledged.Count(), spread(p.personAcknowledged), spread(p.personSearchable))
	return p
}

// answeredBetween summarizes the pushes that were acknowledged between two moments, each from when it was due.
func answeredBetween(samples []load.Sample, start, end time.Time) load.Summary {
	return load.Summarize(slices.DeleteFunc(slices.Clone(samples), func(sample load.Sample) bool {
		answered := sample.Due.Add(sample.Wait)
		return sample.Bad() || answered.Before(start) || answered.After(end)
	}), load.ClassPush)
}

// spread gives the p50 and the p99.
func spread(waits load.Summary) string {
	return fmt.Sprintf("%s/%s ms", load.Number(waits.MS(0.5)), load.Number(waits.MS(0.99)))
}
