package shard

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/queries"
	"github.com/spur-search/spur/internal/wire"
)

// BenchmarkShard asks one shard for pages of 100 files with their lines. With more
// queries than compiledQueries holds, each is also parsed, planned and compiled.
func BenchmarkShard(b *testing.B) {
	n := openBench(b)
	b.Run("ordinary", func(b *testing.B) { n.benchPages(b, member(), n.pages(n.queries, "")...) })
	b.Run("ordinary_10_keys", func(b *testing.B) {
		pages := n.pages(n.queries, "")
		for _, p := range pages {
			p.Limit, p.Inline = 10, 0
		}
		n.benchPages(b, member(), pages...)
	})
	for _, class := range queries.Classes {
		if list := queries.Where(n.queries, func(q queries.Query) bool { return q.Class == class }); len(list) > 0 {
			b.Run("class/"+class, func(b *testing.B) { n.benchPages(b, member(), n.pages(list, "")...) })
		}
	}
	n.benchAwkward(b)
	if n.corpus != nil {
		n.benchAccess(b)
		b.Run("load/200", func(b *testing.B) { n.benchLoad(b, 200) })
		b.Run("load/400", func(b *testing.B) { n.benchLoad(b, 400) })
	}
}

func (n *bench) page(source string) *wire.SearchRequest {
	epoch := n.Position().Epoch
	return &wire.SearchRequest{
		View: view(source, epoch, epoch), Limit: 100, Inline: 100, CountOversized: true,
		Detail: &wire.Detail{MaxLines: 10, MaxLocations: 5},
	}
}

func (n *bench) pages(list []queries.Query, qualifiers string) (pages []*wire.SearchRequest) {
	for _, q := range list {
		pages = append(pages, n.page(q.String()+" "+qualifiers))
	}
	return pages
}

// benchPages goes through all pages in each iteration, and reports means for one.
func (n *bench) benchPages(b *testing.B, run scan.Run, pages ...*wire.SearchRequest) {
	var hits, verified, count float64
	var slowest time.Duration
	var slowestQuery string
	run.Disk = new(disk.Meter)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	cpu := cpuTime()
	for b.Loop() {
		slowest = 0
		for _, page := range pages {
			began := time.Now()
			resp, err := scan.Search(b.Context(), []*Shard{n.Shard}, page, run)
			if err != nil || len(resp.Answered) != 1 {
				b.Fatal(page, resp, err)
			}
			if took := time.Since(began); took > slowest {
				slowest, slowestQuery = took, page.View.Query
			}
			hits, verified, count = hits+float64(len(resp.Hits)), verified+float64(resp.Work.VerifiedBytes), count+1
		}
	}
	b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/count, "cpu-µs/query")
	runtime.ReadMemStats(&after)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(slowest.Microseconds()), "slowest-µs")
	if len(pages) > 1 {
		b.Log("slowest:", slowestQuery)
	}
	b.ReportMetric(float64(run.Disk.Reads)/count, "reads/query")
	b.ReportMetric(hits/count, "hits/query")
	b.ReportMetric(verified/count/1000, "KB-verified/query")
	b.ReportMetric(float64(after.Mallocs-before.Mallocs)/count, "allocs/query")
}

// publicRepo returns a public repository with at least 30 files.
func (n *bench) publicRepo() uint32 {
	repo := uint32(9)
	for n.corpus != nil && (!n.table.Word(repo, n.table.Epoch()).IsPublic() || n.corpus.Repo(int(repo-1)).OwnLen() < 30) {
		repo++
	}
	return repo
}

