package segment

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/queries"
	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/text"
)

var (
	corpusDir   = flag.String("corpus", "", "the folder that benchmarks index (default: Go's source)")
	shardCount  = flag.Uint("shards", 1, "how many shards benchmarks split the corpus over")
	generated   = flag.Int("generate", 0, "search this many generated repositories instead; 100000 is a full shard")
	cacheMB     = flag.Int64("cache", 1024, "the size of the cache of pages, in MB")
	segmentsDir = flag.String("segments", "", "a folder that keeps the benchmarks' segments between runs")
)

// corpusDocs returns the corpus's distinct files in key order.
var corpusDocs = sync.OnceValues(func() (docs []Doc, err error) {
	dir := *corpusDir
	if dir == "" {
		if dir, err = corpus.GoSource(); err != nil {
			return nil, err
		}
	}
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == ".git" && entry.IsDir() {
			return fs.SkipDir
		} else if err != nil || !entry.Type().IsRegular() {
			return err
		}
		raw, err := os.ReadFile(path)
		id, _ := blob.Hash(raw)
		docs = append(docs, Doc{Info: Info{Key: Key{ID: id}, RawSize: uint32(len(raw))}, Text: text.Decode(raw).Bytes})
		return err
	})
	sortDocs(docs)
	return slices.CompactFunc(docs, func(a, b Doc) bool { return a.ID == b.ID }), err
})

func mustCorpus(b *testing.B) []Doc {
	docs, err := corpusDocs()
	require.NoError(b, err)
	return docs
}

func mergeAll(b *testing.B, path disk.Path, inputs []*Segment) *Segment {
	var order []Source
	for i, s := range inputs {
		for doc := range s.Len() {
			order = append(order, Source{Segment: i, Doc: doc})
		}
	}
	slices.SortFunc(order, func(x, y Source) int { return inputs[x.Segment].Key(x.Doc).Compare(inputs[y.Segment].Key(y.Doc)) })
	s, err := Merge(b.Context(), path, inputs, order)
	require.NoError(b, err)
	return s
}

// BenchmarkIndex builds segments of about 8 MB, merges them by eights, and merges those into shards.
func BenchmarkIndex(b *testing.B) {
	shards := make([][]Doc, *shardCount)
	for _, doc := range mustCorpus(b) {
		shard := doc.ID.Shard(uint32(len(shards)))
		shards[shard] = append(shards[shard], doc)
	}
	var building time.Duration
	var total footer
	var stored int64
	for b.Loop() {
		for _, docs := range shards {
			parts := make([][]Doc, len(docs)/1000+1)
			for i, doc := range docs {
				parts[i%len(parts)] = append(parts[i%len(parts)], doc)
			}
			var middle []*Segment
			for group := range slices.Chunk(parts, 8) {
				var built []*Segment
				start := time.Now()
				for _, part := range group {
					built = append(built, writeTo(b, disk.InMemory, part))
				}
				building += time.Since(start)
				middle = append(middle, mergeAll(b, disk.InMemory, built))
			}
			s := mergeAll(b, disk.InMemory, middle)
			stored, total.rawBytes, total.textBytes = stored+s.Size(), total.rawBytes+s.stored.rawBytes, total.textBytes+s.stored.textBytes
			total.recordBytes, total.listBytes = total.recordBytes+s.stored.recordBytes, total.listBytes+s.stored.listBytes
		}
	}
	b.SetBytes(int64(total.textBytes) / int64(b.N))
	b.ReportMetric(float64(total.textBytes)/1e6/building.Seconds(), "build-MB/s")
	b.ReportMetric(float64(stored)/float64(total.rawBytes), "stored/raw")
	b.ReportMetric(float64(total.recordBytes)/float64(total.rawBytes), "text/raw")
	b.ReportMetric(float64(total.listBytes)/float64(total.rawBytes), "lists/raw")
}

// BenchmarkBuildPush builds what a typical push brings to one shard.
func BenchmarkBuildPush(b *testing.B) {
	docs := randomDocs(rand.New(rand.NewPCG(1, 1)), 2, 0)
	for i := range docs {
		docs[i].Text = randomText(rand.New(rand.NewPCG(1, 1)), 8000)
	}
	b.ReportAllocs()
	for b.Loop() {
		build(b, docs)
	}
}

// BenchmarkCold looks for rare literals in one piece of the corpus after another,
// so that none is in the processor's cache. Pieces of 4 MB are small segments.
func BenchmarkCold(b *testing.B) {
	rare := slices.DeleteFunc(prepare(b, queries.Fixed()), func(q search) bool {
		return q.class != queries.RareIdent && q.class != queries.Absent && q.class != queries.Phrase
	})
	for _, limit := range []int{BufferedText, 30 << 20} {
		b.Run(fmt.Sprint(limit>>20, "MB"), func(b *testing.B) {
			var segments []*Segment
			var pending []Doc
			size := 0
			for _, doc := range mustCorpus(b) {
				if size+len(doc.Text) > limit {
					segments, pending, size = append(segments, build(b, pending)), nil, 0
				}
				if len(doc.Text) < limit/4 {
					pending, size = append(pending, doc), size+len(doc.Text)
				}
			}
			var r searcher
			for i := 0; b.Loop(); i++ {
				r.run(segments[i%len(segments)], rare[i/len(segments)%len(rare)], 100)
			}
			b.ReportMetric(float64(r.misses)/float64(b.N), "false-blocks/op")
		})
	}
}

