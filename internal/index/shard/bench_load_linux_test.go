package shard

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/queries"
	"github.com/spur-search/spur/internal/wire"
)

// docs/performance/shard.md gives the commands.
var (
	benchDir    = flag.String("dir", "", "keep the benchmarks' shard in this folder, and use it again (default: a temporary one)")
	benchRepos  = flag.Int("repos", 15_000, "generated repositories; 1500000 make a full-size shard")
	benchCache  = flag.Int64("cache", 1024, "the size of the shard's cache of pages, in MB")
	benchCold   = flag.Bool("cold", false, "start with none of the shard in the page cache")
	benchSource = flag.String("source", "", "index this folder of OWNER/NAME folders instead of generated repositories")
)

// bench is one loaded shard, with the part of a node that it needs.
type bench struct {
	*Shard
	table   *access.Table
	corpus  *corpus.Corpus // nil for real repositories
	queries []queries.Query
	fresh   []queries.Query // enough for a load that repeats none
	private []uint32        // repositories, each of which has the reader list of its own id
	// mu orders the log.
	mu         sync.Mutex
	epoch, seq uint64
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func benchFolder(b *testing.B) string {
	if *benchDir == "" {
		return b.TempDir()
	}
	return *benchDir
}

func openBench(b *testing.B) *bench {
	dir := benchFolder(b)
	n := &bench{table: access.NewTable(), queries: queries.Where(queries.Fixed(), queries.Query.Ordinary)}
	load := n.loadFolder
	if *benchSource == "" {
		n.generate(b, *benchRepos)
		load = n.loadCorpus
	} else {
		n.setWords(100, func(i int) (access.Word, uint32) { return access.Public(uint32(i+1), 1000), 0 })
	}
	if *benchCold {
		evict(b, dir)
	}
	began := time.Now()
	var err error
	n.Shard, err = OpenAt((&disk.Disk{FS: disk.Local().FS, Cache: disk.NewCache(*benchCache << 20)}).Path(dir), n.table)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, n.Close()) })
	b.Logf("opened in %v", time.Since(began))
	n.epoch, n.seq = max(n.epoch, n.Position().Epoch), n.state.progress.LastPush
	n.table.Apply(&wire.Update{Epoch: n.epoch}) // A shard that was kept is ahead of the new table.
	if n.seq == 0 {
		n.fill(b, load)
	}
	b.Logf("%+v", n.Stats())
	return n
}

func (n *bench) generate(b *testing.B, repos int) {
	source, err := corpus.GoSource()
	require.NoError(b, err)
	model, err := corpus.Learn(source)
	require.NoError(b, err)
	n.corpus, err = corpus.New(model, corpus.Spec{Seed: 1, Repos: repos, MeanFiles: 2})
	require.NoError(b, err)
	n.setWords(repos, func(i int) (access.Word, uint32) {
		r := n.corpus.Repo(i)
		var owner uint32
		for _, c := range r.Owner.Name {
			owner = (owner*31 + uint32(c)) % access.MaxID
		}
		if r.Public {
			return access.Public(owner+1, uint32(r.Stars)).With(r.Fork(), r.Archived), 0
		}
		n.private = append(n.private, uint32(i+1))
		return access.Private(uint32(i+1)).With(r.Fork(), r.Archived), owner + 1
	})
	random, text := rand.New(rand.NewPCG(1, 1)), queries.FromCorpus(n.corpus)
	sampler, err := queries.NewSampler(random, text)
	require.NoError(b, err)
	n.fresh = sampler.Sample(random, text, loadSeconds*400)
	n.queries = n.fresh[:1000]
}

// setWords makes repositories 1 to count.
func (n *bench) setWords(count int, word func(index int) (w access.Word, listOwner uint32)) {
	const perEntry = 10_000
	for first := 0; first < count; first += perEntry {
		n.epoch++
		u := &wire.Update{Epoch: n.epoch, SnapshotHorizon: n.epoch}
		for i := first; i < min(count, first+perEntry); i++ {
			w, owner := word(i)
			u.Access = append(u.Access, &wire.AccessChange{Repo: uint32(i + 1), Word: uint32(w)})
			if owner != 0 {
				u.Lists = append(u.Lists, &wire.ListOwner{List: w.List(), Owner: owner})
			}
		}
		n.table.Apply(u)
	}
}