func (n *bench) benchAwkward(b *testing.B) {
	repo := n.publicRepo()
	for _, c := range [][2]string{
		{"common_word_in_one_repo", fmt.Sprint("return repo:o/", repo)},
		{"not", "return NOT error"},
		{"not_alone", "NOT return"},
		{"two_words", "buffer deadline"},
		{"path_only_common", "path:test"},
		{"path_only_rare", "path:zebra"},
		{"path_only_glob", "path:*.md"},
		{"language_only", "lang:python"},
		{"generated_only", "is:generated"},
		{"archived_only", "is:archived"},
	} {
		b.Run("awkward/"+c[0], func(b *testing.B) { n.benchPages(b, member(), n.page(c[1])) })
	}
	for _, c := range [][2]string{
		{"repo", fmt.Sprint("repo:o/", repo)}, {"org", fmt.Sprint("org:", n.table.Owner(n.table.Word(repo, n.table.Epoch())))}, {"language", "lang:python"}, {"path", "path:*.go"},
	} {
		b.Run("ordinary_with/"+c[0], func(b *testing.B) { n.benchPages(b, member(), n.pages(n.queries, c[1])...) })
	}
	b.Run("awkward/late_page", func(b *testing.B) {
		page := n.page("return")
		page.After = []byte{7, 0x80}
		n.benchPages(b, member(), page)
	})
	b.Run("export_page", func(b *testing.B) {
		pages := n.pages(n.queries, "")
		for _, p := range pages {
			p.Unranked, p.Detail = true, &wire.Detail{MaxLines: 1000, MaxLocations: 100, Unranked: true}
		}
		n.benchPages(b, member(), pages...)
	})
}

func (n *bench) benchAccess(b *testing.B) {
	last := n.private[len(n.private)-1]
	one, oneAmongMany, many := member(last), member(last), member()
	oneAmongMany.Reader.Lists.AddRange(1<<26, 1<<26+100_000)
	for i := 0; i < len(n.private); i += max(1, len(n.private)/100_000) {
		many.Reader.Lists.Add(n.private[i])
	}
	for _, c := range []struct {
		name, query string
		run         scan.Run
	}{
		{"unshared_file", n.corpus.Plant(0).Word, admin},
		{"shared_file", corpus.SharedMark, member()},
		{"shared_file_in_one_repo", fmt.Sprint(corpus.SharedMark, " repo:o/", n.publicRepo()), admin},
		{"private_crowd_no_copy", corpus.PrivateMark, member()},
		{"private_crowd_one_copy", corpus.PrivateMark, one},
		{"private_crowd_one_copy_100000_lists", corpus.PrivateMark, oneAmongMany},
		{"private_crowd_many_copies", corpus.PrivateMark, many},
	} {
		b.Run("crowd/"+c.name, func(b *testing.B) { n.benchPages(b, c.run, n.page(c.query)) })
	}
	b.Run("awkward/100000_private_repos", func(b *testing.B) { n.benchPages(b, many, n.pages(n.queries, "")...) })
	b.Run("awkward/private_tier_unreadable", func(b *testing.B) {
		page := n.page("return")
		page.After = []byte{3} // Private repositories share this tier with the least popular public ones.
		n.benchPages(b, member(), page)
	})
}

const loadSeconds = 30

// benchLoad plays queries open loop, beside a shard's share of peak pushes and access
// changes, and their merges. A wait runs from the moment that its query was due.
func (n *bench) benchLoad(b *testing.B, perSecond int) {
	defer n.maintain(b, 1)()
	var wg sync.WaitGroup
	wg.Go(func() { n.churn(b) })
	waits := make([]time.Duration, loadSeconds*perSecond)
	random, run := rand.New(rand.NewPCG(2, 2)), scan.Run{Yield: func(time.Duration) error { runtime.Gosched(); return nil }}
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	cpu, due := cpuTime(), time.Now()
	for i := range waits {
		due = due.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(perSecond)))
		time.Sleep(time.Until(due))
		source, due := n.fresh[i].String(), due
		wg.Go(func() {
			resp, err := scan.Search(b.Context(), []*Shard{n.Shard}, n.page(source), run)
			waits[i] = time.Since(due)
			if assert.NoError(b, err) {
				assert.Len(b, resp.Answered, 1)
			}
		})
	}
	wg.Wait()
	b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(len(waits)), "cpu-µs/query")
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	slices.Sort(waits)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(after.Inblock-before.Inblock)/2/float64(len(waits)), "disk-KB/query")
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
}

