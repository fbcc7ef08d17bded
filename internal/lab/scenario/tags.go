package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/load"
)

// tagsPerRewrite has each tag change a fiftieth of the files, about as a real release does.
const tagsPerRewrite = 50

func tagName(number int) string {
	return api.LongName(corpus.MonorepoName, fmt.Sprint(api.TagPrefix, "v", number))
}

// ManyTags gives the monorepo some tags, changes its settings, and deletes the tags. Traffic is played throughout.
func (s *Stage) ManyTags(ctx context.Context, traffic load.Traffic, tags int) error {
	if s.Corpus.MonorepoFiles == 0 {
		return errNoMonorepo
	}
	began := time.Now()
	before := s.Play(ctx, traffic)
	s.notePushes(before, began)
	if err := s.besideTraffic(ctx, traffic, "importing the tags", func() error { return s.importTags(ctx, tags) }); err != nil {
		return err
	}
	return errors.Join(before.Err(), s.HugeSettings(ctx, traffic),
		s.besideTraffic(ctx, traffic, "deleting the tags", func() error { return s.deleteTags(ctx, tags) }))
}

// besideTraffic reports how the pushes of some traffic fare during a job.
func (s *Stage) besideTraffic(ctx context.Context, traffic load.Traffic, name string, job func() error) error {
	playing, stop := context.WithCancel(ctx)
	began, played := time.Now(), make(chan load.Run)
	traffic.Duration = maxRewrite
	go func() { played <- s.Play(playing, traffic) }()
	err := job()
	took := time.Since(began)
	stop()
	run := <-played
	slowest := load.Summarize(run.Samples, load.ClassSearchable).MS(1)
	s.goal(slowest <= 5000, "%s took %.1f s, and other pushes were searchable in %s ms at worst (goal 5000)", name, took.Seconds(), load.Number(slowest))
	s.noteRefusals(run)
	s.notePushes(run, began)
	return errors.Join(err, run.Err())
}

// importTags pushes one after another, and waits only for the last to be searchable.
func (s *Stage) importTags(ctx context.Context, tags int) error {
	repo := s.Corpus.Monorepo()
	files := slices.Collect(repo.Files())
	for tag := 1; tag <= tags; tag++ {
		for i := tag % tagsPerRewrite; i < len(files); i += tagsPerRewrite {
			files[i], _ = repo.Find(files[i].Path, tag) // Each of the monorepo's revisions has every path.
		}
		header := api.PushHeader{Repo: tagName(tag), Commit: fmt.Sprint("tag", tag), Full: true, Files: len(files)}
		if err := s.PushLacking(ctx, load.Push{Header: header, Files: slices.Values(files), Wait: tag == tags}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Stage) deleteTags(ctx context.Context, tags int) error {
	for tag := 1; tag <= tags; tag++ {
		err := s.Admin(ctx, func(ctx context.Context, server *client.Client) error { return server.DeleteRepo(ctx, tagName(tag)) })
		if err != nil {
			return err
		}
	}
	return nil
}