// corpusSegment returns the whole corpus as one file.
func corpusSegment(b *testing.B) *Segment {
	dir := *segmentsDir
	if dir == "" {
		dir = b.TempDir()
	}
	path := (&disk.Disk{FS: disk.Local().FS, Cache: disk.NewCache(*cacheMB << 20)}).Path(dir).Join("corpus.segment")
	if _, err := os.Stat(path.Name); err != nil && *generated > 0 {
		generateSegment(b, path)
	} else if err != nil {
		require.NoError(b, build(b, mustCorpus(b)).WriteFile(path))
	}
	s, err := Open(path)
	require.NoError(b, err)
	b.Cleanup(s.Release)
	return s
}

func BenchmarkOpen(b *testing.B) {
	path := corpusSegment(b).stored.path
	for b.Loop() {
		s, err := Open(path)
		require.NoError(b, err)
		s.Release()
	}
}

func generateSegment(b *testing.B, path disk.Path) {
	source, err := corpus.GoSource()
	require.NoError(b, err)
	model, err := corpus.Learn(source)
	require.NoError(b, err)
	host, err := corpus.New(model, corpus.Spec{Seed: 1, Repos: *generated, MeanFiles: 60})
	require.NoError(b, err)
	const partCount, workers = 64, 8
	parts, seen := make([][]corpus.Blob, partCount), map[corpus.Blob]bool{}
	for i := range *generated {
		for file := range host.Repo(i).Files() {
			if !seen[file.Blob] {
				seen[file.Blob] = true
				parts[len(seen)%partCount] = append(parts[len(seen)%partCount], file.Blob)
			}
		}
	}
	built := make([]*Segment, partCount)
	var group errgroup.Group
	group.SetLimit(workers)
	for i, part := range parts {
		group.Go(func() (err error) {
			docs := make([]Doc, len(part))
			for j, recipe := range part {
				raw := host.Append(nil, recipe)
				docs[j] = Doc{Info: Info{RawSize: uint32(len(raw))}, Text: text.Decode(raw).Bytes}
				docs[j].ID, _ = blob.Hash(fmt.Append(nil, i, j))
			}
			sortDocs(docs)
			built[i], err = Build(b.Context(), docs)
			return err
		})
	}
	require.NoError(b, group.Wait())
	start := time.Now()
	s := mergeAll(b, path, built)
	b.Logf("merged %d docs, %d MB, into %d MB in %v", s.Len(), s.RawBytes()/1e6, s.Size()/1e6, time.Since(start))
	s.Release()
}

// search is a query made ready, so that benchmarks time only the segment and the verifier.
type search struct {
	class   string
	plan    *planner.Plan
	matcher *match.Matcher
}

func prepare(b *testing.B, list []queries.Query) (searches []search) {
	for _, q := range queries.Where(list, queries.Query.Ordinary) {
		parsed, err := query.Parse(q.InContent())
		require.NoError(b, err)
		pattern := parsed.Terms[0].Pattern
		searches = append(searches, search{q.Class, planner.For(pattern), match.Compile(pattern)})
	}
	return searches
}

func freshSearches(b *testing.B, s *Segment, n int) []search {
	random := rand.New(rand.NewPCG(2, 2))
	source := func(r *rand.Rand) []byte { return s.AppendText(nil, r.Uint32N(s.Len())) }
	sampler, err := queries.NewSampler(random, source)
	require.NoError(b, err)
	tooLong := func(q queries.Query) bool { return len(q.InContent()) > query.MaxLength }
	return prepare(b, slices.DeleteFunc(sampler.Sample(random, source, n), tooLong))
}

// searcher finds the first matching block of each of the first files that match.
type searcher struct {
	buffer       []byte
	hits, misses int // in blocks
}

func (r *searcher) run(s *Segment, q search, files int) {
	c := s.Candidates(Compile(q.plan, false))
	for doc := c.Seek(0); doc != End; doc = c.Seek(doc + 1) {
		for _, block := range c.Blocks(doc) {
			r.buffer = s.AppendBlock(r.buffer[:0], block)
			if q.matcher.Match(r.buffer) {
				r.hits, files = r.hits+1, files-1
				break
			}
			r.misses++
		}
		if files == 0 {
			return
		}
	}
}

// BenchmarkSearch times ordinary queries with the segment in memory. Finding 10
// files does a tenth of the work of finding 100 in a corpus ten times as large.
func BenchmarkSearch(b *testing.B) {
	s := corpusSegment(b)
	fixed := prepare(b, queries.Fixed())
	run := func(name string, searches []search, files int) {
		b.Run(name, func(b *testing.B) {
			var r searcher
			for _, q := range searches {
				r.run(s, q, files)
			}
			misses := r.misses
			for b.Loop() {
				for _, q := range searches {
					r.run(s, q, files)
				}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(searches)), "µs/query")
			b.ReportMetric(float64(misses)/float64(len(searches)), "false-blocks/query")
		})
	}
	for i, searches := range [][]search{fixed, freshSearches(b, s, 1000)} {
		set := []string{"fixed", "fresh"}[i]
		run(set+"/first10", searches, 10)
		run(set+"/first100", searches, 100)
		run(set+"/all", searches, int(s.Len()))
	}
	for _, class := range queries.Classes {
		if !queries.IsWeak(class) {
			run("class/"+class, slices.DeleteFunc(slices.Clone(fixed), func(q search) bool { return q.class != class }), 100)
		}
	}
}