// evict drops a folder's files from the page cache.
func evict(b *testing.B, dir string) {
	files, err := filepath.Glob(filepath.Join(dir, "*"))
	require.NoError(b, err)
	for _, name := range files {
		f, err := os.Open(name)
		require.NoError(b, err)
		require.NoError(b, errors.Join(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close()))
	}
}

// fill loads the shard, lets it settle and saves it.
func (n *bench) fill(b *testing.B, load func(context.Context) error) {
	began, cpu := time.Now(), cpuTime()
	stop := n.maintain(b, 2)
	require.NoError(b, load(b.Context()))
	b.Logf("searchable after %v and %v of CPU: %+v", time.Since(began), cpuTime()-cpu, n.Stats())
	for n.Stats().Merging {
		time.Sleep(100 * time.Millisecond)
	}
	stop()
	saved, err := n.Folder.Save(b.Context())
	require.NoError(b, err)
	saved.Release()
	b.Logf("settled after %v and %v of CPU", time.Since(began), cpuTime()-cpu)
}

func (n *bench) maintain(b *testing.B, workers int) (stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	var group errgroup.Group
	for range workers {
		group.Go(func() error {
			for ctx.Err() == nil {
				if worked, err := n.Maintain(ctx); err != nil && ctx.Err() == nil {
					return err
				} else if !worked {
					time.Sleep(100 * time.Millisecond)
				}
			}
			return nil
		})
	}
	return func() {
		cancel()
		require.NoError(b, group.Wait())
	}
}

// benchPush gathers a push's slice.
type benchPush struct {
	ops   []*wire.Op
	blobs []*wire.Blob
}

func (p *benchPush) add(path string, content []byte) {
	id, _ := blob.Hash(content)
	p.ops = append(p.ops, &wire.Op{Blob: id[:], Path: []byte(path)})
	p.blobs = append(p.blobs, &wire.Blob{Id: id[:], Content: content})
}

// publish stages one push for each of count repositories from first on, at once, and then publishes them.
func (n *bench) publish(ctx context.Context, first, count int, slice func(index int) (benchPush, error)) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	accepted, published := new(wire.Update), new(wire.Update)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := first; i < first+count; i++ {
		n.seq++
		push := &wire.Push{Seq: n.seq, Repo: uint32(i + 1)}
		accepted.Accepted, published.Published = append(accepted.Accepted, push), append(published.Published, n.seq)
		group.Go(func() error {
			p, err := slice(i)
			if err != nil {
				return err
			}
			return n.Staging.Stage(ctx, push, p.ops, p.blobs)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return n.log(accepted, published)
}

// log applies entries. The caller holds mu.
func (n *bench) log(updates ...*wire.Update) error {
	const kept = 500 // epochs
	for _, u := range updates {
		n.epoch++
		u.Epoch, u.SnapshotHorizon = n.epoch, max(n.epoch, kept)-kept
		n.table.Apply(u)
		if err := n.Apply(stepOf(u, 0)); err != nil {
			return err
		}
	}
	return nil
}

func (n *bench) loadCorpus(ctx context.Context) error {
	const atOnce = 500
	for first := 0; first < n.corpus.Repos; first += atOnce {
		if err := n.publish(ctx, first, min(atOnce, n.corpus.Repos-first), func(i int) (p benchPush, _ error) {
			for f := range n.corpus.Repo(i).Files() {
				p.add(f.Path, n.corpus.Append(nil, f.Blob))
			}
			return p, nil
		}); err != nil {
			return err
		}
	}
	return nil
}

func (n *bench) loadFolder(ctx context.Context) error {
	repos, err := filepath.Glob(filepath.Join(*benchSource, "*", "*"))
	if err != nil || len(repos) == 0 {
		return fmt.Errorf("no repositories in %s: %w", *benchSource, err)
	}
	return n.publish(ctx, 0, len(repos), func(i int) (p benchPush, _ error) {
		files := os.DirFS(repos[i])
		err := fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err == nil && path == ".git":
				return fs.SkipDir
			case err != nil || !entry.Type().IsRegular():
				return err
			}
			content, err := fs.ReadFile(files, path)
			p.add(path, content)
			return err
		})
		return p, err
	})
}
