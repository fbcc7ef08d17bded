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

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/corpus"
)

const (
	progressEvery = 5 * time.Second
	// Forks look for their origin at pauses that double within these bounds, for as long as a push may take to be searchable.
	firstOriginPause, longestOriginPause = 100 * time.Millisecond, time.Second
	originPatience                       = time.Minute
	// A file that is sent, and a request, are as much work for a loader as so many files that are only named.
	sentFileWork, repoWork = 20, 50
	// An origin of largeOrigin files takes a busy loader some seconds to write.
	largeOrigin = 500
	// A corpus has 1.6 forks for each origin, and they wait as long. With fewer in flight, most would be left for the end.
	forksPerOrigin = 2
)

// Bulk loads a part of a corpus. Run again, it skips the repositories that are there.
type Bulk struct {
	Part Part
	// Concurrency is how many origins are in flight, beside forksPerOrigin times as many forks. Each waits for the store and the log, so a large cluster needs thousands in all.
	Concurrency int
	Progress    io.Writer
	// For, unless it is zero, is the time after which no further repository is begun.
	For time.Duration

	began time.Time
	// end is the first repository that was left out.
	mu  sync.Mutex
	end int

	// resumes says that the first repository was there. Each is then looked for before it is pushed.
	resumes bool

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

// family is a repository and its forks.
type family struct {
	origin int
	forks  []int
	// ownFiles counts the files that the origin sends.
	ownFiles int
}

// families returns those of the part, and how many repositories they have. Each goes to the part that has least work so far.
func (b *Bulk) families(c *corpus.Corpus) (own []*family, repos int) {
	var all []*family
	byOrigin := map[int]*family{}
	for index := range c.Repos {
		if origin := c.Origin(index); origin != index {
			byOrigin[origin].forks = append(byOrigin[origin].forks, index)
			continue
		}
		byOrigin[index] = &family{origin: index}
		all = append(all, byOrigin[index])
	}
	work := make([]int, b.Part.count())
	for _, f := range all {
		least := slices.Index(work, slices.Min(work))
		origin := c.Repo(f.origin)
		f.ownFiles = origin.OwnLen()
		work[least] += sentFileWork*f.ownFiles + (repoWork+origin.Len())*(1+len(f.forks))
		if least == b.Part.index {
			own, repos = append(own, f), repos+1+len(f.forks)
		}
	}
	// A large origin that began last would end long after all others.
	lastFifth := own[len(own)-len(own)/5:]
	slices.SortStableFunc(lastFifth, func(a, b *family) int { return b.ownFiles/largeOrigin - a.ownFiles/largeOrigin })
	return own, repos
}

// Run returns once the whole part is acknowledged, or all that was begun in time.
func (b *Bulk) Run(ctx context.Context, h *Host) error {
	b.began, b.end = time.Now(), h.Corpus.Repos
	if err := h.claim(ctx); err != nil {
		return err
	}
	if err := b.load(ctx, h); err != nil {
		return err
	}
	earlier, err := h.Repo(ctx, endRepo(b.Part.index))
	if err != nil || b.For == 0 && earlier.AcknowledgedCommit == "" {
		return err
	}
	return h.recordEnd(ctx, b.Part, b.end)
}

// leavesOut reports whether it is too late to begin a repository.
func (b *Bulk) leavesOut(index int) bool {
	if b.For == 0 || time.Since(b.began) < b.For {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.end = min(b.end, index)
	return true
}

func (b *Bulk) load(ctx context.Context, h *Host) error {
	families, repos := b.families(h.Corpus)
	hasMonorepo := h.Corpus.MonorepoFiles > 0 && b.Part.index == 0
	if hasMonorepo {
		repos++
	}
	defer b.report(ctx, h, repos)()
	if len(families) > 0 {
		first, err := h.Repo(ctx, h.Corpus.Repo(families[0].origin).Name)
		if err != nil {
			return err
		}
		b.resumes = first.AcknowledgedCommit != ""
	}
	if err := b.teams(ctx, h); err != nil {
		return err
	}
	// Origins cost bytes and forks cost lookups, so they go side by side.
	both, loading := errgroup.WithContext(ctx)
	pushed := make(chan *family, len(families))
	both.Go(func() error { return b.origins(loading, h, families, pushed) })
	both.Go(func() error { return b.forks(loading, h, pushed) })
	if err := both.Wait(); err != nil || !hasMonorepo {
		return err
	}
	return b.repo(ctx, h, h.Corpus.Monorepo())
}

// origins sends each family on once its origin is acknowledged, so that no fork waits behind a slower origin than its own.
func (b *Bulk) origins(ctx context.Context, h *Host, families []*family, pushed chan<- *family) error {
	defer close(pushed)
	return Each(ctx, b.Concurrency, slices.Values(families), func(ctx context.Context, f *family) error {
		if b.leavesOut(f.origin) { // Its forks have higher numbers.
			return nil
		}
		if err := b.repo(ctx, h, h.Corpus.Repo(f.origin)); err != nil {
			return err
		}
		pushed <- f
		return nil
	})
}

// forks pushes each once its origin is searchable, so that it can name that one's blobs.
func (b *Bulk) forks(ctx context.Context, h *Host, pushed <-chan *family) error {
	type fork struct {
		index       int
		awaitOrigin func() error
	}
	all := func(yield func(fork) bool) {
		for f := range pushed {
			awaitOrigin := sync.OnceValue(func() error { return f.awaitOrigin(ctx, h) })
			for _, index := range f.forks {
				if !yield(fork{index, awaitOrigin}) {
					return
				}
			}
		}
	}
	return Each(ctx, forksPerOrigin*b.Concurrency, all, func(ctx context.Context, f fork) error {
		if b.leavesOut(f.index) {
			return nil
		}
		if err := f.awaitOrigin(); err != nil {
			return err
		}
		return b.repo(ctx, h, h.Corpus.Repo(f.index))
	})
}

// awaitOrigin gives up after originPatience, since a load needs no shard to be up.
func (f *family) awaitOrigin(ctx context.Context, h *Host) error {
	name, giveUp := h.Corpus.Repo(f.origin).Name, time.Now().Add(originPatience)
	pauses := wait.Doubling(firstOriginPause, longestOriginPause)
	for {
		origin, err := h.Repo(ctx, name)
		if err != nil || origin.IndexedCommit != "" || time.Now().After(giveUp) {
			return err
		}
		if !wait.Sleep(ctx, pauses.NextBackOff()) {
			return ctx.Err()
		}
	}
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

func (b *Bulk) repo(ctx context.Context, h *Host, repo *corpus.Repo) error {
	if b.resumes {
		state, err := h.Repo(ctx, repo.Name)
		if err != nil {
			return fmt.Errorf("loading %s: %w", repo.Name, err)
		}
		if state.AcknowledgedCommit != "" {
			b.skipped.Add(1)
			return nil
		}
	}
	err := h.Import(ctx, repo)
	for api.HasCode(err, api.CodeRateLimited) && ctx.Err() == nil {
		err = h.Import(ctx, repo) // While shards are the limit, a large push can lose its turn to others for longer than any outage lasts.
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
