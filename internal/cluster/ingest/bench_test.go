package ingest

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/headroom"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// sink is a cluster that keeps only one repository's tree, so that a benchmark measures the gateway alone.
type sink struct {
	*cluster
	shards uint32
	last   *wire.Commit
	stored atomic.Int64
}

// newSink also returns an Ingester with the caches that the gateway command gives one.
func newSink(b *testing.B, shards uint32, trees objstore.Store) (*sink, *Ingester) {
	s := &sink{cluster: newCluster(b), shards: shards}
	return s, New(Config{Catalog: s, Blobs: s, Store: s, Trees: tree.NewStore(trees, 96<<20), Recent: bundle.NewRecent(96 << 20)})
}

func (s *sink) GetRepo(context.Context, *wire.GetRepoRequest) (*wire.GetRepoResponse, error) {
	return &wire.GetRepoResponse{Cluster: &wire.Cluster{Id: "c", Shards: s.shards}, PushRate: 1e9, Repo: &wire.Repo{Acknowledged: s.last}, Epoch: 1, Head: 1}, nil
}

func (s *sink) Submit(_ context.Context, command *wire.Command) (*wire.Result, error) {
	s.last = command.GetAccept().Commit
	return &wire.Result{}, nil
}

func (s *sink) Put(_ context.Context, cluster, kind string, begun uint64, data []byte) (string, error) {
	s.stored.Add(int64(len(data)))
	return objstore.NewName(cluster, kind, begun), nil
}

// goSource returns the files of up to 64 KB in Go's own source tree, which average about 7 KB.
func goSource(b *testing.B) (lines []api.PushLine) {
	goroot, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(b, err)
	root := filepath.Join(strings.TrimSpace(string(goroot)), "src")
	require.NoError(b, fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(root, path))
		if len(content) <= 64<<10 && utf8.Valid(content) {
			lines = append(lines, inline(path, string(content)))
		}
		return err
	}))
	return lines
}

// BenchmarkPush sends a first push. Run it with GOMAXPROCS=1 for the cost in CPU.
func BenchmarkPush(b *testing.B) {
	source := goSource(b)
	for _, shards := range []uint32{16, 2000} {
		for _, lines := range [][]api.PushLine{source[3000:3002], source[3000:3070], source} {
			b.Run(fmt.Sprintf("shards=%d/files=%d", shards, len(lines)), func(b *testing.B) {
				s, in := newSink(b, shards, memstore.New())
				data, content := body(full("c"), lines...).Bytes(), 0
				for _, line := range lines {
					content += len(*line.Content)
				}
				b.SetBytes(int64(content))
				b.ReportAllocs()
				for b.Loop() {
					s.last = nil
					_, err := in.Push(b.Context(), Sender{}, bytes.NewReader(data), "", false)
					require.NoError(b, err)
				}
				b.ReportMetric(float64(len(lines)*b.N)/b.Elapsed().Seconds(), "files/s")
				b.ReportMetric(float64(s.stored.Load())/float64(content*b.N), "stored/content")
			})
		}
	}
}

// streamTree writes a full push of so many files of 8 KB, in no order, with content that only this commit has.
func streamTree(commit string, files int, samples [][]byte) io.Reader {
	r, w := io.Pipe()
	go func() {
		out := bufio.NewWriterSize(w, 1<<20)
		fmt.Fprintf(out, `{"repo":"o/r","commit":%q,"full":true,"files":%d}`+"\n", commit, files)
		for i := range files {
			n := i * 7919 % files
			fmt.Fprintf(out, `{"path":"services/team%d/component%d/internal/handler_%d.go","content":"// %s %d\n%s}`+"\n",
				n/5000, n/20, n, commit, n, samples[n%len(samples)][1:])
		}
		w.CloseWithError(out.Flush())
	}()
	return r
}

// BenchmarkForcePush replaces every file of a repository. Run one size at a time, with
// -benchtime 1x: the memory is the process's peak, and includes the client's 20 MB.
func BenchmarkForcePush(b *testing.B) {
	headroom.Keep()
	var samples [][]byte
	for _, line := range goSource(b) {
		if len(*line.Content) >= 8000 {
			quoted, _ := jsontext.AppendQuote(nil, (*line.Content)[:8000])
			samples = append(samples, quoted)
		}
	}
	for _, files := range []int{200_000, 2_000_000} {
		b.Run(fmt.Sprint(files), func(b *testing.B) {
			trees, err := objstore.OpenDir(b.TempDir())
			require.NoError(b, err)
			_, in := newSink(b, 2000, trees)
			version := 0
			push := func() {
				version++
				_, err := in.Push(b.Context(), Sender{}, streamTree(fmt.Sprint(version), files, samples), "", false)
				require.NoError(b, err)
			}
			push()
			b.SetBytes(int64(files) * 8000)
			for b.Loop() {
				push()
			}
			var memory runtime.MemStats
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.Sys)/1e6, "peak-MB")
			b.ReportMetric(float64(files*b.N)/b.Elapsed().Seconds(), "files/s")
		})
	}
}
