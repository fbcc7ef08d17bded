package scenario

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/queries"
)

const (
	emptyOwner = "spur-lab-empty"
	emptyName  = "__init__.py"
	// emptyPerRepo is a large Python project's packages.
	emptyPerRepo = 1000
	// emptyFolders is how many distinct paths there are: enough that grouping by path alone won't do.
	emptyFolders     = 200_000
	emptyConcurrency = 64
)

func emptyRepo(number int) string { return fmt.Sprintf("%s/r%d", emptyOwner, number) }

func emptyFile(repo, number int) corpus.File {
	folder := (repo*7919 + number) % emptyFolders
	return corpus.File{Path: fmt.Sprintf("pkg%d/mod%d/%s", folder/100, folder%100, emptyName)}
}

// Empty puts the empty file at about that many locations, in public and private
// repositories of its own, and then changes and searches for it.
func (s *Stage) Empty(ctx context.Context, locations int) error {
	repos := max(2, locations/emptyPerRepo)
	start, stop := time.Now(), s.watchMemory()
	defer stop()
	if err := load.Each(ctx, emptyConcurrency, load.Range(repos), s.loadEmpty); err != nil {
		return err
	}
	if _, err := s.Settle(ctx, true); err != nil {
		return err
	}
	s.note("%d locations loaded and merged in %.0f s; %v", repos*emptyPerRepo, time.Since(start).Seconds(), stop())
	if err := s.timeEmptySearches(ctx, repos); err != nil {
		return err
	}

	var empty, unshared timings
	other := s.Corpus.Repo(0)
	plant, _ := other.PlantFile()
	changed := min(s.Repeats, repos-1)
	for _, c := range []change{deleted, restored} {
		for repo := range changed {
			err := errors.Join(
				s.edit(ctx, emptyRepo(repo), c.note, c.apply(emptyFile(repo, 0)), &empty),
				s.edit(ctx, other.Name, deleted.note, deleted.apply(plant), &unshared),
				s.edit(ctx, other.Name, restored.note, plant, &unshared))
			if err != nil {
				return err
			}
		}
		counts, err := s.export(ctx, "path:"+emptyName+" org:"+emptyOwner, load.BlobID(nil))
		if err != nil {
			return err
		}
		for repo := range repos {
			want := emptyPerRepo
			if repo < changed && c.note == deleted.note {
				want--
			}
			if got := counts[emptyRepo(repo)]; got != want {
				return fmt.Errorf("after the %s, %s has %d empty files, not %d", c.name, emptyRepo(repo), got, want)
			}
		}
	}
	s.comparePushes(2, "delete and put back", empty, "for an unshared file", unshared)
	return nil
}

// loadEmpty makes a repository, unless an earlier run did. Odd ones are private.
func (s *Stage) loadEmpty(ctx context.Context, repo int) error {
	if state, err := s.Repo(ctx, emptyRepo(repo)); err != nil || state.AcknowledgedCommit != "" {
		return err
	}
	if err := s.PutRepo(ctx, emptyRepo(repo), api.RepoSettings{Public: repo%2 == 0}); err != nil {
		return err
	}
	_, err := s.Push(ctx, load.Push{
		Header: api.PushHeader{Repo: emptyRepo(repo), Commit: "first", Base: new(""), Full: true, Files: emptyPerRepo},
		Files: func(yield func(corpus.File) bool) {
			load.Range(emptyPerRepo)(func(number int) bool { return yield(emptyFile(repo, number)) })
		},
	})
	return err
}

func (s *Stage) timeEmptySearches(ctx context.Context, repos int) error {
	public := 0
	for !s.Corpus.Repo(public).Public {
		public++
	}
	_, phrase := s.Corpus.Repo(public).PlantFile()
	unsharedMS, _, err := s.timeSearch(ctx, "", queries.Quote(phrase))
	if err != nil {
		return err
	}
	last := (repos - 1) &^ 1
	for _, search := range []struct {
		query   string
		results int
	}{
		{"path:" + emptyName, 1},
		{"path:" + emptyFile(last, 1).Path, 1},
		{"path:" + emptyName + " repo:" + emptyRepo(last), 1},
		{"path:" + emptyName + " repo:" + emptyRepo(1), 0},
	} {
		ms, answer, err := s.timeSearch(ctx, "", search.query)
		if err != nil {
			return fmt.Errorf("%s: %w", search.query, err)
		}
		if len(answer.Results) != search.results {
			return fmt.Errorf("%s gets %d results, not %d, partial for %q", search.query, len(answer.Results), search.results, answer.PartialReasons)
		}
		s.within(2, search.query, ms, "for an unshared file", unsharedMS)
	}
	return nil
}
