package load

import (
	"context"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/corpus"
)

const progressEvery = 5 * time.Second

// Bulk loads a part of a corpus. Run again, it skips the repositories that are there.
type Bulk struct {
	Part Part
	// Concurrency is how many repositories are in flight. Each takes two writes in
	// turn, so a large cluster needs hundreds.
	Concurrency int
	Progress    io.Writer

	repos, skipped, files, bytes atomic.Int64
}

// Each runs work on the items, n at a time, and stops at the first error.
func Each[T any](ctx context.Context, n int, items iter.Seq[T], work func(context.Context, T) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(max(n, 1))
	for item := range items {
		if groupCtx.Err() != nil {
			break
		}
		group.Go(func() error { return work(groupCtx, item) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// Range yields 0 to n-1.
func Range(n int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range n {
			if !yield(i) {
				return
			}
		}
	}
}

// Run returns once the whole part is acknowledged.
func (b *Bulk) Run(ctx context.Context, h *Host) error {
	if err := h.claim(ctx); err != nil {
		return err
	}
	// A part has whole families, so that each fork comes after its origin.
	var origins, forks []int
	families := map[int]bool{}
	for index := range h.Corpus.Repos {
		switch origin := h.Corpus.Origin(index); {
		case origin == index:
			families[index] = b.Part.owns(len(families))
			if families[index] {
				origins = append(origins, index)
			}
		case families[origin]:
			forks = append(forks, index)
		}
	}
	var monorepo []*corpus.Repo
	if h.Corpus.MonorepoFiles > 0 && b.Part.index == 0 {
		monorepo = append(monorepo, h.Corpus.Monorepo())
	}
	defer b.report(ctx, h, len(origins)+len(forks)+len(monorepo))()

	if err := b.teams(ctx, h); err != nil {
		return err
	}
	// The last origins wait until they are searchable, so that the forks can name their blobs.
	err := Each(ctx, b.Concurrency, Range(len(origins)), func(ctx context.Context, i int) error {
		return b.repo(ctx, h, h.Corpus.Repo(origins[i]), i >= len(origins)-b.Concurrency)
	})
	if err != nil {
		return err
	}
	err = Each(ctx, b.Concurrency, slices.Values(forks), func(ctx context.Context, index int) error {
		return b.repo(ctx, h, h.Corpus.Repo(index), false)
	})
	if err == nil && len(monorepo) > 0 {
		return b.repo(ctx, h, monorepo[0], false)
	}
	return err
}

func (b *Bulk) teams(ctx context.Context, h *Host) error {
	teams := slices.Collect(h.Corpus.Teams())
	return Each(ctx, b.Concurrency, Range(len(teams)), func(ctx context.Context, i int) error {
		if !b.Part.owns(i) {
			return nil
		}
		return h.Admin(ctx, func(ctx context.Context, server *client.Client) error {
			return server.PutTeam(ctx, teams[i].Name, teams[i].Members)
		})
	})
}

func (b *Bulk) repo(ctx context.Context, h *Host, repo *corpus.Repo, wait bool) error {
	state, err := h.Repo(ctx, repo.Name)
	if err == nil && state.AcknowledgedCommit != "" { // Its settings went first.
		b.skipped.Add(1)
		return nil
	}
	if err == nil {
		_, err = h.Import(ctx, repo, wait)
	}
	if err != nil {
		return fmt.Errorf("loading %s: %w", repo.Name, err)
	}
	b.repos.Add(1)
	for file := range repo.Files() {
		b.files.Add(1)
		b.bytes.Add(int64(file.Blob.Size))
	}
	return nil
}

// report prints progress now and then, and once more when it is stopped.
func (b *Bulk) report(ctx context.Context, h *Host, repos int) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	start := time.Now()
	var printer sync.WaitGroup
	printer.Go(func() {
		running := true
		for running {
			running = wait.Sleep(ctx, progressEvery)
			seconds := time.Since(start).Seconds()
			fmt.Fprintf(b.Progress, "%5.0f s  %d of %d repositories (%d were there)  %d files  %.0f MB (%.0f MB sent)  %.0f files/s\n",
				seconds, b.repos.Load()+b.skipped.Load(), repos, b.skipped.Load(), b.files.Load(),
				float64(b.bytes.Load())/1e6, float64(h.uploaded.Load())/1e6, float64(b.files.Load())/seconds)
		}
	})
	return func() {
		cancel()
		printer.Wait()
	}
}