// churn makes 10 pushes and 20 changes of access a second. One shard of 2,000 gets about 2 and 1.
func (n *bench) churn(b *testing.B) {
	random := rand.New(rand.NewPCG(n.Position().Epoch, 3))
	for range 10 * loadSeconds {
		time.Sleep(100 * time.Millisecond)
		assert.NoError(b, n.publish(b.Context(), random.IntN(n.corpus.Repos), 1, func(int) (p benchPush, _ error) {
			f := n.corpus.Repo(n.corpus.Repos + random.IntN(1<<20)).File(0)
			p.add(fmt.Sprint(random.Uint32(), "/", f.Path), n.corpus.Append(nil, f.Blob))
			return p, nil
		}))
		u := new(wire.Update)
		for range 2 {
			word := access.Public(1, random.Uint32N(200))
			u.Access = append(u.Access, &wire.AccessChange{Repo: 1 + random.Uint32N(uint32(n.corpus.Repos)), Word: uint32(word)})
		}
		n.mu.Lock()
		assert.NoError(b, n.log(u))
		n.mu.Unlock()
	}
}

// BenchmarkPublish times the step that makes a force-push visible, and one that then changes
// the repository's access, with the share of 2 M files that a shard of 8 or of 2,000 gets.
func BenchmarkPublish(b *testing.B) {
	for _, files := range []int{1000, 250_000} {
		b.Run(fmt.Sprint("files=", files), func(b *testing.B) {
			w := newWorld(b, 1)
			w.push(1, numbered(files, "old"))
			w.settle(w.shards[0])
			p := w.newPush(1, numbered(files, "new"))
			began := time.Now()
			w.stage(p, p.ops)
			b.ReportMetric(time.Since(began).Seconds()*1000, "stage-ms")
			p.ops = nil // The model would take hours.
			for i, u := range []*wire.Update{
				{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}},
				{Access: []*wire.AccessChange{{Repo: 1, Word: uint32(access.Private(1))}}},
			} {
				began = time.Now()
				w.apply(u)
				b.ReportMetric(time.Since(began).Seconds()*1000, []string{"publish-ms", "access-change-ms"}[i])
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkMostlyUnreadable asks for a word that is in all of 200,000 private files, of which the caller can read 200.
func BenchmarkMostlyUnreadable(b *testing.B) {
	w := newWorld(b, 1)
	for repo, files := range []int{200_000, 200} {
		w.setWord(uint32(repo+1), access.Private(uint32(repo+1)))
		w.push(uint32(repo+1), numbered(files, fmt.Sprint("common", repo)))
	}
	w.settle(w.shards[0])
	n := &bench{Shard: w.shards[0]}
	w.model, w.raw, w.pushes, w.trees = model{}, nil, nil, nil
	many := member(2)
	many.Reader.Lists.AddRange(1000, 101_000)
	b.Run("lists=1", func(b *testing.B) { n.benchPages(b, member(2), n.page("common")) })
	b.Run("lists=100000", func(b *testing.B) { n.benchPages(b, many, n.page("common")) })
}

// BenchmarkEmptyFile puts the empty file at 10 M locations, with 3 M distinct paths.
func BenchmarkEmptyFile(b *testing.B) {
	const repos, files = 2000, 5000
	n := &bench{table: access.NewTable()}
	n.setWords(repos, func(int) (access.Word, uint32) { return public, 0 })
	var err error
	n.Shard, err = Open(b.TempDir(), n.table)
	require.NoError(b, err)
	defer n.Close()
	n.fill(b, func(ctx context.Context) (err error) {
		for first := 0; first < repos && err == nil; first += 10 {
			err = n.publish(ctx, first, 10, func(repo int) (p benchPush, _ error) {
				for i := range files {
					p.add(fmt.Sprintf("pkg%d/__init__.py", repo*1500+i), nil)
				}
				return p, nil
			})
		}
		return err
	})
	for _, source := range []string{"__init__", "pkg2987654", "__init__ repo:o/1999"} {
		b.Run(source, func(b *testing.B) { n.benchPages(b, member(), n.page(source)) })
	}
	b.Run("export", func(b *testing.B) {
		for b.Loop() {
			want, count := &wire.Want{Blob: blob.Empty[:]}, 0
			req := &wire.FetchRequest{View: n.page("__init__").View, Wants: []*wire.Want{want}, Detail: &wire.Detail{MaxLocations: 1000, Unranked: true}}
			for more := true; more; {
				resp, err := scan.Fetch(b.Context(), []*Shard{n.Shard}, req, scan.Run{})
				require.NoError(b, err)
				found := resp.Files[0].Locations
				want.AfterLocation, count, more = found[len(found)-1], count+len(found), resp.Files[0].MoreLocations
			}
			require.Equal(b, repos*files, count)
		}
	})
}
