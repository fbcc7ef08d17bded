package scenario

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/queries"
)

// change is something done to one file.
type change struct {
	name string
	// note goes in the commit. The change that restores the file has none.
	note  string
	apply func(corpus.File) corpus.File
}

var (
	deleted   = change{"delete", "deleted", func(f corpus.File) corpus.File { return corpus.File{Path: f.Path, Deleted: true} }}
	rewritten = change{"rewrite", "rewritten", func(f corpus.File) corpus.File { return corpus.File{Path: f.Path, Blob: f.Blob.WithMark("rewritten")} }}
	restored  = change{"put back", "", func(f corpus.File) corpus.File { return f }}
)

// Shared deletes, rewrites and puts back some copies of the file that most
// repositories share, and checks after each step that exactly the right ones have it.
func (s *Stage) Shared(ctx context.Context) error {
	var chosen []*corpus.Repo
	for index := 0; index < s.Corpus.Repos; index += max(1, s.Corpus.Repos/s.Repeats) {
		if s.Corpus.HasShared(index) {
			chosen = append(chosen, s.Corpus.Repo(index))
		}
	}
	if err := s.timeSharedSearches(ctx, "at first"); err != nil {
		return err
	}
	for _, c := range []change{deleted, rewritten} {
		var shared, unshared timings
		for _, repo := range chosen {
			plant, _ := repo.PlantFile()
			err := errors.Join(
				s.edit(ctx, repo.Name, c.note, c.apply(plant), &unshared),
				s.edit(ctx, repo.Name, restored.note, plant, &unshared),
				s.edit(ctx, repo.Name, c.note, c.apply(s.Corpus.SharedFile()), &shared))
			if err != nil {
				return err
			}
		}
		if err := s.checkCopies(ctx, chosen, false); err != nil {
			return fmt.Errorf("after the %s: %w", c.name, err)
		}
		for _, repo := range chosen {
			if err := s.edit(ctx, repo.Name, restored.note, s.Corpus.SharedFile(), &shared); err != nil {
				return err
			}
		}
		if err := s.checkCopies(ctx, chosen, true); err != nil {
			return fmt.Errorf("after undoing the %s: %w", c.name, err)
		}
		s.comparePushes(2, c.name+" and "+restored.name, shared, "for an unshared file", unshared)
	}
	return s.timeSharedSearches(ctx, "afterwards")
}

// checkCopies checks every repository by an export, and each chosen one by a search as well.
func (s *Stage) checkCopies(ctx context.Context, chosen []*corpus.Repo, present bool) error {
	if err := s.kill("shard", math.MaxInt); err != nil {
		return err
	}
	if _, err := s.Settle(ctx, true); err != nil {
		return err
	}
	counts, err := s.export(ctx, corpus.SharedMark, load.BlobID(s.Corpus.Append(nil, s.Corpus.SharedFile().Blob)))
	if err != nil {
		return err
	}
	for index := range s.Corpus.Repos {
		repo, want := s.Corpus.Repo(index), 0
		isChosen := slices.ContainsFunc(chosen, func(r *corpus.Repo) bool { return r.Index == index })
		if s.Corpus.HasShared(index) && (present || !isChosen) {
			want = 1
		}
		if counts[repo.Name] != want {
			return fmt.Errorf("the export has %d copies in %s, not %d", counts[repo.Name], repo.Name, want)
		}
		if !isChosen {
			continue
		}
		search := s.As(repo.Owner.Members[0], load.Search{Query: queries.Query{Pattern: corpus.SharedMark}, Repo: repo.Name})
		answer, err := s.Search(ctx, search.Token, search.Request())
		if err != nil {
			return err
		}
		if len(answer.Results) != want || answer.Partial {
			return fmt.Errorf("a search finds %d copies in %s, not %d, and is partial for %q", len(answer.Results), repo.Name, want, answer.PartialReasons)
		}
	}
	return nil
}

// timeSharedSearches compares searches that hit a shared blob with one that hits an unshared file.
func (s *Stage) timeSharedSearches(ctx context.Context, when string) (err error) {
	// The last private repository ranks lowest, so its copy is the hardest to find.
	last := s.Corpus.Repos - 1
	for last > 0 && s.Corpus.Repo(last).Public {
		last--
	}
	repo, guest := s.Corpus.Repo(last), "reader-of-one"
	if repo.Public {
		return errors.New("the corpus has no private repository; load a larger one")
	}
	settings := repo.Settings()
	settings.Readers = append(settings.Readers, "user:"+guest)
	if err := s.PutRepo(ctx, repo.Name, settings); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.PutRepo(ctx, repo.Name, repo.Settings())) }()
	token, err := s.Token(ctx, guest)
	if err != nil {
		return err
	}
	_, phrase := repo.PlantFile()
	unsharedMS, _, err := s.timeSearch(ctx, token, queries.Quote(phrase))
	if err != nil {
		return err
	}
	for _, search := range []struct {
		what, query string
		right       func([]api.Location) bool
	}{
		{"a search that hits the shared file", corpus.SharedMark, func(at []api.Location) bool { return len(at) == api.DefaultMaxLocations }},
		{"a caller who reads one private copy", corpus.PrivateMark, func(at []api.Location) bool { return len(at) == 1 && at[0].Repo == repo.Name }},
	} {
		ms, answer, err := s.timeSearch(ctx, token, search.query)
		if err != nil {
			return err
		}
		if len(answer.Results) != 1 || !search.right(answer.Results[0].Locations) {
			return fmt.Errorf("%s gets %+v", search.what, answer.Results)
		}
		s.within(2, when+", "+search.what, ms, "for an unshared file", unsharedMS)
	}
	return nil
}
