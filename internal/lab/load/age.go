package load

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/corpus"
)

// leastAged is how many files a push that ages a repository should kill. Smaller pushes would make the log the limit.
const leastAged = 64

// Age pushes to the part's repositories until a percentage of their files have been rewritten or deleted, and returns how many that is.
// Each push joins several of a repository's revisions. It can be run again to resume. A repository that traffic has pushed to is left as it is, and isn't counted.
func (h *Host) Age(ctx context.Context, part Part, percent float64, concurrency int) (killed int64, err error) {
	var total atomic.Int64
	err = Each(ctx, concurrency, h.agings(part, percent), func(ctx context.Context, a aging) error {
		_, err := h.Push(ctx, Push{Files: slices.Values(a.files), Header: api.PushHeader{
			Repo: a.repo.Name, Commit: corpus.Commit(a.revision), Base: new(corpus.Commit(0)), Files: len(a.files),
		}})
		if api.HasCode(err, api.CodeBaseMismatch) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("aging %s: %w", a.repo.Name, err)
		}
		total.Add(int64(a.killed))
		return nil
	})
	return total.Load(), err
}

// aging takes a repository from revision 0 to a later one.
type aging struct {
	repo     *corpus.Repo
	revision int
	files    []corpus.File
	// killed counts the files of revision 0 among them.
	killed int
}

// agings adds up what each repository owes, and has the next one that is large enough pay it.
func (h *Host) agings(part Part, percent float64) iter.Seq[aging] {
	return func(yield func(aging) bool) {
		var owed float64
		for index := part.index; index < h.Loaded(); index += part.count() {
			repo := h.Corpus.Repo(index)
			owed += percent / 100 * float64(repo.Len())
			if owed < leastAged || repo.OwnLen() < leastAged {
				continue
			}
			a := agingOf(repo, min(int(owed), repo.OwnLen()/2))
			owed -= float64(a.killed)
			if !yield(a) {
				return
			}
		}
	}
}

func agingOf(repo *corpus.Repo, toKill int) aging {
	a, byPath := aging{repo: repo}, map[string]corpus.File{}
	for a.killed < toKill {
		a.revision++
		change, _ := repo.Change(a.revision)
		for file := range change {
			_, seen := byPath[file.Path]
			_, existed := repo.Find(file.Path, 0)
			if existed && !seen {
				a.killed++
			}
			byPath[file.Path] = file
		}
	}
	a.files = slices.Collect(maps.Values(byPath))
	return a
}
